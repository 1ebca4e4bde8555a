package coordinator

import (
	"time"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/replication/flow"
	"github.com/epochvol/epochvol/internal/wire"
)

// A planned move seals a group only once its owner has drained the unconfirmed log. The reported lag
// cannot replace that step, since the bandwidth may have fallen after the report.

// After maxDrainTime, every write that was answered before the drain has left the region.
const maxDrainTime = flow.LossWindow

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
		ended, moves = c.drainLogs(task, owner, moves, deadline)
		if len(ended) > 0 {
			c.SpawnTask(func(task *eventloop.Task) { c.finishDrainedMoves(task, ended) })
		}
	}
}

// drainLogs makes one call to owner. It returns the moves whose drain has ended or failed, and the others.
func (c *Coordinator) drainLogs(task *eventloop.Task, owner *node, moves []*recovery, deadline time.Duration) (ended, draining []*recovery) {
	request := &wire.SealRequest{IsPreview: true, DrainsLog: true}
	for _, r := range moves {
		r.group.isBusy = true
		request.Records = append(request.Records, r.record)
	}
	results := c.callSeal(task, owner, request, getSealTimeout(request))
	for index, r := range moves {
		if results == nil || r.group.isDeleted || r.group.record.Revision != r.record.Revision {
			r.err = errConflict
		}
		if r.err == nil && results[index].IsDraining && c.getTime() < deadline {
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
