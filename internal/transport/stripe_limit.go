package transport

import (
	"cmp"
	"time"
)

const (
	// Beyond minStripeLimit, each stripe needs bytesPerSecondPerStripe of the session's rate: about half
	// of what one connection carries. More stripes would divide a path that is the limit among them.
	minStripeLimit          = 4
	bytesPerSecondPerStripe = 16 << 20
	// probeTime is how long the limit must bind before a probe, and how long a probe lasts.
	probeTime       = 3 * rateAverageTime
	probeRetryDelay = 10 * time.Second
)

// stripeLimiter limits the stripes of a session between regions by the session's rate. Connections
// can be far slower than bytesPerSecondPerStripe, so a session that stays at its limit probes with
// the rate that its stripes have. It keeps that rate only if the further stripes raise the throughput.
type stripeLimiter struct {
	// stripeRate replaces bytesPerSecondPerStripe unless it is 0, and probeStripeRate replaces both.
	stripeRate, probeStripeRate float64
	// probeStartRate is the session's rate when the probe started.
	probeStartRate float64
	// deadline is the end of the probe, or the earliest start of the next.
	deadline time.Time
}

func (l *stripeLimiter) getLimit(sendRate float64) int {
	stripeRate := cmp.Or(l.probeStripeRate, l.stripeRate, bytesPerSecondPerStripe)
	return minStripeLimit + int(min(sendRate/stripeRate, MaxStripeCount))
}

// updateLimit starts and ends probes. isBinding means that a backlog could use more than the limit.
func (l *stripeLimiter) updateLimit(sendRate float64, isBinding bool, now time.Time) {
	isProbing := l.probeStripeRate != 0
	switch {
	case l.deadline.IsZero() || !isProbing && !isBinding && l.deadline.Sub(now) < probeTime:
		l.deadline = now.Add(probeTime)
	case now.Before(l.deadline):
	case !isProbing:
		l.probeStripeRate = sendRate / float64(l.getLimit(sendRate))
		l.probeStartRate, l.deadline = sendRate, now.Add(probeTime)
	case sendRate > l.probeStartRate+2*l.probeStripeRate:
		l.stripeRate, l.probeStripeRate = l.probeStripeRate, 0
		l.deadline = now.Add(probeTime)
	default:
		l.probeStripeRate, l.deadline = 0, now.Add(probeRetryDelay)
	}
}
