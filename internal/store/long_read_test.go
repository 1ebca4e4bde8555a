package store

import (
	"testing"

	"github.com/epochvol/epochvol/internal/store/segment"
)

func getCurrentTarget(s *Store) *segment.Segment {
	if s.collection.slotWriter == nil {
		return nil
	}
	return s.collection.slotWriter.Segment
}

// A large read of a randomly written volume touches nearly every cold segment. If each new target
// made it stale, it would fail after maxAttemptCount attempts whenever collection is busy.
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
