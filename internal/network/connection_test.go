package network

import (
	"bytes"
	"log/slog"
	"net"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sys/unix"
)

func TestRefusedCongestionControlIsLoggedOnceAndLeavesTheStallTimeout(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	connection, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	var output bytes.Buffer
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.NewTextHandler(&output, nil)))
	congestionControlWarning = sync.Once{}

	tuneConnection(connection, "absent")
	tuneConnection(connection, "absent")
	if strings.Count(output.String(), "congestion_control=absent") != 1 {
		t.Errorf("the log is %q, expected one warning", output.String())
	}
	var milliseconds int
	err = controlSocket(connection, func(descriptor int) (err error) {
		milliseconds, err = unix.GetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT)
		return err
	})
	if err != nil || int64(milliseconds) != crossRegionStallTimeout.Milliseconds() {
		t.Errorf("TCP_USER_TIMEOUT=%d ms err=%v, expected %s", milliseconds, err, crossRegionStallTimeout)
	}
}
