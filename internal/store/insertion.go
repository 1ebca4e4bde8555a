package store

import (
	"slices"

	"github.com/epochvol/epochvol/internal/store/segment"
)

func (s *Store) insertEntry(r *replica, e *entry) error {
	layout := e.getLayout()
	if layout.start == layout.end || containsVolume(r.deletedVolumes, e.volume) {
		s.addEntryLiveBytes(e, -BlockSizeBytes)
		return nil
	}
	treeIndex, exists := r.searchTrees(e.volume)
	if !exists {
		r.trees = slices.Insert(r.trees, treeIndex, &tree{group: r.group, volume: e.volume, root: s.createNode(&nodeContent{})})
	}
	t := r.trees[treeIndex]
	for dataIndex := 0; dataIndex < len(e.blocks); {
		count, err := s.insertBlocks(t, e, dataIndex, r.retentionPins)
		if err != nil {
			return err
		}
		dataIndex += count
	}
	for block, leafCount := layout.zeroStart, 0; block < layout.zeroEnd; leafCount++ {
		run := makeZeroRun(block, layout.zeroEnd, e.sequence)
		if leafCount == maxInlineLeafCount {
			t.pendingZeroRuns = append(t.pendingZeroRuns, run)
			s.queueTree(t)
			break
		}
		var err error
		if block, err = s.insertVersion(t, run, r.retentionPins); err != nil {
			return err
		}
	}
	return nil
}

// insertBlocks inserts at least one of e's blocks from dataIndex on, and returns how many. The two
// common cases, unwritten blocks and plain overwrites, take one descent for several blocks.
func (s *Store) insertBlocks(t *tree, e *entry, dataIndex int, pins []Sequence) (count int, err error) {
	layout := e.getLayout()
	getVersion := func(index int) indexVersion {
		return indexVersion{layout.getBlock(index), e.sequence, uint64(e.blocks[index].Location), e.blocks[index].Checksum}
	}
	first, maxCount := getVersion(dataIndex), min(len(e.blocks)-dataIndex, foldChunkBlockCount)
	path, bounds, err := s.loadPath(t, first.block, 0)
	if err != nil {
		return 0, err
	}
	versions := path[len(path)-1].content.versions
	startIndex := searchVersions(versions, first.block)
	if versions = versions[startIndex:]; len(versions) > 0 {
		bounds.end = versions[0].block
	}
	if first.block < bounds.end {
		editor := &s.applied.editor
		for editor.output = editor.output[:0]; count < maxCount && layout.getBlock(dataIndex+count) < bounds.end; count++ {
			editor.output = append(editor.output, getVersion(dataIndex+count))
		}
		_, err = s.editLeaf(t, first.block, func(leaf *nodeContent, _ uint64) { editor.replaceVersions(leaf, startIndex, startIndex) })
		return count, err
	}
	for ; count < min(len(versions), maxCount); count++ {
		old, added := &versions[count], getVersion(dataIndex+count)
		if old.block != added.block || !old.hasData() || old.sequence >= e.sequence ||
			len(getFirstExtent(versions[count:])) > 1 || findNextPin(pins, old.sequence) < e.sequence {
			break
		}
		s.addLiveBytes(segment.Location(old.address), -BlockSizeBytes)
		*old = added
	}
	if count == 0 {
		_, err = s.insertVersion(t, first, pins)
		return 1, err
	}
	for _, step := range path {
		s.markDirty(step.node)
		step.node.maxSequence = max(step.node.maxSequence, e.sequence)
	}
	return count, nil
}

// foldedEntry is a record or a backfilled version on its way into the index.
type foldedEntry struct {
	*entry
	applied, current *replica
}

// foldEntries moves the queued entries into the index, a chunk at a time.
func (s *Store) foldEntries() error {
	for queue := s.applied.foldQueue; len(queue) > 0; {
		keys, entryCount := s.applied.prefetchKeys[:0], 0
		for blockCount := 0; entryCount < len(queue) && blockCount < foldChunkBlockCount; entryCount++ {
			folded := queue[entryCount]
			blockCount += max(len(folded.blocks), 1)
			if layout := folded.getLayout(); layout.start < layout.end {
				for dataIndex := 0; dataIndex < max(len(folded.blocks), 1); dataIndex += defaultNodeEntryCount / 2 {
					keys = append(keys, prefetchKey{replica: folded.applied, volume: folded.volume, block: layout.start + uint64(dataIndex)})
				}
			}
		}
		s.applied.prefetchKeys = keys
		if err := s.prefetchLeaves(keys); err != nil {
			return err
		}
		if err := s.foldChunk(queue[:entryCount]); err != nil {
			return err
		}
		for _, folded := range queue[:entryCount] {
			if folded.kind != KindZero {
				continue
			}
			for t := folded.applied.findTree(folded.volume); t != nil && len(t.pendingZeroRuns) > maxPendingZeroRunCount; {
				if err := s.insertPendingZeroRun(t); err != nil {
					return err
				}
			}
		}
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
func (s *Store) foldChunk(chunk []foldedEntry) error {
	s.indexMutex.Lock()
	defer s.indexMutex.Unlock()
	for _, folded := range chunk {
		if err := s.insertEntry(folded.applied, folded.entry); err != nil {
			return s.failStore(err) // Before a reader can see the partial update.
		}
		folded.record.Store(nil)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, folded := range chunk {
		if r := folded.current; r != nil && len(r.tail) > 0 && r.tail[0] == folded.entry {
			r.dropTailPrefix(1)
		}
	}
	return nil
}
