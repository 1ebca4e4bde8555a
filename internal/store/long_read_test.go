package store

import (
	"testing"

	"github.com/epochvol/epochvol/internal/store/segment"
	"github.com/epochvol/epochvol/internal/vfs"
)

func getCurrentTarget(s *Store) *segment.Segment {
	if s.collection.slotWriter == nil {
		return nil
	}
	return s.collection.slotWriter.Segment
}

// A large read of a randomly written volume touches nearly every cold segment. If each new target
// made it stale, it would need the index's lock whenever collection is busy.
func TestReadAfterCheckpointSurvivesNewTargets(t *testing.T) {
	t.Parallel()
	l := startOverwriteLoad(t, 0)
	s := l.store
	reads := make([]blockRead, len(l.expected)/BlockSizeBytes)
	for range 100 {
		for block := range reads {
			source := findIndexedBlock(t, s, uint64(block))
			reads[block] = blockRead{BlockReference: source.BlockReference, bufferIndex: block}
		}
		requireNoError(t, s.resolveSegments(reads))
		checkpointCount, oldTarget := s.GetUsage().CheckpointCount, getCurrentTarget(s)
		l.overwriteBlocks(t, 32)
		newTarget := getCurrentTarget(s)
		if s.GetUsage().CheckpointCount != checkpointCount || newTarget == nil || newTarget == oldTarget {
			continue
		}
		plan := &readPlan{reads: reads}
		plan.allocateBuffer(len(reads))
		if corruptions, err := s.readVerifiedBlocks(plan); err != nil || len(corruptions) > 0 {
			t.Fatalf("a read within one checkpoint interval gave corruptionCount=%d: %v", len(corruptions), err)
		}
		return
	}
	t.Fatal("collection opened no target between two checkpoints")
}

// Each disk read that holds no lock is delayed until its segment has been released.
func TestReadSucceedsAlthoughEveryAttemptSpansACheckpoint(t *testing.T) {
	t.Parallel()
	filesystem := vfs.NewMemory()
	s := openStore(t, makeTestOptions(filesystem))
	expected := make([]byte, BlockSizeBytes)
	overwriteBlock := func() {
		copy(expected, foldRecord(s, KindWrite, 0, 32).Data)
		settleStore(t, s)
	}
	overwriteBlock()
	isCollecting, releaseCount := false, 0
	filesystem.SetFaultInjector(func(operation vfs.Operation) error {
		if operation.Kind != vfs.OperationRead || isCollecting || !s.indexMutex.TryLock() {
			return nil
		}
		s.indexMutex.Unlock()
		isCollecting = true
		source := s.pool.GetSegment(findBlockLocation(t, s, 0).GetSegmentNumber())
		for !source.IsReleased.Load() {
			overwriteBlock()
		}
		isCollecting = false
		releaseCount++
		return nil
	})
	requireBlocks(t, s, 0, expected)
	filesystem.SetFaultInjector(nil)
	if releaseCount < maxUnlockedReadCount {
		t.Fatalf("releaseCount=%d, expected at least %d", releaseCount, maxUnlockedReadCount)
	}
}
