package network

import (
	"cmp"
	"errors"
	"net"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxPeerRetransmissionTimeout is Linux's TCP_RTO_MAX.
const maxPeerRetransmissionTimeout = 120 * time.Second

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

// CountDroppedSegments returns how many segments of the connection's input this kernel has dropped.
func CountDroppedSegments(connection net.Conn) (uint32, error) {
	counters, err := getMemoryCounters(connection)
	return counters[unix.SK_MEMINFO_DROPS], err
}

// GetRetransmissionDelay returns the longest time until the peer repeats input that this kernel has
// dropped, or 0 if it has dropped none. Each timeout of the peer's TCP is about the sum of its earlier ones.
func GetRetransmissionDelay(connection net.Conn) (time.Duration, error) {
	if dropCount, err := CountDroppedSegments(connection); err != nil || dropCount == 0 {
		return 0, err
	}
	info, err := getTCPInfo(connection)
	if err != nil {
		return 0, err
	}
	return estimateResumeDelay(time.Duration(info.Last_data_recv) * time.Millisecond), nil
}

func estimateResumeDelay(silence time.Duration) time.Duration {
	silence = min(silence, maxPeerRetransmissionTimeout)
	delay := silence + silence/4 // The kernel's timers expire up to an eighth late.
	// BBR can take the retransmission for a rate of one segment in the whole silence. Its lowest pacing gain
	// of 3/4 then delays the next segment by 4/3 of that silence.
	return delay + min(2*(silence+delay), maxPeerRetransmissionTimeout)
}

// IsPeerWindowClosed reports whether TCP has output, and has sent none for period although none is in flight.
func IsPeerWindowClosed(connection net.Conn, period time.Duration) bool {
	info, err := getTCPInfo(connection)
	return err == nil && info.Notsent_bytes > 0 && info.Unacked == 0 &&
		time.Duration(info.Last_data_sent)*time.Millisecond >= period
}

// IsRefusingInput reports whether the kernel has dropped input, and may lack the space to open its window.
func IsRefusingInput(connection net.Conn) bool {
	const minFreeBytes = 128 << 10 // Two segments of the largest size.
	counters, err := getMemoryCounters(connection)
	usedBytes, sizeBytes := counters[unix.SK_MEMINFO_RMEM_ALLOC], counters[unix.SK_MEMINFO_RCVBUF]
	return err == nil && counters[unix.SK_MEMINFO_DROPS] > 0 && usedBytes > 0 &&
		usedBytes+max(minFreeBytes, sizeBytes/8) > sizeBytes
}

func getMemoryCounters(connection net.Conn) (counters [unix.SK_MEMINFO_VARS]uint32, err error) {
	err = controlSocket(connection, func(descriptor int) error {
		length := uint32(unsafe.Sizeof(counters))
		_, _, errno := unix.Syscall6(unix.SYS_GETSOCKOPT, uintptr(descriptor), unix.SOL_SOCKET, unix.SO_MEMINFO,
			uintptr(unsafe.Pointer(&counters)), uintptr(unsafe.Pointer(&length)), 0)
		if errno != 0 {
			return errno
		}
		return nil
	})
	return counters, err
}

func getTCPInfo(connection net.Conn) (info *unix.TCPInfo, err error) {
	err = controlSocket(connection, func(descriptor int) (err error) {
		info, err = unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
		return err
	})
	return info, err
}
