package store

import (
	"errors"
	"slices"

	"github.com/epochvol/epochvol/internal/store/segment"
	"github.com/epochvol/epochvol/internal/vfs"
)

// maxStartedBlockCount bounds the work that StartRead does on its caller's thread.
const maxStartedBlockCount = 64

// errNotCached ends a walk that may not read pages.
var errNotCached = errors.New("the index page is not in the cache")

// StartRead is ReadBlocks for an event loop: it never blocks. It calls done once, on any goroutine or
// before it returns. data is nil if the read is large, needs a lock, an index page or a descriptor,
// or meets any error; ReadBlocks then gives the result.
func (s *Store) StartRead(group GroupID, volume VolumeID, block, blockCount uint64, at Sequence, done func(data []byte)) {
	plan, isPlanned := s.planCachedRead(group, volume, block, blockCount, at)
	if !isPlanned || len(plan.reads) == 0 {
		done(plan.buffer)
		return
	}
	reads, buffer := plan.reads, plan.buffer
	sortReads(reads)
	requests := make([]vfs.Request, 0, 1)
	for start, end := 0, 1; start < len(reads); end++ {
		first := &reads[start]
		if end < len(reads) && reads[end].Location == first.Location+segment.Location((end-start)*BlockSizeBytes) && reads[end].bufferIndex == first.bufferIndex+end-start {
			continue
		}
		if !first.segment.KeepOpen() {
			done(nil)
			return
		}
		requests = append(requests, vfs.Request{
			Source: first.segment.File, Offset: int64(first.Location.GetOffset()),
			Buffer: buffer[first.bufferIndex*BlockSizeBytes:][:(end-start)*BlockSizeBytes],
		})
		start = end
	}
	s.options.Filesystem.StartReads(requests, func() {
		isValid := !slices.ContainsFunc(requests, func(request vfs.Request) bool { return request.Err != nil })
		for index := range reads {
			read := &reads[index]
			isValid = isValid && !read.segment.IsReleased.Load() && ComputeChecksum(getBlockData(buffer, read.bufferIndex)) == read.Checksum
		}
		if isValid {
			done(buffer)
		} else {
			done(nil)
		}
	})
}

func (s *Store) planCachedRead(group GroupID, volume VolumeID, block, blockCount uint64, at Sequence) (plan readPlan, isPlanned bool) {
	blocks, err := checkBlockRange(block, blockCount)
	if err != nil || blockCount > maxStartedBlockCount {
		return readPlan{}, false
	}
	plan.allocateBuffer(int(blockCount))
	if !s.indexMutex.TryRLock() {
		return readPlan{}, false
	}
	defer s.indexMutex.RUnlock()
	view, requiredPosition := s.captureView(group, viewRequirement{usesIndex: true}, true)
	if s.getFailure() != nil || requiredPosition > Position(s.appliedPosition.Load()) ||
		s.planBlocks(&view, blockWindow{volume: volume, blocks: blocks, isCacheOnly: true}, at, &plan) != nil || s.resolveSegments(plan.reads) != nil ||
		len(plan.cachedPlaceholders) > 0 {
		return readPlan{}, false
	}
	return plan, true
}
