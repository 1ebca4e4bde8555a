package polling

import (
	"maps"
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/coordinator/clusterstate"
	"github.com/epochvol/epochvol/internal/coordinator/health"
	"github.com/epochvol/epochvol/internal/coordinator/planner"
	"github.com/epochvol/epochvol/internal/wire"
)

// noteNewProcess runs while n.status is still that of the previous process.
func (c *Poller) noteNewProcess(n *clusterstate.Node, now time.Duration) {
	isPrompt := now-n.ReplyTime < c.Options.Cluster.Timeouts.NodeTimeout
	if n.Status != nil && n.IsProcessNew() && !n.IsStopping() && isPrompt {
		n.Crashes.ProcessCount++
	} else {
		n.Crashes = clusterstate.CrashHistory{StartTime: n.ReplyTime, BeganWithCrash: n.Status != nil && !n.IsStopping()}
	}
	if n.Status == nil {
		n.Crashes.StartTime = now
	}
	n.ProcessTime = now
}

// discountCrashLoops removes from contacts what was heard of a node during its crash loop.
func (c *Poller) discountCrashLoops(contacts []*wire.PeerContact, now time.Duration) {
	for _, contact := range contacts {
		if n := c.Nodes[contact.Node]; n.IsInCrashLoop() {
			contact.SilenceNanoseconds = max(contact.SilenceNanoseconds, int64(now-n.Crashes.StartTime))
		}
	}
}

// applyGroupReport applies a status that describes all groups of n.
func (c *Poller) applyGroupReport(n *clusterstate.Node, status *wire.NodeStatus, now time.Duration) {
	n.Report.MergeStatus(status, now)
	c.service.UnlistUnrecordedGroups(n, status.GroupReport.GetCopies())
	if c.applyGroupStatuses(n.Report.Statuses, now) == len(n.OwnedGroups) {
		return
	}
	for _, g := range n.OwnedGroups {
		if g.StatusTime != now {
			c.ActivateGroup(g)
			c.recoverer.QueueGroup(g)
		}
	}
}

// applyGroupStatuses ignores the statuses of other epochs than the records'.
func (c *Poller) applyGroupStatuses(statuses []*wire.GroupStatus, now time.Duration) (appliedCount int) {
	for _, status := range statuses {
		g := c.Groups[status.Id]
		if g == nil || g.Record.Epoch != status.Epoch {
			continue
		}
		appliedCount++
		g.Status, g.StatusTime = status, now
		g.Writes.ApplySequence(status.Appended, now)
		c.reporter.NoteProtection(g)
		c.reporter.NoteWritableTime(g)
		c.raiseFloor(g, status.Confirmed)
		c.Fleet.ApplyMeasurement(g.Record.Id, status.Load)
		isStandbyUnusable := !status.IsStandbyCurrent || status.IsStandbyOutOfSpace
		g.StandbyFailTime = clusterstate.TrackFailure(g.StandbyFailTime, isStandbyUnusable, now)
		g.MirrorFailTime = clusterstate.TrackFailure(g.MirrorFailTime, status.IsMirrorUnresponsive, now)
		if !planner.IsStatusSteady(status, g.Record) {
			c.ActivateGroup(g)
		}
		if !status.IsServing {
			c.recoverer.QueueGroup(g)
		}
	}
	return appliedCount
}

// noteLateRegions records the regions to which a node of r has late writes.
func (c *Poller) noteLateRegions(r *clusterstate.Region, names []string, now time.Duration) {
	if c.lateLogTimes[r] == nil {
		c.lateLogTimes[r] = map[string]time.Duration{}
	}
	for _, name := range names {
		c.lateLogTimes[r][name] = now
	}
}

// listLateRegions returns SynchronizeRequest.late_regions for a node of r.
func (c *Poller) listLateRegions(r *clusterstate.Region, now time.Duration) []string {
	maps.DeleteFunc(c.lateLogTimes[r], func(_ string, reportTime time.Duration) bool {
		return now-reportTime > 2*clusterstate.PollInterval
	})
	return slices.Sorted(maps.Keys(c.lateLogTimes[r]))
}

