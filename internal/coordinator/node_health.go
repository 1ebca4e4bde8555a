package coordinator

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/epochvol/epochvol/internal/coordinator/health"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/quorum"
	"github.com/epochvol/epochvol/internal/wire"
)

// nodeHealth is the input of package health for one node. The verdict is in the node's record, so
// that it outlasts this coordinator and reaches every node.
type nodeHealth struct {
	baseline health.Baseline
	tracker  health.Tracker
	sample   *health.Sample
	// sampleEndNanoseconds, on the node's clock, identifies sample. Several polls return each.
	sampleEndNanoseconds int64
	isCommitting         bool
	lastUnhealthyTime    time.Duration
	probation            health.Probation
	// Until overloadEndTime, the handovers of the node's excess groups are urgent.
	overloadEndTime time.Duration
	readLimit       readLimit
}

// overloadDuration exceeds the time that a health.Tracker needs for its next verdict.
const overloadDuration = 10 * time.Second

// isSlow reports whether the record of n, which may be nil, says that it is slow.
func (n *node) isSlow() bool { return n != nil && n.record.SlowCause != "" }

// isHealthy reports whether n, which may be nil, is up, and neither slow nor stopping.
func (n *node) isHealthy(now time.Duration) bool {
	return n.isUp(now) && !n.isSlow() && !n.isStopping()
}

// getHealth returns what is wrong with n, or health.Healthy.
func (n *node) getHealth(now time.Duration) health.Cause {
	switch {
	case n.wasPolled && !n.hasReplied(now):
		return health.Silent
	case n.isInCrashLoop():
		return health.CrashLoop
	case n.status.GetAreFilesMissing():
		return health.FilesMissing
	case n.status.GetIsDiskStalled(), n.status.GetIsProbeStalled(): // Only a node of format version 2 sets the second.
		return health.DiskHung
	}
	return health.Cause(n.record.SlowCause)
}

func convertHealthSample(reported *wire.HealthSample, ownRegion string) *health.Sample {
	duration := time.Duration(reported.DurationNanoseconds)
	sample := &health.Sample{
		Duration:           duration,
		CommitTime:         time.Duration(reported.CommitNanoseconds),
		ProbeTime:          time.Duration(reported.ProbeNanoseconds),
		DiskBytesPerSecond: float64(reported.DiskBytes) / duration.Seconds(),
		ReadsPerSecond:     float64(reported.ReadCount) / duration.Seconds(),
		ReadDepth:          reported.ReadDepth,
		RunShare:           max(0, 1-float64(reported.StalledNanoseconds)/float64(duration)),
		RemoteRoundTrips:   map[string]time.Duration{},
	}
	for region, nanoseconds := range reported.RoundTripNanoseconds {
		if region == ownRegion {
			sample.LocalRoundTrip = time.Duration(nanoseconds)
		} else {
			sample.RemoteRoundTrips[region] = time.Duration(nanoseconds)
		}
	}
	return sample
}

// discardStallEvidence follows a stall of the whole region. The nodes that reported it first were
// compared with samples from before the stall.
func (r *region) discardStallEvidence() {
	for _, n := range r.nodes {
		if !n.isSlow() && n.health.sample.IsStalled() {
			n.health.tracker.ResetEvidence()
		}
	}
}

// updateHealth evaluates the sample in the status of n if it is new, and commits a changed verdict.
func (c *Coordinator) updateHealth(n *node, now time.Duration) {
	h, reported := &n.health, n.status.HealthSample
	if reported.GetDurationNanoseconds() <= 0 || reported.EndNanoseconds == h.sampleEndNanoseconds {
		return
	}
	h.sample = convertHealthSample(reported, n.region.name)
	h.sample.StartUnixNanoseconds = n.clock.estimateTime(reported.EndNanoseconds - reported.DurationNanoseconds)
	h.baseline.AddSample(h.sample)
	h.sampleEndNanoseconds = reported.EndNanoseconds
	var peers []*health.Sample
	slowCount := 0
	for _, other := range n.region.nodes {
		if other != n && other.isOnProbation(now) {
			h.sample.HasRelievedPeer = true
		}
		switch {
		case other == n || !other.hasReplied(now):
		case other.isSlow() || other.health.isCommitting:
			slowCount++
		case other.health.sample != nil:
			peers = append(peers, other.health.baseline.GetReference())
		}
	}
	if health.IsRegionStalled(h.sample, peers) {
		n.region.discardStallEvidence()
	}
	n.compareReadLimits(peers, now)
	previous := health.Cause(n.record.SlowCause)
	h.tracker.SetVerdict(previous)
	verdict := h.tracker.AddSample(h.sample, peers)
	if !n.hasAlternative(now) {
		verdict = health.Healthy // A slow node is better than none.
	}
	isAllowed := verdict == health.Healthy || health.CanAddSlowNode(slowCount, len(n.region.nodes))
	isSaturated := h.tracker.TakeSaturation()
	if !isAllowed || h.isCommitting {
		return
	}
	// A node's own traffic can cause these three. The rule for disks already allows for it.
	mayBeOverloaded := previous == health.Healthy &&
		(isSaturated || verdict == health.NetworkSlow || verdict == health.CPUStarved)
	observer := placementObserver{coordinator: c, now: now}
	if mayBeOverloaded && c.fleet.RelieveOverload(n.record.Name, now, observer) {
		c.logger.Warn("a node is overloaded, and hands over what its peers can carry",
			"node", n.record.Name, "symptom", cmp.Or(string(verdict), "cpu_saturated"))
		h.overloadEndTime = now + overloadDuration
		h.tracker.ResetEvidence()
		return
	}
	if verdict != previous {
		c.commitVerdict(n, verdict)
	}
}

// hasAlternative reports whether another node of the region has been up recently and is not draining.
func (n *node) hasAlternative(now time.Duration) bool {
	return slices.ContainsFunc(n.region.nodes, func(other *node) bool {
		return other != n && !other.record.IsDraining && now-other.lastUpTime < connectTimeout
	})
}

func (c *Coordinator) commitVerdict(n *node, verdict health.Cause) {
	next, sample := proto.CloneOf(n.record), n.health.sample
	next.SlowCause = string(verdict)
	if !n.isSlow() {
		next.SlowStartUnixNanoseconds = n.health.tracker.GetFirstOutlier().StartUnixNanoseconds
	}
	transaction := createPut(quorum.TableNodes.GetKey(next.Name), n.revision, next)
	n.health.isCommitting = true
	c.SpawnTask(func(task *eventloop.Task) {
		if c.commitTransactions(task, transaction)[0] == nil {
			c.logger.Warn("a node's health changed", "node", next.Name, "slow_cause", next.SlowCause,
				"commit_seconds", sample.CommitTime.Seconds(), "probe_seconds", sample.ProbeTime.Seconds(),
				"round_trip_seconds", sample.LocalRoundTrip.Seconds(), "run_share", sample.RunShare)
		}
		n.health.isCommitting = false
	})
}
