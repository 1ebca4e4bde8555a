package planner

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/coordinator/allocation"
	"github.com/epochvol/epochvol/internal/coordinator/clusterstate"
	"github.com/epochvol/epochvol/internal/coordinator/lossreport"
	"github.com/epochvol/epochvol/internal/coordinator/recovery"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/quorum"
	"github.com/epochvol/epochvol/internal/wire"
)

const (
	// maxPlanGroupCount bounds the changes of one commit, and the age of the estimates that they rest on.
	maxPlanGroupCount = 4096
	// After a plan, the pass pauses for pauseFactor times the plan's time on the loop.
	pauseFactor = 4
)

// planPass is one visit of every active group, which in a large fleet takes several plans.
type planPass struct {
	remaining []*clusterstate.Group
	// inspectedCount is the number of the first remaining groups whose inspections are planned.
	inspectedCount       int
	departures           map[uint64]string
	hotGroups            map[uint64]bool
	pendingReplicaCounts map[*clusterstate.Region]int
	// nextMirrorCounts is empty until takeNextMirrorShare has counted.
	nextMirrorCounts nextMirrorCounts
}

// plan is the visit of up to maxPlanGroupCount groups with one placement batch. It can take several
// slices, and holds no group meanwhile. A change is void if a recovery or a command takes its group
// first, or if the record of a region or of one of its nodes changes.
type plan struct {
	// revision is that of the cache at the start of the plan.
	revision           int64
	pass               *planPass
	placement          *allocation.PlacementBatch
	changes            []plannedChange
	slowOwnerHandovers []*recovery.Attempt
	actionCount        int
}

type plannedChange struct {
	group *clusterstate.Group
	// transaction replaces record with next.
	record, next *wire.GroupRecord
	transaction  quorum.Transaction
}

// isUnchanged reports whether g still has record, and no task changes it.
func isUnchanged(g *clusterstate.Group, record *wire.GroupRecord) bool {
	return g.Record == record && !g.IsBusy && !g.IsDeleted
}

// RestartPass follows a change of a region's record, which outdates what the pass has counted.
func (c *Planner) RestartPass() { c.pass = nil }

// runPlan plans the next groups of the pass. After the last one, it ends the resynchronizations that are complete.
func (c *Planner) runPlan(task *eventloop.Task) {
	c.isPlanRunning = true
	defer func() { c.isPlanRunning = false }()
	c.Slicer.AwaitTurn(task, clusterstate.PriorityBackground)
	if c.CheckQuorum() != nil {
		return
	}
	startTime := c.GetTime()
	c.trackSteadyNodes(startTime)
	if c.pass == nil {
		c.pass = c.startPass(startTime)
	}
	pass := c.pass
	waitTime := c.planGroups(task, pass, startTime)
	now := c.GetTime()
	c.nextPlanTime = now + pauseFactor*(now-startTime-waitTime)
	if c.pass != pass || len(pass.remaining) > 0 {
		return
	}
	c.pass = nil
	for _, r := range c.RegionList {
		r.PendingReplicaCount = pass.pendingReplicaCounts[r]
		c.planRegion(r, r.PendingReplicaCount == 0, now)
	}
}

// planGroups runs one plan of pass, and returns for how long that has waited for its slices.
func (c *Planner) planGroups(task *eventloop.Task, pass *planPass, now time.Duration) (waitTime time.Duration) {
	count := min(maxPlanGroupCount, len(pass.remaining))
	p := c.beginPlan(pass.remaining[pass.inspectedCount:count], pass, now)
	for pass.inspectedCount = count; pass.inspectedCount > 0; {
		c.planGroup(pass.remaining[0], p)
		pass.remaining = pass.remaining[1:]
		pass.inspectedCount--
		if startTime := c.GetTime(); c.Slicer.AwaitTurn(task, clusterstate.PriorityBackground) {
			waitTime += c.GetTime() - startTime
			if !p.placement.ResumeBatch(c.GetTime()) || c.pass != pass {
				break
			}
		}
	}
	c.finishPlan(p)
	return waitTime
}

// beginPlan starts the inspections of groups. Each node then gets one batch of them.
func (c *Planner) beginPlan(groups []*clusterstate.Group, pass *planPass, now time.Duration) *plan {
	inspections := lossreport.InspectionPlan{PendingReplicaCounts: pass.pendingReplicaCounts}
	for _, g := range groups {
		if !g.IsDeleted {
			c.planInspections(g, &inspections, now)
		}
	}
	c.startInspections(&inspections)
	return &plan{
		revision: c.Revision, pass: pass, placement: c.allocator.NewPlacement(now),
		actionCount: inspections.CountBatches(),
	}
}

