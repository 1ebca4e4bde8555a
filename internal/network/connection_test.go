package network

import (
	"bytes"
	"errors"
	"log/slog"
	"net"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sys/unix"
)

func dialLoopback(t *testing.T) net.Conn {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	connection, err := NewDialer().Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { connection.Close() })
	return connection
}

func getTCPOption(connection net.Conn, option int) (value int, err error) {
	err = controlSocket(connection, func(descriptor int) (err error) {
		value, err = unix.GetsockoptInt(descriptor, unix.IPPROTO_TCP, option)
		return err
	})
	return value, err
}

func TestDialerLimitsTheRetransmissionTimeout(t *testing.T) {
	milliseconds, err := getTCPOption(dialLoopback(t), unix.TCP_RTO_MAX_MS)
	if errors.Is(err, unix.ENOPROTOOPT) {
		t.Skip("the kernel has no TCP_RTO_MAX_MS")
	}
	if err != nil || int64(milliseconds) != maxRetransmissionTimeout.Milliseconds() {
		t.Errorf("TCP_RTO_MAX_MS=%d err=%v, expected %s", milliseconds, err, maxRetransmissionTimeout)
	}
}

func TestRefusedCongestionControlIsLoggedOnceAndLeavesTheStallTimeout(t *testing.T) {
	connection := dialLoopback(t)
	var output bytes.Buffer
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.NewTextHandler(&output, nil)))
	congestionControlWarning = sync.Once{}

	tuneConnection(connection, "absent")
	tuneConnection(connection, "absent")
	if strings.Count(output.String(), "congestion_control=absent") != 1 {
		t.Errorf("the log is %q, expected one warning", output.String())
	}
	milliseconds, err := getTCPOption(connection, unix.TCP_USER_TIMEOUT)
	if err != nil || int64(milliseconds) != crossRegionStallTimeout.Milliseconds() {
		t.Errorf("TCP_USER_TIMEOUT=%d ms err=%v, expected %s", milliseconds, err, crossRegionStallTimeout)
	}
}
