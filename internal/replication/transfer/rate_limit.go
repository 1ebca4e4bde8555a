package transfer

import (
	"time"

	"github.com/epochvol/epochvol/internal/store"
)

// rateLimit applies Options.BackfillBytesPerSecond. The zero value limits nothing.
type rateLimit struct {
	bytesPerSecond  uint64
	nextRequestTime time.Duration
}

// getRateLimit returns a separate limit for mirrors, whose backfills stay within the region.
func (g *Group) getRateLimit() *rateLimit {
	if g.replica.GetState().IsMirror {
		return &g.manager.backfill.mirrorLimit
	}
	return &g.manager.backfill.remoteLimit
}

// limitRequestBytes reduces maxBytes to what the limit permits in a quarter of a second.
func (l *rateLimit) limitRequestBytes(maxBytes int) int {
	if l.bytesPerSecond == 0 {
		return maxBytes
	}
	return int(min(uint64(maxBytes), max(l.bytesPerSecond/4, store.BlockSizeBytes)))
}

// takeBytes charges a request and returns 0, or returns how long the request must wait.
func (l *rateLimit) takeBytes(byteCount int, now time.Duration) time.Duration {
	if now < l.nextRequestTime {
		return l.nextRequestTime - now
	}
	l.nextRequestTime = now + l.getTransferTime(byteCount)
	return 0
}

// reserveBytes charges a request after all earlier ones, and returns the time at which it may start.
func (l *rateLimit) reserveBytes(byteCount int, now time.Duration) time.Duration {
	startTime := max(now, l.nextRequestTime)
	l.nextRequestTime = startTime + l.getTransferTime(byteCount)
	return startTime
}

// returnBytes refunds what a reply has left unused. byteCount is negative for a larger reply.
func (l *rateLimit) returnBytes(byteCount int) { l.nextRequestTime -= l.getTransferTime(byteCount) }

func (l *rateLimit) getTransferTime(byteCount int) time.Duration {
	if l.bytesPerSecond == 0 {
		return 0
	}
	return time.Duration(float64(byteCount) / float64(l.bytesPerSecond) * float64(time.Second))
}
