package index

import "slices"

// The functions of this file select the nodes whose buffers move down.

const (
	// batchLeafCount bounds the leaves under the nodes of one batch, except for its last node.
	batchLeafCount = 256
	// pushLeafCount is what one push counts for in a batch.
	pushLeafCount = 2
)

// batch is the nodes of level 1 that one call of mergeBatch handles.
type batch struct {
	merges []merge
	// remainingLeafCount is positive while the batch has room.
	remainingLeafCount int
}

// nodeFilter selects subtrees. The summary includes the updates in the ancestors' buffers.
type nodeFilter func(summary Summary) bool

func includeAll(Summary) bool { return true }

// selectNodes adds to b the nodes of level 1 from block on that satisfy filter, as do their
// ancestors. It copies the other fields of each merge from template, and returns where to continue.
func (x *Index) selectNodes(b *batch, template merge, block uint64, filter nodeFilter) (uint64, error) {
	if block == 0 && !filter(template.tree.root.summary) {
		return MaxBlockCount, nil
	}
	var visitNode func(p *path, err error) error
	visitNode = func(p *path, err error) error {
		if err == nil && p.content.level == 1 {
			b.addMerge(template, p)
			block = p.bounds.End
		}
		for err == nil && block < p.bounds.End && b.remainingLeafCount > 0 {
			index := p.content.findChildIndex(block)
			// The summary of a partly handled subtree does not describe its remainder.
			isStarted := p.content.level > 2 && p.content.getFirstBlock(index) < block
			if isStarted || filter(p.summarizeChild(index)) {
				err = visitNode(x.loadChild(p, index))
			} else {
				block = p.getChildRange(index).End
			}
		}
		return err
	}
	err := visitNode(x.loadRoot(template.tree))
	return block, err
}

func (b *batch) addMerge(template merge, p *path) {
	template.path = p
	b.merges = append(b.merges, template)
	b.remainingLeafCount -= len(p.content.leaves)
}

