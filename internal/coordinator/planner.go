package coordinator

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/quorum"
	"github.com/epochvol/epochvol/internal/wire"
)

const (
	// Batches of recoveries run concurrently.
	maxRecoveryBatchSize = 1000
	// maxPlanGroupCount bounds the time for which a plan holds the loop, and so delays every step of a move.
	maxPlanGroupCount = 4096
)

// planPass is one visit of every active group, which in a large fleet takes several plans. A change of a region's state ends it.
type planPass struct {
	remaining            []*group
	departures           map[uint64]string
	hotGroups            map[uint64]bool
	pendingReplicaCounts map[*region]int
	// nextMirrorCounts is empty until takeNextMirrorShare has counted.
	nextMirrorCounts nextMirrorCounts
}

func (c *Coordinator) runPlanner(task *eventloop.Task) {
	lastTime, lastError := c.getTime(), ""
	for {
		now := c.getTime()
		if now-lastTime > pauseThreshold {
			c.observationStart = now
		}
		switch err := c.checkQuorum(); {
		case err != nil && err.Error() != lastError:
			lastError = err.Error()
			c.logger.Error("the controller makes no changes", "error", err)
		case err != nil:
			if errors.Is(err, errCacheOutdated) {
				c.probeQuorumRevision(task)
			}
			c.observationStart = c.getTime() // No node counts as up meanwhile, which is not its downtime.
		case c.cluster == nil:
			c.initializeQuorum(task)
		case c.needsConversion():
			c.convertRecords(task)
		case !c.hasFormatVersion(wire.FormatVersion) && len(c.listOutdatedProcesses(now)) == 0:
			c.commitFormatVersion(task, wire.FormatVersion)
		default:
			c.planChanges(maxPlanGroupCount)
		}
		lastTime = c.getTime()
		// Planning takes a small part of the loop, also on a slow machine.
		task.SleepFor(max(planInterval, 4*(lastTime-now)))
	}
}

// planChanges plans the next maxGroupCount groups of the pass, and then the regions.
func (c *Coordinator) planChanges(maxGroupCount int) {
	now := c.getTime()
	c.trackStability(now)
	c.trackSteadyNodes(now)
	c.planJoins(now)
	c.unansweringOwners = c.listUnansweringOwners(now)
	if c.pass == nil {
		c.pass = c.startPass(now)
	}
	pass := c.pass
	count := min(maxGroupCount, len(pass.remaining))
	c.planGroups(pass.remaining[:count], pass, now)
	if pass.remaining = pass.remaining[count:]; len(pass.remaining) == 0 {
		c.pass = nil
	}
	for _, r := range c.regionList {
		if c.pass == nil {
			r.pendingReplicaCount = pass.pendingReplicaCounts[r]
		}
		c.planRegion(r, c.pass == nil && r.pendingReplicaCount == 0, now)
	}
}

// planGroups compares each group with what it should be, and starts the tasks that close the difference.
func (c *Coordinator) planGroups(groups []*group, pass *planPass, now time.Duration) (actionCount int) {
	placement := c.newPlacement(now)
	var recoveries, slowOwnerHandovers []*recovery
	var promotions nodeBatches[*group]
	var changed []*group
	var transactions []quorum.Transaction
	inspections := inspectionPlan{pendingReplicaCounts: pass.pendingReplicaCounts}
	for _, g := range groups {
		if g.isDeleted {
			continue
		}
		c.planInspections(g, &inspections, now)
		if r := c.findReturningStandbyRegion(g, placement); r != nil {
			pass.pendingReplicaCounts[r]++
		}
		if r := cmp.Or(c.findReturningWitnessRegion(g, placement), c.findChosenStandbyRegion(g, placement)); r != nil {
			pass.pendingReplicaCounts[r]++
		}
		if g.isBusy || now < g.retryTime {
			continue
		}
		cause, status := c.findRecoveryCause(g, now), c.getStatus(g, now)
		if cause == causeNone {
			g.recoveryFailure = min(g.recoveryFailure, recoveryFailureTransient) // A later cause needs its own attempt.
		}
		if status == nil && g.recoveryFailure == recoveryFailureNone {
			g.blockedReason = "" // It was derived from the status that has expired.
		}
		if next := cmp.Or(c.planCloneAbandonment(g, cause), c.planDetection(g, cause, now), c.planUncomparedCandidate(g)); next != nil {
			changed, transactions = append(changed, g), append(transactions, createGroupPut(next))
			continue
		}
		if mirror := c.findPromotionTarget(g, cause, now); mirror != nil {
			promotions.addItem(mirror, g)
			continue
		}
		if cause != causeNone {
			isAwaitingFollower := cause == causeRestart && c.hasStartingFollower(g, now)
			// Each process of a crash loop would begin the wait for the local replica again.
			isOwnerAbandoned := cause != causeRestart && c.findStore(g.record.Owner).isInCrashLoop()
			if isOwnerAbandoned || !isAwaitingFollower && !c.isAwaitingLocalReplica(g.record, now) {
				recoveries = append(recoveries, c.newRecovery(g, cause))
			} else {
				g.notePostponedRecovery()
			}
			continue
		}
		if status == nil {
			continue
		}
		g.blockedReason, g.recoveryFailure = "", recoveryFailureNone
		if !status.IsServing {
			g.blockedReason = c.describeLeaseWait(g.record)
		}
		if next, isHandled := c.planMirrorChange(g, status, placement); isHandled {
			if next != nil {
				changed, transactions = append(changed, g), append(transactions, createGroupPut(next))
			}
			continue
		}
		if handover := c.planSlowOwnerHandover(g, placement); handover != nil {
			slowOwnerHandovers = append(slowOwnerHandovers, handover)
			continue
		}
		if next := c.planRecord(g, status, pass, placement); next != nil {
			changed, transactions = append(changed, g), append(transactions, createGroupPut(next))
		} else if !g.isMoveQueued && c.findMove(g, now) != nil {
			c.moves.waiting, g.isMoveQueued = append(c.moves.waiting, g), true
			actionCount++
		} else if c.isSteady(g, now) {
			delete(c.activeGroups, g.record.Id)
		}
	}
	actionCount += len(recoveries) + len(slowOwnerHandovers) + len(promotions.nodes) + len(changed) + inspections.countBatches()
	c.startPromotions(promotions)
	c.startSlowOwnerHandovers(slowOwnerHandovers)
	// An owner has few partners, so a batch in this order calls few nodes.
	slices.SortStableFunc(recoveries, func(a, b *recovery) int { return strings.Compare(a.record.Owner.Node, b.record.Owner.Node) })
	for batch := range slices.Chunk(recoveries, maxRecoveryBatchSize) {
		c.SpawnTask(func(task *eventloop.Task) { c.recoverGroups(task, batch) })
	}
	if len(c.moves.waiting) > 0 && !c.moves.isRunning {
		c.SpawnTask(c.runMoves)
	}
	if len(changed) > 0 {
		c.SpawnTask(func(task *eventloop.Task) {
			setBusy(changed, true)
			placement.ReserveChoices(1)
			c.commitTransactions(task, transactions...)
			placement.ReserveChoices(-1)
			setBusy(changed, false)
		})
	}
	c.startInspections(&inspections)
	return actionCount
}

