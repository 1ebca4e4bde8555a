package transfer

import (
	"math"
	"time"
)

const (
	// rateAverageTime is the time constant of a rateMeter, in busy time.
	rateAverageTime = 2 * time.Second
	// sustainedAverageTime is the same for the rate that predicts a long transfer. It spans many
	// replies of a slow link, each of which raises the short average.
	sustainedAverageTime = 30 * time.Second
	// A shorter transfer than minSampleTime measures the round trip, and not the bandwidth.
	minSampleTime = 500 * time.Millisecond
	// A measurement expires rateLifetime after its last sample.
	rateLifetime = time.Minute
	// minMeasuredBytesPerSecond keeps the estimates for a stalled link finite.
	minMeasuredBytesPerSecond = 4096
)

// rateAverage holds the sums of all samples, each weighted by its age.
type rateAverage struct{ sampledBytes, sampledSeconds float64 }

func (a *rateAverage) addSample(byteCount int, duration, averageTime time.Duration) {
	weight := math.Exp(-duration.Seconds() / averageTime.Seconds())
	a.sampledBytes = a.sampledBytes*weight + float64(byteCount)
	a.sampledSeconds = a.sampledSeconds*weight + duration.Seconds()
}

// applyLowerBound replaces a measurement that is below the rate of a short transfer.
func (a *rateAverage) applyLowerBound(byteCount int, duration time.Duration) {
	if float64(byteCount)*a.sampledSeconds > a.sampledBytes*duration.Seconds() {
		a.sampledBytes, a.sampledSeconds = float64(byteCount), duration.Seconds()
	}
}

// getBytesPerSecond returns 0 if there is no measurement.
func (a *rateAverage) getBytesPerSecond() uint64 {
	if a.sampledSeconds == 0 {
		return 0
	}
	return max(uint64(a.sampledBytes/a.sampledSeconds), minMeasuredBytesPerSecond)
}

// rateMeter measures the rate of the reads from one peer, over the time in which any is in progress.
type rateMeter struct {
	recent, sustained rateAverage
	sampleTime        time.Duration

	// The next sample has pendingBytes since pendingTime.
	pendingBytes int
	pendingTime  time.Duration
	// isSampling means that the present busy period is long enough to count.
	isSampling bool
}

func (m *rateMeter) addBytes(byteCount int) { m.pendingBytes += byteCount }

func (m *rateMeter) hasLargeSample(now time.Duration) bool {
	return now-m.pendingTime >= minSampleTime && m.pendingBytes >= minSourceBytes
}

// advanceTime is called periodically. isBusy means that a read is in progress.
func (m *rateMeter) advanceTime(now time.Duration, isBusy bool) {
	if now-m.sampleTime > rateLifetime {
		m.recent, m.sustained = rateAverage{}, rateAverage{}
	}
	duration := now - m.pendingTime
	switch {
	case m.pendingTime == 0: // The first call has no interval.
	case m.isSampling || isBusy && (m.hasLargeSample(now) || duration >= rateAverageTime):
		m.recent.addSample(m.pendingBytes, duration, rateAverageTime)
		m.sustained.addSample(m.pendingBytes, duration, sustainedAverageTime)
		m.sampleTime, m.isSampling = now, isBusy
	case isBusy:
		return
	default:
		m.recent.applyLowerBound(m.pendingBytes, duration)
		m.sustained.applyLowerBound(m.pendingBytes, duration)
	}
	m.pendingBytes, m.pendingTime = 0, now
}

// getBytesPerSecond returns 0 if there is no measurement.
func (m *rateMeter) getBytesPerSecond() uint64 { return m.recent.getBytesPerSecond() }

// getSustainedBytesPerSecond follows a fall of the rate quickly, and a rise slowly.
func (m *rateMeter) getSustainedBytesPerSecond() uint64 {
	return min(m.recent.getBytesPerSecond(), m.sustained.getBytesPerSecond())
}

// getUnsampledBytes returns the bytes of a busy period that is still too short for a sample.
func (m *rateMeter) getUnsampledBytes(now time.Duration) int {
	if m.isSampling || m.hasLargeSample(now) {
		return 0
	}
	return m.pendingBytes
}
