package transfer

import (
	"math"
	"time"
)

const (
	// rateAverageTime is the time constant of a rateMeter, in busy time.
	rateAverageTime = 2 * time.Second
	// A shorter transfer than minSampleTime measures the round trip, and not the bandwidth.
	minSampleTime = 500 * time.Millisecond
	// A measurement expires rateLifetime after its last sample.
	rateLifetime = time.Minute
	// minMeasuredBytesPerSecond keeps the estimates for a stalled link finite.
	minMeasuredBytesPerSecond = 4096
)

// rateMeter measures the rate of the reads from one peer, over the time in which any is in progress.
type rateMeter struct {
	// The sums of all samples, each weighted by its age.
	sampledBytes, sampledSeconds float64
	sampleTime                   time.Duration

	// The next sample has pendingBytes since pendingTime.
	pendingBytes int
	pendingTime  time.Duration
	// isSampling means that the present busy period is long enough to count.
	isSampling bool
}

func (m *rateMeter) addBytes(byteCount int) { m.pendingBytes += byteCount }

// advanceTime is called periodically. isBusy means that a read is in progress.
func (m *rateMeter) advanceTime(now time.Duration, isBusy bool) {
	if now-m.sampleTime > rateLifetime {
		m.sampledBytes, m.sampledSeconds = 0, 0
	}
	duration := now - m.pendingTime
	isLarge := duration >= minSampleTime && m.pendingBytes >= minSourceBytes
	switch {
	case m.pendingTime == 0: // The first call has no interval.
	case m.isSampling || isBusy && (isLarge || duration >= rateAverageTime):
		weight := math.Exp(-duration.Seconds() / rateAverageTime.Seconds())
		m.sampledBytes = m.sampledBytes*weight + float64(m.pendingBytes)
		m.sampledSeconds = m.sampledSeconds*weight + duration.Seconds()
		m.sampleTime, m.isSampling = now, isBusy
	case isBusy:
		return
	case m.sampledSeconds > 0 && float64(m.pendingBytes)*m.sampledSeconds > m.sampledBytes*duration.Seconds():
		// A short transfer gives a lower bound of the bandwidth, which disproves a lower measurement.
		m.sampledBytes, m.sampledSeconds = float64(m.pendingBytes), duration.Seconds()
	}
	m.pendingBytes, m.pendingTime = 0, now
}

// getBytesPerSecond returns 0 if there is no measurement.
func (m *rateMeter) getBytesPerSecond() uint64 {
	if m.sampledSeconds == 0 {
		return 0
	}
	return max(uint64(m.sampledBytes/m.sampledSeconds), minMeasuredBytesPerSecond)
}

// getUnsampledBytes returns the bytes of a busy period that is still too short for a sample.
func (m *rateMeter) getUnsampledBytes() int {
	if m.isSampling {
		return 0
	}
	return m.pendingBytes
}
