package coordinator

import (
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
	// Until severeEndTime, the node's delay is that of a severe fault, which only a verdict treats.
	severeEndTime time.Duration
	// postponedOutlier began the last series of outliers whose verdict a step of shedding postponed.
	postponedOutlier *health.Sample
	// lastFailureTime is lastUnhealthyTime without the times in which the node was only slow.
	lastFailureTime   time.Duration
	lastUnhealthyTime time.Duration
	probation         health.Probation
	readLimit         readLimit
}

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
		LoopDelay:          time.Duration(reported.LoopDelayNanoseconds),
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
	if n.status.AreFilesMissing { // Its probes fail, which says nothing about the speed of the restored disk.
		h.tracker.ResetEvidence()
		return
	}
	if reported.GetDurationNanoseconds() <= 0 || reported.EndNanoseconds == h.sampleEndNanoseconds {
		return
	}
	h.sample = convertHealthSample(reported, n.region.name)
	h.sample.StartUnixNanoseconds = n.clock.estimateTime(reported.EndNanoseconds - reported.DurationNanoseconds)
	h.baseline.AddSample(h.sample)
	h.sampleEndNanoseconds = reported.EndNanoseconds
	var peers []*health.Sample
	slowCount, probationCount := 0, 0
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
			if other.isOnProbation(now) {
				probationCount++
			}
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
	cause := health.FindOutlierCause(h.sample, peers, previous)
	isSevere := h.baseline.IsSevere(cause, peers) && health.CanAddSlowNode(slowCount, len(n.region.nodes))
	if isSevere {
		h.severeEndTime = now + health.DelayResponseTime
	}
	switch {
	case verdict == previous || h.isCommitting:
	case verdict == health.Healthy:
		c.commitVerdict(n, verdict)
	default:
		canSpareNode := health.CanAddSlowNode(slowCount+probationCount, len(n.region.nodes))
		c.handleOutlier(n, verdict, peers, isSevere, canSpareNode, now)
	}
}

// handleOutlier takes from n, which has long been an outlier, a part of its load or all of it.
// canSpareNode is false if too many nodes of its region are slow or on probation.
func (c *Coordinator) handleOutlier(
	n *node, verdict health.Cause, peers []*health.Sample, isSevere, canSpareNode bool, now time.Duration,
) {
	observer := placementObserver{coordinator: c, now: now}
	if isSevere && !canSpareNode {
		n.region.endProbations(now) // The load of the groups that then return may be the cause.
	}
	isRelieved := false
	switch firstOutlier := n.health.tracker.GetFirstOutlier(); {
	case isSevere:
		// The rule for disks already allows for a node's own load.
		isRelieved = verdict != health.DiskSlow && c.fleet.RelieveOverload(n.record.Name, now, observer)
	case n.health.postponedOutlier != firstOutlier:
		// Two steps take most of the work that can leave, so a node that remains an outlier has a fault.
		n.health.postponedOutlier = firstOutlier
		mayBeOverloaded := health.ArePeersBusy(peers) ||
			verdict != health.DiskSlow && c.fleet.HasExcessWork(n.record.Name, now, observer)
		isRelieved = mayBeOverloaded && c.fleet.RelieveOutlier(n.record.Name, now, observer)
	}
	if isRelieved {
		n.health.tracker.ResetEvidence()
	} else if isSevere || canSpareNode {
		c.commitVerdict(n, verdict)
	}
}

func (r *region) endProbations(now time.Duration) {
	for _, n := range r.nodes {
		if !n.isSlow() {
			n.health.probation.End(now)
		}
	}
}

// hasAlternative reports whether another node of the region has been up recently, and is neither draining nor stopping.
func (n *node) hasAlternative(now time.Duration) bool {
	return slices.ContainsFunc(n.region.nodes, func(other *node) bool {
		return other != n && !other.record.IsDraining && !other.isStopping() && now-other.lastUpTime < connectTimeout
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
