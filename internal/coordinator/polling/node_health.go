package polling

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/epochvol/epochvol/internal/coordinator/allocation"
	"github.com/epochvol/epochvol/internal/coordinator/clusterstate"
	"github.com/epochvol/epochvol/internal/coordinator/health"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/quorum"
	"github.com/epochvol/epochvol/internal/wire"
)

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
func discardStallEvidence(r *clusterstate.Region) {
	for _, n := range r.Nodes {
		if !n.IsSlow() && n.Health.Sample.IsStalled() {
			n.Health.Tracker.ResetEvidence()
		}
	}
}

// UpdateHealth evaluates the sample in the status of n if it is new, and commits a changed verdict.
func (c *Poller) UpdateHealth(n *clusterstate.Node, now time.Duration) {
	h, reported := &n.Health, n.Status.HealthSample
	if n.Status.AreFilesMissing { // Its probes fail, which says nothing about the speed of the restored disk.
		h.Tracker.ResetEvidence()
		return
	}
	if reported.GetDurationNanoseconds() <= 0 || reported.EndNanoseconds == h.SampleEndNanoseconds {
		return
	}
	h.Sample = convertHealthSample(reported, n.Region.Name)
	h.Sample.StartUnixNanoseconds = n.Clock.EstimateTime(reported.EndNanoseconds - reported.DurationNanoseconds)
	h.Baseline.AddSample(h.Sample)
	h.SampleEndNanoseconds = reported.EndNanoseconds
	var peers []*health.Sample
	slowCount, probationCount := 0, 0
	for _, other := range n.Region.Nodes {
		if other != n && other.IsOnProbation(now) {
			h.Sample.HasRelievedPeer = true
		}
		switch {
		case other == n || !other.HasReplied(now):
		case other.IsSlow() || other.Health.IsCommitting:
			slowCount++
		case other.Health.Sample != nil:
			peers = append(peers, other.Health.Baseline.GetReference())
			if other.IsOnProbation(now) {
				probationCount++
			}
		}
	}
	if health.IsRegionStalled(h.Sample, peers) {
		discardStallEvidence(n.Region)
	}
	compareReadLimits(n, peers, now)
	previous := health.Cause(n.Record.SlowCause)
	h.Tracker.SetVerdict(previous)
	verdict := h.Tracker.AddSample(h.Sample, peers)
	if !hasAlternative(n, now) {
		verdict = health.Healthy // A slow node is better than none.
	}
	cause := health.FindOutlierCause(h.Sample, peers, previous)
	isSevere := h.Baseline.IsSevere(cause, peers) && health.CanAddSlowNode(slowCount, len(n.Region.Nodes))
	if isSevere {
		h.SevereEndTime = now + health.DelayResponseTime
	}
	switch {
	case verdict == previous || h.IsCommitting:
	case verdict == health.Healthy:
		c.commitVerdict(n, verdict)
	default:
		canSpareNode := health.CanAddSlowNode(slowCount+probationCount, len(n.Region.Nodes))
		c.handleOutlier(n, verdict, peers, isSevere, canSpareNode, now)
	}
}

// handleOutlier takes from n, which has long been an outlier, a part of its load or all of it.
// canSpareNode is false if too many nodes of its region are slow or on probation.
func (c *Poller) handleOutlier(
	n *clusterstate.Node, verdict health.Cause, peers []*health.Sample, isSevere, canSpareNode bool, now time.Duration,
) {
	observer := allocation.PlacementObserver{Coordinator: c.allocator, Now: now}
	if isSevere && !canSpareNode {
		endProbations(n.Region, now) // The load of the groups that then return may be the cause.
	}
	isRelieved := false
	switch firstOutlier := n.Health.Tracker.GetFirstOutlier(); {
	case isSevere:
		// The rule for disks already allows for a node's own load.
		isRelieved = verdict != health.DiskSlow && c.Fleet.RelieveOverload(n.Record.Name, now, observer)
	case n.Health.PostponedOutlier != firstOutlier:
		// Two steps take most of the work that can leave, so a node that remains an outlier has a fault.
		n.Health.PostponedOutlier = firstOutlier
		mayBeOverloaded := health.ArePeersBusy(peers) ||
			verdict != health.DiskSlow && c.Fleet.HasExcessWork(n.Record.Name, now, observer)
		isRelieved = mayBeOverloaded && c.Fleet.RelieveOutlier(n.Record.Name, now, observer)
	}
	if isRelieved {
		n.Health.Tracker.ResetEvidence()
	} else if isSevere || canSpareNode {
		c.commitVerdict(n, verdict)
	}
}

func endProbations(r *clusterstate.Region, now time.Duration) {
	for _, n := range r.Nodes {
		if !n.IsSlow() {
			n.Health.Probation.End(now)
		}
	}
}

// hasAlternative reports whether another node of the region has been up recently, and is neither draining nor stopping.
func hasAlternative(n *clusterstate.Node, now time.Duration) bool {
	return slices.ContainsFunc(n.Region.Nodes, func(other *clusterstate.Node) bool {
		return other != n && !other.Record.IsDraining && !other.IsStopping() &&
			other.IsWithin(clusterstate.ConnectTimeout, other.LastUpTime, now)
	})
}

func (c *Poller) commitVerdict(n *clusterstate.Node, verdict health.Cause) {
	next, sample := proto.CloneOf(n.Record), n.Health.Sample
	next.SlowCause = string(verdict)
	if !n.IsSlow() {
		next.SlowStartUnixNanoseconds = n.Health.Tracker.GetFirstOutlier().StartUnixNanoseconds
	}
	transaction := clusterstate.CreatePut(quorum.TableNodes.GetKey(next.Name), n.Revision, next)
	n.Health.IsCommitting = true
	c.SpawnTask(func(task *eventloop.Task) {
		if c.CommitTransactions(task, transaction)[0] == nil {
			c.Logger.Warn("a node's health changed", "node", next.Name, "slow_cause", next.SlowCause,
				"commit_seconds", sample.CommitTime.Seconds(), "probe_seconds", sample.ProbeTime.Seconds(),
				"round_trip_seconds", sample.LocalRoundTrip.Seconds(), "run_share", sample.RunShare)
		}
		n.Health.IsCommitting = false
	})
}