func setBusy(groups []*group, isBusy bool) {
	for _, g := range groups {
		g.isBusy = isBusy
	}
}

func (c *Coordinator) findRecoveryCause(g *group, now time.Duration) recoveryCause {
	record := g.record
	owner := c.findStore(record.Owner)
	switch {
	case c.regions[record.Owner.Region].isFailed():
		return causeRegionLoss
	case owner == nil:
		return causeDiskLoss
	case owner.wasPolled && owner.isLostWithRegion(now):
		return causeRegionLoss
	case c.isTimedOut(owner, now), c.isCutOffFromFollowers(g, owner, now):
		return causeNodeLoss
	case owner.isReachable(now) && owner.record.Incarnation != record.OwnerIncarnation, c.getStatus(g, now).GetIsSealed():
		return causeRestart
	case owner.isReachable(now) && slices.ContainsFunc(record.UnprovenRestarts, c.isRestartRefuted),
		c.isMismatchRestartDue(g, now):
		return causeRestart
	}
	return causeNone
}

// isCutOffFromFollowers reports whether the process that owns g has not served it for node_timeout,
// although other nodes may hear it.
func (c *Coordinator) isCutOffFromFollowers(g *group, owner *node, now time.Duration) bool {
	timeout := c.options.Cluster.Timeouts.NodeTimeout
	return owner.record.Incarnation == g.record.OwnerIncarnation &&
		now-max(g.epochTime, owner.region.changeTime) >= timeout && c.hasOwnerFailed(g, timeout, now)
}

// planRecord returns the next record of a group whose owner is reachable, or nil if it needs no change.
func (c *Coordinator) planRecord(g *group, status *wire.GroupStatus, pass *planPass, p *placementBatch) *wire.GroupRecord {
	// The owner's report describes the followers of the version that it has read.
	if status.Version != g.record.Version {
		return nil
	}
	edit := recordEdit{record: g.record}
	c.planVacating(&edit, c.nodes[pass.departures[g.record.Id]], p)
	c.reconcileFollowers(g, status, &edit, p)
	c.planSuccessorContact(g, &edit, p)

	// The remaining steps update other fields. Only planNextMirror changes a follower, of an otherwise unchanged record.
	c.planTarget(&edit, c.nodes[g.record.Owner.Node])
	planHomeRegion(&edit)
	planLastAsyncSequences(&edit, status)
	planFormerTenantSequence(&edit, status)
	c.planIncidentTimes(&edit)
	c.planTenantDefaults(&edit)
	c.planRegionReturn(&edit, p.now)
	planUnprovenStandby(g.record, status, &edit)
	c.planRemotePrefix(g.record, status, &edit)
	c.planUnprovenRestarts(g, &edit, p.now)
	c.planVerifiedStandby(g, &edit)
	c.planNextMirror(g, status, &edit, pass, p)
	c.planPreferredOwner(&edit, pass.hotGroups[g.record.Id])
	planSnapshots(&edit, status, g.floor)
	c.planClone(g, status, &edit, p)
	c.planSynchronousDefault(g, &edit, p)
	g.blockedReason = joinReasons(describeFlushWait(g.record, status), g.blockedReason)
	if !edit.isChanged {
		return nil
	}
	return edit.record
}
