package transport

import "time"

const (
	// Beyond minStripeLimit, each stripe needs bytesPerSecondPerStripe of the session's rate: about half
	// of what one connection carries. More stripes would divide a path that is the limit among them.
	minStripeLimit          = 4
	bytesPerSecondPerStripe = 16 << 20
	// probeTime is how long the limit must bind before a probe, and how long a probe lasts.
	probeTime       = 4 * rateAverageTime
	probeRetryDelay = 10 * time.Second
	// minProbeGain is the least factor by which twice the stripes must raise the rate.
	minProbeGain = 1.25
)

// stripeLimiter limits the stripes of a session between regions. Connections can be far slower than
// bytesPerSecondPerStripe, so a session that stays at its limit probes twice as many stripes, and
// keeps them if they raise its rate.
type stripeLimiter struct {
	probedLimit int
	isProbing   bool
	// probeStartRate is the session's rate when the last probe started.
	probeStartRate float64
	// deadline is the end of the probe, or the earliest start of the next.
	deadline time.Time
}

func (l *stripeLimiter) getLimit(sendRate float64) int {
	return max(minStripeLimit+int(sendRate/bytesPerSecondPerStripe), l.probedLimit)
}

// updateLimit starts and ends probes. isBinding means that a backlog could use more than the limit.
func (l *stripeLimiter) updateLimit(sendRate float64, isBinding bool, now time.Time) {
	delay := probeTime
	switch {
	case l.deadline.IsZero() || !l.isProbing && !isBinding && l.deadline.Sub(now) < probeTime:
	case now.Before(l.deadline):
		return
	case l.isProbing && sendRate >= minProbeGain*l.probeStartRate:
		l.isProbing = false
	case l.isProbing:
		l.isProbing, l.probedLimit, delay = false, l.probedLimit/2, probeRetryDelay
	case sendRate < l.probeStartRate/2: // The path has become the limit.
		l.probedLimit, l.probeStartRate = 0, 0
	default:
		l.isProbing, l.probedLimit, l.probeStartRate = true, 2*l.getLimit(sendRate), sendRate
	}
	l.deadline = now.Add(delay)
}
