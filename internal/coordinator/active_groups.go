package coordinator

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/wire"
)

// The planner visits only active groups. A group becomes inactive when a visit changes nothing and
// finds it steady: in a state in which no timeout runs and no step waits for space or for a node.
// Whatever can end that state activates it: a change of its record, of its status, of one of its
// nodes, or of the cluster.

func (c *cache) activateGroup(g *group) {
	if !g.isDeleted {
		c.activeGroups[g.record.Id] = g
	}
}

// trackSteadyNodes activates the groups of each node that has ceased to be steady.
func (c *Coordinator) trackSteadyNodes(now time.Duration) {
	for _, n := range c.nodeList {
		isLeaving := n.record.IsDraining || n.record.IsStopping() || n.isStopping() || n.isSlow()
		hasReport := now-n.report.time < replyTimeout
		isSteady := n.isUp(now) && n.region.isActive() && hasReport && !isLeaving && !c.isEvictingWitnessCopies(n)
		if n.isSteady && !isSteady {
			maps.Copy(c.activeGroups, n.groups)
		}
		n.isSteady = isSteady
	}
}

func isStatusSteady(status *wire.GroupStatus, record *wire.GroupRecord) bool {
	isStandbySteady := status.IsStandbyComplete && status.IsStandbyCurrent &&
		!status.IsStandbyOutOfSpace && status.MissingBytes == 0 && !status.IsResetPending && !status.HasRemoteHole
	isMirrorSteady := !status.IsMirrorUnresponsive && !status.MirrorBackfill.GetIsOutOfSpace()
	isWitnessSteady := !record.NeedsWitnessCopy() ||
		status.IsWitnessComplete && status.IsWitnessCurrent && !isUnverified(record, record.FindFullWitness())
	return status.IsServing && status.Version == record.Version && !hasUnverifiedCopy(status, record) &&
		isStandbySteady && isWitnessSteady && isMirrorSteady && len(status.ConfirmedSnapshots) == 0
}

// isSteady requires that the group has a status.
func (c *Coordinator) isSteady(g *group, now time.Duration) bool {
	record := g.record
	isMoving := record.TargetRegion != "" || record.ReturnRegion != "" ||
		record.VacatedNode != "" || record.PreferredOwner != ""
	hasTask := g.isMoveQueued || g.isInspecting || record.ReferenceCopy != nil || record.IsStandbyUnproven ||
		g.verifiedStandby != nil || g.verifiedMirror != nil || g.verifiedWitness != nil || len(record.UnprovenRestarts) > 0 ||
		c.lacksSynchronousDefault(record)
	isPrefixSettled := record.IsRemotePrefixWhole || !c.hasFormatVersion(4)
	return !isMoving && !hasTask && !hasCloneWork(record) && isPrefixSettled && isStatusSteady(g.status, record) &&
		g.areFollowersSteady && c.areMembersSteady(record) && c.isInLatestReport(g) && c.areReportsSteady(g, now)
}

// isInLatestReport requires that the owner's store exists. A status that its owner's reports omit is about to expire.
func (c *Coordinator) isInLatestReport(g *group) bool {
	return g.statusTime >= c.findStore(g.record.Owner).report.time
}

// areMembersSteady reports whether the owner and the followers of record are on steady nodes.
func (c *Coordinator) areMembersSteady(record *wire.GroupRecord) bool {
	isSteady := func(member *wire.Member) bool {
		n := c.findStore(member)
		return n != nil && n.isSteady
	}
	isUnsteady := func(follower *wire.Follower) bool { return !isSteady(follower.Member) }
	return isSteady(record.Owner) && !slices.ContainsFunc(record.Followers, isUnsteady)
}

func (c *Coordinator) areReportsSteady(g *group, now time.Duration) bool {
	for _, report := range g.record.Reports {
		if report.IncidentEndUnixNanoseconds == 0 && c.incidents.IsRetained(report.IncidentId) {
			return false
		}
		// Any later status of the old mirror can show that such a cut is outdated.
		mayGetNote := report.ItemizationNote == "" && report.OwnerCut != nil && report.OwnerCut.StartPosition != nil
		if isDue, _ := c.planItemization(g, report, now); isDue || mayGetNote || report.IsItemizable() || len(report.AbsentHolders) > 0 {
			return false
		}
	}
	isUnsteady := func(name string) bool { return c.nodes[name] != nil && !c.nodes[name].isSteady }
	return len(g.record.Reports) == 0 ||
		c.findMovableReport(g.record, now) == nil && !slices.ContainsFunc(g.record.ListNodes(), isUnsteady)
}

// startPass returns a pass over the active groups and those that rebalancing selects.
func (c *Coordinator) startPass(now time.Duration) *planPass {
	observer := placementObserver{coordinator: c, now: now}
	pass := &planPass{pendingReplicaCounts: map[*region]int{}}
	pass.departures = c.fleet.SelectDepartures(now, observer)
	pass.hotGroups = c.selectHotGroups(now)
	for id := range pass.departures {
		c.activateGroup(c.groups[id])
	}
	for id := range c.fleet.GetStandbyMoves() {
		c.activateGroup(c.groups[id])
	}
	for id := range pass.hotGroups {
		c.activateGroup(c.groups[id])
	}
	if c.needsFullPass {
		c.needsFullPass = false
		maps.Copy(c.activeGroups, c.groups)
	}
	for _, id := range slices.Sorted(maps.Keys(c.activeGroups)) {
		pass.remaining = append(pass.remaining, c.activeGroups[id])
	}
	if c.options.ChecksIdleGroups {
		c.checkInactiveGroups(now)
	}
	return pass
}

// checkInactiveGroups plans the groups that a pass skips, and panics if that has any effect.
func (c *Coordinator) checkInactiveGroups(now time.Duration) {
	var skipped []*group
	for _, g := range c.listGroups() {
		if c.activeGroups[g.record.Id] != nil {
			continue
		}
		if c.getStatus(g, now) == nil || !c.isSteady(g, now) || g.blockedReason != "" || g.detection != nil {
			panic(fmt.Sprintf("group %x is inactive and not steady: %+v", g.record.Id, *g))
		}
		skipped = append(skipped, g)
	}
	pass := &planPass{pendingReplicaCounts: map[*region]int{}}
	if len(skipped) > 0 && c.planGroups(skipped, pass, now)+len(pass.pendingReplicaCounts) > 0 {
		panic(fmt.Sprintf("one of %d inactive groups needs a change", len(skipped)))
	}
}
