package transfer

import (
	"errors"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// A witness normally has no holes. At the owner's request, the gaps above the standby's first range become
// its holes, which the ordinary backfill fills. It then holds, in one range, all that this standby lacks.

// witnessBackfill is the owner's request. It ends with the process, and if ReplicaState.ChangeCount changes.
type witnessBackfill struct {
	isRequested bool
	start       uint64
	changeCount uint64
	// mustShrink means that the backfill is useful only if the joined range is smaller than the present ones.
	mustShrink bool
	hasSpace   bool
}

// StartWitnessBackfill does nothing while an earlier one is in progress.
func (g *Group) StartWitnessBackfill(request *wire.WitnessBackfill) {
	if g.hasWitnessBackfill() || g.backfill.isRunning {
		return
	}
	g.EndWitnessBackfill()
	g.witnessBackfill = witnessBackfill{
		isRequested: true, start: request.Start, changeCount: g.getChangeCount(), mustShrink: request.MustShrink,
	}
	g.reconcileHolesAbove(request.Start)
}

// EndWitnessBackfill must precede the removal of any version, since a hole's progress would count it as held.
func (g *Group) EndWitnessBackfill() {
	g.witnessBackfill, g.replica.GetMetadata().Holes = witnessBackfill{}, nil
	g.backfill.reservation.ReleaseBytes()
}

// IsWitnessShrinking reports whether the witness's backfill will free more than it adds.
func (g *Group) IsWitnessShrinking() bool { return g.witnessBackfill.mustShrink }

func (g *Group) hasWitnessBackfill() bool {
	return g.witnessBackfill.isRequested && g.witnessBackfill.changeCount == g.getChangeCount() && len(g.getHoles()) > 0
}

// reserveWitnessSpace ends the backfill unless all of it fits. A part would only take the space of other groups' logs.
func (g *Group) reserveWitnessSpace(task *eventloop.Task) error {
	request, owner := g.witnessBackfill, g.getRecord().Owner.Node
	var holes []fetchSpan
	for _, hole := range g.getHoles() {
		sequences := store.Range{Start: store.Sequence(hole.Start), End: store.Sequence(hole.End)}
		holes = append(holes, fetchSpan{node: owner, sequences: sequences})
	}
	joined := store.Range{Start: store.Sequence(request.start), End: g.replica.GetState().Horizon}
	var resultGrowthBytes int64
	growthBytes, err := g.estimateMissingBytes(task, holes)
	if err == nil && request.mustShrink {
		resultGrowthBytes, err = g.estimateMissingBytes(task, []fetchSpan{{node: owner, sequences: joined}})
	}
	if err != nil {
		return err
	}
	growthBytes = max(growthBytes, 0)
	isUseful := !request.mustShrink || resultGrowthBytes < 0
	neededBytes := growthBytes + BackfillCommitBytes // The joined range frees space only at its end.
	if isUseful && !g.canReserveBackfillSpace(neededBytes) {
		g.replica.MeasureReclaimableSpace(task)
	}
	switch {
	case g.witnessBackfill != request || !g.hasWitnessBackfill():
		return ErrReplicaChanged
	case !isUseful || !g.reserveBackfillSpace(neededBytes, growthBytes):
		g.EndWitnessBackfill()
		return errResultTooLarge
	}
	g.witnessBackfill.hasSpace = true
	return nil
}

// estimateMissingBytes returns the source's data in spans, minus the replica's.
func (g *Group) estimateMissingBytes(task *eventloop.Task, spans []fetchSpan) (int64, error) {
	missingBytes, err := g.estimateTransferBytes(task, spans)
	if err != nil {
		return 0, err
	}
	task.RunBlocking(func() {
		for _, span := range spans {
			heldBytes, estimateError := g.manager.store.EstimateScanBytes(g.id, span.sequences)
			missingBytes -= int64(heldBytes)
			err = errors.Join(err, estimateError)
		}
	})
	return missingBytes, g.manager.node.CheckStoreError(err)
}
