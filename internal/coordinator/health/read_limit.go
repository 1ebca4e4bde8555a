package health

import "time"

// A disk at its limit of operations queues commits behind reads, and an idle peer does not show whether it
// has the same limit. So one peer reads at full speed for one sample, and the two rates are compared.

const (
	// MaxMeasuredReadCount ends a measurement. A disk that completes them within one sample has no known limit.
	MaxMeasuredReadCount = 8192
	// A commit or a probe passes a disk's queue up to maxQueuePassCount times.
	maxQueuePassCount = 6
)

// IsDelayedByReads reports whether the queue of reads explains the sample's commits and probes.
func (s *Sample) IsDelayedByReads() bool {
	if s.ReadDepth < 1 || s.ReadsPerSecond == 0 {
		return false
	}
	readTime := time.Duration(s.ReadDepth / s.ReadsPerSecond * float64(time.Second))
	return s.getDiskTime() <= maxQueuePassCount*readTime
}

func (s *Sample) isAtPeersReadLimit() bool {
	lower, higher := min(s.ReadsPerSecond, s.PeerReadLimit), max(s.ReadsPerSecond, s.PeerReadLimit)
	return s.IsDelayedByReads() && higher <= commitTimeFactor*lower
}
