package transfer

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

var errVersionsDiscarded = errors.New("the source may have discarded versions that the replica needs")

// findRange returns the range that contains or borders sequence, or an empty range at sequence.
func (g *Group) findRange(sequence store.Sequence) store.Range {
	for _, held := range g.getRanges() {
		if held.Start <= sequence && sequence <= held.End {
			return held
		}
	}
	return store.Range{Start: sequence, End: sequence}
}

// canCloseHole reports whether the range after hole has every write through requiredEnd. Those may
// have hidden a version from the hole's scan.
func (g *Group) canCloseHole(hole *wire.Hole, requiredEnd uint64) bool {
	return store.Sequence(requiredEnd) <= g.findRange(store.Sequence(hole.End)).End
}

// adoptSourceHorizon precedes the closing of hole. Its source may have discarded each version that
// is overwritten at or below horizon, so no temporary pin from the hole up to horizon has its state.
func (g *Group) adoptSourceHorizon(hole *wire.Hole, horizon store.Sequence) {
	g.replica.RemovePinsInside(store.Range{Start: store.Sequence(hole.Start), End: horizon})
	g.replica.RaiseHorizon(horizon)
}

// fetchVersions adds span, or its first part, from the index of source. It continues the scan that a
// backfill or an earlier fetch has begun if it can, so that a failover does not repeat their work.
func (g *Group) fetchVersions(task *eventloop.Task, source *wire.FetchSource, span store.Range, queue *FetchQueue) error {
	if len(g.getHoles()) > 0 {
		first := g.getHoles()[0]
		hasProgress := first.RequiredEnd > 0 && store.Sequence(first.Start) == span.Start
		if hasProgress && store.Sequence(first.End) <= span.End && g.canCloseHole(first, first.RequiredEnd) {
			if err := g.fillHole(task, source, proto.CloneOf(first), 0, queue); !errors.Is(err, errVersionsDiscarded) {
				return err
			}
		}
	}
	g.replica.BeginRange(span.End)
	g.replica.RaiseHorizon(span.End)
	hole := &wire.Hole{Start: uint64(span.Start), End: uint64(span.End)}
	return g.fillHole(task, source, hole, source.Horizon, queue)
}

// fillHole scans the rest of hole from source, and adds it to the replica's ranges. The source is known
// to have the state at the hole's end while its horizon does not exceed knownHorizon.
func (g *Group) fillHole(task *eventloop.Task, source *wire.FetchSource, hole *wire.Hole, knownHorizon uint64, queue *FetchQueue) error {
	span := store.Range{Start: store.Sequence(hole.Start), End: store.Sequence(hole.End)}
	changeCount := g.getChangeCount()
	pin, err := g.pinRangeEnd(span.End)
	if err != nil {
		return err
	}
	defer g.replica.RemovePin(pin)
	defer func() { g.fetch.scannedBytes = 0 }()
	requestNext := func(task *eventloop.Task, cursor store.Cursor) (*Result, error) {
		if g.fetch.isStopping {
			return nil, ErrReplicaChanged
		}
		request := createScanRequest(hole, cursor, queue.getRequestBytesFrom(g.manager.node.GetSource(source.Node)))
		request.AcceptsUnpinnedRange = source.HasUnpinnedRanges
		result, err := g.requestScan(task, source.Node, request)
		switch {
		case err != nil || g.getCompleteEnd() >= span.End: // A backfill may have closed the hole.
			return nil, err
		case result.Horizon <= knownHorizon:
			result.Horizon = hole.End
		case !g.canCloseHole(hole, result.Horizon):
			return nil, fmt.Errorf("scan (%d, %d] on node %s with horizon %d: %w",
				hole.Start, hole.End, source.Node, result.Horizon, errVersionsDiscarded)
		}
		return result, nil
	}
	if !hole.IsScanned {
		err = g.scanHole(task, hole, requestNext, func(result *Result) {
			g.fetch.scannedBytes += uint64(result.DataBytes + result.getZeroRunBytes())
			g.reduceReservation(result.DataBytes)
			g.saveScanProgress(hole)
		})
	}
	if g.getChangeCount() != changeCount {
		return ErrReplicaChanged
	}
	if err != nil || !hole.IsScanned {
		return err
	}
	g.adoptSourceHorizon(hole, store.Sequence(hole.RequiredEnd))
	g.replica.AddRange(span)
	return nil
}

// saveScanProgress copies the cursor of scanned to the replica's first hole, if scanned covers that.
func (g *Group) saveScanProgress(scanned *wire.Hole) {
	if len(g.getHoles()) == 0 {
		return
	}
	hole := g.getHoles()[0]
	if scanned.Start <= hole.Start && hole.End <= scanned.End && advanceHoleCursor(hole, getHoleCursor(scanned), scanned.IsScanned) {
		hole.RequiredEnd = max(hole.RequiredEnd, scanned.RequiredEnd)
		g.replica.SaveMetadata()
	}
}
