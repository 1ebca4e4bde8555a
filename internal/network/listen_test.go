package network

import (
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/epochvol/epochvol/internal/config"
)

// Without TCP_USER_TIMEOUT, keepAlive resets an idle client after an outage of 20 s.
func TestAcceptedNBDConnectionHasTheOutageTimeout(t *testing.T) {
	listenAtNode := func(address string) (net.Listener, error) {
		listener, _, err := (&Network{cluster: &config.Cluster{}}).ListenNBD(address, "")
		return listener, err
	}
	listeners := map[string]func(string) (net.Listener, error){"node": listenAtNode, "proxy": ListenNBDProxy}
	for name, listen := range listeners {
		t.Run(name, func(t *testing.T) {
			listener, err := listen("127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			defer listener.Close()
			client, err := net.Dial("tcp", listener.Addr().String())
			if err != nil {
				t.Fatal(err)
			}
			defer client.Close()
			accepted, err := listener.Accept()
			if err != nil {
				t.Fatal(err)
			}
			defer accepted.Close()
			var milliseconds int
			err = controlSocket(accepted, func(descriptor int) (err error) {
				milliseconds, err = unix.GetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT)
				return err
			})
			if actual := time.Duration(milliseconds) * time.Millisecond; actual != nbdOutageTimeout {
				t.Errorf("TCP_USER_TIMEOUT is %s with error %v, expected %s", actual, err, nbdOutageTimeout)
			}
		})
	}
}
