package index

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/epochvol/epochvol/internal/store/codec"
)

// merge applies all buffered changes for one node of level 1 to its leaves.
type merge struct {
	tree *Tree
	path *path
	// kept is the sequences whose versions may stay in the rewritten leaves.
	kept sequenceRange
	// includesLeaf, unless it is nil, selects leaves that are rewritten even without a change.
	includesLeaf nodeFilter

	// sources has an element for each of the node's leaves, and results is its new leaves.
	sources []leafSource
	results []leafReference
}

type leafSource struct {
	isRewritten bool
	page        PageReference
	body        []byte
}

// mergeScratch holds arrays that the writer reuses. One batch bounds their sizes.
type mergeScratch struct {
	added        []update
	changes      buffer
	leaf, run    []Version
	bodies, body []byte
	encoder      leafEncoder
	patcher      leafPatcher
}

// mergeBatch reads the leaves of all merges in parallel, and writes their successors sequentially.
// Siblings are therefore adjacent on disk, and their next merge reads them in few requests.
func (x *Index) mergeBatch(b *batch) error {
	if err := x.readSources(b.merges); err != nil {
		return err
	}
	for index := range b.merges {
		if err := x.rewriteLeaves(&b.merges[index]); err != nil {
			return err
		}
	}
	if err := x.storage.FlushPages(); err != nil {
		return err
	}
	for index := range b.merges {
		x.installLeaves(&b.merges[index])
	}
	for _, merged := range b.merges { // This invalidates the paths.
		if err := x.rebalanceTree(merged.tree, merged.path.bounds.Start); err != nil {
			return err
		}
	}
	return nil
}

func (x *Index) isLeafRewritten(m *merge, index int) bool {
	summary := m.path.summarizeChild(index)
	if summary.UpdateCount > 0 || x.limits.needsRepacking(m.path.content.leaves, index) {
		return true
	}
	return m.includesLeaf != nil && m.includesLeaf(summary)
}

// readSources sets the sources of each merge.
func (x *Index) readSources(merges []merge) error {
	var uncached []*leafSource
	totalBytes := 0
	for mergeIndex := range merges {
		m := &merges[mergeIndex]
		if m.tree.IsDeleted() {
			m.kept, m.includesLeaf = sequenceRange{}, includeAll
		}
		m.sources = make([]leafSource, len(m.path.content.leaves))
		for index, leaf := range m.path.content.leaves {
			source := &m.sources[index]
			source.isRewritten = x.isLeafRewritten(m, index)
			if !source.isRewritten || !leaf.hasPage() {
				continue
			}
			source.body = x.leafCache.findLeaf(leaf.page)
			if source.body == nil {
				source.page, uncached = leaf.page, append(uncached, source)
				totalBytes += int(leaf.page.Length)
			}
		}
	}
	// Each merge leaves some leaves of a node in place, so the order of their blocks is not that on disk.
	slices.SortFunc(uncached, func(a, b *leafSource) int { return cmp.Compare(a.page.Location, b.page.Location) })
	references := make([]PageReference, len(uncached))
	for index, source := range uncached {
		references[index] = source.page
	}
	bodies := slices.Grow(x.scratch.bodies[:0], totalBytes)
	x.scratch.bodies = bodies
	return x.storage.ReadPages(references, func(index int, page Page) error {
		bodies = append(bodies, page.Body...)
		uncached[index].body = bodies[len(bodies)-len(page.Body):]
		return nil
	})
}

