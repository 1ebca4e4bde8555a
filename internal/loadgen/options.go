// Package loadgen generates load on a cluster through NBD and the public API only. It verifies
// every read, follows volumes through failovers, and can record a history for package history.
// doc.go defines the workloads and the figures.
//
// A test calls StartRun, injects faults with a NoteFault before each, and then calls StopLoad and Close.
package loadgen

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/config"
	"github.com/epochvol/epochvol/internal/history"
)

// Defaults and limits of Options and VolumeSet.
const (
	DefaultPrefix      = "bench"
	DefaultSizeBytes   = 200 << 30
	DefaultStopTimeout = 2 * time.Minute

	defaultSharedWorkingSetBytes = 256 << 20
	maxWorkingSetBytes           = 1 << 40
	maxVolumeCount               = 1_000_000
	maxConnectionCount           = 64
	maxDepth                     = 1024
	maxRate                      = 1e8
	maxBurstFactor               = 1000
	maxSkew                      = 10
)

// Options configures a Run.
type Options struct {
	Cluster *config.Cluster
	// Sets run side by side, for example a heavy asynchronous set and a light synchronous one.
	Sets []VolumeSet
	// StartTime, unless it is zero, delays the load, so that several generators start together.
	StartTime time.Time
	// Warmup is the time from the start of the load until the measurement starts.
	Warmup time.Duration
	// BurstFactor multiplies each Rate for BurstDuration, from BurstStart after the warmup.
	BurstFactor               float64
	BurstStart, BurstDuration time.Duration
	// Prefill writes the whole working set before the load starts.
	Prefill bool
	Seed    uint64
	// IsIncompressible makes every written byte pseudorandom. Otherwise half of them are.
	IsIncompressible bool
	// HistoryPath, if not empty, is the file to which the history is recorded.
	HistoryPath string
	// SamplesVolumes fills Result.VolumeSamples.
	SamplesVolumes bool
	// Keep makes Close keep the volumes that the run has created. Reused volumes are always kept.
	Keep bool
	// StopTimeout bounds the wait for each unanswered request in a prefill and in StopLoad.
	StopTimeout time.Duration
	// Progress, if not nil, receives one line for each phase and each second.
	Progress io.Writer
}

// VolumeSet is a range of volumes, Prefix-FirstIndex and up, that share their settings and one rate.
// A zero field selects the default.
type VolumeSet struct {
	Prefix string
	// FirstIndex and Count default to 1.
	FirstIndex, Count int
	SizeBytes         uint64
	// Region defaults to each region in turn, or to the first one for a Group.
	Region, StandbyRegion string
	// LocalCopies is 1 or 2. With 0, new volumes get the default and existing ones may have either.
	LocalCopies uint32
	// RemoteCopies is 1 or 2, or 0 with the same meaning as in LocalCopies.
	RemoteCopies uint32
	// Mode is "async" or "sync".
	Mode  string
	Group string

	Workload Workload
	// RequestBytes is the request size of every workload but WorkloadDatabase.
	RequestBytes uint32
	// Rate is the open-loop load of the whole set in written 4 KiB blocks per second, or in read
	// blocks for a workload that only reads. With neither Rate nor Depth the volumes are idle.
	Rate float64
	// Depth, if positive, replaces Rate with a closed loop of Depth requests for each volume.
	Depth int
	// MaxDepth, if positive, is the most actions that an open-loop volume has in flight.
	MaxDepth int
	// Skew is the Zipf exponent of the volumes' shares of Rate. 0 gives equal shares.
	Skew float64
	// WorkingSetBytes is the total that the set touches. The default is 1 MiB per volume plus 256 MiB.
	WorkingSetBytes uint64
	// ConnectionCount is the number of connections to each volume.
	ConnectionCount int
	// IsAttached holds each volume with an exclusive attachment, as a host does. The owner then
	// permits the connection to answer asynchronous flushes. It requires one connection.
	IsAttached bool
}

// ValidateOptions returns an error that names the first invalid value. It does not contact the cluster.
func (o Options) ValidateOptions() error {
	_, err := o.applyDefaults()
	return err
}

func (o Options) applyDefaults() (Options, error) {
	o.StopTimeout = cmp.Or(o.StopTimeout, DefaultStopTimeout)
	o.BurstFactor = cmp.Or(o.BurstFactor, 1)
	switch {
	case len(o.Sets) == 0:
		return o, errors.New("no volume set is configured")
	case o.Warmup < 0 || o.BurstStart < 0 || o.BurstDuration < 0 || o.StopTimeout < 0:
		return o, fmt.Errorf("a duration is negative: warmup=%s burstStart=%s burstDuration=%s stopTimeout=%s",
			o.Warmup, o.BurstStart, o.BurstDuration, o.StopTimeout)
	case !isInRange(o.BurstFactor, 1, maxBurstFactor):
		return o, fmt.Errorf("burst factor is %g, expected 1 to %d", o.BurstFactor, maxBurstFactor)
	case (o.BurstFactor > 1) != (o.BurstDuration > 0):
		return o, fmt.Errorf("a burst needs both a factor above 1 and a duration: factor=%g duration=%s", o.BurstFactor, o.BurstDuration)
	}
	o.Sets = slices.Clone(o.Sets)
	for index := range o.Sets {
		set := &o.Sets[index]
		if err := set.applyDefaults(); err != nil {
			return o, err
		}
		for _, other := range o.Sets[:index] {
			if other.Prefix == set.Prefix && other.FirstIndex < set.FirstIndex+set.Count && set.FirstIndex < other.FirstIndex+other.Count {
				return o, fmt.Errorf("two volume sets with prefix %q overlap", set.Prefix)
			}
		}
	}
	return o, nil
}

