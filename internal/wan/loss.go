package wan

import (
	"math"
	"time"
)

// The sizes and timers of Linux TCP on Ethernet.
const (
	packetBytes              = 1448
	minRetransmissionTimeout = 200 * time.Millisecond
	handshakeTimeout         = time.Second
	// fastRetransmitPacketCount packets produce the duplicate acknowledgements that reveal a loss.
	fastRetransmitPacketCount = 4
	maxRetransmissionCount    = 6
)

// drawChunkDelay returns the time by which packet loss delays a chunk. idleDuration is the time
// since the stream's previous chunk. drawUniform returns a random number in [0, 1).
func drawChunkDelay(link *Link, byteCount int, idleDuration time.Duration, drawUniform func() float64) time.Duration {
	if link.LossPercent == 0 {
		return 0
	}
	packetCount := math.Ceil(float64(byteCount) / packetBytes)
	isBusy := packetCount >= fastRetransmitPacketCount || idleDuration < link.RoundTrip
	probability := link.LossPercent / 100
	timeout := link.RoundTrip + minRetransmissionTimeout
	var delay time.Duration
	for range maxRetransmissionCount {
		if drawUniform() < math.Pow(1-probability, packetCount) {
			break
		}
		packetCount = max(1, packetCount*probability)
		if isBusy {
			delay += link.RoundTrip
		} else {
			delay += timeout
			timeout *= 2
		}
	}
	return delay
}

// drawHandshakeDelay returns the time by which packet loss delays a SYN or a SYN-ACK.
func drawHandshakeDelay(link *Link, drawUniform func() float64) time.Duration {
	var delay time.Duration
	for attempt := 0; attempt < maxRetransmissionCount && drawUniform() < link.LossPercent/100; attempt++ {
		delay += handshakeTimeout << attempt
	}
	return delay
}
