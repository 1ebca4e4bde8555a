package store

import (
	"slices"

	"github.com/epochvol/epochvol/internal/store/segment"
)

// stepLeafCount is how many leaves one step of deferred work, or one scan, visits.
const stepLeafCount = 128

func (s *Store) queueTree(t *tree) {
	if !t.isQueued {
		t.isQueued = true
		s.applied.queuedTrees = append(s.applied.queuedTrees, t)
	}
}

func (s *Store) startSweep(t *tree) {
	t.needsSweep, t.sweepBlock = true, 0
	s.queueTree(t)
}

// deleteTrees detaches r.trees[startIndex:endIndex]. The caller holds indexMutex for writing.
func (s *Store) deleteTrees(r *replica, startIndex, endIndex int) {
	for _, t := range r.trees[startIndex:endIndex] {
		t.isDeleted, t.needsSweep, t.pendingZeroRuns = true, false, nil
		s.queueTree(t)
	}
	r.trees = slices.Delete(r.trees, startIndex, endIndex)
}

// updateRetentionPins schedules a sweep if a pin or a prefix was removed.
// The caller holds indexMutex for writing.
func (s *Store) updateRetentionPins(r *replica) {
	s.startDropSweep(r)
	oldPins := r.retentionPins
	r.retentionPins = r.computeRetentionPins()
	if !slices.ContainsFunc(oldPins, func(pin Sequence) bool { return findNextPin(r.retentionPins, pin) != pin }) {
		return
	}
	for _, t := range r.trees {
		if t.root.shadowedCount > 0 {
			s.startSweep(t)
		}
	}
}

// runDeferredTreeWork gives the queued trees one step each, in turn, until about stepLeafCount
// leaves are done.
func (s *Store) runDeferredTreeWork() error {
	s.applied.victimCount = 0
	for leafBudget := stepLeafCount; leafBudget > 0 && len(s.applied.queuedTrees) > 0; {
		t := s.applied.queuedTrees[0]
		isFreed := false
		var err error
		switch {
		case t.isDeleted:
			isFreed, err = s.freeSubtree(t.root, &leafBudget)
		case len(t.pendingZeroRuns) > 0:
			leafBudget, err = 0, s.insertPendingZeroRun(t)
		case t.needsSweep:
			leafBudget, err = 0, s.sweepTree(t)
		}
		if err != nil {
			return err
		}
		s.applied.queuedTrees[0] = nil
		s.applied.queuedTrees, t.isQueued = s.applied.queuedTrees[1:], false
		if t.isDeleted && !isFreed || len(t.pendingZeroRuns) > 0 || t.needsSweep {
			s.queueTree(t)
		}
	}
	return nil
}

// freeSubtree frees the last leaves of a deleted subtree, and reports whether none is left.
func (s *Store) freeSubtree(n *node, leafBudget *int) (isFreed bool, err error) {
	content, err := s.loadNode(n, true)
	if err != nil {
		return false, err
	}
	s.markDirty(n)
	if content.level == 1 {
		uncachedLeaves := slices.DeleteFunc(slices.Clone(content.children), func(child *node) bool { return child.content.Load() != nil })
		if err := s.loadNodes(uncachedLeaves); err != nil {
			return false, err
		}
	}
	for count := len(content.children); count > 0; count-- {
		if *leafBudget <= 0 {
			return false, nil
		}
		if isFreed, err := s.freeSubtree(content.children[count-1], leafBudget); !isFreed {
			return false, err
		}
		content.children[count-1] = nil
		content.children, content.firstBlocks = content.children[:count-1], content.firstBlocks[:count-1]
	}
	for index := range content.versions {
		if version := &content.versions[index]; version.hasData() {
			s.addLiveBytes(segment.Location(version.address), -BlockSizeBytes)
		}
	}
	*leafBudget--
	s.cache.removeNode(n)
	s.applied.dirtyBytes -= min(s.applied.dirtyBytes, uint64(pageHeaderBytes+len(content.versions)*encodedVersionBytes))
	return true, nil
}

