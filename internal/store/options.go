package store

import (
	"cmp"
	"errors"
	"fmt"
	"math/bits"

	"github.com/epochvol/epochvol/internal/store/index"
	"github.com/epochvol/epochvol/internal/store/segment"
	"github.com/epochvol/epochvol/internal/vfs"
)

const (
	minSegmentBytes       = 64 << 10
	maxSegmentBytes       = 1 << 30
	minSegmentCount       = 32
	maxBlockCount         = index.MaxBlockCount
	maxSequence           = index.MaxSequence
	maxRecordBytes        = 64 << 20
	maxMetadataBytes      = 1 << 20
	maxPinCount           = 1024
	defaultGarbagePercent = 200
	// A large store has up to twice largeStoreSegmentCount segments, until they reach maxSegmentBytes.
	// All their files can then stay open, and a start lists them in a few milliseconds.
	largeStoreSegmentCount = segment.DefaultMaxDescriptorCount / 2
	// maxDerivedIndexMemoryBytes bounds the default of Options.IndexMemoryBytes.
	maxDerivedIndexMemoryBytes = 256 << 20
	// DefaultMaxTailCacheBytes is the default of Options.MaxTailCacheBytes.
	DefaultMaxTailCacheBytes = 64 << 20
)

// Options configures OpenStore. A size of 0 is derived from CapacityBytes.
type Options struct {
	Filesystem vfs.Filesystem
	Directory  string
	// CapacityBytes limits the size of all files together. It must hold 32 segments, so at least 2 MiB.
	// Only a store that could otherwise free nothing exceeds it, by spaceLimits.overdraftCount.
	// A lower capacity applies for as long as the filesystem cannot hold this one.
	CapacityBytes uint64
	// SegmentBytes is the size of each file: a multiple of 4 KiB from 64 KiB to 1 GiB.
	// An existing store keeps the value that it was created with.
	SegmentBytes uint64
	// IndexMemoryBytes bounds the sum of all structures that cache or buffer the index.
	IndexMemoryBytes uint64
	// MaxTailCacheBytes bounds the derived value of TailCacheBytes.
	MaxTailCacheBytes uint64
	// TailCacheBytes limits the data of committed tail records that stays in memory.
	TailCacheBytes uint64
	// CheckpointIntervalBytes is the amount of log between checkpoints. It bounds the restart time.
	CheckpointIntervalBytes uint64
	// CheckMetadata, unless it is nil, gets the metadata of GroupID 0 before OpenStore writes anything.
	// OpenStore returns its error.
	CheckMetadata func(value []byte) error

	// LeafVersionCount is the size of a leaf. It lets a test build deep trees from few blocks.
	LeafVersionCount int
	// BeforeCommitWait, unless it is nil, is called before a thread waits for the commits of StartCommit.
	// It lets a simulation with one thread complete their writes.
	BeforeCommitWait func()
	// MaxDescriptorCount bounds the segment files that stay open between uses. 0 selects the default.
	MaxDescriptorCount int
	// garbagePercent is the garbage that a busy store tolerates, relative to its live data.
	garbagePercent uint64
	// usesGreedySelection ignores the age of victims. It gains nothing, and copies up to 4% more of
	// a skewed load; only BenchmarkCollection sets it, for the comparison in journal/garbage-collection.md.
	usesGreedySelection bool
}

func (o Options) applyDefaults() Options {
	segmentBytes := max(min(o.CapacityBytes/256, 16<<20), o.CapacityBytes/largeStoreSegmentCount, minSegmentBytes)
	o.SegmentBytes = cmp.Or(o.SegmentBytes, min(uint64(1)<<(bits.Len64(segmentBytes)-1), maxSegmentBytes))
	o.MaxTailCacheBytes = cmp.Or(o.MaxTailCacheBytes, DefaultMaxTailCacheBytes)
	o.IndexMemoryBytes = cmp.Or(o.IndexMemoryBytes, min(o.CapacityBytes/32, maxDerivedIndexMemoryBytes))
	o.TailCacheBytes = cmp.Or(o.TailCacheBytes, min(o.CapacityBytes/64, o.MaxTailCacheBytes))
	o.CheckpointIntervalBytes = cmp.Or(o.CheckpointIntervalBytes, min(o.CapacityBytes/16, 512<<20))
	o.LeafVersionCount = cmp.Or(o.LeafVersionCount, index.DefaultLeafVersionCount)
	o.garbagePercent = cmp.Or(o.garbagePercent, defaultGarbagePercent)
	return o
}

func (o Options) validateSizes() error {
	switch {
	case o.Filesystem == nil || o.Directory == "":
		return errors.New("options Filesystem and Directory are required")
	case o.SegmentBytes < minSegmentBytes || o.SegmentBytes > maxSegmentBytes || o.SegmentBytes%BlockSizeBytes != 0:
		return fmt.Errorf("segmentBytes=%d is not a multiple of %d from %d to %d", o.SegmentBytes, BlockSizeBytes, minSegmentBytes, maxSegmentBytes)
	case o.CapacityBytes/o.SegmentBytes < minSegmentCount:
		return fmt.Errorf("capacityBytes=%d is less than %d segments of segmentBytes=%d", o.CapacityBytes, minSegmentCount, o.SegmentBytes)
	case o.CapacityBytes/o.SegmentBytes > segment.MaxCount:
		return fmt.Errorf("capacityBytes=%d is more than %d segments of segmentBytes=%d", o.CapacityBytes, segment.MaxCount, o.SegmentBytes)
	}
	return nil
}
