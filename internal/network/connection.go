package network

import (
	"crypto/tls"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/epochvol/epochvol/internal/reactor"
)

// WithReactor returns a Network whose connections the reactor polls. It suits the data path, not net/http.
func (n *Network) WithReactor() *Network {
	polled := *n
	polled.usesReactor = true
	return &polled
}

type batchingListener struct{ net.Listener }

func (l batchingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &reactor.BatchingConnection{Conn: connection}, nil
}

// AbortConnection closes a connection from DialAddress or OpenListener without the TLS alert, whose write can block.
func AbortConnection(connection net.Conn) { _ = reactor.GetSocket(connection).Close() }

// GetPeerCertificateName returns the ROLE:NAME that the peer proved in the completed handshake, or "" for plaintext.
func GetPeerCertificateName(connection net.Conn) string {
	if tlsConnection, usesTLS := connection.(*tls.Conn); usesTLS {
		return tlsConnection.ConnectionState().PeerCertificates[0].Subject.CommonName
	}
	return ""
}

// RequestBBR selects BBR congestion control. It fails if the kernel lacks BBR or does not allow it.
func RequestBBR(connection net.Conn) error {
	return controlSocket(connection, func(descriptor int) error {
		return unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
	})
}

// LimitUnsentBytes makes a write block while the kernel holds more than byteCount bytes that it has not yet sent.
func LimitUnsentBytes(connection net.Conn, byteCount int) error {
	return controlSocket(connection, func(descriptor int) error {
		return unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, byteCount)
	})
}

// LimitRetransmissionTimeout keeps TCP's exponential backoff at or below limit, which is at least 1 s. It fails before Linux 6.15.
func LimitRetransmissionTimeout(connection net.Conn, limit time.Duration) error {
	return controlSocket(connection, func(descriptor int) error {
		return unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS, int(limit.Milliseconds()))
	})
}

// SetStallTimeout makes the connection fail once the peer has acknowledged nothing, or kept its window closed, for timeout.
func SetStallTimeout(connection net.Conn, timeout time.Duration) error {
	return controlSocket(connection, func(descriptor int) error {
		return unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
	})
}

// CountUnacknowledgedBytes returns how much of what was written the peer's TCP has not acknowledged, sent or not.
func CountUnacknowledgedBytes(connection net.Conn) (byteCount int, err error) {
	err = controlSocket(connection, func(descriptor int) (err error) {
		value, err := unix.IoctlGetUint32(descriptor, unix.SIOCOUTQ)
		byteCount = int(value)
		return err
	})
	return byteCount, err
}

func controlSocket(connection net.Conn, control func(descriptor int) error) (err error) {
	socket, isPolled := reactor.GetSocket(connection).(interface{ Control(func(uintptr)) error })
	if !isPolled {
		if socket, err = reactor.GetSocket(connection).(syscall.Conn).SyscallConn(); err != nil {
			return err
		}
	}
	if controlErr := socket.Control(func(descriptor uintptr) { err = control(int(descriptor)) }); controlErr != nil {
		return controlErr
	}
	return err
}