// planGroup compares g with what it should be, and adds to p the step that closes the difference.
func (c *Planner) planGroup(g *clusterstate.Group, p *plan) {
	placement, now := p.placement, p.placement.Now
	if g.IsDeleted {
		return
	}
	if r := c.allocator.FindReturningStandbyRegion(g, placement); r != nil {
		p.pass.pendingReplicaCounts[r]++
	}
	if r := cmp.Or(c.allocator.FindReturningWitnessRegion(g, placement), c.allocator.FindChosenStandbyRegion(g, placement)); r != nil {
		p.pass.pendingReplicaCounts[r]++
	}
	if g.IsBusy || c.recoverer.IsRetryDelayed(g, now) {
		return
	}
	if c.recoverer.NeedsRecovery(g, now) {
		c.recoverer.QueueGroup(g)
		p.actionCount++
		return
	}
	if p.addChange(g, c.recoverer.PlanFailureRecord(g, clusterstate.CauseNone, now)) {
		return
	}
	if status := c.GetGroupStatus(g, now); status != nil {
		c.recoverer.ClearFailure(g)
		c.planReportedGroup(g, status, p)
	}
}

// planReportedGroup plans a group whose owner has reported status, and needs no recovery.
func (c *Planner) planReportedGroup(g *clusterstate.Group, status *wire.GroupStatus, p *plan) {
	placement, now := p.placement, p.placement.Now
	g.WaitReason = ""
	if !status.IsServing {
		g.WaitReason = c.recoverer.DescribeLeaseWait(g.Record)
	}
	if next, isHandled := c.planMirrorChange(g, status, placement); isHandled {
		p.addChange(g, next)
		return
	}
	if handover := c.planSlowOwnerHandover(g, placement); handover != nil {
		p.slowOwnerHandovers = append(p.slowOwnerHandovers, handover)
		p.actionCount++
		return
	}
	switch {
	case p.addChange(g, c.planRecord(g, status, p.pass, placement)):
	case !c.Moves.isQueued[g] && c.findMove(g, now) != nil:
		c.Moves.Waiting, c.Moves.isQueued[g] = append(c.Moves.Waiting, g), true
		p.actionCount++
	case c.IsSteady(g, now):
		delete(c.ActiveGroups, g.Record.Id)
	}
}

// addChange reports whether next, the next record of g, is not nil.
func (p *plan) addChange(g *clusterstate.Group, next *wire.GroupRecord) bool {
	if next != nil {
		p.changes = append(p.changes, plannedChange{g, g.Record, next, clusterstate.CreateGroupPut(next)})
		p.actionCount++
	}
	return next != nil
}

// hasCurrentInputs reports whether the records of the regions, and of the nodes that records name,
// are those that p has read. The compare-and-swap of a group's record checks none of them.
func (c *Planner) hasCurrentInputs(p *plan, records ...*wire.GroupRecord) bool {
	isNodeChanged := func(name string) bool {
		if n := c.Nodes[name]; n != nil {
			return n.Revision > p.revision
		}
		return c.NodeRemovalRevision > p.revision
	}
	return c.pass == p.pass && !slices.ContainsFunc(records, func(record *wire.GroupRecord) bool {
		return slices.ContainsFunc(record.ListNodes(), isNodeChanged)
	})
}

// finishPlan starts the tasks that carry out p, for the groups that nothing else has taken meanwhile.
func (c *Planner) finishPlan(p *plan) {
	c.startSlowOwnerHandovers(slices.DeleteFunc(p.slowOwnerHandovers, func(r *recovery.Attempt) bool {
		isVoid := !isUnchanged(r.Group, r.Record) || !c.hasCurrentInputs(p, r.Record) ||
			!c.canLeaveSlowOwner(r.Group, c.GetTime())
		if isVoid {
			releaseHandoverSpace([]*recovery.Attempt{r})
		}
		return isVoid
	}))
	if len(c.Moves.Waiting) > 0 && !c.Moves.isRunning {
		c.SpawnTask(c.runMoves)
	}
	var changed []*clusterstate.Group
	var transactions []quorum.Transaction
	for _, change := range p.changes {
		if isUnchanged(change.group, change.record) && c.hasCurrentInputs(p, change.record, change.next) {
			changed, transactions = append(changed, change.group), append(transactions, change.transaction)
		}
	}
	if len(changed) > 0 {
		c.SpawnTask(func(task *eventloop.Task) {
			clusterstate.SetBusy(changed, true)
			p.placement.ReserveChoices(1)
			c.CommitTransactions(task, transactions...)
			p.placement.ReserveChoices(-1)
			clusterstate.SetBusy(changed, false)
		})
	}
}
