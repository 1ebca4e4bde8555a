package transfer

import (
	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/eventloop"
)

// maxReclaimStepCount bounds the index merges of one reclaimSpace.
const maxReclaimStepCount = 16

// isUsingReserve reports whether an admitted catch-up has entered the space on which the owners count
// for their unconfirmed writes. Their replies would wait, so it frees each piece's older versions at once.
func (g *Group) isUsingReserve() bool {
	s := g.manager.store
	return g.IsCatchUpAdmitted() && s.GetClaimedBytes() > capacity.OwnerLimit.GetBytes(s.GetUsableBytes())
}

// reclaimSpace applies the store's mutations and frees the blocks that they overwrite, since both count
// toward the limit of a transfer. It ends once the transfer has space, or changeCount is outdated,
// as after a seal. It does nothing for a sealed replica, and other transfers do not wait for it.
func (g *Group) reclaimSpace(task *eventloop.Task, changeCount uint64) (err error) {
	m := g.manager
	isPaused := func() bool {
		return g.getChangeCount() == changeCount && !g.replica.GetState().IsSealed &&
			(g.replica.GetMaxPieceBytes() == 0 || g.isUsingReserve())
	}
	if !isPaused() {
		return nil
	}
	m.node.AwaitDurable(task)
	if isPaused() {
		task.RunBlocking(func() { err = m.store.ApplyCommittedMutations() })
	}
	isDone := false
	for stepCount := 0; stepCount < maxReclaimStepCount && err == nil && !isDone && isPaused(); stepCount++ {
		task.RunBlocking(func() { isDone, err = m.store.FreeOverwrittenBlocks() })
	}
	return m.node.CheckStoreError(err)
}
