package store

import "slices"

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
		return indexVersion{layout.getBlock(index), e.sequence, uint64(e.blocks[index].location), e.blocks[index].checksum}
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
		s.addLiveBytes(location(old.address), -BlockSizeBytes)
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
