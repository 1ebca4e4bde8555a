package network

import (
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/epochvol/epochvol/internal/socketio"
)

const (
	// maxRetransmissionTimeout is the kernel's minimum. Without it, an outage of 2.5 s can stall a connection for 5 s.
	maxRetransmissionTimeout = time.Second
	// maxNBDRetransmissionTimeout applies to accepted NBD connections, whose clients may not reconnect.
	maxNBDRetransmissionTimeout = 3 * time.Second
	// nbdOutageTimeout ends an accepted NBD connection whose client acknowledges nothing. It replaces the
	// counts of keepAlive's probes and of retransmissions. Before Linux 6.15 the last of those is at 51 s.
	nbdOutageTimeout = time.Minute
	// crossRegionStallTimeout equals the time in which keepAlive ends an idle connection. The kernel's
	// own limit counts retransmissions: 15 s with maxRetransmissionTimeout, and 15 minutes without.
	crossRegionStallTimeout = 20 * time.Second
)

var congestionControlWarning sync.Once

// WithPoller returns a Network that gives its connections to a loop. It suits the data path, not net/http.
func (n *Network) WithPoller(adoptConnection socketio.AdoptFunc) *Network {
	polled := *n
	polled.adoptConnection = adoptConnection
	return &polled
}

type batchingListener struct{ net.Listener }

func (l batchingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &socketio.BatchingConnection{Conn: connection}, nil
}

// AbortConnection closes a connection from DialAddress or OpenListener without the TLS alert, whose write can block.
func AbortConnection(connection net.Conn) { _ = socketio.GetSocket(connection).Close() }

// GetPeerCertificateName returns the ROLE:NAME that the peer proved in the completed handshake, or "" for plaintext.
func GetPeerCertificateName(connection net.Conn) string {
	if tlsConnection, usesTLS := connection.(*tls.Conn); usesTLS {
		return tlsConnection.ConnectionState().PeerCertificates[0].Subject.CommonName
	}
	return ""
}

// TuneForPacketLoss selects BBR congestion control and the two timeouts, for a connection between regions.
// It logs the first refusal of BBR. The kernel has maxRetransmissionTimeout only from Linux 6.15 on.
func TuneForPacketLoss(connection net.Conn) { tuneConnection(connection, "bbr") }

func tuneConnection(connection net.Conn, congestionControl string) {
	_ = SetStallTimeout(connection, crossRegionStallTimeout) // Fails only on a closed socket.
	_ = controlSocket(connection, func(descriptor int) error {
		if err := unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, congestionControl); err != nil {
			congestionControlWarning.Do(func() {
				slog.Warn("the kernel refused the congestion control, so packet loss will slow replication; "+
					"load the tcp_bbr module and add bbr to net.ipv4.tcp_allowed_congestion_control",
					"congestion_control", congestionControl, "error", err)
			})
		}
		return limitRetransmissionTimeout(descriptor, maxRetransmissionTimeout)
	})
}

// NewDialer returns a dialer with keepAlive and maxRetransmissionTimeout. Without that limit, TCP's
// backoff can stall a connection for minutes after a few lost packets, even within a region.
func NewDialer() *net.Dialer {
	control := func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(descriptor uintptr) {
			_ = limitRetransmissionTimeout(int(descriptor), maxRetransmissionTimeout) // Fails before Linux 6.15, and on a Unix socket.
		})
	}
	return &net.Dialer{KeepAliveConfig: keepAlive, Control: control}
}

// configureNBDListener is a net.ListenConfig.Control. Accepted sockets inherit the options.
func configureNBDListener(network, address string, socket syscall.RawConn) error {
	if err := setInitialReceiveBuffer(network, address, socket); err != nil {
		return err
	}
	return setNBDTimeouts(network, address, socket)
}

// setNBDTimeouts is a net.ListenConfig.Control. Accepted sockets inherit the options.
func setNBDTimeouts(_, _ string, socket syscall.RawConn) (err error) {
	controlErr := socket.Control(func(descriptor uintptr) {
		_ = limitRetransmissionTimeout(int(descriptor), maxNBDRetransmissionTimeout) // Fails before Linux 6.15.
		err = setUserTimeout(int(descriptor), nbdOutageTimeout)
	})
	return errors.Join(controlErr, err)
}

func setUserTimeout(descriptor int, timeout time.Duration) error {
	return unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
}

func limitRetransmissionTimeout(descriptor int, timeout time.Duration) error {
	milliseconds := int(timeout.Milliseconds())
	return unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS, milliseconds)
}

// LimitUnsentBytes makes a write block while the kernel holds more than byteCount bytes that it has not yet sent.
func LimitUnsentBytes(connection net.Conn, byteCount int) error {
	return controlSocket(connection, func(descriptor int) error {
		return unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, byteCount)
	})
}

// SetStallTimeout makes the connection fail once the peer has acknowledged nothing, or kept its window closed, for timeout.
func SetStallTimeout(connection net.Conn, timeout time.Duration) error {
	return controlSocket(connection, func(descriptor int) error { return setUserTimeout(descriptor, timeout) })
}

// CountUnacknowledgedBytes returns how much of what was written the peer's TCP has not acknowledged, sent or not.
func CountUnacknowledgedBytes(connection net.Conn) (byteCount int, err error) {
	return countQueuedBytes(connection, unix.SIOCOUTQ)
}

// DiscardOutputOnClose makes Close reset the connection.
func DiscardOutputOnClose(connection net.Conn) error {
	return controlSocket(connection, func(descriptor int) error {
		return unix.SetsockoptLinger(descriptor, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
	})
}

func countQueuedBytes(connection net.Conn, request uint) (byteCount int, err error) {
	err = controlSocket(connection, func(descriptor int) (err error) {
		value, err := unix.IoctlGetUint32(descriptor, request)
		byteCount = int(value)
		return err
	})
	return byteCount, err
}

func controlSocket(connection net.Conn, control func(descriptor int) error) (err error) {
	socket, isPolled := socketio.GetSocket(connection).(interface{ Control(func(uintptr)) error })
	if !isPolled {
		if socket, err = socketio.GetSocket(connection).(syscall.Conn).SyscallConn(); err != nil {
			return err
		}
	}
	if controlErr := socket.Control(func(descriptor uintptr) { err = control(int(descriptor)) }); controlErr != nil {
		return controlErr
	}
	return err
}

// DuplicateSocket returns another descriptor of connection, which shares its non-blocking mode.
func DuplicateSocket(connection net.Conn) (duplicate *os.File, _ error) {
	err := controlSocket(connection, func(descriptor int) error {
		descriptor, err := unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD_CLOEXEC, 0)
		if err == nil {
			duplicate = os.NewFile(uintptr(descriptor), "socket")
		}
		return err
	})
	return duplicate, err
}
