package index

import (
	"sort"
	"sync/atomic"
)

const (
	// A node of level 1 is due when its pending blocks are 1/pendingDivisor of its blocks, and at
	// least minPendingCount. That bounds the garbage which still counts as live.
	pendingDivisor  = 16
	minPendingCount = 4
)

// node is an inner node. If its page is the zero value it is dirty, and so are its ancestors.
type node struct {
	firstBlock uint64
	page       PageReference
	summary    Summary
	// content is nil if the node is not in memory.
	content atomic.Pointer[content]
}

type content struct {
	// A node has leaves at level 1, and children at the higher levels. It has at least one.
	leaves   []leafReference
	children []*node
	buffer
	// pendingBlockCount is the PendingBlockCount of the buffer alone. It is valid in a dirty node.
	pendingBlockCount uint64
	// memoryBytes and dirtyBytes are the node's share of Index.nodeBytes and Index.dirtyBytes.
	memoryBytes, dirtyBytes int32
	level                   uint32
	isUsed                  atomic.Bool
}

func (n *node) isDirty() bool { return n.page.Location == 0 }

// getContent returns nil if the node is not in memory, and otherwise defers its eviction.
func (n *node) getContent() *content {
	c := n.content.Load()
	if c != nil && !c.isUsed.Load() {
		c.isUsed.Store(true)
	}
	return c
}

func (c *content) countChildren() int { return len(c.leaves) + len(c.children) }

func (c *content) getFirstBlock(index int) uint64 {
	if c.level == 1 {
		return c.leaves[index].firstBlock
	}
	return c.children[index].firstBlock
}

func (c *content) getChildSummary(index int) Summary {
	if c.level == 1 {
		return c.leaves[index].getSummary()
	}
	return c.children[index].summary
}

func (c *content) findChildIndex(block uint64) int {
	return sort.Search(c.countChildren()-1, func(index int) bool { return c.getFirstBlock(index+1) > block })
}

// needsRepacking reports whether a leaf is stale, or fills at most half a leaf together
// with a neighbour.
func (l *sizeLimits) needsRepacking(leaves []leafReference, index int) bool {
	spareCount := l.leafVersionCount/2 - int(leaves[index].versionCount)
	if index > 0 && int(leaves[index-1].versionCount) <= spareCount {
		return true
	}
	if index+1 < len(leaves) && int(leaves[index+1].versionCount) <= spareCount {
		return true
	}
	return leaves[index].isStale()
}

// getBufferUrgency takes the DataCount of the node's subtree.
func (l *sizeLimits) getBufferUrgency(c *content, dataCount uint64) urgency {
	dueUpdateCount, dueBlockCount := l.pushCount, l.pushCount
	if c.level == 1 {
		dueUpdateCount, dueBlockCount = l.mergeCount, max(dataCount/pendingDivisor, minPendingCount)
	}
	switch {
	case c.countUpdates() >= l.overfullCount:
		return urgencyOverfull
	case c.countUpdates() >= dueUpdateCount || c.pendingBlockCount >= dueBlockCount:
		return urgencyDue
	}
	return urgencyNone
}

// computeSummary also returns the PendingBlockCount of the node's own buffer.
func (l *sizeLimits) computeSummary(c *content) (summary Summary, pendingBlockCount uint64) {
	summary = c.summarizeRange(allBlocks)
	pendingBlockCount = summary.PendingBlockCount
	for index := range c.countChildren() {
		summary.addSummary(c.getChildSummary(index))
		if c.level == 1 && l.needsRepacking(c.leaves, index) {
			summary.urgency = urgencyDue
		}
	}
	return summary, pendingBlockCount
}

// path is a node in memory with its ancestors.
type path struct {
	// parent is nil at the root. childIndex is the node's index in it.
	parent     *path
	childIndex int
	node       *node
	content    *content
	bounds     Range
}

func (p *path) getChildRange(index int) Range {
	bounds := Range{p.content.getFirstBlock(index), p.bounds.End}
	if index+1 < p.content.countChildren() {
		bounds.End = p.content.getFirstBlock(index + 1)
	}
	return bounds
}

// summarizeChild includes the updates for the child in the buffers of p and its ancestors.
func (p *path) summarizeChild(index int) Summary {
	summary, bounds := p.content.getChildSummary(index), p.getChildRange(index)
	for ; p != nil; p = p.parent {
		summary.addSummary(p.content.summarizeRange(bounds))
	}
	return summary
}

