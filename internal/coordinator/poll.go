package coordinator

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/wire"
)

const (
	pollInterval = 250 * time.Millisecond
	// After an owner has received a record, it is asked for that group's status more often for eagerPollTime, so that the next step follows soon.
	eagerPollInterval = 50 * time.Millisecond
	eagerPollTime     = time.Second
	groupPollInterval = time.Second
	minPollInterval   = 10 * time.Millisecond
	// In a large cluster, the least interval is pollIntervalPerNode for each node.
	pollIntervalPerNode = 500 * time.Microsecond
	pollTimeout         = 2 * time.Second
	// recordTimeout is added to a call's timeout for each record that it carries.
	recordTimeout = 2 * time.Millisecond
	// A node that has not answered for replyTimeout is not up, and its reports are no longer used.
	replyTimeout = 3 * time.Second
	// A process that answers is expected to be up within connectTimeout.
	connectTimeout = 5 * time.Second
	// refreshTimeout bounds how long a listing waits for new reports.
	refreshTimeout = 400 * time.Millisecond
	// A listing accepts reports that are statusAgePerGroup old for each group of the cluster. That bounds
	// the work that frequent listings cause to 40,000 reports per second, whatever the cluster's size.
	statusAgePerGroup = 25 * time.Microsecond
)

// pollState is the conversation with one node. Each call delivers the records that changed, and returns the node's status.
type pollState struct {
	isPolling       bool
	firstAssignment firstAssignment
	// wasPolled is true once the first call has been answered or has failed.
	wasPolled bool
	wakeup    eventloop.Signal
	calls     pollCalls
	// groups are those whose record names the node, and ownedGroups those whose record names it as the owner.
	groups, ownedGroups map[uint64]*group
	// eagerPollEnds holds, for each owned group whose record the node has just received, the end of its eager polls.
	eagerPollEnds map[uint64]time.Duration
	// changedGroups holds the revision of each change that the node has not applied.
	changedGroups map[uint64]int64
	floors        *wire.FloorRecord
	// hasNewFloors means that an owned group may have a higher floor than floors.
	hasNewFloors bool
	report       groupReport

	status    *wire.NodeStatus
	lastError string
	// lastUpTime is the last time at which the node was up or lacked only remote nodes, or at which another region heard it.
	replyTime, lastUpTime, remoteContactTime time.Duration
	diskStall                                diskStall
	// groupRequestTime is when the last answered request for the groups' statuses was sent.
	groupRequestTime                time.Duration
	isRefreshRequested, isVerifying bool
	isAnnouncingStop                bool
	// storePosition is the highest durable position of record.StoreId that the node or a peer has reported.
	storePosition uint64
	// processTime is when status.ProcessId first answered.
	processTime time.Duration
	crashes     crashHistory
	clock       nodeClock
	// readLease is the grant that the next poll delivers, or nil.
	readLease *wire.ReadLease
}

func newPollState(now time.Duration) pollState {
	return pollState{
		groups: map[uint64]*group{}, ownedGroups: map[uint64]*group{}, changedGroups: map[uint64]int64{}, eagerPollEnds: map[uint64]time.Duration{}, lastUpTime: now,
	}
}

func (n *node) hasReplied(now time.Duration) bool {
	return n != nil && n.status != nil && now-n.replyTime < replyTimeout
}

// isReachable reports whether the registered process answers, and so can seal its replicas.
func (n *node) isReachable(now time.Duration) bool {
	return n.hasReplied(now) && n.status.ProcessId == n.record.ProcessId && n.status.Revision != 0 && n.lastError == "" && !n.status.IsDiskStalled
}

// isUp reports whether the node is reachable, hears another region, and is in no crash loop.
func (n *node) isUp(now time.Duration) bool {
	return n.isReachable(now) && n.status.ConnectedNanoseconds > 0 && !n.isInCrashLoop()
}

// lacksOnlyRemoteNodes reports whether n works, and no node of another region is reachable. That time is not
// its downtime, or the first remote node to return would take over its groups.
func (c *Coordinator) lacksOnlyRemoteNodes(n *node, now time.Duration) bool {
	isReachableRemote := func(other *node) bool { return other.region != n.region && other.isReachable(now) }
	return n.isReachable(now) && !n.isInCrashLoop() && !slices.ContainsFunc(c.nodeList, isReachableRemote)
}

