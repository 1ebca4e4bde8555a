package index

import (
	"slices"

	"github.com/epochvol/epochvol/internal/store/log"
)

// A cut rewrites no page. It lowers the highest sequence in the references to the pages, and whatever
// a page holds above that sequence is decoded with cutSequence. Later writes can thus reuse the
// sequences. The pages are stale, so RunStep merges them, which frees their cut versions.

// cutSequence is that of a version which no reader sees, and whose block still counts as live.
const cutSequence = 0

// MatchesSequence reports whether v can be the version that was written with sequence.
func (v *Version) MatchesSequence(sequence log.Sequence) bool {
	return v.Sequence == sequence || v.Sequence == cutSequence
}

// CutTree removes the versions above end without I/O. end must be one of the tree's pins, and not 0.
// The caller holds the mutex.
func (x *Index) CutTree(t *Tree, end log.Sequence) {
	t.root.cutNode(end)
	x.queueTree(t)
}

func (n *node) cutNode(end log.Sequence) {
	if n.summary.MaxSequence <= end {
		return
	}
	n.summary.MaxSequence, n.summary.IsStale = end, true
	n.summary.urgency = max(n.summary.urgency, urgencyDue)
	if c := n.content.Load(); c != nil {
		c.cutContent(end)
	}
}

// cutContent changes no count.
func (c *content) cutContent(end log.Sequence) {
	for index := range c.updates {
		if c.updates[index].sequence > end {
			c.updates[index].sequence = cutSequence
		}
	}
	cutVersions(c.zeroRuns, end)
	for index := range c.leaves {
		if leaf := &c.leaves[index]; leaf.maxSequence > end {
			leaf.maxSequence, leaf.versionCount = end, 0
		}
	}
	for _, child := range c.children {
		child.cutNode(end)
	}
}

// cutVersions keeps each extent sorted.
func cutVersions(versions []Version, end log.Sequence) {
	for len(versions) > 0 {
		extent := GetFirstExtent(versions)
		versions = versions[len(extent):]
		for index := 0; index < len(extent) && extent[index].Sequence > end; index++ {
			extent[index].Sequence = cutSequence
		}
		slices.SortStableFunc(extent, compareNewestFirst)
	}
}

// decodeContent decodes the node's page, with the cuts since it was written.
func (n *node) decodeContent(page Page) (*content, error) {
	c, err := decodeNode(page)
	if err == nil && n.summary.IsStale {
		c.cutContent(n.summary.MaxSequence)
	}
	return c, err
}

// decodeBody decodes the part in bounds of the leaf's page, with the cuts since it was written.
// It reuses the array of scratch.
func (l *leafReference) decodeBody(scratch []Version, body []byte, bounds Range) ([]Version, error) {
	versions, err := decodeLeaf(scratch[:0], body, bounds)
	if l.isStale() {
		cutVersions(versions, l.maxSequence)
	}
	return versions, err
}
