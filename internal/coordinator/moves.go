package coordinator

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/coordinator/placement"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/wire"
)

// A planned move pauses its group from the seal until the new owner serves. journal/placement.md explains the values.
const (
	// Moves start while the paused groups have less than maxPausedWriteShare of the cluster's write rate.
	maxPausedWriteShare = 0.003
	// That share is at least minPausedGroupCount mean groups, since in a small cluster any one pause exceeds it.
	minPausedGroupCount = 8
	// The clients of a group that an overloaded node sheds wait anyway, so its pause counts with shedPauseWeight.
	shedPauseWeight = 0.25
	// These two bound the pauses of idle groups. The first counts a node as the old and as the new owner.
	maxPausedCountPerNode = 32
	maxPausedGroupCount   = 500
	// A group that is not served within pauseTimeout no longer holds back the others.
	pauseTimeout = 3 * time.Second
	moveInterval = 20 * time.Millisecond
	// maxMoveLag keeps the tail that a move must fetch during its pause short.
	maxMoveLag = 1500 * time.Millisecond
)

// movePurpose is why a planned move runs. The values are causes in epochvol_moves_total.
type movePurpose string

const (
	purposeSwitchover   movePurpose = "switchover"
	purposeRegionReturn movePurpose = "region_return"
	purposeDrain        movePurpose = "drain"
	purposeSpace        movePurpose = "space"
	purposeShutdown     movePurpose = "shutdown"
	purposeNodeReturn   movePurpose = "node_return"
	purposeHotNode      movePurpose = "hot_node"
)

// move is a planned change of a group's owner.
type move struct {
	destination *node
	cause       recoveryCause
	purpose     movePurpose
}

// moveQueue paces the planned moves.
type moveQueue struct {
	// waiting is the groups that a plan has found ready.
	waiting   []*group
	paused    []pausedGroup
	isRunning bool
	// counts holds the committed changes of an owner by cause, planned or not.
	counts map[string]uint64
}

type pausedGroup struct {
	*group
	// nodeNames are the old and the new owner, and epoch is the one that the move ends.
	nodeNames [2]string
	epoch     uint64
	deadline  time.Duration
	isShed    bool
}

// countMove counts the committed recovery r if it has changed the owner.
func (q *moveQueue) countMove(r *recovery) {
	if r.isPreview || r.report.NewOwner.Node == r.record.Owner.Node {
		return
	}
	if q.counts == nil {
		q.counts = map[string]uint64{}
	}
	q.counts[cmp.Or(string(r.purpose), r.report.Reason)]++
}

// isAwaitingOwner reports whether a move to or from n is committed, and the group is not reported as served yet.
func (q *moveQueue) isAwaitingOwner(n *node, now time.Duration) bool {
	return slices.ContainsFunc(q.paused, func(paused pausedGroup) bool {
		return slices.Contains(paused.nodeNames[:], n.record.Name) &&
			paused.record.Epoch > paused.epoch && !paused.status.GetIsServing() && now < paused.deadline
	})
}

// isMoveAbandoned reports whether the group has a planned move to a region that has failed since.
func (c *Coordinator) isMoveAbandoned(record *wire.GroupRecord) bool {
	return record.TargetRegion != "" && !c.regions[record.TargetRegion].isActive()
}

// planTarget ends a move that is done or abandoned.
func (c *Coordinator) planTarget(edit *recordEdit, owner *node) {
	record := edit.record
	if record.TargetRegion == owner.region.name || c.isMoveAbandoned(record) {
		edit.editRecord().TargetRegion = ""
	}
}

// findMove returns the move that g needs and that can start now, or nil.
func (c *Coordinator) findMove(g *group, now time.Duration) *move {
	m := c.findReadyMove(g, now)
	if m != nil && isMoveAwaitingComparison(g.record, m.destination.record.Name) {
		return nil
	}
	return m
}

func (c *Coordinator) findReadyMove(g *group, now time.Duration) *move {
	if g.record.PendingUpdateVersion != 0 {
		return nil // The commit of the fence would abort a move that has sealed the owner.
	}
	if !c.isReadyToMove(g, now) {
		return c.findHandover(g, now)
	}
	standby := c.findStore(g.record.FindCountedFollower(wire.Role_ROLE_STANDBY).Member)
	if g.record.TargetRegion == g.record.ReturnRegion {
		return &move{destination: standby, cause: causeMove, purpose: purposeRegionReturn}
	}
	return &move{destination: standby, cause: causeMove, purpose: purposeSwitchover}
}