// isConnecting reports whether the node's process is not up yet, but answers and is too new to have heard another region.
func (n *node) isConnecting(now time.Duration) bool {
	return n.hasReplied(now) && !n.isUp(now) && now-n.processTime < connectTimeout
}

// getDowntime returns how long the node is known to have been down while its region was not failed.
func (c *Coordinator) getDowntime(n *node, now time.Duration) time.Duration {
	if n.region.state == wire.RegionState_REGION_STATE_FAILED {
		return 0
	}
	downtime := now - max(n.lastUpTime, c.observationStart, n.region.returnTime)
	if n.status == nil && downtime >= replyTimeout {
		// Otherwise each new leader would start node_timeout again.
		return max(downtime, min(n.getSilenceInRegion(now), now-n.remoteContactTime))
	}
	return downtime
}

// getSilenceInRegion returns how long the other nodes of n's region have been up without hearing it, or 0 if none has heard it.
func (n *node) getSilenceInRegion(now time.Duration) time.Duration {
	silence, observationTime := time.Duration(math.MaxInt64), time.Duration(0)
	for _, observer := range n.region.nodes {
		if !observer.isUp(now) {
			continue
		}
		for _, contact := range observer.status.Contacts {
			if contact.Node == n.record.Name {
				silence = min(silence, time.Duration(contact.SilenceNanoseconds))
				observationTime = max(observationTime, time.Duration(observer.status.ConnectedNanoseconds))
			}
		}
	}
	return min(silence, observationTime)
}

// isTimedOut reports whether n has been down for node_timeout.
func (c *Coordinator) isTimedOut(n *node, now time.Duration) bool {
	return c.getDowntime(n, now) >= c.options.Cluster.Timeouts.NodeTimeout
}

func (c *Coordinator) hasChangesFor(n *node) bool {
	return n.status != nil && n.status.ProcessId == n.record.ProcessId && c.cluster != nil && !c.cluster.IsRebuilding &&
		(len(n.changedGroups) > 0 || n.status.Revision < max(c.directoryRevision, c.snapshotRevision, c.getRegionsRevision()) ||
			n.status.QuorumId != c.cluster.QuorumId || c.needsFormatRaise(n))
}

// needsFormatRaise reports whether the next assignment gives n the cluster's format version.
func (c *Coordinator) needsFormatRaise(n *node) bool {
	return n.getFormatVersion() < min(c.getFormatVersion(), n.status.MaxFormatVersion)
}

func (c *Coordinator) createAssignment(n *node) *wire.Assignment {
	if !c.hasChangesFor(n) || c.checkQuorum() != nil {
		return nil
	}
	assignment := &wire.Assignment{QuorumId: c.cluster.QuorumId, QuorumGeneration: c.cluster.QuorumGeneration, Revision: c.revision, TermId: c.findTermID(c.revision)}
	assignment.InactiveRegions = c.listInactiveRegions()
	// Before format version 3, a deletion left no tombstone, and a rebuild kept those of restored groups.
	hasUnreliableTombstones := n.getFormatVersion() < 3
	mayLackTombstones := hasUnreliableTombstones && n.status.QuorumId == c.cluster.QuorumId
	assignment.KeepsUnlistedGroups, assignment.AreDeletionsApplied = !mayLackTombstones, c.areDeletionsApplied()
	ids := maps.Keys(n.groups)
	if n.status.QuorumId == c.cluster.QuorumId && n.status.Revision >= c.snapshotRevision {
		assignment.BaseRevision, ids = n.status.Revision, maps.Keys(n.changedGroups)
	}
	for _, id := range slices.Sorted(ids) {
		if g := n.groups[id]; g != nil {
			assignment.Groups = append(assignment.Groups, g.record)
		} else {
			c.addOmittedGroup(assignment, id)
		}
	}
	if n.status.QuorumId == 0 {
		// The store that this one replaces may have had its region's only tombstone of a group.
		assignment.DeletedGroupIds = slices.Sorted(maps.Keys(c.deletions.recordCounts))
	} else if n.status.QuorumId != c.cluster.QuorumId || hasUnreliableTombstones {
		assignment.ExistingGroupIds = slices.Sorted(maps.Keys(c.groups))
	}
	if assignment.BaseRevision < c.directoryRevision {
		assignment.Nodes = c.listNodeRecords()
	}
	if n.status.QuorumId == c.cluster.QuorumId && n.status.QuorumRevision < c.nodeRemovalRevision && !assignment.AreDeletionsApplied {
		// The removed node may have had its region's only tombstone of a group.
		assignment.InheritedTombstoneIds = slices.Sorted(maps.Keys(c.deletions.recordCounts))
	}
	return assignment
}

