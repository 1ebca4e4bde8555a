package network

import (
	"bytes"
	"errors"
	"log/slog"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/epochvol/epochvol/internal/config"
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
	requireRetransmissionTimeout(t, dialLoopback(t), maxRetransmissionTimeout)
}

func requireRetransmissionTimeout(t *testing.T, connection net.Conn, expected time.Duration) {
	t.Helper()
	milliseconds, err := getTCPOption(connection, unix.TCP_RTO_MAX_MS)
	if errors.Is(err, unix.ENOPROTOOPT) {
		t.Skip("the kernel has no TCP_RTO_MAX_MS")
	}
	if err != nil || int64(milliseconds) != expected.Milliseconds() {
		t.Errorf("TCP_RTO_MAX_MS=%d err=%v, expected %s", milliseconds, err, expected)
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

func TestAcceptedNBDConnectionLimitsTheRetransmissionTimeout(t *testing.T) {
	listener, _, err := (&Network{cluster: &config.Cluster{}}).ListenNBD("127.0.0.1:0", "")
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
	requireRetransmissionTimeout(t, accepted, maxNBDRetransmissionTimeout)
}
