package store

import (
	"sync"

	"github.com/epochvol/epochvol/internal/store/codec"
	"github.com/epochvol/epochvol/internal/store/index"
)

const (
	// maxLinearSearchCount is the length up to which a tail is searched without an overlay.
	maxLinearSearchCount = 32
	bucketBlockCount     = 16
	// maxEntryBucketCount is the span above which an entry is listed as large instead of in each bucket.
	maxEntryBucketCount = 64
)

// overlay finds the records of a long tail by block. Readers build it on demand, so AppendRecord does
// no work for each block, and a replica that nobody reads has none.
type overlay struct {
	mutex        sync.Mutex
	lastSequence Sequence
	// newestLinks maps a bucket to the number of its newest link. Links are numbered from 1.
	newestLinks map[uint64]uint64
	// links is in sequence order, and starts after droppedCount links.
	links        []overlayLink
	droppedCount uint64
	// largeSequences is in sequence order.
	largeSequences []Sequence
}

type overlayLink struct {
	bucket, previousNumber uint64
	sequence               Sequence
}

func makeBucket(volume VolumeID, block uint64) uint64 {
	return uint64(volume)<<32 | block/bucketBlockCount
}

// updateOverlay drops the records before tail, which is not empty, and adds its new records.
func (o *overlay) updateOverlay(tail []*entry) {
	if o.lastSequence < tail[0].sequence {
		o.newestLinks, o.links, o.largeSequences = map[uint64]uint64{}, nil, nil
	}
	for ; len(o.links) > 0 && o.links[0].sequence < tail[0].sequence; o.links = o.links[1:] {
		if o.droppedCount++; o.newestLinks[o.links[0].bucket] == o.droppedCount {
			delete(o.newestLinks, o.links[0].bucket)
		}
	}
	for len(o.largeSequences) > 0 && o.largeSequences[0] < tail[0].sequence {
		o.largeSequences = o.largeSequences[1:]
	}
	for _, e := range tail[countThrough(tail, o.lastSequence):] {
		o.lastSequence = e.sequence
		layout := e.getLayout()
		if layout.end-layout.start > maxEntryBucketCount*bucketBlockCount {
			o.largeSequences = append(o.largeSequences, e.sequence)
			continue
		}
		for block := layout.start; block < layout.end; block = codec.RoundUp(block+1, bucketBlockCount) {
			bucket := makeBucket(e.volume, block)
			o.links = append(o.links, overlayLink{bucket, o.newestLinks[bucket], e.sequence})
			o.newestLinks[bucket] = o.droppedCount + uint64(len(o.links))
		}
	}
}

// blockWindow is the newest known version of each of a range of blocks.
type blockWindow struct {
	volume  VolumeID
	blocks  index.Range
	sources []blockSource
}

// mergeEntry takes the versions of e within blocks that are newer than the known ones,
// and returns how many blocks had none.
func (w *blockWindow) mergeEntry(e *entry, blocks index.Range) (resolvedCount uint64) {
	if e.volume != w.volume {
		return 0
	}
	layout := e.getLayout()
	for block := max(layout.start, blocks.Start); block < min(layout.end, blocks.End); block++ {
		if source := &w.sources[block-w.blocks.Start]; source.sequence < e.sequence {
			resolvedCount += codec.ConvertToInteger(source.sequence == 0)
			*source = blockSource{sequence: e.sequence}
			if dataIndex, hasData := layout.findDataIndex(block); hasData {
				*source = e.getBlockSource(dataIndex)
			}
		}
	}
	return resolvedCount
}

// mergeTail fills an empty window from the tail records at or below at.
func (w *blockWindow) mergeTail(view *replicaView, at Sequence) {
	visible := view.tail[:countThrough(view.tail, at)]
	if len(visible) <= maxLinearSearchCount {
		for _, e := range visible {
			w.mergeEntry(e, w.blocks)
		}
		return
	}
	firstSequence, lastSequence := visible[0].sequence, visible[len(visible)-1].sequence
	o := view.overlay
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.updateOverlay(view.tail)
	for block := w.blocks.Start; block < w.blocks.End; block = codec.RoundUp(block+1, bucketBlockCount) {
		blocks := index.MakeRange(block, min(codec.RoundUp(block+1, bucketBlockCount), w.blocks.End))
		unresolvedCount := blocks.End - blocks.Start
		for number := o.newestLinks[makeBucket(w.volume, block)]; number > o.droppedCount && unresolvedCount > 0; {
			link := &o.links[number-o.droppedCount-1]
			if number = link.previousNumber; link.sequence <= lastSequence {
				unresolvedCount -= w.mergeEntry(visible[link.sequence-firstSequence], blocks)
			}
		}
	}
	for _, sequence := range o.largeSequences {
		if sequence <= lastSequence {
			w.mergeEntry(visible[sequence-firstSequence], w.blocks)
		}
	}
}

// mergeVersion takes a version within the window where it is newer.
func (w *blockWindow) mergeVersion(version *index.Version) {
	for block := version.Block; block < version.GetEnd(); block++ {
		if source := &w.sources[block-w.blocks.Start]; source.sequence < version.Sequence {
			*source = getVersionSource(version)
		}
	}
}