// rewriteLeaves sets m.results.
func (x *Index) rewriteLeaves(m *merge) error {
	e, scratch := &x.editor, &x.scratch
	e.resetEditor(m.tree.getPins())
	m.path.gatherChanges(&scratch.changes, m.path.bounds, e)
	e.partialPin = m.tree.partialPin
	m.results = make([]leafReference, 0, len(m.sources))
	for index := 0; index < len(m.sources); {
		if !m.sources[index].isRewritten {
			m.results = append(m.results, m.path.content.leaves[index])
			index++
			continue
		}
		start := index
		for index < len(m.sources) && m.sources[index].isRewritten {
			index++
		}
		if err := x.rewriteRun(m, start, index); err != nil {
			return err
		}
	}
	if len(e.unmatched) > 0 {
		return fmt.Errorf("%w: a relocation has no version: group=%d volume=%d block=%d sequence=%d",
			codec.ErrInconsistent, m.tree.Group, m.tree.Volume, e.unmatched[0].getBlock(), e.unmatched[0].sequence)
	}
	x.freeDiscardedBlocks()
	return nil
}

// rewriteRun appends the successors of the leaves [start, end) to m.results. It repacks them unless
// patches keep them dense.
func (x *Index) rewriteRun(m *merge, start, end int) error {
	isPatched, err := x.patchLeaves(m, start, end)
	if err != nil {
		return err
	}
	if isPatched {
		return x.writePatchedLeaves(m)
	}
	e, scratch, leaves := &x.editor, &x.scratch, m.path.content.leaves
	scratch.run = scratch.run[:0]
	for index := start; index < end; index++ {
		if scratch.leaf, err = leaves[index].decodeBody(scratch.leaf, m.sources[index].body, allBlocks); err != nil {
			return err
		}
		scratch.leaf = e.applyBuffer(scratch.leaf, &scratch.changes, m.path.getChildRange(index))
		scratch.run = append(scratch.run, scratch.leaf...)
	}
	scratch.run = e.pruneVersions(scratch.run, m.kept)
	return x.writeLeaves(m, leaves[start].firstBlock, scratch.run)
}

// writeLeaf appends leaf to m.results, with a new page.
func (x *Index) writeLeaf(m *merge, leaf leafReference, body []byte) (err error) {
	page := Page{Group: m.tree.Group, Volume: m.tree.Volume, FirstBlock: leaf.firstBlock, Body: body}
	if leaf.page, err = x.storage.WritePage(page); err != nil {
		return err
	}
	x.cacheLeafIfFree(leaf.page, body)
	m.results = append(m.results, leaf)
	return nil
}

// writeLeaves divides versions evenly among the fewest leaves, and appends those to m.results.
func (x *Index) writeLeaves(m *merge, firstBlock uint64, versions []Version) error {
	for len(versions) > 0 {
		leafCount := codec.DivideRoundingUp(uint64(len(versions)), uint64(x.limits.leafVersionCount))
		count := int(codec.DivideRoundingUp(uint64(len(versions)), leafCount))
		count = roundUpToExtent(versions, count) // All versions of a block are in one leaf.
		x.scratch.body = x.scratch.encoder.appendLeaf(x.scratch.body[:0], versions[:count], x.limits.sectionVersionCount)
		leaf := summarizeLeaf(m.tree.Volume, versions[:count])
		leaf.firstBlock = firstBlock
		if err := x.writeLeaf(m, leaf, x.scratch.body); err != nil {
			return err
		}
		versions = versions[count:]
		if len(versions) > 0 {
			firstBlock = versions[0].Block
		}
	}
	return nil
}

// installLeaves makes the results of m visible, in place of its sources and its changes.
func (x *Index) installLeaves(m *merge) {
	if len(m.results) == 0 {
		m.results = make([]leafReference, 1)
	}
	m.results[0].firstBlock = m.path.bounds.Start
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for index, leaf := range m.path.content.leaves {
		if m.sources[index].isRewritten && leaf.hasPage() {
			x.freeLeafPage(leaf.page)
		}
	}
	m.path.content.leaves = slices.Clone(m.results)
	m.path.removeChanges()
	x.refreshPath(m.tree, m.path)
}

func (x *Index) freeLeafPage(reference PageReference) {
	x.leafCache.removeLeaf(reference)
	x.storage.FreePage(reference)
}
