package network

import (
	"errors"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// InitialNBDReceiveBytes is the receive buffer of a new NBD connection. The kernel enlarges it
// only as the server reads, and a window of this size matches TCP's slow start.
const InitialNBDReceiveBytes = 16 << 10

// setInitialReceiveBuffer is a net.ListenConfig.Control. Accepted sockets inherit the size.
func setInitialReceiveBuffer(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(descriptor uintptr) {
		if lockReceiveBuffer(int(descriptor), InitialNBDReceiveBytes) == nil {
			_ = unlockBuffers(int(descriptor)) // It has just succeeded.
		}
	})
}

// unlockBuffers lets the kernel tune the sizes. It fails before Linux 5.14.
func unlockBuffers(descriptor int) error {
	return unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_BUF_LOCK, 0)
}

func lockReceiveBuffer(descriptor, sizeBytes int) error {
	if err := unlockBuffers(descriptor); err != nil {
		return err
	}
	// The kernel doubles the value.
	return unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF, sizeBytes/2)
}

// ShrinkReceiveBuffer makes the kernel refuse input while the socket holds sizeBytes.
// It fails without an effect if RestoreReceiveBuffer could not undo it.
func ShrinkReceiveBuffer(connection net.Conn, sizeBytes int) error {
	return controlSocket(connection, func(descriptor int) error {
		return lockReceiveBuffer(descriptor, sizeBytes)
	})
}

// RestoreReceiveBuffer resumes the kernel's tuning at about sizeBytes. Tuning alone would not
// return to an earlier size, and SO_RCVBUF ends at net.core.rmem_max. But the kernel enlarges a
// buffer to hold SO_RCVLOWAT bytes (tcp_set_rcvlowat).
func RestoreReceiveBuffer(connection net.Conn, sizeBytes int) error {
	return controlSocket(connection, func(descriptor int) error {
		return errors.Join(unlockBuffers(descriptor),
			unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVLOWAT, sizeBytes),
			unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVLOWAT, 1))
	})
}

// GetReceiveBuffer returns the most memory that unread input may take.
func GetReceiveBuffer(connection net.Conn) (sizeBytes int, err error) {
	err = controlSocket(connection, func(descriptor int) (err error) {
		sizeBytes, err = unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF)
		return err
	})
	return sizeBytes, err
}

// CountUnreadBytes returns the input that the kernel holds.
func CountUnreadBytes(connection net.Conn) (byteCount int, err error) {
	return countQueuedBytes(connection, unix.SIOCINQ)
}

// IsPeerUnreachable reports whether TCP has repeated a segment or a probe, and has had no
// acknowledgement for timeout. A peer that only keeps its window closed is reachable.
func IsPeerUnreachable(connection net.Conn, timeout time.Duration) bool {
	info, err := getTCPInfo(connection)
	if err != nil {
		return true
	}
	isRepeating := info.Retransmits > 0 || info.Probes > 1
	return isRepeating && time.Duration(info.Last_ack_recv)*time.Millisecond >= timeout
}

// HasRecentTraffic reports whether TCP has sent or received data within period.
func HasRecentTraffic(connection net.Conn, period time.Duration) bool {
	info, err := getTCPInfo(connection)
	return err == nil && time.Duration(min(info.Last_data_sent, info.Last_data_recv))*time.Millisecond < period
}
