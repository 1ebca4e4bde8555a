package replication

import (
	"slices"

	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/wire"
)

// A replica has at most one reservation in its node's capacity.Allocator. Package transfer says how
// large it is, and this file gives it its class.

type groupSpace struct {
	// copyReservation is that of a new copy, and reservation that of a fetch or a catch-up.
	copyReservation, reservation *capacity.Reservation
	// isReserving means that the group is in classSpace.reservingGroups.
	isReserving bool
}

// getCopyClass returns the priority of the data that the replica lacks.
func (g *group) getCopyClass() capacity.Class {
	switch holes := g.metadata.Holes; {
	case g.mirror != nil:
		return g.getMirrorClass()
	case g.metadata.OptionalCopy != nil, len(holes) > 0 && holes[0].Start == 0,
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
	case g.hasCompleteStandby() || g.mirror == nil:
		return capacity.ClassFurtherCopy
	}
	return capacity.ClassSecondCopy
}

// hasCompleteStandby reports whether the record counts a standby that has reported a whole copy.
func (g *group) hasCompleteStandby() bool {
	standby := g.metadata.Record.FindCompleteStandby()
	return standby != nil && !g.engine.isStoreLost(standby.Member)
}

// getReservationClass takes the maxFill of a recovery's fetch, or 0 for any other copy.
func (g *group) getReservationClass(maxFill capacity.Percent) capacity.Class {
	if maxFill != 0 {
		return capacity.GetFetchClass(maxFill)
	}
	return g.getCopyClass()
}

// GetReservableBytes implements transfer.Replica. It returns the most that ReserveSpace would grant.
func (r transferReplica) GetReservableBytes(task *eventloop.Task, maxFill capacity.Percent) int64 {
	r.engine.measureReclaimableSpace(task)
	return r.getReservableBytes(r.getReservationClass(maxFill))
}

func (g *group) getReservableBytes(class capacity.Class) int64 {
	g.reservation.SetClass(class)
	return g.engine.allocator.GetReservableBytes(class) + int64(g.reservation.GetRemainingBytes())
}

// ReserveSpace implements transfer.Replica. It replaces the replica's reservation, and returns 0 or
// the bytes that are missing. After a refusal the replica has no reservation.
func (r transferReplica) ReserveSpace(
	task *eventloop.Task, growthBytes int64, maxFill capacity.Percent,
) (missingBytes uint64) {
	e, class := r.engine, r.getReservationClass(maxFill)
	if growthBytes > max(r.getReservableBytes(class), 0) {
		e.measureReclaimableSpace(task)
	}
	r.ReleaseSpace()
	r.reservation, missingBytes = e.allocator.ReserveBytes(class, uint64(max(growthBytes, 0)))
	return missingBytes
}

// ConsumeSpace implements transfer.Replica. It follows the insertion of dataBytes.
func (r transferReplica) ConsumeSpace(dataBytes int) { r.reservation.ConsumeBytes(uint64(dataBytes)) }

// ReleaseSpace implements transfer.Replica.
func (r transferReplica) ReleaseSpace() {
	r.reservation.ReleaseBytes()
	r.reservation = nil
}

// measureReclaimableSpace frees the overwritten blocks, and measures the data that the node could evict.
func (e *Engine) measureReclaimableSpace(task *eventloop.Task) {
	e.freeOverwrittenBlocks(task, func() bool { return true })
	e.measureOptionalData(task)
}

// freeOverwrittenBlocks removes the overwritten blocks from the live bytes, while isNeeded is true.
func (e *Engine) freeOverwrittenBlocks(task *eventloop.Task, isNeeded func() bool) {
	var err error
	for isDone := false; !isDone && err == nil && isNeeded(); err = e.checkStoreError(err) {
		task.RunBlocking(func() { isDone, err = e.store.FreeOverwrittenBlocks() })
	}
}

// getMissingCopyBytes returns what a new copy has yet to receive, by its source's estimate.
// It is 0 for a catch-up, and until the source's first reply.
func (g *group) getMissingCopyBytes() uint64 {
	if holes := g.metadata.Holes; len(holes) == 0 || holes[0].Start != 0 || g.isSealed() {
		return 0
	}
	progress := g.transfer.GetBackfillProgress()
	return progress.GetEstimatedTotalBytes() - min(progress.GetEstimatedTotalBytes(), progress.GetTransferredBytes())
}

// reserveCopySpace reports whether the replica has a reservation for the rest of a new copy, or needs none.
func (g *group) reserveCopySpace() bool {
	missingBytes, reservedBytes := g.getMissingCopyBytes(), g.copyReservation.GetRemainingBytes()
	if missingBytes <= reservedBytes {
		g.copyReservation.ConsumeBytes(reservedBytes - missingBytes)
		g.copyReservation.SetClass(g.getCopyClass())
		return true
	}
	if s := &g.engine.classSpace; !g.isReserving {
		g.isReserving, s.reservingGroups = true, append(s.reservingGroups, g)
	}
	g.copyReservation.ReleaseBytes()
	g.copyReservation, _ = g.engine.allocator.ReserveBytes(g.getCopyClass(), missingBytes)
	return g.copyReservation != nil
}

// updateCopyReservations releases the space of the copies that have ended, and offers it to the
// waiting ones in the order of their first requests.
func (e *Engine) updateCopyReservations() {
	s := &e.classSpace
	s.reservingGroups = slices.DeleteFunc(s.reservingGroups, func(g *group) bool {
		g.isReserving = !g.reserveCopySpace() || g.copyReservation.GetRemainingBytes() > 0
		return !g.isReserving
	})
}

// isRemoteCopyPaused reports whether the node lacks the space for a group's first remote copy, and
// does not merely build one after another.
func (e *Engine) isRemoteCopyPaused() bool {
	const class = capacity.ClassRemoteCopy
	isWaiting := func(g *group) bool { return g.copyReservation == nil && g.getCopyClass() == class }
	return e.updateBackfillSpace(class) == 0 ||
		!e.allocator.HasReservation(class) && slices.ContainsFunc(e.classSpace.reservingGroups, isWaiting)
}