// gatherChanges sets changes to the part in bounds of the buffers of p and its ancestors.
func (p *path) gatherChanges(changes *buffer, bounds Range, e *editor) {
	changes.updates, changes.zeroRuns = changes.updates[:0], changes.zeroRuns[:0]
	for ancestor := p; ancestor != nil; ancestor = ancestor.parent {
		selected := ancestor.content.selectRange(bounds)
		changes.updates = mergeUpdates(changes.updates, selected.updates)
		for index := range selected.zeroRuns {
			run := selected.zeroRuns[index].clipVersion(bounds)
			changes.zeroRuns = e.insertZeroRun(changes.zeroRuns, run)
		}
	}
}

// hasBufferedWrites reports whether each of blocks has a write within sequences in the buffer of p or
// of an ancestor. It is false for more than 64 blocks.
func (p *path) hasBufferedWrites(blocks Range, sequences sequenceRange) bool {
	if blocks.End-blocks.Start > 64 || sequences.end <= sequences.start {
		return false
	}
	missingBits := uint64(1)<<(blocks.End-blocks.Start) - 1
	for ; p != nil; p = p.parent {
		for _, buffered := range p.content.selectRange(blocks).updates {
			if !buffered.isRelocation() && buffered.sequence > sequences.start && buffered.sequence <= sequences.end {
				missingBits &^= 1 << (buffered.getBlock() - blocks.Start)
			}
		}
	}
	return missingBits == 0
}

// removeChanges removes the changes for the subtree of p from its buffer and from its ancestors.
func (p *path) removeChanges() {
	for ancestor := p; ancestor != nil; ancestor = ancestor.parent {
		ancestor.content.removeRange(p.bounds)
	}
}

// The functions below belong to the writer.

// loadNodes reads those of nodes that are not in memory, in parallel.
func (x *Index) loadNodes(nodes ...*node) error {
	var missing []*node
	var references []PageReference
	for _, n := range nodes {
		if n.getContent() == nil {
			missing, references = append(missing, n), append(references, n.page)
		}
	}
	if len(missing) == 0 {
		return nil
	}
	return x.readNodes(missing, references)
}

func (x *Index) readNodes(nodes []*node, references []PageReference) error {
	return x.storage.ReadPages(references, func(index int, page Page) error {
		decoded, err := nodes[index].decodeContent(page)
		if err == nil {
			x.attachContent(nodes[index], decoded)
		}
		return err
	})
}

func (x *Index) loadRoot(t *Tree) (*path, error) {
	err := x.loadNodes(&t.root)
	return &path{node: &t.root, content: t.root.getContent(), bounds: allBlocks}, err
}

func (x *Index) loadChild(parent *path, index int) (*path, error) {
	child := parent.content.children[index]
	err := x.loadNodes(child)
	return &path{parent, index, child, child.getContent(), parent.getChildRange(index)}, err
}

// loadPath returns the node at level that covers block, or the root if that is lower.
func (x *Index) loadPath(t *Tree, block uint64, level uint32) (*path, error) {
	p, err := x.loadRoot(t)
	for err == nil && p.content.level > level {
		p, err = x.loadChild(p, p.content.findChildIndex(block))
	}
	return p, err
}

// markDirty frees the node's page; WriteDirtyNodes writes the node again if it still exists.
func (x *Index) markDirty(n *node) {
	if !n.isDirty() {
		x.storage.FreePage(n.page)
		n.page = PageReference{}
	}
}

// refreshNode follows a change of the node's content.
func (x *Index) refreshNode(n *node) {
	c := n.content.Load()
	n.summary, c.pendingBlockCount = x.limits.computeSummary(c)
	x.finishChange(n, c)
}

// finishChange follows a change of the node's content and counts.
func (x *Index) finishChange(n *node, c *content) {
	n.summary.urgency = max(n.summary.urgency, x.limits.getBufferUrgency(c, n.summary.DataCount))
	x.markDirty(n)
	x.chargeContent(c, c.getMemoryBytes(), c.getMaxPageBytes())
}

// refreshPath follows a change of the contents of p and its ancestors. The caller holds the mutex.
func (x *Index) refreshPath(t *Tree, p *path) {
	previous := t.root.summary.Counts
	for ; p != nil; p = p.parent {
		x.refreshNode(p.node)
	}
	x.total.replaceCounts(previous, t.root.summary.Counts)
	x.queueTree(t)
}
