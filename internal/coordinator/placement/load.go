package placement

import (
	"math"
	"time"

	"github.com/epochvol/epochvol/internal/wire"
)

const (
	// A write rate is an exponential average over about rateAveragingTime,
	// or over all measurements until they span that.
	rateAveragingTime = time.Minute
	// recentAveragingTime is the same for the rates that select handovers.
	recentAveragingTime = 2 * time.Second
	// MinUnitBytesPerSecond is the write rate below which a difference between nodes is noise.
	MinUnitBytesPerSecond = 32 << 10
	// minUnitCapacityShare is the same for sizes, as a share of the largest capacity.
	minUnitCapacityShare = 0.001
)

// Load is the demand of a set of groups. Its fields are integers, so that a sum returns to 0 exactly.
type Load struct {
	GroupCount int64
	// The size and the rate are those of MeasuredCount of the groups.
	MeasuredCount, DataBytes, WriteBytesPerSecond int64
}

// AddLoad returns the sum of l and other.
func (l Load) AddLoad(other Load) Load {
	l.GroupCount += other.GroupCount
	l.MeasuredCount += other.MeasuredCount
	l.DataBytes += other.DataBytes
	l.WriteBytesPerSecond += other.WriteBytesPerSecond
	return l
}

func (l Load) negateLoad() Load {
	return Load{-l.GroupCount, -l.MeasuredCount, -l.DataBytes, -l.WriteBytesPerSecond}
}

// ComputeMeans returns the size and the write rate of the mean measured group.
func (l Load) ComputeMeans() (dataBytes, writeBytesPerSecond float64) {
	count := float64(max(l.MeasuredCount, 1))
	return float64(l.DataBytes) / count, float64(l.WriteBytesPerSecond) / count
}

// loadScale makes sizes and write rates comparable with counts.
// Its units are those of the mean group, or the minimums.
type loadScale struct{ meanBytes, meanBytesPerSecond, unitBytes, unitBytesPerSecond float64 }

func newLoadScale(total Load, maxCapacityBytes float64) (s loadScale) {
	s.meanBytes, s.meanBytesPerSecond = total.ComputeMeans()
	s.unitBytes = max(s.meanBytes, 1, minUnitCapacityShare*maxCapacityBytes)
	s.unitBytesPerSecond = max(s.meanBytesPerSecond, MinUnitBytesPerSecond)
	return s
}

// normalizeLoad counts each group that is not measured yet as the mean.
func (s loadScale) normalizeLoad(l Load) (size, rate float64) {
	unmeasuredCount := float64(l.GroupCount - l.MeasuredCount)
	dataBytes := float64(l.DataBytes) + unmeasuredCount*s.meanBytes
	bytesPerSecond := float64(l.WriteBytesPerSecond) + unmeasuredCount*s.meanBytesPerSecond
	return dataBytes / s.unitBytes, bytesPerSecond / s.unitBytesPerSecond
}

// loadMeter holds one group's load, which outlasts a change of its owner.
type loadMeter struct {
	load Load
	// Both are bytes per second, averaged over about recentAveragingTime.
	recentWriteRate, recentReadRate float64
	// lastMeasurement is of the present epoch, or nil.
	lastMeasurement *wire.GroupLoad
	measuredTime    time.Duration
	// lastMeasurement arrived after the search for departures with receivedSearchNumber.
	// It was taken after that with measuredSearchNumber, which preceded its predecessor's arrival.
	receivedSearchNumber, measuredSearchNumber uint64
}

// applyMeasurement returns the change of m.load.
func (m *loadMeter) applyMeasurement(measurement *wire.GroupLoad, searchNumber uint64) Load {
	previous := m.lastMeasurement
	interval := time.Duration(measurement.GetMonotonicNanoseconds() - previous.GetMonotonicNanoseconds())
	if measurement == nil || previous != nil && interval <= 0 {
		return Load{}
	}
	defer m.keepMeasurement(measurement)
	m.measuredSearchNumber, m.receivedSearchNumber = m.receivedSearchNumber, searchNumber
	if previous == nil {
		return Load{}
	}
	m.measuredTime = min(m.measuredTime+interval, max(interval, rateAveragingTime))
	computeRateChange := func(addedBytes uint64, bytesPerSecond float64, averagingTime time.Duration) float64 {
		rateError := float64(addedBytes)/interval.Seconds() - bytesPerSecond
		return math.Floor(rateError * interval.Seconds() / averagingTime.Seconds())
	}
	logBytes, recentTime := measurement.LogBytes-previous.LogBytes, min(m.measuredTime, max(interval, recentAveragingTime))
	m.recentWriteRate += computeRateChange(logBytes, m.recentWriteRate, recentTime)
	m.recentReadRate += computeRateChange(measurement.ReadBytes-previous.ReadBytes, m.recentReadRate, recentTime)
	// Writes in flight may be overwrites, so they count as growth only once they are in the index.
	dataBytes := int64(measurement.DataBytes)
	dataBytes = min(dataBytes, max(dataBytes-int64(measurement.TailBytes), m.load.DataBytes))
	change := Load{
		MeasuredCount:       1 - m.load.MeasuredCount,
		DataBytes:           dataBytes - m.load.DataBytes,
		WriteBytesPerSecond: int64(computeRateChange(logBytes, float64(m.load.WriteBytesPerSecond), m.measuredTime)),
	}
	m.load = m.load.AddLoad(change)
	return change
}

// keepMeasurement copies the counters, since the caller may change measurement.
func (m *loadMeter) keepMeasurement(measurement *wire.GroupLoad) {
	if m.lastMeasurement == nil {
		m.lastMeasurement = &wire.GroupLoad{}
	}
	last := m.lastMeasurement
	last.LogBytes, last.ReadBytes = measurement.LogBytes, measurement.ReadBytes
	last.MonotonicNanoseconds = measurement.MonotonicNanoseconds
}
