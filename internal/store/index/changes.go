package index

import (
	"cmp"
	"slices"

	"github.com/epochvol/epochvol/internal/store/log"
)

// OverlayVersions returns the newest version of each block in bounds. It takes over the array of
// versions, which is sorted and within bounds. added can have any order, and can exceed bounds.
func OverlayVersions(versions, added []Version, bounds Range) []Version {
	var e editor
	var changes buffer
	for _, version := range added {
		if version.HasData() {
			changes.updates = append(changes.updates, makeWrite(&version))
		} else {
			changes.zeroRuns = e.insertZeroRun(changes.zeroRuns, version)
		}
	}
	slices.SortFunc(changes.updates, func(a, b update) int { return cmp.Compare(a.getBlock(), b.getBlock()) })
	return e.applyBuffer(versions, &changes, bounds)
}

// findChangedChildren reports for each child whether it can have a version above after. It passes over
// the buffers once, which costs less than a summary of each child.
func (p *path) findChangedChildren(after log.Sequence) []bool {
	c := p.content
	isChanged := make([]bool, c.countChildren())
	for index := range c.leaves {
		isChanged[index] = c.leaves[index].maxSequence > after
	}
	for index, child := range c.children {
		isChanged[index] = child.summary.MaxSequence > after
	}
	for ancestor := p; ancestor != nil; ancestor = ancestor.parent {
		if ancestor.node.summary.MaxSequence <= after {
			continue
		}
		selected := ancestor.content.selectRange(p.bounds)
		for index := range selected.updates {
			if buffered := &selected.updates[index]; buffered.sequence > after {
				isChanged[c.findChildIndex(buffered.getBlock())] = true
			}
		}
		for _, run := range selected.zeroRuns {
			lastIndex := c.findChildIndex(run.GetEnd() - 1)
			for index := c.findChildIndex(run.Block); index <= lastIndex && run.Sequence > after; index++ {
				isChanged[index] = true
			}
		}
	}
	return isChanged
}
