package coordinator

import (
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/wire"
)

// One node keeps the lost writes of a report. A drain copies them to the group's owner or standby.

// findHeldReport returns a report of record whose lost writes a node that isHolder selects keeps, or nil.
func (c *Coordinator) findHeldReport(record *wire.GroupRecord, isHolder func(*node) bool) *wire.FailoverReport {
	for _, report := range record.Reports {
		if n := c.findStore(report.FindArchiveHolder()); report.LostWriteCount > 0 && n != nil && isHolder(n) {
			return report
		}
	}
	return nil
}

func (c *Coordinator) findMovableReport(record *wire.GroupRecord, now time.Duration) *wire.FailoverReport {
	return c.findHeldReport(record, func(n *node) bool { return n.record.IsDraining && n.isReachable(now) })
}

// chooseArchiveDestination returns the node that should copy lost writes of g now, or nil.
func (c *Coordinator) chooseArchiveDestination(g *group, now time.Duration) *node {
	if c.isUpgrading() || c.findMovableReport(g.record, now) == nil {
		return nil
	}
	standby := g.record.FindCountedFollower(wire.Role_ROLE_STANDBY).GetMember()
	for _, member := range [...]*wire.Member{standby, g.record.Owner} {
		if n := c.findStore(member); n.isUp(now) && !n.record.IsDraining && !n.status.IsFull {
			return n
		}
	}
	return nil
}

// moveArchives copies the lost writes of one report of each group to destination, and then records it as their holder.
func (c *Coordinator) moveArchives(task *eventloop.Task, destination *node, candidates []*group) {
	request := &wire.CopyArchivesRequest{}
	var groups []*group
	for _, g := range candidates {
		if c.chooseArchiveDestination(g, c.getTime()) == destination {
			report := c.findMovableReport(g.record, c.getTime())
			groups = append(groups, g)
			request.Copies = append(request.Copies, &wire.ArchiveCopy{Record: g.record, NewEpoch: report.GetNewEpoch()})
		}
	}
	holder := destination.getMember()
	response, callErr := c.callNode(task, destination, &wire.NodeRequest{Kind: &wire.NodeRequest_CopyArchives{CopyArchives: request}}, fetchTimeout)
	records := make([]*wire.GroupRecord, len(groups))
	for index, copied := range request.Copies {
		records[index] = proto.CloneOf(copied.Record)
		groups[index].archiveMoveError = getResultError(response, callErr, index)
		if groups[index].archiveMoveError == nil {
			records[index].FindReport(copied.NewEpoch).ArchiveHolder = holder
		}
	}
	c.commitReports(task, groups, records)
}

// countLostWriteLists returns the numbers of groups whose lost writes n keeps, and has yet to itemize.
func (c *Coordinator) countLostWriteLists(n *node) (heldCount, unitemizedCount uint32) {
	isUnitemized := func(report *wire.FailoverReport) bool {
		return isItemizable(report) && report.OldOwner.Node == n.record.Name
	}
	for _, g := range n.groups {
		if c.findHeldReport(g.record, func(holder *node) bool { return holder == n }) != nil {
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
