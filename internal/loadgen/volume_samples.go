package loadgen

import (
	"math"
	"time"
)

const (
	// volumeSampleSeconds is the interval of VolumeSample.
	volumeSampleSeconds = 5
	// The commit latency bucket with index i ends at minBucketLatency * 2^(i / bucketsPerOctave).
	minBucketLatency = 250 * time.Microsecond
	bucketsPerOctave = 4
)

// VolumeSample describes one volume between two seconds of the timeline. A volume's last sample has no
// duration and no bytes. It has the commits that were answered after the end of the load.
type VolumeSample struct {
	StartSecond int    `json:"start_second"`
	EndSecond   int    `json:"end_second"`
	Volume      string `json:"volume"`
	// ActionsPerSecond is the offered load outside a burst.
	ActionsPerSecond float64 `json:"actions_per_second"`
	// The nodes are those of the latest listing.
	OwnerNode   string `json:"owner"`
	MirrorNode  string `json:"mirror"`
	StandbyNode string `json:"standby"`

	WrittenBytes uint64 `json:"written_bytes"`
	SkippedCount uint64 `json:"skipped_actions"`
	// CommitCounts is by the index of the latency bucket. Unlike percentiles, those of several
	// volumes and generators can be added.
	CommitCounts map[int]uint32 `json:"commit_counts"`
}

func getLatencyBucket(latency time.Duration) int {
	octaves := math.Log2(max(float64(latency)/float64(minBucketLatency), 1))
	return int(math.Ceil(bucketsPerOctave * octaves))
}

// takeVolumeSamples ends each volume's sample at second, and begins the next.
// It returns nil without Options.SamplesVolumes.
func (r *Run) takeVolumeSamples(second int) (samples []VolumeSample) {
	if !r.options.SamplesVolumes {
		return nil
	}
	for _, v := range r.volumes {
		v.mutex.Lock()
		sample, listing := v.sample, v.listing
		v.sample = VolumeSample{StartSecond: second, CommitCounts: map[int]uint32{}}
		v.mutex.Unlock()
		sample.EndSecond, sample.Volume, sample.ActionsPerSecond = second, v.name, v.actionRate
		sample.OwnerNode = listing.GetNode()
		sample.MirrorNode = listing.GetMirrorNode()
		sample.StandbyNode = listing.GetStandbyNode()
		samples = append(samples, sample)
	}
	return samples
}

// addCommit has no effect until takeVolumeSamples has begun a sample.
func (s *VolumeSample) addCommit(latency time.Duration) {
	if s.CommitCounts != nil {
		s.CommitCounts[getLatencyBucket(latency)]++
	}
}