// lacksOnlyRemoteNodes reports whether n works, and no node of another region is reachable. That time is not
// its downtime, or the first remote node to return would take over its groups.
func (c *Poller) lacksOnlyRemoteNodes(n *clusterstate.Node, now time.Duration) bool {
	isReachableRemote := func(other *clusterstate.Node) bool { return other.Region != n.Region && other.IsReachable(now) }
	return n.IsReachable(now) && !n.IsInCrashLoop() && !slices.ContainsFunc(c.NodeList, isReachableRemote)
}

func (c *Poller) hasChangesFor(n *clusterstate.Node) bool {
	return n.Status != nil && n.Status.ProcessId == n.Record.ProcessId && c.ClusterRecord != nil && !c.ClusterRecord.IsRebuilding &&
		(len(n.ChangedGroups) > 0 || n.Status.Revision < max(c.DirectoryRevision, c.SnapshotRevision, c.getRegionsRevision()) ||
			n.Status.QuorumId != c.ClusterRecord.QuorumId || c.needsFormatRaise(n))
}

// needsFormatRaise reports whether the next assignment gives n the cluster's format version.
func (c *Poller) needsFormatRaise(n *clusterstate.Node) bool {
	return n.Status.FormatVersion < min(c.GetFormatVersion(), n.Status.MaxFormatVersion)
}

// CreateAssignment returns the records that n lacks, or nil.
func (c *Poller) CreateAssignment(n *clusterstate.Node) *wire.Assignment {
	if !c.hasChangesFor(n) || c.CheckQuorum() != nil {
		return nil
	}
	assignment := &wire.Assignment{QuorumId: c.ClusterRecord.QuorumId, QuorumGeneration: c.ClusterRecord.QuorumGeneration, Revision: c.Revision, TermId: c.FindTermID(c.Revision)}
	assignment.InactiveRegions = c.listInactiveRegions()
	// Before format version 3, a deletion left no tombstone, and a rebuild kept those of restored groups.
	hasUnreliableTombstones := n.Status.FormatVersion < 3
	mayLackTombstones := hasUnreliableTombstones && n.Status.QuorumId == c.ClusterRecord.QuorumId
	assignment.KeepsUnlistedGroups, assignment.AreDeletionsApplied = !mayLackTombstones, c.fencer.AreDeletionsApplied()
	ids := maps.Keys(n.Groups)
	if n.Status.QuorumId == c.ClusterRecord.QuorumId && n.Status.Revision >= c.SnapshotRevision {
		assignment.BaseRevision, ids = n.Status.Revision, maps.Keys(n.ChangedGroups)
	}
	for _, id := range slices.Sorted(ids) {
		if g := n.Groups[id]; g != nil {
			assignment.Groups = append(assignment.Groups, g.Record)
		} else {
			c.fencer.AddOmittedGroup(assignment, id)
		}
	}
	if n.Status.QuorumId == 0 {
		// The store that this one replaces may have had its region's only tombstone of a group.
		assignment.DeletedGroupIds = slices.Sorted(maps.Keys(c.Deletions.RecordCounts))
	} else if n.Status.QuorumId != c.ClusterRecord.QuorumId || hasUnreliableTombstones {
		assignment.ExistingGroupIds = slices.Sorted(maps.Keys(c.Groups))
	}
	if assignment.BaseRevision < c.DirectoryRevision {
		assignment.Nodes = c.ListNodeRecords()
	}
	if n.Status.QuorumId == c.ClusterRecord.QuorumId && n.Status.QuorumRevision < c.NodeRemovalRevision && !assignment.AreDeletionsApplied {
		// The removed node may have had its region's only tombstone of a group.
		assignment.InheritedTombstoneIds = slices.Sorted(maps.Keys(c.Deletions.RecordCounts))
	}
	return assignment
}

