package transfer

import (
	"fmt"
	"math"
	"slices"

	"github.com/dustin/go-humanize"

	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// A fetch that runs out of space has filled its node for nothing. So a candidate decides before it adds a version:
//
//  1. If the node has room for the old and the new versions, the fetch only adds data.
//  2. If it has room only for the result, the replica unpins its ranges, as for a catch-up.
//  3. Otherwise it refuses, and the controller tries another candidate.
//
// The records above the sources' horizons are not counted. The followers' reserves bound them.

const (
	maxExtentReplyBytes         = 256 << 10
	maxOptionalMeasurementBytes = 1 << 30
)

// fetchSpan is the sequences that a fetch reads from the index of node. That node's records continue them through end.
type fetchSpan struct {
	node      string
	sequences store.Range
	end       store.Sequence
}

// fetchGrowth is what a fetch adds to the live bytes, with the replica's present pins and with only its snapshots'.
type fetchGrowth struct {
	key                        growthKey
	pinnedBytes, unpinnedBytes int64
	hasData, hasZeroRuns       bool
}

// growthKey changes if a fetchGrowth becomes outdated.
type growthKey struct {
	changeCount, recordVersion, fork uint64
	transferBytes                    int64
	pinCount                         int
}

// fetchReservation is the space that a running fetch may still take. No other fetch counts on it.
type fetchReservation struct{ growthBytes, transferBytes int64 }

func (r fetchReservation) getBytes() int64 { return max(min(r.growthBytes, r.transferBytes), 0) }

func (g *Group) setReservation(reservation fetchReservation) {
	g.manager.backfill.fetchReservedBytes += reservation.getBytes() - g.fetch.reservation.getBytes()
	g.fetch.reservation = reservation
}

func (g *Group) reduceReservation(receivedBytes int) {
	reservation := g.fetch.reservation
	reservation.transferBytes -= int64(receivedBytes)
	g.setReservation(reservation)
}

// getUnreservedBytes returns what a further fetch may add below limit. It can be negative.
func (m *Manager) getUnreservedBytes(limit capacity.Percent) int64 {
	limitBytes := int64(limit.GetBytes(m.store.GetUsableBytes()))
	return limitBytes - int64(m.store.GetClaimedBytes()) - m.backfill.fetchReservedBytes
}

// reserveFetchSpace returns errStoreFull if the result of fetch would exceed its MaxFillPercent.
func (g *Group) reserveFetchSpace(task *eventloop.Task, fetch *wire.GroupFetch) error {
	m, spans, limit := g.manager, g.listFetchSpans(fetch), capacity.Percent(fetch.MaxFillPercent)
	if len(spans) == 0 && 0 < limit && limit < 100 && m.getUnreservedBytes(capacity.OwnerLimit) < 0 {
		return fmt.Errorf("node %s: %w", m.options.NodeName, errStoreFull)
	}
	if len(spans) == 0 || limit == 0 {
		return nil
	}
	key := growthKey{changeCount: g.getChangeCount(), recordVersion: g.getRecord().Version, fork: fetch.Fork}
	transferBytes, err := g.estimateTransferBytes(task, spans)
	if err != nil {
		return err
	}
	pinnedLimit := min(limit, capacity.FollowerLimit)
	var evictableBytes int64
	if transferBytes > m.getUnreservedBytes(pinnedLimit) {
		evictableBytes = g.replica.MeasureEvictableBytes(task)
	}
	getFreeBytes := func(limit capacity.Percent) int64 { return m.getUnreservedBytes(limit) + evictableBytes }
	growth := fetchGrowth{pinnedBytes: transferBytes, unpinnedBytes: transferBytes, hasData: transferBytes > 0}
	// A lower limit means that another candidate has less to fetch, and a long measurement would delay that one.
	mayMeasure := limit > pinnedLimit || transferBytes <= maxOptionalMeasurementBytes
	if transferBytes > getFreeBytes(pinnedLimit) && mayMeasure {
		key.transferBytes, key.pinCount = transferBytes, len(g.replica.ListPins())
		if growth, err = g.measureGrowth(task, spans, key); err != nil {
			return err
		}
	}
	growthBytes := growth.pinnedBytes
	needsSpace := growth.hasData || !m.store.IsWithinHardLimit()
	if needsSpace && growthBytes > getFreeBytes(pinnedLimit) && g.getCompleteEnd() > 0 && g.replica.CanUnpinSealedRanges() {
		growthBytes = growth.unpinnedBytes
	}
	switch missingBytes := growthBytes - getFreeBytes(limit); {
	case g.getChangeCount() != key.changeCount:
		return ErrReplicaChanged
	case missingBytes > 0 && growth.hasData:
		return fmt.Errorf("node %s needs %s more for the writes that it lacks: %w",
			m.options.NodeName, humanize.IBytes(uint64(missingBytes)), errStoreFull)
	}
	g.fetch.growth = fetchGrowth{}
	g.setReservation(fetchReservation{growthBytes, transferBytes})
	if growthBytes < growth.pinnedBytes {
		return g.unpinForFetch(task, spans, growth)
	}
	return nil
}

func (g *Group) listFetchSpans(fetch *wire.GroupFetch) (spans []fetchSpan) {
	for start := g.getCompleteEnd(); start < store.Sequence(fetch.Fork); {
		source, end, err := selectSource(fetch, start)
		if err != nil {
			return nil // The fetch reports it.
		}
		if indexedEnd := min(end, store.Sequence(source.Horizon)); start < indexedEnd {
			spans = append(spans, fetchSpan{source.Node, store.Range{Start: start, End: indexedEnd}, end})
		}
		start = g.findRange(end).End
	}
	return spans
}

// requestExtents adopts the pins of the snapshots through span.end. A source of an earlier release
// returns maxBytes of versions with their data instead.
func (g *Group) requestExtents(task *eventloop.Task, span fetchSpan, cursor store.Cursor, maxBytes int) (*Result, error) {
	hole := &wire.Hole{Start: uint64(span.sequences.Start), End: uint64(span.sequences.End)}
	request := createScanRequest(hole, cursor, maxBytes)
	request.AcceptsUnpinnedRange, request.ListsExtents = true, true
	result, err := g.CallSource(task, span.node, request)
	if err == nil {
		g.adoptPins(result, uint64(span.end))
	}
	return result, err
}

// estimateTransferBytes returns an upper bound of the data in spans.
func (g *Group) estimateTransferBytes(task *eventloop.Task, spans []fetchSpan) (transferBytes int64, err error) {
	for _, span := range spans {
		result, err := g.requestExtents(task, span, store.Cursor{}, store.BlockSizeBytes)
		if err != nil {
			return 0, err
		}
		var listedBytes uint64
		for _, extent := range decodeExtents(result) {
			if extent.HasData {
				listedBytes += (extent.Blocks.End - extent.Blocks.Start) * store.BlockSizeBytes
			}
		}
		transferBytes += int64(max(result.EstimatedBytes, listedBytes))
	}
	return transferBytes, nil
}

// visitExtents calls visit with each reply's part of the versions in spans, until the replica changes.
func (g *Group) visitExtents(
	task *eventloop.Task, spans []fetchSpan, changeCount uint64, visit func([]store.VersionExtent) error,
) error {
	for _, span := range spans {
		for cursor, isDone := (store.Cursor{}), false; !isDone; {
			if g.getChangeCount() != changeCount {
				return ErrReplicaChanged
			}
			result, err := g.requestExtents(task, span, cursor, maxExtentReplyBytes)
			if err == nil {
				err = visit(decodeExtents(result))
			}
			if err != nil {
				return err
			}
			cursor = store.Cursor{Volume: store.VolumeID(result.CursorVolume), Block: result.CursorBlock}
			isDone = result.IsDone
		}
	}
	return nil
}

func encodeExtents(extents []store.VersionExtent) (encoded []*wire.VersionExtent) {
	for _, extent := range extents {
		encoded = append(encoded, &wire.VersionExtent{
			Volume: uint32(extent.Volume), Block: extent.Blocks.Start, BlockCount: extent.Blocks.End - extent.Blocks.Start,
			Sequence: uint64(extent.Sequence), HasData: extent.HasData,
		})
	}
	return encoded
}

func decodeExtents(result *Result) []store.VersionExtent {
	extents := store.ListExtents(result.DecodedVersions)
	for _, extent := range result.Extents {
		extents = append(extents, store.VersionExtent{
			Volume: store.VolumeID(extent.Volume), Sequence: store.Sequence(extent.Sequence), HasData: extent.HasData,
			Blocks: store.BlockRange{Start: extent.Block, End: extent.Block + extent.BlockCount},
		})
	}
	return extents
}

// measureGrowth compares the sources' indexes with the replica's. A refused fetch is retried, so it keeps the result.
func (g *Group) measureGrowth(task *eventloop.Task, spans []fetchSpan, key growthKey) (fetchGrowth, error) {
	if g.fetch.growth.key == key || g.getChangeCount() != key.changeCount {
		return g.fetch.growth, nil
	}
	growth, replicaStore := fetchGrowth{key: key}, g.manager.store
	presentPins, snapshotPins := g.listRetainedStates(), g.replica.ListSnapshotPins()
	err := g.visitExtents(task, spans, key.changeCount, func(extents []store.VersionExtent) (err error) {
		var pinnedBytes, unpinnedBytes int64
		task.RunBlocking(func() {
			if pinnedBytes, err = replicaStore.EstimateInsertionBytes(g.id, extents, presentPins); err == nil {
				unpinnedBytes, err = replicaStore.EstimateInsertionBytes(g.id, extents, snapshotPins)
			}
		})
		growth.pinnedBytes += pinnedBytes
		growth.unpinnedBytes += unpinnedBytes
		for _, extent := range extents {
			growth.hasData = growth.hasData || extent.HasData
			growth.hasZeroRuns = growth.hasZeroRuns || !extent.HasData
		}
		return g.manager.node.CheckStoreError(err)
	})
	if err != nil {
		return growth, err
	}
	if !g.hasAllSnapshotPins(spans) {
		growth.unpinnedBytes = growth.pinnedBytes
	}
	g.fetch.growth = growth
	return growth, nil
}

// listRetainedStates returns, sorted, the pins that apply to a fetch without unpinForFetch.
func (g *Group) listRetainedStates() []store.Sequence {
	pins := g.replica.ListPins()
	if !g.manager.store.HasUnpinnedRanges(g.id) {
		for _, held := range g.getRanges() {
			pins = append(pins, held.End)
		}
	}
	slices.Sort(pins)
	return pins
}

// hasAllSnapshotPins reports whether the replica and the sources of spans have every marker that store.UnpinRanges requires.
func (g *Group) hasAllSnapshotPins(spans []fetchSpan) bool {
	ranges := EncodeRanges(g.getRanges())
	for _, span := range spans {
		ranges = append(ranges, &wire.SequenceRange{Start: uint64(span.sequences.Start), End: uint64(span.end)})
	}
	return store.Sequence(wire.GetChainEnd(ranges)) >= max(spans[len(spans)-1].end, g.replica.GetState().End)
}

// unpinForFetch also inserts the zeroed runs of spans, so that they free their space before the data needs it.
func (g *Group) unpinForFetch(task *eventloop.Task, spans []fetchSpan, growth fetchGrowth) error {
	g.manager.options.Logger.Warn("a failover overwrites the older state of a replica, because the node has no space for both", "group", g.id)
	end := spans[len(spans)-1].sequences.End
	g.replica.RemovePinsInside(store.Range{End: math.MaxInt64})
	g.replica.BeginRange(end)
	g.replica.RaiseHorizon(end)
	g.manager.store.UnpinRanges(g.id)
	if !growth.hasZeroRuns {
		return nil
	}
	g.backfill.isShrinking = growth.unpinnedBytes < 0
	return g.visitExtents(task, spans, growth.key.changeCount, func(extents []store.VersionExtent) error {
		var zeroRuns []store.Version
		for _, extent := range extents {
			if blocks := extent.Blocks; !extent.HasData {
				zeroRuns = append(zeroRuns, store.Version{
					Volume: extent.Volume, Block: blocks.Start, BlockCount: blocks.End - blocks.Start, Sequence: extent.Sequence,
				})
			}
		}
		return g.insertVersions(task, zeroRuns)
	})
}
