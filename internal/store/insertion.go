package store

import (
	"slices"

	"github.com/epochvol/epochvol/internal/store/index"
)

// insertEntry adds e to the buffer of its tree's root, which must be in memory.
func (s *Store) insertEntry(r *replica, e *entry) {
	layout := e.getLayout()
	if layout.start == layout.end || containsVolume(r.deletedVolumes, e.volume) {
		s.addEntryLiveBytes(e, -BlockSizeBytes)
		return
	}
	treeIndex, exists := r.searchTrees(e.volume)
	if !exists {
		r.trees = slices.Insert(r.trees, treeIndex, s.index.CreateTree(r.group, e.volume, r))
	}
	t, headCount := r.trees[treeIndex], layout.zeroStart-layout.start
	s.index.InsertBlocks(t, layout.start, e.sequence, e.blocks[:headCount])
	s.index.InsertBlocks(t, layout.zeroEnd, e.sequence, e.blocks[headCount:])
	if layout.zeroStart < layout.zeroEnd {
		s.index.InsertZeroRun(t, index.MakeZeroRun(layout.zeroStart, layout.zeroEnd, e.sequence))
	}
}

// foldedEntry is a record or a backfilled version on its way into the index.
type foldedEntry struct {
	*entry
	applied, current *replica
}

// foldEntries moves the queued entries into the index, a chunk at a time.
func (s *Store) foldEntries() error {
	for queue := s.applied.foldQueue; len(queue) > 0; {
		trees, entryCount := make([]*index.Tree, 0, foldChunkBlockCount), 0
		for blockCount := 0; entryCount < len(queue) && blockCount < foldChunkBlockCount; entryCount++ {
			folded := queue[entryCount]
			blockCount += max(len(folded.blocks), 1)
			if t := folded.applied.findTree(folded.volume); t != nil {
				trees = append(trees, t)
			}
		}
		if err := s.index.LoadRoots(trees...); err != nil {
			return err
		}
		s.foldChunk(queue[:entryCount])
		if err := s.limitIndexMemory(); err != nil {
			return err
		}
		queue = queue[entryCount:]
	}
	clear(s.applied.foldQueue)
	s.applied.foldQueue = s.applied.foldQueue[:0]
	return nil
}

// foldChunk inserts entries and removes them from the current tails, atomically for readers.
func (s *Store) foldChunk(chunk []foldedEntry) {
	s.indexMutex.Lock()
	defer s.indexMutex.Unlock()
	for _, folded := range chunk {
		s.insertEntry(folded.applied, folded.entry)
		folded.recycleRecord()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, folded := range chunk {
		if r := folded.current; r != nil && len(r.tail) > 0 && r.tail[0] == folded.entry {
			r.dropFoldedPrefix(1)
			entryPool.ReleaseObject(folded.entry)
		}
	}
}