// applyStatus applies all of status but its groups. now is when it arrived.
func (c *Poller) applyStatus(n *clusterstate.Node, status *wire.NodeStatus, now time.Duration) {
	if status.ProcessId != n.Status.GetProcessId() {
		c.noteNewProcess(n, now)
	}
	c.discountCrashLoops(status.Contacts, now)
	if status.IsDiskStalled && !status.AreFilesMissing {
		n.DiskStall.NoteReport(now)
	}
	n.Status, n.ReplyTime = status, now
	c.recoverer.NoteOwnerPositions(status)
	if !c.isFromRegisteredProcess(n, status) {
		return
	}
	n.NoteStorePosition(n.Record.StoreId, status.StorePosition)
	maps.DeleteFunc(n.ChangedGroups, func(_ uint64, revision int64) bool { return revision <= status.Revision })
	c.fencer.GrantReadLease(n, status.ReadLeaseRequest)
	c.UpdateHealth(n, now)
	c.noteLateRegions(n.Region, status.LateRegions, now)
	c.rebuildStall.ApplyStatus(n.Record.Name, status, c.Lateness.ConvertTime(now))
	if n.IsUp(now) || c.lacksOnlyRemoteNodes(n, now) {
		n.LastUpTime = now
	}
	for _, contact := range status.Contacts {
		other := c.Nodes[contact.Node]
		other.NoteStorePosition(contact.StoreId, contact.StorePosition)
		if other != nil && other.Region != n.Region {
			other.RemoteContactTime = max(other.RemoteContactTime, now-time.Duration(contact.SilenceNanoseconds))
			other.LastUpTime = max(other.LastUpTime, other.RemoteContactTime)
		}
	}
}

func (c *Poller) isFromRegisteredProcess(n *clusterstate.Node, status *wire.NodeStatus) bool {
	return status.ProcessId == n.Record.ProcessId && status.QuorumId == c.ClusterRecord.GetQuorumId()
}

const (
	// A limit is measured again after readLimitLifetime. Each measurement delays the clients of its node.
	readLimitLifetime = 2 * time.Minute
	// A measurement that has found no limit, or was lost, is repeated after readLimitRetryDelay.
	readLimitRetryDelay = 10 * time.Second
)

// compareReadLimits adds a peer's limit to the new sample of n, and has one measured if that could excuse the sample.
func compareReadLimits(n *clusterstate.Node, peers []*health.Sample, now time.Duration) {
	sample := n.Health.Sample
	if n.Status.HealthSample.IsAtReadLimit {
		renewalTime := now + readLimitLifetime
		n.Health.ReadLimit = clusterstate.ReadLimit{ReadsPerSecond: sample.ReadsPerSecond, RenewalTime: renewalTime, Expiry: renewalTime + readLimitRetryDelay}
		return
	}
	if !sample.IsDelayedByReads() || health.FindOutlierCause(sample, peers, health.Healthy) != health.DiskSlow {
		return
	}
	var leastBusy *clusterstate.Node
	isRenewalDue := true
	for _, other := range n.Region.Nodes {
		h := &other.Health
		if other == n || !other.IsHealthy(now) || h.Sample == nil {
			continue
		}
		if now < h.ReadLimit.Expiry {
			sample.PeerReadLimit = max(sample.PeerReadLimit, h.ReadLimit.ReadsPerSecond)
		}
		isRenewalDue = isRenewalDue && now >= h.ReadLimit.RenewalTime
		if leastBusy == nil || h.Sample.DiskBytesPerSecond < leastBusy.Health.Sample.DiskBytesPerSecond {
			leastBusy = other
		}
	}
	if leastBusy != nil && isRenewalDue && !n.IsSlow() {
		leastBusy.Health.ReadLimit.IsRequested, leastBusy.Health.ReadLimit.RenewalTime = true, now+readLimitRetryDelay
	}
}
