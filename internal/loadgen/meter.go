package loadgen

import (
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/epochvol/epochvol/internal/nbd"
)

// meterCount is the number of meters over which the volumes are spread, to limit lock contention.
const meterCount = 16

// histogram holds durations up to an hour, in microseconds and with two significant digits.
type histogram struct {
	*hdrhistogram.Histogram
}

func newHistogram() histogram {
	return histogram{hdrhistogram.New(1, time.Hour.Microseconds(), 2)}
}

func (h histogram) addDuration(duration time.Duration) {
	// The value is within the histogram's range, so there is no error.
	_ = h.RecordValue(min(max(duration, 0), time.Hour).Microseconds())
}

func (h histogram) getDistribution() Distribution {
	if h.TotalCount() == 0 {
		return Distribution{}
	}
	getMilliseconds := func(percentile float64) float64 { return float64(h.ValueAtPercentile(percentile)) / 1000 }
	return Distribution{
		Count: h.TotalCount(), P50: getMilliseconds(50), P99: getMilliseconds(99), P999: getMilliseconds(99.9), Max: getMilliseconds(100),
	}
}

// sample holds the measurements of one interval.
type sample struct {
	writtenBytes, readBytes, requestCount, skippedCount uint64
	commits, flushes, writes, reads, schedulingDelays   histogram
}

func newSample() sample {
	return sample{commits: newHistogram(), flushes: newHistogram(), writes: newHistogram(), reads: newHistogram(), schedulingDelays: newHistogram()}
}

// moveInto adds s to total, and resets s.
func (s *sample) moveInto(total *sample) {
	total.writtenBytes += s.writtenBytes
	total.readBytes += s.readBytes
	total.requestCount += s.requestCount
	total.skippedCount += s.skippedCount
	s.writtenBytes, s.readBytes, s.requestCount, s.skippedCount = 0, 0, 0, 0
	for _, pair := range [][2]histogram{
		{s.commits, total.commits}, {s.flushes, total.flushes}, {s.writes, total.writes}, {s.reads, total.reads}, {s.schedulingDelays, total.schedulingDelays},
	} {
		if pair[0].TotalCount() > 0 {
			pair[1].Merge(pair[0].Histogram)
			pair[0].Reset()
		}
	}
}

// meter is a sample that is safe for concurrent use.
type meter struct {
	mutex  sync.Mutex
	sample sample
}

// addReply takes the latency from the action's intended time, and from the sending of request.
func (m *meter) addReply(request *nbd.Request, latency, sendLatency time.Duration, isCommitted bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.sample.requestCount++
	switch request.Command {
	case nbd.CommandWrite:
		m.sample.writtenBytes += uint64(request.Length)
		m.sample.writes.addDuration(latency)
	case nbd.CommandRead:
		m.sample.readBytes += uint64(request.Length)
		m.sample.reads.addDuration(latency)
	case nbd.CommandFlush:
		m.sample.flushes.addDuration(sendLatency)
	}
	if isCommitted {
		m.sample.commits.addDuration(latency)
	}
}

func (m *meter) addSkipped(count int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.sample.skippedCount += uint64(count)
}

func (m *meter) addSchedulingDelay(delay time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.sample.schedulingDelays.addDuration(delay)
}

// takeSample returns and resets the measurements of all meters.
func (r *Run) takeSample() sample {
	total := newSample()
	for _, m := range r.meters {
		m.mutex.Lock()
		m.sample.moveInto(&total)
		m.mutex.Unlock()
	}
	return total
}

// MeasureCommitLatencies returns, by volume name, the latencies of the commits that complete within
// the next duration. Calls must not overlap.
func (r *Run) MeasureCommitLatencies(duration time.Duration) map[string]Distribution {
	for _, v := range r.volumes {
		v.mutex.Lock()
		v.commitLatencies = new(newHistogram())
		v.mutex.Unlock()
	}
	time.Sleep(duration)
	distributions := map[string]Distribution{}
	for _, v := range r.volumes {
		v.mutex.Lock()
		distributions[v.name] = v.commitLatencies.getDistribution()
		v.commitLatencies = nil
		v.mutex.Unlock()
	}
	return distributions
}
