package flow

import (
	"math"
	"time"
)

const (
	// serviceRateTime is the time constant of a ServiceRate.
	serviceRateTime = 500 * time.Millisecond
	// A scaled limit is at most maxLimitFactor times its base, and at most maxServiceTime at the mean rate.
	maxLimitFactor = 4
	maxServiceTime = 100 * time.Millisecond
)

// ServiceRate measures a resource that holds a limited number of bytes at a time, such as the commit.
// The limit keeps a small write from waiting behind many bytes. But it also caps the
// rate at the limit divided by the service time, which on a busy machine is mostly a wait for a processor.
//
// A resource whose bandwidth determines the service time always runs at about its peak rate. So the
// ratio of the peak to the mean rate is the factor by which other delays have lowered the cap.
// journal/hot-volume.md has the measurements.
type ServiceRate struct {
	// byteCount and seconds are decaying sums, and peakBytesPerSecond is a decaying maximum.
	byteCount, seconds, peakBytesPerSecond float64
	sampleTime                             time.Duration
}

// RecordSample notes that the resource has needed duration for byteCount bytes.
func (r *ServiceRate) RecordSample(byteCount uint64, duration, now time.Duration) {
	decay := math.Exp(-(now - r.sampleTime).Seconds() / serviceRateTime.Seconds())
	seconds := max(duration, time.Microsecond).Seconds()
	r.byteCount = r.byteCount*decay + float64(byteCount)
	r.seconds = r.seconds*decay + seconds
	r.peakBytesPerSecond = max(r.peakBytesPerSecond*decay, float64(byteCount)/seconds)
	r.sampleTime = now
}

// ScaleLimit returns the limit that permits the same rate as baseBytes would at the peak rate.
func (r *ServiceRate) ScaleLimit(baseBytes uint64) uint64 {
	if r.byteCount == 0 {
		return baseBytes
	}
	meanBytesPerSecond := r.byteCount / r.seconds
	factor := min(r.peakBytesPerSecond/meanBytesPerSecond, maxLimitFactor)
	limitBytes := min(factor*float64(baseBytes), meanBytesPerSecond*maxServiceTime.Seconds())
	return max(baseBytes, uint64(limitBytes))
}
