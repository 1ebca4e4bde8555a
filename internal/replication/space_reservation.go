package replication

import (
	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/wire"
)

// Package transfer reserves the space of each copy. This file gives the reservation its class.

// GetCopyClass implements transfer.Replica.
func (r transferReplica) GetCopyClass() capacity.Class { return r.getCopyClass() }

// getCopyClass returns the priority of the data that the replica lacks.
func (g *group) getCopyClass() capacity.Class {
	switch holes := g.metadata.Holes; {
	case g.mirror != nil:
		return g.getMirrorClass()
	case len(holes) > 0 && holes[0].Start == 0,
		g.membership.GetLoadRole() == wire.Role_ROLE_WITNESS && !g.transfer.IsWitnessShrinking():
		if g.membership.GetIsFullWitness() && g.hasCompleteStandby() {
			return capacity.ClassFurtherCopy
		}
		return capacity.ClassRemoteCopy
	}
	return capacity.ClassStandby
}

func (g *group) getMirrorClass() capacity.Class {
	switch {
	case g.isSuccessor() || g.isReferenceCopy(): // The controller plans these up to capacity.CopyLimit.
		return capacity.ClassRemoteCopy
	case g.isStandbyProven():
		return capacity.ClassFurtherCopy
	}
	return capacity.ClassSecondCopy
}

// hasCompleteStandby reports whether the record counts a standby that has reported a whole copy.
func (g *group) hasCompleteStandby() bool {
	standby := g.metadata.Record.FindCompleteStandby()
	return standby != nil && !g.engine.isStoreLost(standby.Member)
}

// MeasureReclaimableSpace implements transfer.Replica.
func (r transferReplica) MeasureReclaimableSpace(task *eventloop.Task) {
	r.engine.freeOverwrittenBlocks(task, func() bool { return true })
	r.engine.measureGrowingCandidates(task)
}

// freeOverwrittenBlocks removes the overwritten blocks from the live bytes, while isNeeded is true.
func (e *Engine) freeOverwrittenBlocks(task *eventloop.Task, isNeeded func() bool) {
	var err error
	for isDone := false; !isDone && err == nil && isNeeded(); err = e.checkStoreError(err) {
		task.RunBlocking(func() { isDone, err = e.store.FreeOverwrittenBlocks() })
	}
}
