package flow

import (
	"sort"
	"time"
)

const (
	// The marks span about 1 s. A recent sample begins at recentMarkIndex, about 450 ms ago.
	markCount, recentMarkIndex = 12, 4
	// A sample counts whole batches, so its error is about sampleErrorBytes.
	sampleErrorBytes = 64 << 10
	// minSampleTime is the resolution of a sample.
	minSampleTime = 10 * time.Millisecond
	// A probe's rate applies for probeLifetime.
	probeLifetime = time.Second
)

// deliveryMeter measures the rate at which a region confirms log. Unlike the averages of an
// account, it falls to 0 within 0.5 s, and gives a rate after one round trip.
type deliveryMeter struct {
	confirmedBytes uint64
	// marks has confirmedBytes at the last calls of addMark, newest first.
	marks [markCount]deliveryMark
	probe probe
}

type deliveryMark struct {
	time           time.Duration
	confirmedBytes uint64
}

// probe is a sample that begins with a duplicate, and so omits the idle time before it.
type probe struct {
	// startTime is 0 before the first probe.
	startTime time.Duration
	// sentBytes counts the duplicates since startTime, and confirmedBytes any log sent since then.
	sentBytes, confirmedBytes uint64
	// roundTrip is that of the last confirmation.
	roundTrip time.Duration
}

func (m *deliveryMeter) addMark(now time.Duration) {
	copy(m.marks[1:], m.marks[:])
	m.marks[0] = deliveryMark{time: now, confirmedBytes: m.confirmedBytes}
}

func (m *deliveryMeter) startProbe(now time.Duration) { m.probe = probe{startTime: now} }

// isProbeObsolete reports whether the probe precedes the write of age lag. One probe may delay each write.
func (m *deliveryMeter) isProbeObsolete(lag, now time.Duration) bool {
	return m.probe.startTime < now-lag
}

// recordConfirmation takes the batches of one link that a reply has confirmed, which follow startBytes.
func (m *deliveryMeter) recordConfirmation(batches []batch, startBytes uint64, unit rateUnit, roundTrip time.Duration) {
	for _, confirmed := range batches {
		byteCount := confirmed.endBytes - startBytes
		if unit == unitWire {
			byteCount = subtractSaturating(byteCount, confirmed.savedBytes)
		}
		startBytes = confirmed.endBytes
		m.confirmedBytes += byteCount
		// A part of an earlier batch may have arrived before the probe.
		if confirmed.sendTime >= m.probe.startTime {
			m.probe.confirmedBytes += byteCount
			m.probe.roundTrip = roundTrip
		}
	}
}

// getSample returns what the region has confirmed in the sampleTime since the mark at markIndex.
func (m *deliveryMeter) getSample(markIndex int, now time.Duration) (byteCount uint64, sampleTime time.Duration) {
	mark := m.marks[markIndex]
	return m.confirmedBytes - mark.confirmedBytes, max(now-mark.time, minSampleTime)
}

// findOldestMark returns the index of the oldest mark since startTime, or -1.
func (m *deliveryMeter) findOldestMark(startTime time.Duration) int {
	return sort.Search(markCount, func(index int) bool { return m.marks[index].time < startTime }) - 1
}

// getMinRate returns a lower bound of the region's bandwidth, in bytes per second.
func (m *deliveryMeter) getMinRate(now time.Duration) float64 {
	recentBytes, recentTime := m.getSample(recentMarkIndex, now)
	recentBytes -= min(sampleErrorBytes, recentBytes/3)
	// The short sample shows a fall sooner, and is doubled because it has few batches.
	shortBytes, shortTime := m.getSample(1, now)
	rate := min(float64(recentBytes)/recentTime.Seconds(), 2*float64(shortBytes)/shortTime.Seconds())
	if age := now - m.probe.startTime; age <= probeLifetime {
		transferTime := max(age-m.probe.roundTrip, minSampleTime)
		rate = max(rate, float64(m.probe.confirmedBytes)/transferTime.Seconds())
	}
	return rate
}
