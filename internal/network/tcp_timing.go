package network

import (
	"net"
	"time"
)

// GetRoundTrip returns TCP's moving average of the round trip. The peer's kernel acknowledges a
// segment without its process, so the value includes the path's queues and no wait of either process.
func GetRoundTrip(connection net.Conn) (time.Duration, error) {
	info, err := getTCPInfo(connection)
	if err != nil {
		return 0, err
	}
	return time.Duration(info.Rtt) * time.Microsecond, nil
}

// GetReceiveSilence returns the time since TCP has last received data, in steps of the kernel's tick.
func GetReceiveSilence(connection net.Conn) (time.Duration, error) {
	info, err := getTCPInfo(connection)
	if err != nil {
		return 0, err
	}
	return time.Duration(info.Last_data_recv) * time.Millisecond, nil
}
