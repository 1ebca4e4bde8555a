package coordinator

import (
	"cmp"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/wire"
)

// Two nodes keep the lost writes of a report: at first the old owner, and a member of the group that
// copies them from it. A holder that is drained, loses its store or stays away is replaced in the same way.

// listArchiveNodes returns every node that has the report's lost writes: the holders, and then the absent holders.
func (c *Coordinator) listArchiveNodes(report *wire.FailoverReport) []*node {
	nodes := c.listHolderNodes(report)
	for _, member := range report.AbsentHolders {
		isFallback := slices.ContainsFunc(report.FallbackMirrors, func(mirror *wire.Member) bool { return mirror.Node == member.Node })
		hasCopy := !isFallback && (member.Node != report.OldMirror.GetNode() || report.AbsentMirrorHasCopy)
		if n := c.findStore(member); n != nil && hasCopy && !slices.Contains(nodes, n) {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// listHolderNodes returns the holders of the report's lost writes whose stores exist.
func (c *Coordinator) listHolderNodes(report *wire.FailoverReport) (holders []*node) {
	if report.LostWriteCount == 0 {
		return nil
	}
	for _, member := range report.ListArchiveHolders() {
		if n := c.findStore(member); n != nil {
			holders = append(holders, n)
		}
	}
	return holders
}

// listStayingArchiveNodes is listHolderNodes without the leaving nodes.
func (c *Coordinator) listStayingArchiveNodes(report *wire.FailoverReport) []*node {
	return slices.DeleteFunc(c.listHolderNodes(report), c.isArchiveNodeLeaving)
}

// isArchiveNodeLeaving reports whether n is draining, or has been down for rebuild_delay.
func (c *Coordinator) isArchiveNodeLeaving(n *node) bool {
	return n.record.IsDraining || c.isDownForRebuildDelay(n)
}

// isDownForRebuildDelay also counts the time for which the region of n has been failed.
func (c *Coordinator) isDownForRebuildDelay(n *node) bool {
	now := c.getTime()
	downtime := c.getDowntime(n, now)
	if n.region.isFailed() {
		downtime = now - max(n.lastUpTime, c.observationStart, n.region.changeTime)
	}
	return !n.isUp(now) && downtime >= c.options.Cluster.Timeouts.RebuildDelay
}

// findArchiveSource returns a reachable node that has the report's lost writes, or nil.
func (c *Coordinator) findArchiveSource(report *wire.FailoverReport, now time.Duration) *node {
	for _, n := range c.listArchiveNodes(report) {
		if n.isReachable(now) {
			return n
		}
	}
	return nil
}

// findMovableReport returns a report of record whose lost writes need another copy and have a source, or nil.
func (c *Coordinator) findMovableReport(record *wire.GroupRecord, now time.Duration) *wire.FailoverReport {
	const requiredCount = 2
	for _, report := range slices.Backward(record.Reports) {
		if len(c.listStayingArchiveNodes(report)) < requiredCount && c.findArchiveSource(report, now) != nil {
			return report
		}
	}
	return nil
}

// chooseArchiveDestination returns the node that should copy lost writes of g now, or nil.
// It prefers a region without a holder.
func (c *Coordinator) chooseArchiveDestination(g *group, now time.Duration) (destination *node) {
	report := c.findMovableReport(g.record, now)
	if report == nil {
		return nil
	}
	holders, source := c.listStayingArchiveNodes(report), c.findArchiveSource(report, now)
	standby := g.record.FindCountedFollower(wire.Role_ROLE_STANDBY).GetMember()
	witness := g.record.FindCountedFollower(wire.Role_ROLE_WITNESS).GetMember()
	for _, member := range [...]*wire.Member{standby, g.record.Owner, witness} {
		n := c.findStore(member)
		if !n.isUp(now) || n.record.IsDraining || n.status.IsFull || n == source || slices.Contains(holders, n) {
			continue
		}
		if !slices.ContainsFunc(holders, func(holder *node) bool { return holder.region == n.region }) {
			return n
		}
		destination = cmp.Or(destination, n)
	}
	return destination
}

// addArchiveHolder records a new copy in place of an absent or lost one, and otherwise of a leaving one.
func (c *Coordinator) addArchiveHolder(report *wire.FailoverReport, holder *wire.Member) {
	first, second := c.findStore(report.FindArchiveHolder()), c.findStore(report.ArchiveBackup)
	if first == nil || second != nil && c.isArchiveNodeLeaving(first) {
		report.ArchiveHolder = holder
	} else {
		report.ArchiveBackup, report.IsBackupPending = holder, false
	}
}

// planArchiveMove adds g to plan if its lost writes need a copy and isIdle, and reports whether it did.
// The old owner's region waits for a report's second copy, unless the last attempt has failed.
func (c *Coordinator) planArchiveMove(g *group, plan *inspectionPlan, isIdle bool, now time.Duration) bool {
	n := c.chooseArchiveDestination(g, now)
	if n == nil {
		return isIdle && c.planArchiveRepair(g, plan, now)
	}
	if report := c.findMovableReport(g.record, now); report.IsBackupPending && g.archiveMoveError == nil {
		plan.pendingReplicaCounts[c.regions[report.OldOwner.Region]]++
	}
	if !isIdle || len(plan.archiveMoves.items[n]) >= maxInspectionBatchSize {
		return false
	}
	plan.archiveMoves.addItem(n, g)
	return true
}

// moveArchives copies the lost writes of one report of each group to destination, and then records it as a holder.
func (c *Coordinator) moveArchives(task *eventloop.Task, destination *node, candidates []*group) {
	request := &wire.CopyArchivesRequest{}
	var groups []*group
	for _, g := range candidates {
		if c.chooseArchiveDestination(g, c.getTime()) == destination {
			report := c.findMovableReport(g.record, c.getTime())
			groups = append(groups, g)
			request.Copies = append(request.Copies, &wire.ArchiveCopy{
				Record: g.record, NewEpoch: report.NewEpoch, SourceNode: c.findArchiveSource(report, c.getTime()).record.Name,
				RepairNodes: c.listArchiveRepairNodes(report),
			})
		}
	}
	holder := destination.getMember()
	response, callErr := c.callNode(task, destination, &wire.NodeRequest{Kind: &wire.NodeRequest_CopyArchives{CopyArchives: request}}, fetchTimeout)
	records := make([]*wire.GroupRecord, len(groups))
	for index, copied := range request.Copies {
		records[index] = proto.CloneOf(copied.Record)
		groups[index].archiveMoveError = getResultError(response, callErr, index)
		if groups[index].archiveMoveError == nil {
			report := records[index].FindReport(copied.NewEpoch)
			c.keepAbsentHolders(report, copied.RepairNodes)
			c.addArchiveHolder(report, holder)
		}
	}
	c.commitReports(task, groups, records)
}

// listArchiveStores adds the old mirror and the fallback mirrors to listHolderNodes, while they keep their own lost writes.
func (c *Coordinator) listArchiveStores(report *wire.FailoverReport) []*node {
	stores := c.listHolderNodes(report)
	for _, member := range report.ListRetainingMirrors() {
		if mirror := c.findStore(member); mirror != nil {
			stores = append(stores, mirror)
		}
	}
	return stores
}

// listArchiveRepairNodes returns the nodes that may have a block which is corrupt at a copy's source.
// Every holder must answer for such a block, since the copy can replace it. One that has been down for rebuild_delay,
// and any unreachable mirror, is asked when it returns: waiting for it would leave every other write with one copy.
func (c *Coordinator) listArchiveRepairNodes(report *wire.FailoverReport) (names []string) {
	holders := c.listHolderNodes(report)
	for _, n := range c.listArchiveStores(report) {
		if !c.isDownForRebuildDelay(n) && (n.isReachable(c.getTime()) || slices.Contains(holders, n)) {
			names = append(names, n.record.Name)
		}
	}
	return names
}

// countLostWriteLists returns the numbers of groups whose lost writes n keeps, and has yet to itemize.
// For a node that is gone, it omits the lists that a reachable node keeps too.
func (c *Coordinator) countLostWriteLists(n *node) (heldCount, unitemizedCount uint32) {
	isUnitemized := func(report *wire.FailoverReport) bool {
		return report.IsItemizable() && report.OldOwner.Node == n.record.Name ||
			c.hasOnlyAvailableArchive(n, report)
	}
	isOtherSource := func(other *node) bool { return other != n && other.isReachable(c.getTime()) }
	isNodeStore := func(member *wire.Member) bool { return c.findStore(member) == n }
	isHeld := func(report *wire.FailoverReport) bool {
		nodes := c.listArchiveNodes(report)
		hasWrites := slices.Contains(nodes, n) || slices.ContainsFunc(report.AbsentHolders, isNodeStore)
		return hasWrites && (!c.isGone(n) || !slices.ContainsFunc(nodes, isOtherSource))
	}
	for _, g := range n.groups {
		if slices.ContainsFunc(g.record.Reports, isHeld) {
			heldCount++
		} else if slices.ContainsFunc(g.record.Reports, isUnitemized) {
			unitemizedCount++
		}
	}
	return heldCount, unitemizedCount
}

// isGone reports whether a drain no longer waits for n.
func (c *Coordinator) isGone(n *node) bool {
	return c.isTimedOut(n, c.getTime()) || n.region.isFailed()
}

// describeArchiveMoves returns how many lists a drain of n waits for, and the last error of a copy.
func (c *Coordinator) describeArchiveMoves(n *node) (listCount uint32, blockedReason string) {
	if !n.record.IsDraining || c.isGone(n) {
		return 0, ""
	}
	heldCount, unitemizedCount := c.countLostWriteLists(n)
	for _, g := range n.groups {
		if g.archiveMoveError != nil && heldCount > 0 {
			blockedReason = max(blockedReason, "a copy of lost writes has failed: "+g.archiveMoveError.Error())
		}
		for _, report := range g.record.Reports {
			blockedReason = max(blockedReason, c.describeMirrorArchiveWait(n, report))
			if holder := c.findAwaitedHolder(report, c.getTime()); holder != nil && report.HasAbsentHolder(n.record.Name) {
				blockedReason = max(blockedReason, "its lost writes must first be compared with the copy on node "+holder.record.Name+". Start that node")
			}
		}
	}
	return heldCount + unitemizedCount, blockedReason
}

// checkLostWritesMoved returns an error if the removal of n would destroy a list of lost writes.
func (c *Coordinator) checkLostWritesMoved(n *node, abandonsLostWrites bool) error {
	switch heldCount, unitemizedCount := c.countLostWriteLists(n); {
	case abandonsLostWrites:
	case heldCount+unitemizedCount > 0 && !c.isGone(n):
		return createError(connect.CodeUnavailable,
			"node %s has not handed over the writes that it lost in a failover yet: `epochvol node drain %[1]s` waits for that", n.record.Name)
	case heldCount+unitemizedCount > 0:
		return createError(connect.CodeFailedPrecondition, "node %s is down, and has the only copy of the lost writes of %d groups: "+
			"start and drain it, or give those lists up with --abandon-lost-writes", n.record.Name, heldCount+unitemizedCount)
	}
	return nil
}