// applyStatus applies all of status but its groups.
func (c *Coordinator) applyStatus(n *node, status *wire.NodeStatus) {
	now := c.getTime()
	if status.ProcessId != n.status.GetProcessId() {
		c.noteNewProcess(n, now)
	}
	c.discountCrashLoops(status.Contacts, now)
	if status.IsDiskStalled && !status.AreFilesMissing {
		n.diskStall.noteReport(now)
	}
	n.status, n.replyTime = status, now
	c.noteOwnerPositions(status)
	if !c.isFromRegisteredProcess(n, status) {
		return
	}
	n.noteStorePosition(n.record.StoreId, status.StorePosition)
	maps.DeleteFunc(n.changedGroups, func(_ uint64, revision int64) bool { return revision <= status.Revision })
	c.grantReadLease(n, status.ReadLeaseRequest)
	c.updateHealth(n, now)
	n.region.noteLateRegions(status.LateRegions, now)
	if n.isUp(now) || c.lacksOnlyRemoteNodes(n, now) {
		n.lastUpTime = now
	}
	for _, contact := range status.Contacts {
		other := c.nodes[contact.Node]
		other.noteStorePosition(contact.StoreId, contact.StorePosition)
		if other != nil && other.region != n.region {
			other.remoteContactTime = max(other.remoteContactTime, now-time.Duration(contact.SilenceNanoseconds))
			other.lastUpTime = max(other.lastUpTime, other.remoteContactTime)
		}
	}
}

func (c *Coordinator) isFromRegisteredProcess(n *node, status *wire.NodeStatus) bool {
	return status.ProcessId == n.record.ProcessId && status.QuorumId == c.cluster.GetQuorumId()
}

// trackFailure returns the time since which a condition has held, or 0 if it does not hold.
func trackFailure(since time.Duration, isFailing bool, now time.Duration) time.Duration {
	switch {
	case !isFailing:
		return 0
	case since == 0:
		return now
	}
	return since
}

// getStatus returns the owner's report if it is recent, and otherwise nil.
func (c *Coordinator) getStatus(g *group, now time.Duration) *wire.GroupStatus {
	owner := c.findStore(g.record.Owner)
	if g.status == nil || now-g.statusTime >= replyTimeout || !owner.isReachable(now) || owner.record.Incarnation != g.record.OwnerIncarnation {
		return nil
	}
	return g.status
}

func (c *Coordinator) getMaxStatusAge() time.Duration {
	return statusAgePerGroup * time.Duration(len(c.groups))
}

// refreshStatuses waits briefly for reports of the owners' groups that were requested at most getMaxStatusAge before this call.
// candidates may repeat a node, and contain nil.
func (c *Coordinator) refreshStatuses(task *eventloop.Task, candidates []*node) {
	// A new coordinator has no report yet, which a listing would show as an outage.
	for _, n := range candidates {
		task.WaitUntil(&c.stateChanged, pollTimeout, func() bool { return n == nil || n.wasPolled })
	}
	now := c.getTime()
	oldestTime := now - c.getMaxStatusAge()
	var owners []*node
	isListed := map[*node]bool{}
	for _, n := range candidates {
		if n.hasReplied(now) && len(n.ownedGroups) > 0 && n.groupRequestTime < oldestTime && !isListed[n] && now-n.replyTime < pollInterval+refreshTimeout {
			isListed[n], owners, n.isRefreshRequested = true, append(owners, n), true
			n.wakeup.NotifyWaiters()
		}
	}
	task.WaitUntil(&c.stateChanged, refreshTimeout, func() bool {
		owners = slices.DeleteFunc(owners, func(n *node) bool { return n.groupRequestTime >= oldestTime })
		return len(owners) == 0
	})
}
