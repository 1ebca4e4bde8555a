package store

import (
	"sync/atomic"

	"github.com/epochvol/epochvol/internal/store/segment"
	"github.com/epochvol/epochvol/internal/vfs"
)

// Other files can take the space that the capacity counts on. The capacity in effect is therefore at
// most what the store's files and the filesystem's free space hold together, so a full filesystem
// is an ordinary full store. Freeing space takes segments first, so those exist as spare files.

const (
	// minSpareFileCount lets the log enter a segment, and leaves two for a checkpoint.
	minSpareFileCount = 3
	// logSpareFileCount of the required spare files are for the log's next segments.
	logSpareFileCount = 2
	// dataOverdraftPercent replaces logOverdraftPercent for data, if the filesystem lowers the overdraft.
	dataOverdraftPercent = 25
)

type filesystemSpace struct {
	// limits is &Store.limits unless the filesystem lowers them.
	limits atomic.Pointer[spaceLimits]

	// The following fields are guarded by Store.collectionMutex.

	// isCreationRefused overrides the reported free space, which omits quotas and inodes.
	isCreationRefused bool
	// creatableCount is the last result of countCreatableFiles.
	creatableCount int64
}

// getLimits returns the limits in effect.
func (s *Store) getLimits() *spaceLimits { return s.filesystemSpace.limits.Load() }

func (s *Store) isLimitedByFilesystem() bool {
	return s.getLimits().segmentCount < s.limits.segmentCount
}

// countMinOverdraftSegments returns the part of fileCount files that a lowered capacity leaves as overdraft.
func (s *Store) countMinOverdraftSegments(fileCount int64) int64 {
	return min(int64(minOverdraftBytes/s.options.SegmentBytes), fileCount/16)
}

// countCreatableFiles leaves the space of one file to the filesystem's metadata.
func (s *Store) countCreatableFiles() (int64, error) {
	if s.filesystemSpace.isCreationRefused {
		return 0, nil
	}
	availableBytes, err := s.options.Filesystem.GetAvailableBytes(s.options.Directory)
	return max(int64(availableBytes/s.options.SegmentBytes)-1, 0), err
}

// updateLimits applies the filesystem's free space.
func (s *Store) updateLimits() error {
	creatableCount, err := s.countCreatableFiles()
	if err != nil {
		return nil //nolint:nilerr // The limits stay. Reads and writes decide whether the disk has failed.
	}
	s.filesystemSpace.creatableCount = creatableCount
	fileCount, limits := s.pool.GetFileCount()+creatableCount, s.limits
	maxSegmentCount := max(fileCount-s.countMinOverdraftSegments(fileCount), 1)
	if maxSegmentCount < limits.segmentCount {
		options := s.options
		options.CapacityBytes = uint64(maxSegmentCount)*options.SegmentBytes + getSuperblockFileSize(options.SegmentBytes)
		limits = computeSpaceLimits(options)
	}
	fileLimit := min(max(s.pool.GetFileLimit(), limits.segmentCount), maxSegmentCount)
	limits.overdraftCount = min(s.limits.overdraftCount, max(fileCount-fileLimit, 0))
	if limits == *s.getLimits() && fileLimit == s.pool.GetFileLimit() {
		return nil
	}
	return s.applyLimits(limits, fileLimit)
}

func (s *Store) applyLimits(limits spaceLimits, fileLimit int64) error {
	return s.runMaintenance(func() error {
		s.filesystemSpace.limits.Store(&limits)
		s.pool.SetFileLimit(fileLimit)
		s.setHardLimit()
		return nil
	})
}

// countRequiredSpareFiles returns the files that a store needs to free space, as far as its size justifies them.
func (s *Store) countRequiredSpareFiles() int64 {
	fileCount := s.pool.GetFileCount()
	allocatedCount := fileCount - s.pool.GetSpareCount()
	if allocatedCount <= minSpareFileCount && !s.space.isLogSegmentHalfFull.Load() {
		return 0
	}
	count := s.space.checkpointSegmentCount.Load() + relocationSegmentCount + 1 + s.countMinOverdraftSegments(fileCount)
	return min(count, max(allocatedCount, minSpareFileCount))
}

// allocateUnreservedSegment is for the log. The limits may not reflect a filesystem that has just
// filled, so it also returns ErrNoSpace instead of taking the spare files that maintenance needs.
func (s *Store) allocateUnreservedSegment() (*segment.Segment, error) {
	keptCount := s.countRequiredSpareFiles() - logSpareFileCount
	allocated, err := s.pool.AllocateBesideSpareFiles(false, s.space.reservedCount.Load(), keptCount)
	if vfs.IsOutOfSpace(err) {
		return nil, ErrNoSpace
	}
	return allocated, err
}

// allocateOverdraftSegment is for the log. On a full filesystem, the last segments are for maintenance and
// for commits without data, such as that of a start or a deletion.
func (s *Store) allocateOverdraftSegment() (*segment.Segment, error) {
	overdraftCount := s.getLimits().overdraftCount
	reservedCount := s.space.checkpointSegmentCount.Load() - overdraftCount*logOverdraftPercent/100
	if overdraftCount < s.limits.overdraftCount && len(s.log.runs) > 0 {
		reservedCount = s.getDataReservedCount()
	}
	return s.pool.AllocateSegment(false, reservedCount)
}

// adjustSpareFiles creates a spare file, or removes one that will not be needed soon.
func (s *Store) adjustSpareFiles() (hasMoreWork bool, err error) {
	if err := s.updateLimits(); err != nil {
		return false, err
	}
	f, requiredCount := &s.filesystemSpace, s.countRequiredSpareFiles()
	maxSpareCount := max(requiredCount, logSpareFileCount)
	if !s.space.isIdle.Load() {
		maxSpareCount += int64(2 * s.options.CheckpointIntervalBytes / s.options.SegmentBytes)
	}
	fileCount, spareCount := s.pool.GetFileCount(), s.pool.GetSpareCount()
	// Whatever has filled the filesystem would take the space of each removed file too.
	canCreateFile := f.creatableCount > 0
	switch {
	case canCreateFile && (spareCount > maxSpareCount || spareCount > 0 && fileCount > s.limits.segmentCount):
		return true, s.pool.RemoveSpareFile()
	case f.isCreationRefused || spareCount < requiredCount && canCreateFile:
		// Zero-filling halves the latency of small commits, and would halve the throughput of large ones.
		err = s.pool.CreateSpareFile(s.limits.segmentCount, s.space.hasSmallCommits.Load())
		wasRefused := f.isCreationRefused
		if f.isCreationRefused = vfs.IsOutOfSpace(err); f.isCreationRefused {
			return !wasRefused, nil // The next step lowers the limits.
		}
		// A commit that finds no spare file creates one itself, while every writer waits.
		return err == nil && s.pool.GetFileCount() > fileCount, err
	}
	return false, nil
}

// CanFitInSpareFiles reports whether a store that the filesystem limits has files for dataBytes more.
// Its capacity can have fallen below what it had promised.
func (s *Store) CanFitInSpareFiles(dataBytes uint64) bool {
	freeBytes := (s.pool.GetFreeCount() - s.getDataReservedCount()) * int64(s.options.SegmentBytes-s.limits.minGainBytes)
	return s.isLimitedByFilesystem() && s.space.unappliedBytes.Load()+int64(dataBytes) <= freeBytes
}

// getDataReservedCount returns the free count at which data stops, if the filesystem lowers the overdraft.
func (s *Store) getDataReservedCount() int64 {
	return s.space.checkpointSegmentCount.Load() + 1 - s.getLimits().overdraftCount*dataOverdraftPercent/100
}
