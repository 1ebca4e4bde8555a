package store

import (
	"slices"
	"sync/atomic"

	"github.com/epochvol/epochvol/internal/store/codec"
)

// tree is the index of one volume: a B+tree keyed by block, updated in place in memory and
// copy-on-write on disk. All versions of a block are in one leaf.
type tree struct {
	group  GroupID
	volume VolumeID
	root   *node
	// pendingZeroRuns is the parts of long zeroed runs that are not yet in the leaves.
	pendingZeroRuns []indexVersion
	// needsSweep means that leaves from sweepBlock on can hold versions that lost their pin.
	needsSweep bool
	sweepBlock uint64
	// isDeleted means that the tree is unreachable, and is being freed.
	isDeleted bool
	isQueued  bool
}

// nodeSummary describes a subtree, so that a walk can skip it without reading it.
type nodeSummary struct {
	// maxSequence is an upper bound.
	maxSequence Sequence
	// dataCount counts the versions with data; shadowedCount, those that are not a block's newest.
	dataCount, shadowedCount uint64
}

// node is a subtree. If its page is the zero value it is dirty, and so are its ancestors.
type node struct {
	page pageReference
	nodeSummary
	// content is nil if the node is not in memory.
	content atomic.Pointer[nodeContent]
}

type nodeContent struct {
	level uint32
	// isUsed, cacheIndex and chargedBytes belong to the pageCache.
	isUsed                   atomic.Bool
	cacheIndex, chargedBytes int32
	// versions is used at level 0.
	versions []indexVersion
	// Child i starts at firstBlocks[i], except that child 0 starts where its parent does.
	firstBlocks []uint64
	children    []*node
}

// blockRange is the blocks [start, end).
type blockRange struct{ start, end uint64 }

var allBlocks = blockRange{0, maxBlockCount}

func (n *node) isDirty() bool { return n.page.location == 0 }

func (c *nodeContent) countEntries() int { return len(c.versions) + len(c.children) }

func (c *nodeContent) findChildIndex(block uint64) int {
	index, isFirstBlock := slices.BinarySearch(c.firstBlocks[1:], block)
	if isFirstBlock {
		index++
	}
	return index
}

func (c *nodeContent) getChildRange(index int, bounds blockRange) blockRange {
	if index > 0 {
		bounds.start = c.firstBlocks[index]
	}
	if index+1 < len(c.firstBlocks) {
		bounds.end = c.firstBlocks[index+1]
	}
	return bounds
}

func (c *nodeContent) computeSummary() (summary nodeSummary) {
	previousBlock := uint64(maxBlockCount)
	for index := range c.versions {
		version := &c.versions[index]
		summary.maxSequence = max(summary.maxSequence, version.sequence)
		summary.dataCount += codec.ConvertToInteger(version.hasData())
		summary.shadowedCount += codec.ConvertToInteger(version.block == previousBlock)
		previousBlock = version.block
	}
	for _, child := range c.children {
		summary.maxSequence = max(summary.maxSequence, child.maxSequence)
		summary.dataCount += child.dataCount
		summary.shadowedCount += child.shadowedCount
	}
	return summary
}

func (s *Store) createNode(content *nodeContent) *node {
	created := &node{nodeSummary: content.computeSummary()}
	s.cache.attachContent(created, content)
	s.applied.dirtyBytes += pageHeaderBytes + encodedChildBytes
	return created
}

// markDirty frees the node's page; the next checkpoint writes the node again if it still exists.
func (s *Store) markDirty(n *node) {
	if !n.isDirty() {
		s.addLiveBytes(n.page.location, -int64(n.page.length))
		// A leaf's encoding can grow without a new version, so this reserves its largest size.
		s.applied.dirtyBytes += max(uint64(n.page.length), uint64(pageHeaderBytes+len(n.content.Load().versions)*encodedVersionBytes))
		s.applied.dirtiedPageCount++
		n.page = pageReference{}
	}
}

// pathStep is a node on the way from the root, and the index of the child that the path takes.
type pathStep struct {
	node       *node
	content    *nodeContent
	childIndex int
}

// loadPath returns the path to the node at level that covers block, or to the root if that is
// lower, and that node's blocks. It is for the writer, and is valid until the next call.
func (s *Store) loadPath(t *tree, block uint64, level uint32) ([]pathStep, blockRange, error) {
	path, bounds := s.applied.path[:0], allBlocks
	for n := t.root; ; {
		content, err := s.loadNode(n, true)
		if err != nil {
			return nil, bounds, err
		}
		if content.level <= level {
			path = append(path, pathStep{n, content, 0})
			s.applied.path = path
			return path, bounds, nil
		}
		index := content.findChildIndex(block)
		path = append(path, pathStep{n, content, index})
		n, bounds = content.children[index], content.getChildRange(index, bounds)
	}
}

// editLeaf calls edit with the leaf that covers block and the end of that leaf's range, which it
// also returns. edit must use s.applied.editor. The caller holds indexMutex for writing.
func (s *Store) editLeaf(t *tree, block uint64, edit func(leaf *nodeContent, endBlock uint64)) (uint64, error) {
	path, bounds, err := s.loadPath(t, block, 0)
	if err != nil {
		return 0, err
	}
	leaf := path[len(path)-1]
	oldSummary, oldCount := leaf.node.nodeSummary, len(leaf.content.versions)
	edit(leaf.content, bounds.end)
	newSummary, newCount := leaf.content.computeSummary(), len(leaf.content.versions)
	for _, step := range path {
		s.markDirty(step.node)
		step.node.maxSequence = max(step.node.maxSequence, newSummary.maxSequence)
		step.node.dataCount += newSummary.dataCount - oldSummary.dataCount
		step.node.shadowedCount += newSummary.shadowedCount - oldSummary.shadowedCount
	}
	leaf.node.nodeSummary = newSummary
	s.applied.dirtyBytes += uint64(max(newCount-oldCount, 0)) * encodedVersionBytes
	s.cache.updateCharge(leaf.content)
	if newCount > s.options.nodeEntryCount || newCount < oldCount && s.isUnderfull(leaf.content) {
		err = s.rebalancePath(t, path)
	}
	editor := &s.applied.editor
	for _, discarded := range editor.discardedLocations {
		s.addLiveBytes(discarded, -BlockSizeBytes)
	}
	editor.discardedLocations = editor.discardedLocations[:0]
	return bounds.end, err
}

