package transfer

import (
	"time"

	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// A backfill has at most one reservation in the node's capacity.Allocator. A first copy reserves its
// source's estimate, which the first reply brings, or on a filling node a request without data. An
// unpinned replica and a witness reserve what they have measured. Any other catch-up reserves nothing,
// since it mostly replaces older versions.

// estimateInterval separates the estimates of a first copy that waits for space.
const estimateInterval = 10 * time.Second

// ReserveCopySpace reports whether the replica has a reservation for the rest of a first copy, or needs none.
func (g *Group) ReserveCopySpace() bool {
	b, holes := &g.backfill, g.getHoles()
	b.isAwaitingReservation = false
	if len(holes) == 0 || !b.isListed || g.replica.GetState().IsSealed {
		b.reservation.ReleaseBytes()
		b.maxTotalBytes = nil
		return true
	}
	class, missingBytes := g.replica.GetCopyClass(), g.getUnfilledBytes()
	b.reservation.SetClass(class)
	isCovered := holes[0].Start > 0 || missingBytes <= b.reservation.GetRemainingBytes()
	if isCovered || g.hasWitnessBackfill() || g.manager.store.HasUnpinnedRanges(g.id) {
		return true
	}
	b.reservation.ReleaseBytes()
	b.isAwaitingReservation = !g.reserveBackfillSpace(int64(missingBytes), int64(missingBytes))
	return !b.isAwaitingReservation
}

// getUnfilledBytes is getRemainingBytes within the last result of limitEstimateBySizes.
func (g *Group) getUnfilledBytes() uint64 {
	b := &g.backfill
	if b.maxTotalBytes == nil {
		return g.getRemainingBytes()
	}
	return min(g.getRemainingBytes(), *b.maxTotalBytes-min(*b.maxTotalBytes, b.totalBytes))
}

// IsAwaitingReservation reports whether a first copy of class was refused its space.
func (m *Manager) IsAwaitingReservation(class capacity.Class) bool {
	for _, g := range m.backfill.groups {
		if g.backfill.isAwaitingReservation && g.replica.GetCopyClass() == class {
			return true
		}
	}
	return false
}

func (g *Group) needsNewEstimate() bool {
	b, holes, state := &g.backfill, g.getHoles(), g.replica.GetState()
	isEvicted := g.replica.GetMetadata().OptionalCopy.GetIsEvicted()
	isPaused := b.isOutOfSpace && state.IsStandby && !isEvicted && len(holes) > 0 && holes[0].Start == 0
	return (b.isAwaitingReservation || isPaused) && b.nextEstimateTime <= g.manager.getTime() && state.IsReceivingLog
}

// renewEstimate lowers the size of a waiting first copy. Each overwrite or trim in the live log
// removes a block from its hole, while the log takes the space that the copy waits for.
func (g *Group) renewEstimate(task *eventloop.Task) error {
	g.backfill.nextEstimateTime = g.manager.getTime() + estimateInterval
	var totalBytes int64
	for _, hole := range g.getHoles() {
		holeBytes, err := g.estimateHoleBytes(task, hole)
		if err != nil {
			return err
		}
		if isUnmeasured(hole) { // The copy has been paused since its start.
			hole.RemainingBytes = uint64(holeBytes)
		}
		hole.RemainingBytes = min(hole.RemainingBytes, uint64(holeBytes))
		totalBytes += holeBytes
	}
	g.backfill.areHolesEmpty = totalBytes == 0
	return g.limitEstimateBySizes(task)
}

// limitEstimateBySizes lowers the estimate of a first copy to the difference of the two replicas'
// sizes. In a large index, a hole's estimate includes every subtree that has one block of the hole.
func (g *Group) limitEstimateBySizes(task *eventloop.Task) error {
	holes := g.getHoles()
	if len(holes) == 0 {
		return nil
	}
	request := createScanRequest(holes[0], store.Cursor{}, store.BlockSizeBytes)
	request.OmitsData = true
	result, err := g.CallSource(task, g.getRecord().Owner.Node, request)
	if err != nil || result.StoredBytes == 0 { // An earlier release reports no size.
		return err
	}
	var heldBytes uint64
	task.RunBlocking(func() { heldBytes, _, err = g.manager.store.CountStoredBytes(g.id) })
	if err != nil {
		return g.manager.node.CheckStoreError(err)
	}
	g.backfill.maxTotalBytes = new(g.backfill.totalBytes + result.StoredBytes - min(result.StoredBytes, heldBytes))
	return nil
}

// needsFirstEstimate reports whether a first copy must reserve its space before it reads any data.
// The first chunks of many copies would otherwise fill a node that has little room.
func (g *Group) needsFirstEstimate() bool {
	hole, s := g.findUnscannedHole(), g.manager.store
	return hole != nil && isUnmeasured(hole) && s.GetClaimedBytes() > capacity.PlacementLimit.GetBytes(s.GetUsableBytes())
}

// isUnmeasured reports whether hole is that of a first copy which has had no estimate.
func isUnmeasured(hole *wire.Hole) bool {
	return hole.Start == 0 && !hole.IsScanned && hole.RemainingBytes == 0 && hole.ReceivedBytes == 0
}

func (g *Group) requestFirstEstimate(task *eventloop.Task) error {
	hole := g.findUnscannedHole()
	holeBytes, err := g.estimateHoleBytes(task, hole)
	hole.RemainingBytes = uint64(holeBytes)
	return err
}

func (g *Group) estimateHoleBytes(task *eventloop.Task, hole *wire.Hole) (int64, error) {
	sequences := store.Range{Start: store.Sequence(hole.Start), End: store.Sequence(hole.End)}
	return g.estimateTransferBytes(task, []fetchSpan{{node: g.getRecord().Owner.Node, sequences: sequences}})
}

// createBackfillRequest lets a witness close a hole in the space of second copies at once, as the
// missing writes would have. Its group is exposed until then, and synchronous flushes wait. A whole
// copy of an asynchronous group only substitutes for a standby's first copy, and so waits like that.
func (g *Group) createBackfillRequest(neededBytes int64) capacity.Request {
	isUrgent := g.hasWitnessBackfill() && (g.witnessBackfill.start > 0 || g.getRecord().HasSynchronousVolume())
	return capacity.Request{Class: g.replica.GetCopyClass(), GrowthBytes: neededBytes, MayEvictSecondCopies: isUrgent}
}

// canReserveBackfillSpace reports whether reserveBackfillSpace would succeed with neededBytes.
func (g *Group) canReserveBackfillSpace(neededBytes int64) bool {
	return g.manager.options.Allocator.CanReserve(g.createBackfillRequest(neededBytes), g.backfill.reservation)
}

// reserveBackfillSpace replaces the backfill's reservation by one of sizeBytes, if neededBytes fit.
func (g *Group) reserveBackfillSpace(neededBytes, sizeBytes int64) (isAdmitted bool) {
	b, request := &g.backfill, g.createBackfillRequest(neededBytes)
	reservation, decision := g.manager.options.Allocator.ReserveBytes(request, sizeBytes, b.reservation)
	b.reservation = reservation
	return decision.Verdict == capacity.Admit
}

// addResumeMargin returns the space that a backfill needs to add growthBytes. After a pause it
// resumes only if BackfillCommitBytes are free.
func addResumeMargin(growthBytes int64) int64 {
	if growthBytes <= 0 {
		return 0
	}
	return growthBytes + BackfillCommitBytes
}

// GetRemoteCopyBytes returns what the node has received for groups' first remote copies.
func (m *Manager) GetRemoteCopyBytes() uint64 { return m.backfill.remoteCopyBytes }

func (g *Group) countRemoteCopyBytes(pieceBytes int) {
	state := g.replica.GetState()
	isRemote := !state.IsOwner && !state.IsMirror
	if isRemote && !state.IsSealed && g.replica.GetCopyClass() == capacity.ClassRemoteCopy {
		g.manager.backfill.remoteCopyBytes += uint64(pieceBytes)
	}
}
