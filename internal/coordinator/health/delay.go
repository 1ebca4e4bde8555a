package health

import (
	"slices"
	"time"
)

// A node that is near its limit waits longer for its disk, its network and its CPUs than its peers
// do, long before it is an outlier. journal/load-shedding.md explains the constants.

const (
	// The delay is the median of recentSampleCount samples.
	recentSampleCount = 5
	// DelayResponseTime is how long the delay takes to follow a change.
	DelayResponseTime = 3500 * time.Millisecond
	// A process that runs for 0.9 of the time delays a request by a tenth of delayPerStalledShare.
	delayPerStalledShare = 50 * time.Millisecond
	// One delay exceeds another if it is delayFactor times as long, and minDelayExcess longer.
	delayFactor    = 1.5
	minDelayExcess = 5 * time.Millisecond

	// A severe outlier exceeds a threshold of its verdict by these factors.
	severeCommitFactor    = 2
	severeRoundTripFactor = 3
)

// getDelay returns how long a write waits for this node alone.
func (s *Sample) getDelay() time.Duration {
	return s.CommitTime + s.LocalRoundTrip + time.Duration((1-s.RunShare)*float64(delayPerStalledShare))
}

// IsDelayLonger reports whether delay is clearly longer than other.
func IsDelayLonger(delay, other time.Duration) bool {
	return float64(delay) >= delayFactor*float64(other) && delay-other >= minDelayExcess
}

// GetDelay returns the node's recent delay, or 0 if it has too few samples.
func (b *Baseline) GetDelay() time.Duration { return getRecentMedian(b, (*Sample).getDelay) }

// IsSevere reports whether the node, which is an outlier for cause, is so much slower than peers
// that its groups should leave even if no peer has room for them.
func (b *Baseline) IsSevere(cause Cause, peers []*Sample) bool {
	switch cause {
	case DiskSlow:
		limit := severeCommitFactor * commitTimeFactor * getMedian(peers, (*Sample).getDiskTime)
		return !b.reference.isDiskIdle() && getRecentMedian(b, (*Sample).getDiskTime) >= limit
	case NetworkSlow:
		return getRecentMedian(b, (*Sample).getLocalRoundTrip) >= severeRoundTripFactor*minRoundTripExcess
	default:
		return cause != Healthy
	}
}

// getRecentMedian counts a sample that does not exist yet as 0.
func getRecentMedian(b *Baseline, getValue func(*Sample) time.Duration) time.Duration {
	var values [recentSampleCount]time.Duration
	for index, sample := range b.samples[max(0, len(b.samples)-recentSampleCount):] {
		values[index] = getValue(sample)
	}
	slices.Sort(values[:])
	return values[recentSampleCount/2]
}
