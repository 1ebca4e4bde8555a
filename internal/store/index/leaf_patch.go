package index

import (
	"bytes"
	"slices"
)

// With one byte of memory for each block, a merge brings about ten updates to a leaf of 256 versions.
// A patch therefore decodes only the sections that change, and copies the bytes of the others.

// A patched leaf may exceed its size by 1/patchSlackDivisor. Without that slack, one added version
// would repack a whole run of full leaves.
const patchSlackDivisor = 16

// leafPatcher holds the patched leaves of one run, until all are known to fit.
type leafPatcher struct {
	leaves []patchedLeaf
	bodies []byte

	encoder leafEncoder
	// versions is one section, and edited is the successor of its part that has changes.
	versions, edited []Version
}

// patchedLeaf has no page yet. Its body ends at endIndex of leafPatcher.bodies.
type patchedLeaf struct {
	leafReference
	endIndex int
}

// patchLeaves sets the patcher's leaves to the successors of the leaves [start, end) of m. It returns
// false, and has no other effect, if they must be repacked instead.
func (x *Index) patchLeaves(m *merge, start, end int) (isPatched bool, err error) {
	if m.kept != allSequences || m.includesLeaf != nil {
		return false, nil
	}
	e, p, fullCount := &x.editor, &x.scratch.patcher, x.limits.leafVersionCount
	p.leaves, p.bodies = p.leaves[:0], p.bodies[:0]
	discardedCount, unmatchedCount, totalCount := len(e.discarded), len(e.unmatched), 0
	for index := start; index < end; index++ {
		hasSections := bytes.HasPrefix(m.sources[index].body, []byte(leafPrefix))
		if !hasSections || x.limits.needsRepacking(m.path.content.leaves, index) {
			break
		}
		leaf, err := x.patchLeaf(m, index)
		if err != nil {
			return false, err
		}
		if leaf.versionCount == 0 || int(leaf.versionCount) > fullCount+fullCount/patchSlackDivisor {
			break
		}
		p.bodies = p.encoder.appendBody(p.bodies)
		p.leaves = append(p.leaves, patchedLeaf{leaf, len(p.bodies)})
		totalCount += int(leaf.versionCount)
	}
	if len(p.leaves) == end-start && totalCount > (end-start-1)*fullCount {
		return true, nil
	}
	e.discarded, e.unmatched = e.discarded[:discardedCount], e.unmatched[:unmatchedCount]
	return false, nil
}

// patchLeaf leaves the sections of the leaf's successor in the patcher's encoder.
func (x *Index) patchLeaf(m *merge, index int) (leaf leafReference, err error) {
	p, bounds := &x.scratch.patcher, m.path.getChildRange(index)
	leaf = m.path.content.leaves[index]
	hasShadowedVersions := leaf.shadowedCount > 0 // Any section can have one that is no longer retained.
	remaining := x.scratch.changes.selectRange(bounds)
	p.encoder.resetEncoder()
	for sections := newSectionReader(m.sources[index].body); sections.hasNext(); {
		section, err := sections.readSection()
		if err != nil {
			return leaf, err
		}
		blocks := section.blocks.intersectRange(bounds)
		changes := remaining.takePrefix(blocks)
		if changes.countUpdates() == 0 && !hasShadowedVersions {
			p.encoder.addEncodedSection(section.blocks.Start, section.body)
			continue
		}
		if p.versions, err = decodeVersions(p.versions[:0], section.body, allBlocks); err != nil {
			return leaf, err
		}
		if !hasShadowedVersions {
			blocks = blocks.intersectRange(changes.getChangedRange())
		}
		start, end := findOverlap(p.versions, blocks)
		p.edited = append(p.edited[:0], p.versions[start:end]...)
		p.edited = x.editor.applyBuffer(p.edited, &changes, blocks)
		p.edited = x.editor.pruneVersions(p.edited, allSequences)
		leaf.replaceSection(summarizeLeaf(m.tree.Volume, p.versions[start:end]), summarizeLeaf(m.tree.Volume, p.edited))
		p.versions = slices.Replace(p.versions, start, end, p.edited...)
		p.encoder.addVersions(p.versions, x.limits.sectionVersionCount)
	}
	return leaf, nil
}

// takePrefix returns the changes in bounds, and removes its updates. b has none before bounds.
func (b *buffer) takePrefix(bounds Range) (prefix buffer) {
	count := 0
	for count < len(b.updates) && b.updates[count].getBlock() < bounds.End {
		count++
	}
	prefix.updates, b.updates = b.updates[:count], b.updates[count:]
	if len(b.zeroRuns) > 0 {
		start, end := findOverlap(b.zeroRuns, bounds)
		prefix.zeroRuns = b.zeroRuns[start:end]
	}
	return prefix
}

// replaceSection takes two results of summarizeLeaf. maxSequence stays an upper bound.
func (l *leafReference) replaceSection(removed, added leafReference) {
	l.maxSequence = max(l.maxSequence, added.maxSequence)
	l.digest += added.digest - removed.digest
	l.versionCount += added.versionCount - removed.versionCount
	l.dataCount += added.dataCount - removed.dataCount
	l.shadowedCount += added.shadowedCount - removed.shadowedCount
	l.visibleCount += added.visibleCount - removed.visibleCount
}

// writePatchedLeaves appends the result of patchLeaves to m.results.
func (x *Index) writePatchedLeaves(m *merge) error {
	p, startIndex := &x.scratch.patcher, 0
	for _, leaf := range p.leaves {
		if err := x.writeLeaf(m, leaf.leafReference, p.bodies[startIndex:leaf.endIndex]); err != nil {
			return err
		}
		startIndex = leaf.endIndex
	}
	return nil
}