func (s *VolumeSet) applyDefaults() error {
	s.Prefix, s.Mode, s.Workload = cmp.Or(s.Prefix, DefaultPrefix), cmp.Or(s.Mode, "async"), cmp.Or(s.Workload, WorkloadDatabase)
	s.FirstIndex, s.Count, s.ConnectionCount = cmp.Or(s.FirstIndex, 1), cmp.Or(s.Count, 1), cmp.Or(s.ConnectionCount, 1)
	s.SizeBytes = cmp.Or(s.SizeBytes, DefaultSizeBytes)
	s.WorkingSetBytes = cmp.Or(s.WorkingSetBytes, uint64(s.Count)*extentBytes+defaultSharedWorkingSetBytes)
	pattern, isUniform := uniformPatterns[s.Workload]
	s.RequestBytes = cmp.Or(s.RequestBytes, pattern.defaultBytes)
	switch {
	case s.Count < 1 || s.Count > maxVolumeCount:
		return fmt.Errorf("volume count is %d, expected 1 to %d", s.Count, maxVolumeCount)
	case s.FirstIndex < 1 || s.FirstIndex > math.MaxInt32:
		return fmt.Errorf("first volume index is %d, expected 1 to %d", s.FirstIndex, math.MaxInt32)
	case s.SizeBytes < extentBytes:
		return fmt.Errorf("volume size is %d bytes, expected at least 1 MiB", s.SizeBytes)
	case s.Mode != "async" && s.Mode != "sync":
		return fmt.Errorf("mode is %q, expected async or sync", s.Mode)
	case !isUniform && s.Workload != WorkloadDatabase:
		return fmt.Errorf("workload is %q, expected one of %v", s.Workload, Workloads)
	case !isUniform && s.RequestBytes != 0:
		return fmt.Errorf("request size is %d, but the %s workload has its own sizes", s.RequestBytes, s.Workload)
	case isUniform && (s.RequestBytes < history.SectorBytes || extentBytes%s.RequestBytes != 0):
		return fmt.Errorf("request size is %d, expected a power of two from 512 B to 1 MiB", s.RequestBytes)
	case !isInRange(s.Rate, 0, maxRate):
		return fmt.Errorf("rate is %g, expected 0 to %g blocks/s", s.Rate, maxRate)
	case s.Depth < 0 || s.Depth > maxDepth:
		return fmt.Errorf("depth is %d, expected 0 to %d", s.Depth, maxDepth)
	case s.MaxDepth < 0 || s.MaxDepth > maxDepth:
		return fmt.Errorf("maximum depth is %d, expected 0 to %d", s.MaxDepth, maxDepth)
	case s.Depth > 0 && s.MaxDepth > 0:
		return fmt.Errorf("maximum depth=%d limits an open loop, and depth=%d selects a closed loop", s.MaxDepth, s.Depth)
	case s.Depth > 0 && s.Rate > 0:
		return fmt.Errorf("rate=%g selects an open loop and depth=%d a closed loop; set only one", s.Rate, s.Depth)
	case !isInRange(s.Skew, 0, maxSkew):
		return fmt.Errorf("skew is %g, expected 0 to %d", s.Skew, maxSkew)
	case s.WorkingSetBytes < uint64(s.Count)*extentBytes || s.WorkingSetBytes > maxWorkingSetBytes:
		return fmt.Errorf("working set is %d bytes, expected at least 1 MiB for each of %d volumes and at most 1 TiB", s.WorkingSetBytes, s.Count)
	case s.ConnectionCount < 1 || s.ConnectionCount > maxConnectionCount:
		return fmt.Errorf("connection count is %d, expected 1 to %d", s.ConnectionCount, maxConnectionCount)
	case s.IsAttached && s.ConnectionCount > 1:
		return fmt.Errorf("connection count is %d, expected 1 for attached volumes", s.ConnectionCount)
	}
	return nil
}

// isInRange is false for NaN.
func isInRange(value, minimum, maximum float64) bool {
	return value >= minimum && value <= maximum
}

// computeShares returns each volume's fraction of the rate.
func (s *VolumeSet) computeShares() []float64 {
	shares := make([]float64, s.Count)
	var total float64
	for index := range shares {
		shares[index] = math.Pow(float64(index+1), -s.Skew)
		total += shares[index]
	}
	for index := range shares {
		shares[index] /= total
	}
	return shares
}
