// Package health decides which nodes are slow. It performs no I/O and reads no clock.
//
// outlier.go compares one measurement of a node with those of the other nodes of its region.
// tracker.go turns a series of such comparisons into a verdict. delay.go measures how near a
// node is to its limit. journal/slow-nodes.md explains
// the constants.
package health

import (
	"slices"
	"time"
)

// Cause says why a node is not healthy. Records, the API and the metrics use these values.
type Cause string

// A Tracker decides on the last three causes. The others are observed directly.
const (
	Healthy      Cause = ""
	Silent       Cause = "silent"
	CrashLoop    Cause = "crash_loop"
	DiskHung     Cause = "disk_hung"
	FilesMissing Cause = "files_missing"
	DiskSlow     Cause = "disk_slow"
	NetworkSlow  Cause = "network_slow"
	CPUStarved   Cause = "cpu_starved"
)

// ListCauses returns every Cause but Healthy.
func ListCauses() []Cause {
	return []Cause{Silent, CrashLoop, DiskHung, FilesMissing, DiskSlow, NetworkSlow, CPUStarved}
}

const (
	// A slow disk's commits take commitTimeFactor times as long as its peers', and at least
	// minCommitExcess longer. Its probes take probeTimeFactor times as long.
	commitTimeFactor = 3
	minCommitExcess  = time.Millisecond
	probeTimeFactor  = 2
	// A disk that has lost its load stays slow while its probes take commitTimeFactor times as long
	// as its peers', and at least minProbeExcess longer.
	minProbeExcess = 250 * time.Microsecond
	// A disk is assumed to transfer at least bytesPerCommitTime in the time of a small commit.
	bytesPerCommitTime = 256 << 10

	minRoundTripExcess = 10 * time.Millisecond
	// A longer delay of both the disk and the network counts as a fault.
	maxSchedulingDelay = 15 * time.Millisecond

	// A starved process runs for less than maxStarvedShare of the time, and its peers for
	// minShareExcess more.
	maxStarvedShare = 0.25
	minShareExcess  = 0.25
)

// Sample is what one node measured during about one second.
type Sample struct {
	StartUnixNanoseconds int64
	Duration             time.Duration
	// CommitTime is the mean duration of a commit, or 0 if there was none.
	CommitTime time.Duration
	// ProbeTime is the duration of one synchronous write of a block.
	ProbeTime          time.Duration
	DiskBytesPerSecond float64
	// Both count disk operations. ReadDepth is the mean number of running ones.
	ReadsPerSecond, ReadDepth float64
	// PeerReadLimit is the most reads that another disk of the region completes in a second, or 0 if unknown.
	PeerReadLimit float64
	// HasRelievedPeer means that another node of the region is without its groups after a verdict.
	HasRelievedPeer bool
	// RunShare is the fraction of Duration in which the process got CPU time when it needed some.
	RunShare float64
	// LocalRoundTrip is the shortest round trip to a node of the same region, or 0 if unknown.
	LocalRoundTrip time.Duration
	// RemoteRoundTrips holds the same for each other region that answered.
	RemoteRoundTrips map[string]time.Duration
	// LoopDelay is the mean wait in the node's event loop, which grows with its own load.
	LoopDelay time.Duration
}

// FindOutlierCause returns in which respect sample is an outlier among peers, the samples of the
// region's other healthy nodes. verdict is the node's present state.
func FindOutlierCause(sample *Sample, peers []*Sample, verdict Cause) Cause {
	switch {
	case len(peers) == 0:
		return Healthy
	case isCPUStarved(sample, peers): // First, since it also prolongs commits and round trips.
		return CPUStarved
	case sample.RunShare < maxStarvedShare: // Its timings say nothing about its disk or network.
		return Healthy
	}
	switch delay := estimateSchedulingDelay(sample, peers) + getContentionAllowance(sample, peers); {
	case isNetworkSlow(sample, peers, delay+2*sample.LoopDelay): // A lease's request and its grant each wait once.
		return NetworkSlow
	case isDiskSlow(sample, peers, delay), verdict == DiskSlow && isProbeSlow(sample, peers, commitTimeFactor):
		return DiskSlow
	}
	return Healthy
}

