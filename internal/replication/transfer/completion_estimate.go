package transfer

import "time"

// A node runs few backfills at a time, so the progress of one says little about when a queued one
// ends. The node therefore estimates the end of all, from their common rate.

// completionEstimator averages the rate of a node's backfills since it last had none.
type completionEstimator struct {
	rate           rateAverage
	remainingBytes uint64
	// pendingBytes have arrived since sampleTime.
	pendingBytes int
	sampleTime   time.Duration
}

func (e *completionEstimator) addSample(remainingBytes uint64, now time.Duration) {
	if e.remainingBytes > 0 {
		e.rate.addSample(e.pendingBytes, now-e.sampleTime, sustainedAverageTime)
	} else {
		e.rate = rateAverage{}
	}
	e.remainingBytes, e.pendingBytes, e.sampleTime = remainingBytes, 0, now
}

// estimateRemainingTime returns 0 if nothing remains, or if the transfers are unmeasured or stalled.
func (e *completionEstimator) estimateRemainingTime() time.Duration {
	bytesPerSecond := e.rate.getBytesPerSecond()
	if bytesPerSecond <= minMeasuredBytesPerSecond {
		return 0
	}
	const maxSeconds = 1 << 32 // A time.Duration overflows at about twice this value.
	return time.Duration(min(float64(e.remainingBytes)/float64(bytesPerSecond), maxSeconds) * float64(time.Second))
}

func (m *Manager) updateCompletionEstimate(now time.Duration) {
	var remainingBytes uint64
	for _, g := range m.backfill.groups {
		if !g.backfill.isOutOfSpace {
			remainingBytes += g.backfill.priority.remainingBytes
		}
	}
	m.backfill.estimator.addSample(remainingBytes, now)
}

// EstimateBackfillTime returns NodeStatus.backfill_remaining_nanoseconds.
func (m *Manager) EstimateBackfillTime() time.Duration {
	return m.backfill.estimator.estimateRemainingTime()
}
