package backup

import (
	"context"
	"fmt"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
)

// An extraction writes each block of a volume once, into an image that began as zeros. It keeps no
// record of its progress. Instead it writes each segment's first block, the marker, only after all
// others are written and all layers verified. An image whose marker is not zeros has the whole segment.
// That also holds after a failover, which preserves a prefix of the writes.

const (
	// extractionSegmentCount bounds the segments in progress. Each holds about 8 MiB.
	extractionSegmentCount = 8
	// writeBudget bounds the writes in progress, each of which counts its bytes and at least minWriteWeight.
	writeBudget, minWriteWeight = 16 << 20, 64 << 10
	writeBlockCount             = 64
)

// image is the destination of an extraction. It is safe for concurrent use.
type image interface {
	io.ReaderAt
	io.WriterAt
	// orderWrites ensures that no later write survives a failure unless the completed ones do.
	orderWrites() error
}

// openedBackup is a backup all of whose layers existed when it was opened.
type openedBackup struct {
	*chain
	*manifest
	objects layerObjects
}

func (t *Target) openBackup(ctx context.Context, id string) (*openedBackup, error) {
	records, c, err := t.findBackup(ctx, id)
	if err != nil {
		return nil, err
	}
	r := records.findRecord(id, kindManifest)
	if r == nil {
		return nil, fmt.Errorf("backup %s: %w: it is incomplete, or was deleted", id, ErrNotFound)
	}
	m, err := c.readManifest(ctx, *r)
	if err != nil {
		return nil, err
	}
	objects, err := c.locateLayers(ctx, m.segments)
	return &openedBackup{chain: c, manifest: m, objects: objects}, err
}

func (b *openedBackup) listSegments(volume *Volume) []segment {
	return slices.DeleteFunc(slices.Clone(b.segments), func(s segment) bool { return s.VolumeID != volume.ID })
}

// extractVolume fills output, which has only zeros and what earlier calls for this volume have written.
// It writes at least once to each segment that has data.
func (b *openedBackup) extractVolume(ctx context.Context, volume *Volume, output image) error {
	writeSlots := semaphore.NewWeighted(writeBudget)
	extractions, ctx := errgroup.WithContext(ctx)
	extractions.SetLimit(extractionSegmentCount)
	for _, s := range b.listSegments(volume) {
		e := &extraction{
			openedBackup: b, output: output, writeSlots: writeSlots, blockCount: volume.countSegmentBlocks(s.Index),
		}
		e.startOffset, e.endOffset = volume.getSegmentRange(s.Index)
		extractions.Go(func() error {
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			return e.extractSegment(ctx, s)
		})
	}
	return extractions.Wait()
}

// extraction writes one segment.
type extraction struct {
	*openedBackup
	output                             image
	writeSlots                         *semaphore.Weighted
	startOffset, endOffset, blockCount int64

	// covered has the blocks that the newer layers mention.
	covered blockSet
	writes  batchQueue
	// marker is nil until a layer has a block that is not covered.
	marker      []byte
	markerBlock int64
	// isComplete means that the image already has the segment.
	isComplete    bool
	reportedBytes int64
}

func (e *extraction) extractSegment(ctx context.Context, s segment) error {
	e.covered = createBlockSet(e.blockCount)
	for index := len(s.Layers) - 1; index >= 0 && !e.isComplete; index-- {
		if err := e.extractLayer(ctx, s.Layers[index]); err != nil {
			return err
		}
	}
	if err := e.writes.finishBatches(0); err != nil {
		return err
	}
	e.progress.CompletedBytes.Add(sumLayerBytes(s) - e.reportedBytes)
	if e.marker == nil {
		return nil
	}
	if err := e.output.orderWrites(); err != nil {
		return err
	}
	return e.writeBlocks(e.markerBlock, e.marker)
}

func (e *extraction) extractLayer(ctx context.Context, l layer) error {
	reader, err := e.openLayer(ctx, e.objects[l.Name], l, e.blockCount)
	if err != nil {
		return err
	}
	defer reader.Close()
	visible := reader.table.data.subtractSet(e.covered)
	e.covered.addSet(reader.table.data)
	e.covered.addSet(reader.table.zeros)
	if first := visible.findBlock(0, e.blockCount, true); e.marker == nil && first < e.blockCount {
		if err := e.readMarker(first); err != nil || e.isComplete {
			return err
		}
	}
	earlierBytes := e.reportedBytes
	for b := range iterateBatches(reader.table.data, writeBlockCount) {
		if err := reader.readData(b.getData()); err != nil {
			return err
		}
		for _, extent := range b.extents {
			e.startWrites(ctx, b, extent, visible)
		}
		if err := e.writes.addBatch(b); err != nil {
			return err
		}
		e.progress.CompletedBytes.Add(earlierBytes + reader.stored.sizeBytes - e.reportedBytes)
		e.reportedBytes = earlierBytes + reader.stored.sizeBytes
	}
	return reader.verifyLayer()
}

func (e *extraction) readMarker(block int64) error {
	e.marker, e.markerBlock = make([]byte, blockBytes), block
	offset, data := e.locateBlocks(block, e.marker)
	if _, err := e.output.ReadAt(data, offset); err != nil {
		return err
	}
	e.isComplete = slices.ContainsFunc(data, func(value byte) bool { return value != 0 })
	return nil
}

// startWrites writes the visible blocks of extent, except the marker, which it keeps.
func (e *extraction) startWrites(ctx context.Context, b *batch, extent batchExtent, visible blockSet) {
	for start, end := range visible.iterateRunsInRange(extent.start, extent.start+int64(len(extent.data))/blockBytes) {
		data := extent.data[(start-extent.start)*blockBytes : (end-extent.start)*blockBytes]
		if start == e.markerBlock {
			start, data = start+1, data[copy(e.marker, data):]
		}
		if len(data) > 0 {
			weight := max(int64(len(data)), minWriteWeight)
			b.startRequest(ctx, e.writeSlots, weight, func() error { return e.writeBlocks(start, data) })
		}
	}
}

// locateBlocks returns the offset of the block start, and the part of data before the volume's end.
func (e *extraction) locateBlocks(start int64, data []byte) (int64, []byte) {
	offset := e.startOffset + start*blockBytes
	return offset, data[:min(int64(len(data)), e.endOffset-offset)]
}

func (e *extraction) writeBlocks(start int64, data []byte) error {
	offset, data := e.locateBlocks(start, data)
	byteCount, err := e.output.WriteAt(data, offset)
	e.progress.TransferredBytes.Add(int64(byteCount))
	return err
}
