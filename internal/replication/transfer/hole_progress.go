package transfer

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// A hole stores the progress of its scans, so that a fetch continues them after a seal or a
// restart. The blocks before its cursor have all versions of the hole. The blocks before the cursor
// of its PrefixScan have the versions through that scan's end. A relay leaves such a scan if the
// owner's stream has started beyond the witness's offer. Whatever drops the hole drops both.

// saveScanProgress copies the cursor of scan to each hole that scan covers, or covers a prefix of.
func (g *Group) saveScanProgress(scan *wire.Hole) {
	receivedBytes := scan.ReceivedBytes
	isChanged := false
	for _, hole := range g.getHoles() {
		if copyScanProgress(hole, scan, receivedBytes) {
			hole.RequiredEnd, isChanged = max(hole.RequiredEnd, scan.RequiredEnd), true
		}
		if hole.End > scan.Start {
			receivedBytes = 0 // The scan's first hole counts the bytes of all.
		}
	}
	if isChanged {
		g.replica.SaveMetadata()
	}
}

// copyScanProgress reports whether scan has advanced the cursor of hole or of its PrefixScan.
func copyScanProgress(hole, scan *wire.Hole, receivedBytes uint64) bool {
	unscannedStart := hole.Start
	if hole.PrefixScan.GetIsScanned() {
		unscannedStart = hole.PrefixScan.End
	}
	if scan.Start > unscannedStart || scan.End <= unscannedStart {
		return false
	}
	progress := hole
	if scan.End < hole.End {
		hole.PrefixScan = cmp.Or(hole.PrefixScan, &wire.Hole{Start: hole.Start, End: scan.End})
		progress = hole.PrefixScan
	}
	if !advanceHoleCursor(progress, getHoleCursor(scan), scan.IsScanned) {
		return false
	}
	progress.End, progress.ReceivedBytes = min(scan.End, hole.End), receivedBytes
	return true
}

// inheritScanProgress gives hole the progress of previous, which had the same start and another end.
func inheritScanProgress(hole, previous *wire.Hole) {
	if prefix := previous.PrefixScan; prefix != nil {
		copyScanProgress(hole, prefix, prefix.ReceivedBytes)
	}
	copyScanProgress(hole, previous, previous.ReceivedBytes)
	hole.RequiredEnd = previous.RequiredEnd
}

// GetReceivedHoleBytes returns the part of the holes that a recovery would not fetch again.
func (g *Group) GetReceivedHoleBytes() (byteCount uint64) {
	for _, hole := range g.getHoles() {
		if !isPartlyScanned(hole) {
			break // The scan of this hole would include the later ones.
		}
		byteCount += max(hole.ReceivedBytes, hole.PrefixScan.GetReceivedBytes())
	}
	return byteCount
}

func isPartlyScanned(hole *wire.Hole) bool { return hole.RequiredEnd > 0 }

// findResumableHole returns the hole at start if it is to be fetched by itself, and otherwise nil.
// That applies to a hole with saved progress, and to a mirror's only hole, after which the mirror
// may hold far more than it lacks.
func (g *Group) findResumableHole(start store.Sequence) *wire.Hole {
	holes := g.getHoles()
	index, isFound := slices.BinarySearchFunc(holes, uint64(start), func(hole *wire.Hole, start uint64) int {
		return cmp.Compare(hole.Start, start)
	})
	isOnlyMirrorHole := len(holes) == 1 && g.replica.GetState().IsMirror
	if !isFound || !isOnlyMirrorHole && !isPartlyScanned(holes[index]) {
		return nil
	}
	return holes[index]
}

// skipResumableHoles returns where to fetch before the hole at start. The progress of a hole is
// valid only once the next range has each write that may have hidden a version from the scan.
func (g *Group) skipResumableHoles(fetch *wire.GroupFetch, start store.Sequence) store.Sequence {
	if slices.ContainsFunc(fetch.Sources, (*wire.FetchSource).GetHasUnpinnedRanges) {
		return start // Those need the order of getFetchStart.
	}
	for hole := g.findResumableHole(start); hole != nil; hole = g.findResumableHole(start) {
		next := g.findRange(store.Sequence(hole.End)).End
		if _, _, err := selectSource(fetch, next); err != nil {
			break
		}
		start = next
	}
	return start
}

// resumeHole finishes the scans of saved, and adds it to the replica's ranges. No range ends inside
// the hole, since the replica has not kept the state there.
func (g *Group) resumeHole(task *eventloop.Task, source *wire.FetchSource, saved *wire.Hole, queue *FetchQueue) error {
	hole := proto.CloneOf(saved)
	span := store.Range{Start: store.Sequence(hole.Start), End: store.Sequence(hole.End)}
	pin, err := g.pinRangeEnd(span.End)
	if err != nil {
		return err
	}
	defer g.replica.RemovePin(pin)
	indexedEnd := min(hole.End, source.Horizon)
	for start := store.Sequence(indexedEnd); start < span.End && !hole.IsScanned; {
		records, err := g.fetchRecords(task, source.Node, store.Range{Start: start, End: span.End}, queue)
		if err == nil {
			err = g.insertRecords(task, records)
		}
		if err != nil {
			return err
		}
		start += store.Sequence(len(records))
	}
	for _, scan := range listRemainingScans(hole, indexedEnd) {
		scan.ReceivedBytes = max(scan.ReceivedBytes, hole.ReceivedBytes)
		if err := g.scanSource(task, source, scan, hole, 0, queue); err != nil || !scan.IsScanned {
			return err
		}
		hole.RequiredEnd, hole.ReceivedBytes = max(hole.RequiredEnd, scan.RequiredEnd), scan.ReceivedBytes
	}
	g.closeFetchedHole(hole)
	return nil
}

// listRemainingScans returns the scans that complete the versions of hole through end, in order.
func listRemainingScans(hole *wire.Hole, end uint64) []*wire.Hole {
	rest, prefix := proto.CloneOf(hole), proto.CloneOf(hole.PrefixScan)
	rest.End = end
	isPrefixAhead := prefix != nil && (prefix.IsScanned || isCursorAhead(getHoleCursor(prefix), getHoleCursor(hole)))
	if hole.IsScanned || !isPrefixAhead {
		return []*wire.Hole{rest}
	}
	if prefix.End >= end {
		prefix.End = end
		return []*wire.Hole{prefix}
	}
	rest.Start = prefix.End
	return []*wire.Hole{prefix, rest}
}
