package backup

import (
	"fmt"
	"hash/crc32"
)

// These rules decide what a backup uploads. They do no I/O. journal/backups.md has their costs.

const (
	// A group has about 16 segments while they are from 64 MiB to 1 GiB, so that small volumes are
	// also copied in parallel, and resumed. A group above 1 TiB has about 1,024.
	minSegmentBytes, usualSegmentBytes, maxSegmentBytes = 64 << 20, 1 << 30, 64 << 30
	smallSegmentCount, largeSegmentCount                = 16, 1024
	// maxSegmentCount is the count above which a volume that has grown is divided and uploaded anew.
	maxSegmentCount = 4096
	// maxLayerCount bounds the objects that a restore reads for one segment.
	maxLayerCount = 64
	// A segment gets a new base once the overwritten data in its layers would exceed this part of its
	// present data. The part differs between segments, so that they do not all get one together.
	minOverwrittenPercent, overwrittenPercentSpread = 90, 20
)

func chooseSegmentBytes(groupBytes int64) int64 {
	segmentBytes := min(max(groupBytes/smallSegmentCount, minSegmentBytes), usualSegmentBytes)
	segmentBytes = min(max(segmentBytes, groupBytes/largeSegmentCount), maxSegmentBytes)
	return (segmentBytes + 1<<20 - 1) &^ (1<<20 - 1)
}

// layerPlan describes a segment's new layer. It follows the keptCount oldest layers, and has the
// extents of the others as well as the changes. If keptCount is 0, it has all data of the segment.
type layerPlan struct{ keptCount, mergeCount int }

// planLayer takes the segment's present data blocks, and those among them that have changed.
func planLayer(key segmentKey, layers []layer, allocatedCount, changedCount int64) layerPlan {
	storedCount := changedCount
	for _, l := range layers {
		storedCount += l.DataBlockCount
	}
	percent := minOverwrittenPercent + crc32.ChecksumIEEE(fmt.Append(nil, key))%(overwrittenPercentSpread+1)
	if allocatedCount == changedCount || (storedCount-allocatedCount)*100 > allocatedCount*int64(percent) {
		return layerPlan{}
	}
	if len(layers) < maxLayerCount {
		return layerPlan{keptCount: len(layers)}
	}
	// Merging only the layers that were merged equally often uploads a change twice within the first
	// 2,000 backups after a base, and three times within the first 40,000.
	keptCount, mergeCount := len(layers), layers[len(layers)-1].MergeCount
	for keptCount > 1 && layers[keptCount-1].MergeCount == mergeCount {
		keptCount--
	}
	return layerPlan{keptCount: keptCount, mergeCount: mergeCount + 1}
}
