package replication

import "time"

// A batch and its reply cost both nodes as much CPU as several blocks do, whatever the batch holds, and each commit
// has a few records for each of many peers. So small batches to one peer keep an interval. The first one after a
// longer pause leaves at once. journal/peer-messages.md has the measurements.

const (
	// A batch for another region keeps batchInterval, or smallBatchInterval if it is small, unless a flush may wait for it.
	batchInterval      = 10 * time.Millisecond
	smallBatchInterval = 25 * time.Millisecond
	// A small batch for a mirror keeps half of that mirror's latency, up to maxMirrorBatchInterval.
	// Below minMirrorBatchInterval, a timer costs more than the interval saves.
	minMirrorBatchInterval, maxMirrorBatchInterval = time.Millisecond, 5 * time.Millisecond
	// A small batch has fewer than smallBatchBytes, of at most maxSmallBatchStreamCount streams.
	smallBatchBytes          = 256 << 10
	maxSmallBatchStreamCount = 32
)

// delayBatch returns false if the next batch is due, and otherwise schedules another attempt.
func (s *sender) delayBatch(now time.Duration) bool {
	dueTime := s.lastSendTime + s.getBatchInterval(now)
	if dueTime <= now {
		return false
	}
	if s.timerDeadline <= now || dueTime < s.timerDeadline {
		s.timerDeadline = dueTime
		s.peer.engine.scheduler.PostAfter(dueTime-now, s.scheduleSend)
	}
	return true
}

// getBatchInterval returns the least time between the last batch and one of the ready streams.
func (s *sender) getBatchInterval(now time.Duration) time.Duration {
	switch {
	case s.isUrgent:
		return 0
	case !s.peer.isRemote():
		interval := min((s.peer.minRoundTrip+s.flow.GetQueueDelay())/2, maxMirrorBatchInterval)
		if interval >= minMirrorBatchInterval && s.canDelaySmallBatch(now) {
			return interval
		}
		return 0
	case s.flow.GetExposedBytes() >= s.flow.GetInFlightBytes()+maxBatchBytes/2:
		return 0
	case s.canDelaySmallBatch(now):
		return smallBatchInterval
	}
	return batchInterval
}

// canDelaySmallBatch reports whether the ready streams make a small batch, and none limits its writers.
// A node with one writing group has too few batches to gain from that.
func (s *sender) canDelaySmallBatch(now time.Duration) bool {
	if !s.peer.engine.isShared() || s.ready.GetItemCount() > maxSmallBatchStreamCount {
		return false
	}
	var byteCount uint64
	for turn := range s.ready.IterateReadyFlows {
		next := turn.PeekItem()
		if next.isLimitingWriters(now) {
			return false
		}
		if next.isActive {
			byteCount += next.countUnsentBytes(next.owner.appended)
		}
	}
	return byteCount < smallBatchBytes
}

// isLimitingWriters reports whether the rate of the group's writes probably depends on the stream's latency.
func (s *stream) isLimitingWriters(now time.Duration) bool {
	o := s.owner
	if s.isMirror() {
		return o.appended-o.acknowledged >= minDeepQueueWriteCount
	}
	return o.isThrottled(now) || o.isMirrorLeaving || now < o.drainDeadline
}