// editLeaves calls edit for at most stepLeafCount of the leaves that overlap blocks and satisfy
// includesNode, and returns where to continue. edit gets a block, and returns the end of its leaf.
// The leaves are read before indexMutex is taken.
func (s *Store) editLeaves(t *tree, blocks blockRange, includesNode func(*node, blockRange) bool, edit func(block uint64) (uint64, error)) (uint64, error) {
	var leafRanges []blockRange
	walk := leafWalk{blocks: blocks, maxLeafCount: stepLeafCount, includesNode: includesNode, visitLeaf: func(_ []indexVersion, bounds blockRange) uint64 {
		leafRanges = append(leafRanges, bounds)
		return bounds.end
	}}
	err := s.walkTree(t, &walk)
	block := blocks.start
	for _, leafRange := range leafRanges {
		for block = max(block, leafRange.start); block < leafRange.end && err == nil; {
			s.indexMutex.Lock()
			if block, err = edit(block); err != nil {
				err = s.failStore(err) // Before a reader can see the partial update.
			}
			s.indexMutex.Unlock()
		}
	}
	if err != nil {
		return 0, err
	}
	return walk.blocks.start, s.limitIndexMemory()
}

// insertPendingZeroRun inserts a part of the tree's oldest pending run.
func (s *Store) insertPendingZeroRun(t *tree) error {
	run, pins := t.pendingZeroRuns[0], s.applied.replicas[t.group].retentionPins
	nextBlock, err := s.editLeaves(t, blockRange{run.block, run.getEnd()}, nil, func(block uint64) (uint64, error) {
		return s.insertVersion(t, run.clipVersion(block, run.getEnd()), pins)
	})
	if err != nil {
		return err
	}
	s.indexMutex.Lock()
	defer s.indexMutex.Unlock()
	if nextBlock < run.getEnd() {
		t.pendingZeroRuns[0] = run.clipVersion(nextBlock, run.getEnd())
	} else {
		t.pendingZeroRuns = t.pendingZeroRuns[1:]
	}
	return nil
}

// pruneLeaves is one step of discarding the versions above end, the dropped ones, and those that no pin retains.
func (s *Store) pruneLeaves(t *tree, startBlock uint64, end Sequence, includesNode func(*node, blockRange) bool) (uint64, error) {
	r := s.applied.replicas[t.group]
	return s.editLeaves(t, blockRange{startBlock, maxBlockCount}, includesNode, func(block uint64) (uint64, error) {
		return s.editLeaf(t, block, func(leaf *nodeContent, _ uint64) {
			s.applied.editor.dropVersions(leaf, r.droppedThrough)
			s.applied.editor.pruneLeaf(leaf, end, r.retentionPins)
		})
	})
}

func (s *Store) sweepTree(t *tree) (err error) {
	r := s.applied.replicas[t.group]
	includesNode := func(n *node, _ blockRange) bool { return n.shadowedCount > 0 || r.droppedThrough > 0 }
	t.sweepBlock, err = s.pruneLeaves(t, t.sweepBlock, maxSequence, includesNode)
	t.needsSweep = t.sweepBlock < maxBlockCount
	r.finishDropSweep()
	return err
}

// cutIndex removes the versions above the replica's end. r.retentionPins must still be the pins
// from before the cut: they include the new end, so merging leaves discards nothing that it sees.
func (s *Store) cutIndex(r *replica) (err error) {
	end := r.getEnd()
	s.indexMutex.Lock()
	if end == 0 {
		s.deleteTrees(r, 0, len(r.trees))
	}
	for _, t := range r.trees {
		t.pendingZeroRuns = slices.DeleteFunc(t.pendingZeroRuns, func(run indexVersion) bool { return run.sequence > end })
	}
	s.indexMutex.Unlock()
	for _, t := range r.trees {
		for block := uint64(0); block < maxBlockCount && err == nil; {
			block, err = s.pruneLeaves(t, block, end, func(n *node, _ blockRange) bool { return n.maxSequence > end })
		}
	}
	return err
}