// isReadyToMove reports whether the standby can take over now with a short pause.
func (c *Coordinator) isReadyToMove(g *group, now time.Duration) bool {
	if g.record.TargetRegion == "" || g.isBusy || g.isDeleted || c.isMoveAbandoned(g.record) {
		return false
	}
	status := c.getStatus(g, now)
	if status.GetVersion() != g.record.Version {
		return false
	}
	standby := c.findStore(g.record.FindCountedFollower(wire.Role_ROLE_STANDBY).GetMember())
	if !standby.isUp(now) || standby.isStopping() || standby.region.name != g.record.TargetRegion || isLeaving(g.record, standby) {
		learner := g.record.FindLearner(wire.Role_ROLE_STANDBY)
		if isCopying := learner != nil && learner.AwaitedNode == ""; g.blockedReason == "" && !isCopying {
			c.setMoveBlockedReason(g, "the move waits for a standby in region "+g.record.TargetRegion)
		}
		return false
	}
	if reason := c.describeReferenceWait(g.record, standby); reason != "" {
		c.setMoveBlockedReason(g, reason)
		return false
	}
	if slices.Contains(g.record.UnverifiedNodes, standby.record.Name) {
		if follower := g.record.FindFollower(standby.record.Name); g.hasFailedComparison(follower) {
			c.setMoveBlockedReason(g, "the move waits, because "+describeMismatch(g.record, follower))
		}
		return false
	}
	return status.IsServing && status.IsStandbyComplete && status.IsStandbyCurrent && time.Duration(status.LagNanoseconds) < maxMoveLag
}

// setMoveBlockedReason omits reason during a handover: a drain would print it, but does not wait for the move.
func (c *Coordinator) setMoveBlockedReason(g *group, reason string) {
	if !needsSuccessor(g.record, c.nodes[g.record.Owner.Node]) {
		g.blockedReason = reason
	}
}

// runMoves starts the waiting moves as earlier ones end. The planner visits a large fleet too slowly to do that.
func (c *Coordinator) runMoves(task *eventloop.Task) {
	q := &c.moves
	for q.isRunning = true; len(q.waiting) > 0 && c.checkQuorum() == nil; task.SleepFor(moveInterval) {
		// A batch waits for the slowest of its nodes, so each has the groups of one owner.
		batches := c.admitMoves(c.getTime())
		for _, owner := range batches.nodes {
			c.SpawnTask(func(task *eventloop.Task) { c.drainAndMove(task, owner, batches.items[owner]) })
		}
	}
	q.isRunning = false
}

// admitMoves takes from the queue as many moves as the limits allow.
func (c *Coordinator) admitMoves(now time.Duration) (batches nodeBatches[*recovery]) {
	q := &c.moves
	q.paused = slices.DeleteFunc(q.paused, func(paused pausedGroup) bool {
		return !paused.isBusy && (paused.status.GetIsServing() || now >= paused.deadline)
	})
	_, meanRate := c.fleet.GetTotalLoad().ComputeMeans()
	rateBudget := max(meanRate*max(maxPausedWriteShare*float64(c.fleet.GetTotalLoad().GroupCount), minPausedGroupCount), placement.MinUnitBytesPerSecond)
	pausedCounts := map[string]int{}
	countPause := func(paused pausedGroup) {
		rate := float64(c.getGroupLoad(paused.group).WriteBytesPerSecond)
		if paused.isShed {
			rate *= shedPauseWeight
		}
		rateBudget -= rate
		pausedCounts[paused.nodeNames[0]]++
		pausedCounts[paused.nodeNames[1]]++
	}
	for _, paused := range q.paused {
		countPause(paused)
	}
	for ; len(q.waiting) > 0 && rateBudget > 0 && len(q.paused) < maxPausedGroupCount; q.waiting = q.waiting[1:] {
		g := q.waiting[0]
		g.isMoveQueued = false
		// A group that is skipped returns with the next plan.
		m := c.findMove(g, now)
		if m == nil {
			continue
		}
		nodeNames := [2]string{g.record.Owner.Node, m.destination.record.Name}
		if max(pausedCounts[nodeNames[0]], pausedCounts[nodeNames[1]]) < maxPausedCountPerNode {
			isShed := m.purpose == purposeHotNode && c.fleet.IsShedding(nodeNames[0], now)
			paused := pausedGroup{g, nodeNames, g.record.Epoch, now + pauseTimeout, isShed}
			countPause(paused)
			q.paused = append(q.paused, paused)
			r := c.newRecovery(g, m.cause)
			r.purpose = m.purpose
			batches.addItem(c.nodes[nodeNames[0]], r)
		}
	}
	return batches
}
