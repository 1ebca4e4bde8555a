package replication

import (
	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/wire"
)

// A replica has at most one reservation in its node's capacity.Allocator. Package transfer says how
// large it is, and this file gives it its class.

type groupSpace struct {
	// reservation is nil unless a copy is in progress.
	reservation *capacity.Reservation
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
	record := g.metadata.Record
	standby := record.FindCountedFollower(wire.Role_ROLE_STANDBY)
	return standby != nil && !record.IsStandbyUnproven && !g.engine.isStoreLost(standby.Member)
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
	var err error
	for isDone := false; !isDone && err == nil; err = e.checkStoreError(err) {
		task.RunBlocking(func() { isDone, err = e.store.FreeOverwrittenBlocks() })
	}
	e.measureOptionalData(task)
}