// selectUrgentNodes pushes down the buffers that have minUrgency, and adds those of level 1 to b.
func (x *Index) selectUrgentNodes(b *batch, t *Tree, p *path, minUrgency urgency) error {
	if p.content.level == 1 {
		b.addMerge(merge{tree: t, kept: allSequences}, p)
		return nil
	}
	x.mutex.Lock()
	x.refreshPath(t, p) // The stored urgency is an upper bound.
	x.mutex.Unlock()
	for b.remainingLeafCount > 0 && x.limits.getBufferUrgency(p.content, 0) >= minUrgency {
		b.remainingLeafCount -= pushLeafCount
		if err := x.pushBuffer(t, p); err != nil {
			return err
		}
	}
	for index, child := range p.content.children {
		if b.remainingLeafCount <= 0 || child.summary.urgency < minUrgency {
			continue
		}
		childPath, err := x.loadChild(p, index)
		if err == nil {
			err = x.selectUrgentNodes(b, t, childPath, minUrgency)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (x *Index) selectUrgentTree(b *batch, t *Tree, minUrgency urgency) error {
	if t.root.summary.urgency < minUrgency {
		return nil
	}
	root, err := x.loadRoot(t)
	if err != nil {
		return err
	}
	return x.selectUrgentNodes(b, t, root, minUrgency)
}

// pushBuffer moves down the changes for the child that has the most in the buffer of p.
func (x *Index) pushBuffer(t *Tree, p *path) error {
	fullestIndex, maxCount := 0, uint64(0)
	for index := range p.content.children {
		summary := p.content.summarizeRange(p.getChildRange(index))
		if count := max(summary.UpdateCount, summary.PendingBlockCount); count > maxCount {
			fullestIndex, maxCount = index, count
		}
	}
	child, err := x.loadChild(p, fullestIndex)
	if err == nil {
		x.pullChanges(t, child)
	}
	return err
}

// pullChanges moves the changes for the subtree of p from its ancestors to its own buffer.
func (x *Index) pullChanges(t *Tree, p *path) {
	changes := &x.scratch.changes
	x.editor.resetEditor(t.getPins())
	p.gatherChanges(changes, p.bounds, &x.editor)
	updates := x.compactUpdates(t, changes.updates, true)
	pulled := buffer{append([]update(nil), updates...), append([]Version(nil), changes.zeroRuns...)}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	p.removeChanges()
	p.content.buffer = pulled
	x.refreshPath(t, p)
}

// HasDueWork reports whether RunStep has work.
func (x *Index) HasDueWork() bool { return len(x.dueTrees) > 0 }

// RunStep gives the trees turns at one batch of deferred work: due buffers, which include long zeroed
// runs, sweeps, and the conversion of pages of format version 1.
func (x *Index) RunStep() (err error) {
	b := &batch{remainingLeafCount: batchLeafCount}
	count := 0
	for ; count < len(x.dueTrees) && b.remainingLeafCount > 0 && err == nil; count++ {
		switch t := x.dueTrees[count]; {
		case t.needsSweep:
			err = x.selectSweptNodes(b, t)
		case !t.IsDeleted():
			err = x.selectUrgentTree(b, t, urgencyDue)
		}
	}
	if err == nil {
		err = x.mergeBatch(b)
	}
	if err != nil {
		return err
	}
	for _, t := range x.dueTrees[:count] {
		if t.needsSweep && t.sweepBlock == MaxBlockCount {
			t.needsSweep = false
			t.retention.FinishSweep()
		}
		t.isDue = false
		x.queueTree(t)
	}
	x.dueTrees = x.dueTrees[count:]
	return nil
}

func (x *Index) selectSweptNodes(b *batch, t *Tree) (err error) {
	kept := sequenceRange{t.retention.GetDroppedThrough(), MaxSequence}
	filter := func(summary Summary) bool {
		return summary.ShadowedCount > 0 || kept.start > 0 || t.partialPin.IsTreeDetached
	}
	template := merge{tree: t, kept: kept, includesLeaf: filter}
	t.sweepBlock, err = x.selectNodes(b, template, t.sweepBlock, filter)
	if 0 < t.sweepEndBlock && t.sweepEndBlock <= t.sweepBlock {
		t.sweepBlock = MaxBlockCount
	}
	return err
}

// ShrinkOverfullBuffers moves updates down until every node fits in a page. Its work is
// proportional to the updates since the last call.
func (x *Index) ShrinkOverfullBuffers() error {
	for len(x.overfullTrees) > 0 {
		b := &batch{remainingLeafCount: batchLeafCount}
		count := 0
		for ; count < len(x.overfullTrees) && b.remainingLeafCount > 0; count++ {
			if err := x.selectUrgentTree(b, x.overfullTrees[count], urgencyOverfull); err != nil {
				return err
			}
		}
		if err := x.mergeBatch(b); err != nil {
			return err
		}
		for _, t := range x.overfullTrees[:count] {
			t.isOverfull = false
			x.queueTree(t)
		}
		x.overfullTrees = x.overfullTrees[count:]
	}
	return nil
}

// MergeExcessUpdates merges one batch, which lowers the excess that HasExcessUpdates reports.
func (x *Index) MergeExcessUpdates() error {
	// A batch that is a large part of the index would leave the buffers' memory unused.
	leafCount := int(min(x.total.LeafCount/32+1, batchLeafCount))
	return x.mergeDenseNodes(leafCount, func(counts Counts) uint64 { return counts.UpdateCount })
}

// MergePendingBlocks merges one batch, which lowers PendingBlockCount and frees overwritten blocks.
func (x *Index) MergePendingBlocks() error {
	return x.mergeDenseNodes(batchLeafCount, func(counts Counts) uint64 { return counts.PendingBlockCount })
}

// mergeDenseNodes advances the merge cursor, and merges the nodes that have at least the mean weight
// for each leaf. Under a uniform load the nodes at the cursor have twice the mean.
func (x *Index) mergeDenseNodes(leafCount int, getWeight func(Counts) uint64) (err error) {
	totalWeight, totalLeafCount := float64(getWeight(x.total)), float64(x.total.LeafCount)
	isDense := func(summary Summary) bool {
		weight := float64(getWeight(summary.Counts))
		return weight > 0 && weight*totalLeafCount >= totalWeight*float64(summary.LeafCount)
	}
	b := &batch{remainingLeafCount: leafCount}
	for count := 0; count < len(x.trees) && b.remainingLeafCount > 0; count++ {
		x.mergeTreeIndex %= len(x.trees)
		template := merge{tree: x.trees[x.mergeTreeIndex], kept: allSequences}
		if x.mergeBlock, err = x.selectNodes(b, template, x.mergeBlock, isDense); err != nil {
			return err
		}
		if x.mergeBlock == MaxBlockCount {
			x.mergeTreeIndex, x.mergeBlock = x.mergeTreeIndex+1, 0
		}
	}
	return x.mergeBatch(b)
}

// FreeDeletedTrees frees one batch of the leaves of the deleted trees, with their blocks.
func (x *Index) FreeDeletedTrees() error {
	b := &batch{remainingLeafCount: batchLeafCount}
	for index := 0; index < len(x.deletedTrees) && b.remainingLeafCount > 0; index++ {
		if _, err := x.selectNodes(b, merge{tree: x.deletedTrees[index]}, 0, includeAll); err != nil {
			return err
		}
	}
	if err := x.mergeBatch(b); err != nil {
		return err
	}
	freedTrees := map[*Tree]bool{}
	for _, merged := range b.merges {
		if t := merged.tree; merged.path.parent == nil {
			x.total.replaceCounts(t.root.summary.Counts, Counts{})
			x.releaseNode(&t.root)
			freedTrees[t] = true
		}
	}
	if len(freedTrees) > 0 {
		isFreed := func(t *Tree) bool { return freedTrees[t] }
		x.trees = slices.DeleteFunc(x.trees, isFreed)
		x.deletedTrees = slices.DeleteFunc(x.deletedTrees, isFreed)
	}
	return nil
}