func (s *Store) isUnderfull(content *nodeContent) bool {
	return content.countEntries() <= s.options.nodeEntryCount/4
}

// rebalancePath splits and merges the nodes of a dirty path, from the leaf up.
func (s *Store) rebalancePath(t *tree, path []pathStep) error {
	for depth := len(path) - 1; depth > 0; depth-- {
		parent := path[depth-1]
		if !s.isUnderfull(path[depth].content) {
			s.splitChild(parent.content, parent.childIndex)
		} else if len(parent.content.children) > 1 {
			if err := s.mergeChildren(t, parent.content, max(parent.childIndex, 1)); err != nil {
				return err
			}
		}
		parent.node.nodeSummary = parent.content.computeSummary()
		s.cache.updateCharge(parent.content)
	}
	for {
		root, err := s.loadNode(t.root, true)
		switch {
		case err != nil:
			return err
		case len(root.children) == 1:
			s.markDirty(t.root)
			s.cache.removeNode(t.root)
			t.root = root.children[0]
		case root.findSplitIndex(s.options.nodeEntryCount) > 0:
			parent := &nodeContent{level: root.level + 1, firstBlocks: []uint64{0}, children: []*node{t.root}}
			s.markDirty(t.root)
			s.splitChild(parent, 0)
			t.root = s.createNode(parent)
		default:
			return nil
		}
	}
}

// findSplitIndex returns 0 if the node is within maxEntryCount, or is a single extent.
func (c *nodeContent) findSplitIndex(maxEntryCount int) int {
	if c.countEntries() <= maxEntryCount {
		return 0
	}
	if c.level > 0 {
		return len(c.children) / 2
	}
	if index := searchVersions(c.versions, c.versions[len(c.versions)/2].block); index > 0 {
		return index
	}
	return len(getFirstExtent(c.versions)) % len(c.versions)
}

// splitChild splits a dirty child until each part is within the size limit.
func (s *Store) splitChild(parent *nodeContent, childIndex int) {
	child := parent.children[childIndex]
	left := child.content.Load()
	index := left.findSplitIndex(s.options.nodeEntryCount)
	if index == 0 {
		return
	}
	right := &nodeContent{level: left.level}
	var firstBlock uint64
	if left.level == 0 {
		firstBlock = left.versions[index].block
		left.versions, right.versions = slices.Clone(left.versions[:index]), slices.Clone(left.versions[index:])
	} else {
		firstBlock = left.firstBlocks[index]
		left.firstBlocks, right.firstBlocks = slices.Clone(left.firstBlocks[:index]), slices.Clone(left.firstBlocks[index:])
		left.children, right.children = slices.Clone(left.children[:index]), slices.Clone(left.children[index:])
	}
	child.nodeSummary = left.computeSummary()
	s.cache.updateCharge(left)
	parent.firstBlocks = slices.Insert(parent.firstBlocks, childIndex+1, firstBlock)
	parent.children = slices.Insert(parent.children, childIndex+1, s.createNode(right))
	s.splitChild(parent, childIndex+1)
	s.splitChild(parent, childIndex)
}

// mergeChildren merges the child at rightIndex into its left sibling, if the result is small enough.
func (s *Store) mergeChildren(t *tree, parent *nodeContent, rightIndex int) error {
	leftNode, rightNode := parent.children[rightIndex-1], parent.children[rightIndex]
	left, err := s.loadNode(leftNode, true)
	if err != nil {
		return err
	}
	right, err := s.loadNode(rightNode, true)
	if err != nil {
		return err
	}
	if min(left.countEntries(), right.countEntries()) > 0 && left.countEntries()+right.countEntries() > s.options.nodeEntryCount*3/4 {
		return nil
	}
	s.markDirty(leftNode)
	s.markDirty(rightNode)
	if left.level == 0 {
		left.versions = slices.Concat(left.versions, right.versions)
		s.applied.editor.pruneLeaf(left, maxSequence, s.applied.replicas[t.group].retentionPins)
	} else {
		left.firstBlocks = append(append(left.firstBlocks, parent.firstBlocks[rightIndex]), right.firstBlocks[1:]...)
		left.children = append(left.children, right.children...)
	}
	leftNode.nodeSummary = left.computeSummary()
	s.cache.updateCharge(left)
	s.cache.removeNode(rightNode)
	parent.firstBlocks = slices.Delete(parent.firstBlocks, rightIndex, rightIndex+1)
	parent.children = slices.Delete(parent.children, rightIndex, rightIndex+1)
	return nil
}

// insertVersion adds the part of version that is in its first leaf, and returns where that part ends.
func (s *Store) insertVersion(t *tree, version indexVersion, pins []Sequence) (uint64, error) {
	endBlock, err := s.editLeaf(t, version.block, func(leaf *nodeContent, endBlock uint64) {
		s.applied.editor.insertVersion(leaf, version.clipVersion(version.block, min(version.getEnd(), endBlock)), pins)
	})
	return min(version.getEnd(), endBlock), err
}
