package coordinator

import (
	"time"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/replication/flow"
	"github.com/epochvol/epochvol/internal/wire"
)

// A group whose owner serves is sealed only once that owner has drained the unconfirmed log. The reported lag
// cannot replace that step, since the bandwidth may have fallen after the report.

const (
	// After maxDrainTime, every write that was answered before the drain has left the region.
	maxDrainTime = flow.LossWindow
	// An owner answers from memory within 0.3 s. A slow node's takeover waits this long for one that does not.
	replacedOwnerDrainTimeout = time.Second
	// A planned move fails with its drain, so that call tolerates every round trip that the seal does.
	plannedDrainTimeout = sealTimeout + flow.DrainReplyTimeout
)

// drainAndMove runs the moves of owner's groups, each as soon as its log is drained.
func (c *Coordinator) drainAndMove(task *eventloop.Task, owner *node, moves []*recovery) {
	// The retries of a refused move would hold its writes back for ever.
	var refused []*recovery
	for _, r := range moves {
		if r.err = c.checkReachability(r); r.err != nil {
			refused = append(refused, r)
		}
	}
	c.finishRecoveries(refused)
	moves = listPending(moves)
	for deadline := c.getTime() + maxDrainTime; len(moves) > 0; {
		var ended []*recovery
		ended, moves = c.drainLogs(task, owner, moves, plannedDrainTimeout, deadline)
		if len(ended) > 0 {
			c.SpawnTask(func(task *eventloop.Task) { c.finishDrainedMoves(task, ended) })
		}
	}
}

// drainReplacedOwners drains the owners that still serve, although an operator or their slowness replaces them.
func (c *Coordinator) drainReplacedOwners(task *eventloop.Task, recoveries []*recovery) {
	now := c.getTime()
	var batches nodeBatches[*recovery]
	for _, r := range listPending(recoveries) {
		owner := c.findStore(r.record.Owner)
		isReplaced := r.cause == causePromote && !r.isPreview || r.cause == causeSlowOwner
		if isReplaced && owner.isReachable(now) && c.getStatus(r.group, now).GetIsServing() {
			batches.addItem(owner, r)
		}
	}
	batches.runBatches(task, c.awaitDrainedLogs)
}

func (c *Coordinator) awaitDrainedLogs(task *eventloop.Task, owner *node, moves []*recovery) {
	for deadline := c.getTime() + maxDrainTime; len(moves) > 0; {
		_, moves = c.drainLogs(task, owner, moves, replacedOwnerDrainTimeout, deadline)
	}
}

// drainLogs makes one call to owner. It returns the moves whose drain has ended or failed, and the others.
func (c *Coordinator) drainLogs(
	task *eventloop.Task, owner *node, moves []*recovery, callTimeout, deadline time.Duration,
) (ended, draining []*recovery) {
	request := &wire.SealRequest{IsPreview: true, DrainsLog: true}
	for _, r := range moves {
		r.group.isBusy = true
		request.Records = append(request.Records, r.record)
	}
	results := c.callSeal(task, owner, request, callTimeout+recordTimeout*time.Duration(len(moves)))
	for index, r := range moves {
		// Only a planned move can wait for an owner that does not answer.
		if results == nil && r.cause.isPlanned() || r.group.isDeleted || r.group.record.Revision != r.record.Revision {
			r.err = errConflict
		}
		if r.err == nil && results != nil && results[index].IsDraining && c.getTime() < deadline {
			draining = append(draining, r)
		} else {
			ended = append(ended, r)
		}
	}
	return ended, draining
}

// finishDrainedMoves returns the group of a failed drain to the planner, without a seal.
func (c *Coordinator) finishDrainedMoves(task *eventloop.Task, moves []*recovery) {
	for _, r := range moves {
		if r.err != nil {
			r.group.isBusy = false
			c.activateGroup(r.group)
		}
	}
	c.recoverGroups(task, listPending(moves))
}
