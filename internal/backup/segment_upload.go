package backup

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"
)

// minReceiptBlockCount is the size of a layer below which another upload is cheaper than a receipt.
const minReceiptBlockCount = 256

// segmentUpload stores the changes of one segment.
type segmentUpload struct {
	*upload
	key                    segmentKey
	volume                 *Volume
	startOffset, endOffset int64
	// reportedBytes is the part of the segment that the progress includes.
	reportedBytes int64
}

// uploadSegment sets s.Layers, unless a receipt has.
func (u *upload) uploadSegment(ctx context.Context, s *segment) (err error) {
	job := &segmentUpload{upload: u, key: s.segmentKey, volume: u.summary.findVolume(s.VolumeID)}
	job.startOffset, job.endOffset = job.volume.getSegmentRange(s.Index)
	if s.Layers == nil {
		if s.Layers, err = job.updateLayers(ctx); err != nil {
			return fmt.Errorf("volume %s, segment at offset %d: %w", job.volume.Name, job.startOffset, err)
		}
	}
	job.reportProgress(1)
	return nil
}

func (u *segmentUpload) reportProgress(fraction float64) {
	completedBytes := int64(fraction * float64(u.endOffset-u.startOffset))
	u.progress.CompletedBytes.Add(completedBytes - u.reportedBytes)
	u.reportedBytes = completedBytes
}

// updateLayers returns the layers that describe the segment in the snapshot.
func (u *segmentUpload) updateLayers(ctx context.Context) (_ []layer, err error) {
	layers := u.listReusableLayers()
	var changed blockSet
	if len(layers) > 0 {
		if changed, err = u.findBlocks(ctx, true); err != nil || changed.countBlocks() == 0 {
			return layers, err
		}
	}
	allocated, err := u.findBlocks(ctx, false)
	if err != nil || allocated.countBlocks() == 0 {
		return nil, err
	}
	plan, table := layerPlan{}, layerTable{data: allocated}
	if len(layers) > 0 {
		changedCount := changed.countBlocks() - changed.subtractSet(allocated).countBlocks()
		plan = planLayer(u.key, layers, allocated.countBlocks(), changedCount)
	}
	if plan.keptCount > 0 {
		if err := u.addLayerExtents(ctx, changed, layers[plan.keptCount:]); errors.Is(err, ErrCorrupt) {
			u.reportDamage(err)
			plan = layerPlan{}
		} else if err != nil {
			return nil, err
		}
	}
	if plan.keptCount > 0 {
		// A changed block without data must hide the data of the older layers.
		table.zeros = changed.subtractSet(allocated)
		table.data = changed.subtractSet(table.zeros)
	}
	added, err := u.uploadLayer(ctx, table)
	if err != nil {
		return nil, err
	}
	added.MergeCount = plan.mergeCount
	layers = append(slices.Clone(layers[:plan.keptCount]), added)
	if added.DataBlockCount >= minReceiptBlockCount {
		finished := receipt{SegmentBytes: u.volume.SegmentBytes, Segment: segment{segmentKey: u.key, Layers: layers}}
		err = u.writeValues(ctx, u.getLayerPath(added.Name+receiptSuffix), finished)
	}
	return layers, err
}

func (u *segmentUpload) listReusableLayers() []layer {
	if !u.hasParent[u.key.VolumeID] {
		return nil
	}
	layers := u.parentLayers[u.key]
	if err := u.checkLayersExist(u.objects, layers); err != nil {
		u.reportDamage(err)
		return nil
	}
	return layers
}

func (u *segmentUpload) reportDamage(err error) {
	u.reportNotice("Backup %s is damaged, so this one replaces a segment of %s: %v",
		u.summary.ParentID, u.volume.Name, err)
}

// findBlocks returns the blocks of the ranges of volumeReader.visitRanges.
func (u *segmentUpload) findBlocks(ctx context.Context, isChanges bool) (blockSet, error) {
	blocks := createBlockSet(u.volume.countSegmentBlocks(u.key.Index))
	err := u.readers[u.key.VolumeID].visitRanges(ctx, isChanges, u.startOffset, u.endOffset,
		func(offset, length int64) {
			offset -= u.startOffset
			blocks.addRange(offset/blockBytes, (offset+length+blockBytes-1)/blockBytes)
		})
	return blocks, err
}

// addLayerExtents adds to blocks all that layers mention. It downloads only their tables.
func (u *segmentUpload) addLayerExtents(ctx context.Context, blocks blockSet, layers []layer) error {
	for _, l := range layers {
		reader, err := u.openLayer(ctx, u.objects[l.Name], l, u.volume.countSegmentBlocks(u.key.Index))
		if err != nil {
			return err
		}
		reader.Close()
		blocks.addSet(reader.table.data)
		blocks.addSet(reader.table.zeros)
	}
	return nil
}

// uploadLayer encodes the layer while the store consumes it.
func (u *segmentUpload) uploadLayer(ctx context.Context, table layerTable) (layer, error) {
	added := layer{
		Name:           fmt.Sprintf("%s/%s-%d-%s", u.summary.ID, u.key.VolumeID, u.key.Index, rand.Text()[:8]),
		DataBlockCount: table.data.countBlocks(),
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	pipeReader, pipeWriter := io.Pipe()
	encoded := make(chan error, 1)
	go func() {
		err := encodeObject(pipeWriter, u.chain.key, func(output io.Writer) (err error) {
			if added.TableCRC32C, err = writeLayerTable(output, added.Name, table); err != nil {
				return err
			}
			return u.copyBlocks(ctx, output, table.data)
		})
		if err != nil {
			cancel(err) // The store must not take the end of the pipe for that of the content.
		}
		pipeWriter.CloseWithError(err)
		encoded <- err
	}()
	stored := newDigestReader(ctx, pipeReader)
	uploadError := u.store.UploadObject(ctx, u.getLayerPath(added.Name), stored)
	if uploadError != nil {
		cancel(uploadError)
	}
	_ = pipeReader.Close()
	if encodeError := <-encoded; encodeError != nil || uploadError != nil {
		return layer{}, context.Cause(ctx)
	}
	added.SizeBytes, added.SHA256 = stored.sizeBytes, stored.getDigest()
	u.progress.UploadedBytes.Add(added.SizeBytes)
	return added, nil
}

// copyBlocks reads ahead of output.
func (u *segmentUpload) copyBlocks(ctx context.Context, output io.Writer, blocks blockSet) error {
	reader, totalBytes, copiedBytes := u.readers[u.key.VolumeID], blocks.countBlocks()*blockBytes, int64(0)
	queue := batchQueue{consume: func(data []byte) error {
		copiedBytes += int64(len(data))
		u.progress.TransferredBytes.Add(int64(len(data)))
		u.reportProgress(float64(copiedBytes) / float64(totalBytes))
		_, err := output.Write(data)
		return err
	}}
	for b := range iterateBatches(blocks, readBlockCount) {
		for _, extent := range b.extents {
			offset := u.startOffset + extent.start*blockBytes
			length := min(int64(len(extent.data)), u.endOffset-offset)
			clear(extent.data[length:])
			b.startRequest(ctx, u.readSlots, u.window.getReadWeight(length), func() error {
				startTime := time.Now()
				err := reader.readRange(ctx, extent.data[:length], offset)
				u.window.recordLatency(time.Since(startTime))
				return err
			})
		}
		if err := queue.addBatch(b); err != nil {
			return err
		}
	}
	return queue.finishBatches(0)
}
