package replication

import (
	"math/bits"
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/store"
)

const (
	// In each slowestWritesInterval, one write in slowestWritesDivisor counts as slowest.
	slowestWritesInterval = time.Second
	slowestWritesDivisor  = 100
	// Four buckets for each doubling of the latency cover 1 µs to over a minute.
	latencyBucketCount = 4 * 26
)

// WriteStageNames lists the parts of a write's latency in their order. "replication" is the
// wait for the mirror or another region that remains after the commit.
var WriteStageNames = [...]string{stageAdmission, stageCommitQueue, stageDiskCommit, "replication"}

// writeTimes holds the start of each of WriteStageNames.
type writeTimes struct {
	arrivalTime, appendTime, commitTime, durableTime time.Duration
}

// StageTotals is the time that a set of writes spent in each of WriteStageNames.
type StageTotals struct {
	WriteCount float64
	Durations  [len(WriteStageNames)]time.Duration
}

// addShare adds writeCount average writes of other.
func (t *StageTotals) addShare(other *StageTotals, writeCount float64) {
	t.WriteCount += writeCount
	share := writeCount / other.WriteCount
	for index, duration := range other.Durations {
		t.Durations[index] += time.Duration(float64(duration) * share)
	}
}

// slowestWrites sums the stages of the slowest writes of each interval.
type slowestWrites struct {
	totals StageTotals
	// The other fields describe the present interval. buckets is ordered by latency.
	endTime    time.Duration
	writeCount int
	buckets    [latencyBucketCount]StageTotals
}

func getLatencyBucketIndex(latency time.Duration) int {
	microseconds := uint64(max(latency, 0) / time.Microsecond)
	shift := max(bits.Len64(microseconds)-3, 0)
	return min(4*shift+int(microseconds>>shift), latencyBucketCount-1)
}

// addWrite records a write that is acknowledged at time now.
func (s *slowestWrites) addWrite(times *writeTimes, now time.Duration) {
	s.finishInterval(now)
	s.writeCount++
	s.buckets[getLatencyBucketIndex(now-times.arrivalTime)].addShare(&StageTotals{
		WriteCount: 1,
		Durations: [...]time.Duration{
			times.appendTime - times.arrivalTime, times.commitTime - times.appendTime,
			times.durableTime - times.commitTime, now - times.durableTime,
		},
	}, 1)
}

// finishInterval adds the slowest writes to totals if the interval has ended at time now.
func (s *slowestWrites) finishInterval(now time.Duration) {
	if now < s.endTime {
		return
	}
	missingCount := float64(s.writeCount) / slowestWritesDivisor
	for _, bucket := range slices.Backward(s.buckets[:]) {
		if count := min(bucket.WriteCount, missingCount); count > 0 {
			s.totals.addShare(&bucket, count)
			missingCount -= count
		}
	}
	*s = slowestWrites{totals: s.totals, endTime: now + slowestWritesInterval}
}

// recordCommitTimes is called when the commit of the records up to end has finished.
func (o *owner) recordCommitTimes(end store.Sequence) {
	commit := &o.engine.commit
	for sequence := o.durable + 1; sequence <= end; sequence++ {
		times := &o.getEntry(sequence).times
		times.commitTime, times.durableTime = commit.startTime, commit.endTime
	}
}
