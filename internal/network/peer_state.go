package network

import (
	"cmp"
	"errors"
	"net"

	"golang.org/x/sys/unix"
)

// CheckPeerOpen returns ECONNRESET if a TCP connection was reset, or the peer of a Unix socket has
// closed it. A peer that has only ended its sending direction is open.
func CheckPeerOpen(connection net.Conn) error {
	return controlSocket(connection, func(descriptor int) error {
		descriptors := []unix.PollFd{{Fd: int32(descriptor)}}
		// Without requested events, poll reports only POLLHUP and POLLERR. EINTR implies that neither is set.
		if _, err := unix.Poll(descriptors, 0); err != nil && !errors.Is(err, unix.EINTR) {
			return err
		}
		if descriptors[0].Revents != 0 {
			return unix.ECONNRESET
		}
		return nil
	})
}

// CountAcknowledgedBytes returns the total output that the peer's TCP has acknowledged.
func CountAcknowledgedBytes(connection net.Conn) (uint64, error) {
	info, err := getTCPInfo(connection)
	if err != nil {
		return 0, err
	}
	return info.Bytes_acked, nil
}

// CountWrittenBytes returns the value of CountAcknowledgedBytes at which all present output is acknowledged.
func CountWrittenBytes(connection net.Conn) (uint64, error) {
	for {
		before, beforeError := CountAcknowledgedBytes(connection)
		queuedBytes, queueError := CountUnacknowledgedBytes(connection)
		after, afterError := CountAcknowledgedBytes(connection)
		if err := cmp.Or(beforeError, queueError, afterError); err != nil || before == after {
			return after + uint64(queuedBytes), err
		}
	}
}

func getTCPInfo(connection net.Conn) (info *unix.TCPInfo, err error) {
	err = controlSocket(connection, func(descriptor int) (err error) {
		info, err = unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
		return err
	})
	return info, err
}
