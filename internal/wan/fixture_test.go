package wan

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/config"
)

const testTimeout = 30 * time.Second

// fixture is a WAN whose region west has one listener, as a node's peer address and a controller's quorum address.
type fixture struct {
	testing.TB
	server       *Server
	client       *Client
	target       net.Listener
	proxyAddress map[string]string
}

func listenOnFreePort(t testing.TB) net.Listener {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	return listener
}

func startFixture(t testing.TB, link Link) *fixture {
	t.Helper()
	f := &fixture{TB: t, target: listenOnFreePort(t), proxyAddress: map[string]string{}}
	cluster := &config.Cluster{
		ClusterID: "test", Regions: []string{"east", "west", "north"},
		Nodes:       []config.Node{{Name: "west-1", Region: "west", PeerAddress: f.target.Addr().String()}},
		Controllers: []config.Controller{{Name: "west-controller", Region: "west", QuorumAddress: f.target.Addr().String()}},
	}
	var err error
	if f.server, err = NewServer(cluster, nil); err != nil {
		t.Fatal(err)
	}
	listeners := map[string]net.Listener{}
	for _, region := range cluster.Regions {
		listeners[region] = listenOnFreePort(t)
		f.proxyAddress[region] = listeners[region].Addr().String()
	}
	controlListener := listenOnFreePort(t)
	f.client = NewClient(controlListener.Addr().String(), cluster.ClusterID)
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error)
	go func() { result <- f.server.ServeConnections(ctx, listeners, controlListener) }()
	t.Cleanup(func() {
		cancel()
		if err := <-result; err != nil {
			t.Error(err)
		}
	})
	f.setLink(link)
	return f
}

// setLink sets the conditions between east and west.
func (f *fixture) setLink(link Link) {
	f.Helper()
	link.Regions = [2]string{"east", "west"}
	f.requireSuccess(f.client.SetLinks(f.Context(), []Link{link}))
}

func (f *fixture) requireSuccess(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f *fixture) prepareSocket(socket net.Conn, err error) *net.TCPConn {
	f.Helper()
	f.requireSuccess(err)
	f.Cleanup(func() { socket.Close() })
	f.requireSuccess(socket.SetDeadline(time.Now().Add(testTimeout)))
	return socket.(*net.TCPConn)
}

func (f *fixture) sendConnect(region, target string) *net.TCPConn {
	f.Helper()
	socket := f.prepareSocket(net.Dial("tcp", f.proxyAddress[region]))
	_, err := fmt.Fprintf(socket, "CONNECT %s HTTP/1.1\r\nHost: %[1]s\r\n\r\n", target)
	f.requireSuccess(err)
	return socket
}

func (f *fixture) readStatusCode(socket net.Conn) int {
	f.Helper()
	response, err := http.ReadResponse(bufio.NewReader(socket), &http.Request{Method: http.MethodConnect})
	f.requireSuccess(err)
	if response.StatusCode != http.StatusOK {
		response.Body.Close()
	}
	return response.StatusCode
}

// openTunnel returns both ends of a connection from region to west.
func (f *fixture) openTunnel(region string) (dialer, acceptor *net.TCPConn) {
	f.Helper()
	dialer = f.sendConnect(region, f.target.Addr().String())
	if code := f.readStatusCode(dialer); code != http.StatusOK {
		f.Fatalf("status is %d, expected 200", code)
	}
	return dialer, f.prepareSocket(f.target.Accept())
}

func (f *fixture) sendText(socket net.Conn, text string) {
	f.Helper()
	_, err := io.WriteString(socket, text)
	f.requireSuccess(err)
}

func (f *fixture) expectText(socket net.Conn, expected string) {
	f.Helper()
	actual := make([]byte, len(expected))
	if _, err := io.ReadFull(socket, actual); err != nil || string(actual) != expected {
		f.Fatalf("read %q (error %v), expected %q", actual, err, expected)
	}
}

// measureRoundTrip sends one byte each way.
func (f *fixture) measureRoundTrip(dialer, acceptor net.Conn) time.Duration {
	f.Helper()
	startTime := time.Now()
	f.sendText(dialer, "?")
	f.expectText(acceptor, "?")
	f.sendText(acceptor, "!")
	f.expectText(dialer, "!")
	return time.Since(startTime)
}

func (f *fixture) killSocket(socket net.Conn) {
	f.Helper()
	ports := SocketPorts{LocalPort: socket.LocalAddr().(*net.TCPAddr).Port, RemotePort: socket.RemoteAddr().(*net.TCPAddr).Port}
	socket.Close()
	f.requireSuccess(f.client.DiscardUnsent(f.Context(), []SocketPorts{ports}))
}

// getCounter returns the traffic from east to west.
func (f *fixture) getCounter() Counter {
	f.Helper()
	counters, err := f.client.GetCounters(f.Context())
	f.requireSuccess(err)
	return counters[0]
}

func (f *fixture) waitUntil(description string, condition func() bool) {
	f.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			f.Fatalf("timed out waiting until %s", description)
		}
	}
}