// estimateSchedulingDelay returns how much longer than its peers a node waits for a CPU in each
// operation. That wait prolongs commits and round trips alike, and a fault prolongs only one of them.
func estimateSchedulingDelay(sample *Sample, peers []*Sample) time.Duration {
	diskExcess := sample.getDiskTime() - getMedian(peers, (*Sample).getDiskTime)
	roundTripExcess := sample.LocalRoundTrip - getMedian(peers, (*Sample).getLocalRoundTrip)
	return max(0, min(diskExcess, roundTripExcess, maxSchedulingDelay))
}

func (s *Sample) getLocalRoundTrip() time.Duration { return s.LocalRoundTrip }

// getMedian returns the upper median of the values that are not 0, or 0 if there is none.
func getMedian[Value time.Duration | float64](peers []*Sample, getValue func(*Sample) Value) Value {
	values := make([]Value, 0, len(peers))
	for _, peer := range peers {
		if value := getValue(peer); value > 0 {
			values = append(values, value)
		}
	}
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[len(values)/2]
}

// IsStalled reports whether the process rarely ran. It accepts a nil sample.
func (s *Sample) IsStalled() bool { return s != nil && s.RunShare < maxStarvedShare }

// IsRegionStalled reports whether a node was stalled together with its peers.
func IsRegionStalled(sample *Sample, peers []*Sample) bool {
	return sample.IsStalled() && len(peers) > 0 && !isCPUStarved(sample, peers)
}

func (s *Sample) getRunShare() float64 { return s.RunShare }

func isCPUStarved(sample *Sample, peers []*Sample) bool {
	return sample.RunShare < maxStarvedShare &&
		sample.RunShare+minShareExcess < getMedian(peers, (*Sample).getRunShare)
}

// isNetworkSlow requires a long round trip within the region. If the peers have one too, as the
// only peer of a delayed node does, the round trips to the other regions show whose delay it is:
// each must exceed the peers' by at least half of the local round trip.
func isNetworkSlow(sample *Sample, peers []*Sample, schedulingDelay time.Duration) bool {
	if sample.LocalRoundTrip-schedulingDelay < minRoundTripExcess {
		return false
	}
	local := getMedian(peers, (*Sample).getLocalRoundTrip)
	// A single peer measures the same path, and if it is starved it sends only while it runs.
	arePeersFast := len(peers) > 1 && local > 0 && local < minRoundTripExcess
	if arePeersFast && sample.LocalRoundTrip-schedulingDelay-local >= minRoundTripExcess {
		return true
	}
	isDelayed := false
	for region, roundTrip := range sample.RemoteRoundTrips {
		usual := getMedian(peers, func(s *Sample) time.Duration { return s.RemoteRoundTrips[region] })
		if usual > 0 && roundTrip-schedulingDelay-usual < sample.LocalRoundTrip/2 {
			return false
		}
		isDelayed = isDelayed || usual > 0
	}
	return isDelayed
}

func (s *Sample) getDiskTime() time.Duration { return max(s.CommitTime, s.ProbeTime) }

// isDiskIdle reports whether only the probe has measured the disk.
func (s *Sample) isDiskIdle() bool { return s.CommitTime == 0 && s.DiskBytesPerSecond == 0 }

// isDiskSlow allows a busier node longer commits: in proportion to its traffic, but only as far as
// the bytes that its disk transfers during one commit explain them.
func isDiskSlow(sample *Sample, peers []*Sample, schedulingDelay time.Duration) bool {
	actual := sample.getDiskTime()
	if actual < minCommitExcess || !isProbeSlow(sample, peers, probeTimeFactor) || sample.isAtPeersReadLimit() {
		return false
	}
	usual := getMedian(peers, (*Sample).getDiskTime) + schedulingDelay
	usualRate := getMedian(peers, func(s *Sample) float64 { return s.DiskBytesPerSecond })
	rateFactor := max(1, sample.DiskBytesPerSecond/max(usualRate, 1))
	sizeFactor := 1 + sample.DiskBytesPerSecond*actual.Seconds()/bytesPerCommitTime
	limit := float64(usual) * commitTimeFactor * min(rateFactor, sizeFactor)
	return float64(actual) > limit && actual-usual >= minCommitExcess
}

func isProbeSlow(sample *Sample, peers []*Sample, factor float64) bool {
	usual := getMedian(peers, func(s *Sample) time.Duration { return s.ProbeTime })
	return float64(sample.ProbeTime) > factor*float64(usual) && sample.ProbeTime-usual >= minProbeExcess
}
