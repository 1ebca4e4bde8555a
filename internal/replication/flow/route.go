package flow

import (
	"slices"
	"time"
)

// A longer route and a standing queue both raise every round trip. They differ only in their
// response to a larger window, which lengthens a queue and not a route. Route therefore takes a
// constant excess for a new route, and reverts that if the round trip then rises further.

const (
	// routeSampleCount leases span 1.6 s.
	routeSampleCount = 8
	// After a reversal, no excess counts as a route for routeRetryDelay.
	routeRetryDelay = time.Minute
	// maxRoundTripStep lets the minimum follow any change within minutes.
	maxRoundTripStep = 200 * time.Microsecond
)

// Route estimates the round trip to a peer without queues. The zero value has no sample.
type Route struct {
	minRoundTrip time.Duration
	// longerRoundTrip is that of a new route, or 0.
	longerRoundTrip, retryTime time.Duration
	// samples holds the last round trips of the path, newest first.
	samples [routeSampleCount]time.Duration
}

// GetMinRoundTrip returns the lowest round trip, which rises only by maxRoundTripStep with each sample.
func (r *Route) GetMinRoundTrip() time.Duration { return r.minRoundTrip }

// GetRoundTrip returns the value of Path.RoundTrip.
func (r *Route) GetRoundTrip() time.Duration { return max(r.minRoundTrip, r.longerRoundTrip) }

// RoundTripSample describes one grant of a lease.
type RoundTripSample struct {
	// Lease is the round trip of the lease, and TCP the one that TCP has measured. A proxy hides a part of the path from TCP.
	Lease, TCP time.Duration
	// IsOvertaken is Link.IsOvertaken. A delay that the region's other links do not share counts as no route.
	IsOvertaken bool
}

// RecordRoundTrip returns the value for Link.RecordLeaseDelay.
func (r *Route) RecordRoundTrip(sample RoundTripSample, now time.Duration) LeaseDelay {
	if r.minRoundTrip == 0 || sample.Lease < r.minRoundTrip {
		r.minRoundTrip = sample.Lease
	}
	pathRoundTrip := min(max(sample.TCP, r.minRoundTrip), sample.Lease)
	copy(r.samples[1:], r.samples[:])
	r.samples[0] = pathRoundTrip
	if sample.IsOvertaken {
		r.samples[0] = r.minRoundTrip
	}
	r.minRoundTrip += min(r.samples[0]-r.minRoundTrip, maxRoundTripStep)
	r.updateLongerRoute(now)
	return LeaseDelay{Total: sample.Lease - r.GetRoundTrip(), InProcesses: sample.Lease - pathRoundTrip}
}

func (r *Route) updateLongerRoute(now time.Duration) {
	lowest, highest := slices.Min(r.samples[:]), slices.Max(r.samples[:])
	excess := lowest - r.minRoundTrip
	switch {
	case r.longerRoundTrip > r.minRoundTrip && min(r.samples[0], r.samples[1]) > r.longerRoundTrip+QueueTime/2:
		r.longerRoundTrip, r.retryTime = 0, now+routeRetryDelay
	case r.longerRoundTrip > r.minRoundTrip:
		r.longerRoundTrip = min(r.longerRoundTrip, r.samples[0])
	case now >= r.retryTime && excess > QueueTime/4 && highest-lowest < excess/8:
		r.longerRoundTrip = lowest
	}
}
