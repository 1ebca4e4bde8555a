package replication

import (
	"github.com/epochvol/epochvol/internal/blockio"
	"github.com/epochvol/epochvol/internal/store"
)

// ListBases returns the volume's snapshots that are not newer than the handle's. It returns none
// for a live volume or a drill. It omits a snapshot whose content may have changed since its backup.
func (h *Handle) ListBases() (bases []blockio.Base) {
	if h.snapshotID == 0 {
		return nil
	}
	for _, snapshot := range h.group.metadata.Record.Snapshots {
		sequence := h.group.findSnapshotPin(snapshot.Id)
		sizeBytes := snapshot.SizeBytesByVolume[uint32(h.volume)]
		isListed := sizeBytes != 0 && sequence != 0 && !snapshot.IsForClones
		if isListed && snapshot.OriginalId == 0 && sequence <= h.pinnedSequence {
			base := blockio.Base{Name: snapshot.Name, Sequence: uint64(sequence), SizeBytes: sizeBytes}
			bases = append(bases, base)
		}
	}
	return bases
}

// readBlockStatus sets the extents of request, which covers blockCount blocks. It runs outside the loop.
func (h *Handle) readBlockStatus(request *blockio.Request, blockCount uint64, at store.Sequence) (err error) {
	g, block := h.group, request.Offset/store.BlockSizeBytes
	for index := range request.Bitmaps {
		bitmap := &request.Bitmaps[index]
		span := store.Range{Start: store.Sequence(bitmap.Base.Sequence), End: at}
		bitmap.Extents, err = queryExtents(request, blockCount, func(blockCount uint64) ([]blockio.Extent, error) {
			changed, end, err := g.engine.store.GetChanges(g.id, h.volume, block, blockCount, span)
			return convertChanges(changed, request.Offset, end*store.BlockSizeBytes, bitmap.Base.SizeBytes), err
		})
		if err != nil {
			return err
		}
	}
	if request.OmitsAllocation {
		return nil
	}
	request.Extents, err = queryExtents(request, blockCount, func(blockCount uint64) ([]blockio.Extent, error) {
		runs, err := g.engine.store.GetAllocation(g.id, h.volume, block, blockCount, at)
		return convertAllocation(runs, request.Offset%store.BlockSizeBytes, uint64(request.Length)), err
	})
	return err
}

// The search for the end of one extent starts with firstWindowBlockCount blocks, and multiplies
// them by windowGrowthFactor.
const firstWindowBlockCount, windowGrowthFactor = 16, 8

// queryExtents calls query, which describes the first blocks of request. If request needs one extent,
// the cost follows that extent's length instead of blockCount. QEMU asks anew for every extent.
func queryExtents(
	request *blockio.Request, blockCount uint64, query func(blockCount uint64) ([]blockio.Extent, error),
) ([]blockio.Extent, error) {
	if !request.NeedsOneExtent {
		return query(blockCount)
	}
	for windowCount := uint64(firstWindowBlockCount); windowCount < blockCount; windowCount *= windowGrowthFactor {
		windowBytes := windowCount*store.BlockSizeBytes - request.Offset%store.BlockSizeBytes
		if extents, err := query(windowCount); err != nil || extents[0].LengthBytes < windowBytes {
			return extents, err
		}
	}
	return query(blockCount)
}

// convertChanges returns the extents of the bytes [offset, endOffset). All bytes from baseSizeBytes
// on are dirty, since a copy of the base lacks them.
func convertChanges(changed []store.BlockRange, offset, endOffset, baseSizeBytes uint64) []blockio.Extent {
	var extents []blockio.Extent
	appendExtent := func(end uint64, isDirty bool) {
		if end > offset {
			extents = append(extents, blockio.Extent{LengthBytes: end - offset, IsDirty: isDirty})
			offset = end
		}
	}
	for _, blocks := range changed {
		appendExtent(min(blocks.Start*store.BlockSizeBytes, baseSizeBytes), false)
		appendExtent(blocks.End*store.BlockSizeBytes, true)
	}
	appendExtent(min(endOffset, baseSizeBytes), false)
	appendExtent(endOffset, true)
	return extents
}

// convertAllocation returns the extents of lengthBytes, which start skippedBytes into the first run.
func convertAllocation(runs []store.AllocationRun, skippedBytes, lengthBytes uint64) []blockio.Extent {
	runs = runs[:min(len(runs), blockio.MaxExtentCount)]
	extents := make([]blockio.Extent, 0, len(runs))
	for _, run := range runs {
		runBytes := min(run.BlockCount*store.BlockSizeBytes-skippedBytes, lengthBytes)
		extents = append(extents, blockio.Extent{LengthBytes: runBytes, IsZero: !run.HasData})
		skippedBytes, lengthBytes = 0, lengthBytes-runBytes
	}
	return extents
}
