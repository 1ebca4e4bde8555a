package index

import (
	"slices"

	"github.com/epochvol/epochvol/internal/store/segment"
)

// WriteDirtyNodes gives every node a page. It merges only the buffers that would not fit in one.
func (x *Index) WriteDirtyNodes() error {
	if err := x.ShrinkOverfullBuffers(); err != nil {
		return err
	}
	for _, t := range x.trees {
		if err := x.writeSubtree(t, &t.root); err != nil {
			return err
		}
	}
	return x.storage.FlushPages()
}

// writeSubtree needs no mutex, because readers use a node's page only after its eviction.
func (x *Index) writeSubtree(t *Tree, n *node) (err error) {
	if !n.isDirty() {
		return nil
	}
	c := n.content.Load()
	for _, child := range c.children {
		if err := x.writeSubtree(t, child); err != nil {
			return err
		}
	}
	x.scratch.body = appendNode(x.scratch.body[:0], c)
	n.page, err = x.storage.WritePage(Page{t.Group, n.firstBlock, t.Volume, kindNode + c.level, x.scratch.body})
	x.chargeContent(c, int(c.memoryBytes), 0)
	return err
}

// StoredPage is a page of Tree that garbage collection has read at Location. It can be dead.
type StoredPage struct {
	Page
	Tree     *Tree
	Location segment.Location
}

// RelocatePages frees the live ones among pages. It copies the leaves without decoding them, and
// leaves the inner nodes to WriteDirtyNodes. It reads only inner nodes that are not in memory.
func (x *Index) RelocatePages(pages []StoredPage) error {
	var moves []merge
	for _, page := range pages {
		p, err := x.loadPath(page.Tree, page.FirstBlock, max(page.getLevel(), 1))
		if err != nil {
			return err
		}
		if p.node.page.Location == page.Location {
			x.mutex.Lock()
			x.refreshPath(page.Tree, p)
			x.mutex.Unlock()
		} else if page.Kind == kindLeaf {
			if moves, err = x.copyLeaf(moves, page, p); err != nil {
				return err
			}
		}
	}
	if err := x.storage.FlushPages(); err != nil {
		return err
	}
	for _, move := range moves {
		x.installCopies(move)
	}
	return nil
}

// copyLeaf writes page again if it is a leaf of p, and records that in the element of moves for p.
func (x *Index) copyLeaf(moves []merge, page StoredPage, p *path) (_ []merge, err error) {
	leafIndex := p.content.findChildIndex(page.FirstBlock)
	if p.content.leaves[leafIndex].page.Location != page.Location {
		return moves, nil
	}
	index := slices.IndexFunc(moves, func(move merge) bool { return move.path.node == p.node })
	if index < 0 {
		index = len(moves)
		moves = append(moves, merge{tree: page.Tree, path: p, results: slices.Clone(p.content.leaves)})
	}
	leaf := &moves[index].results[leafIndex]
	if leaf.page, err = x.storage.WritePage(page.Page); err == nil {
		x.cacheLeafIfFree(leaf.page, page.Body)
	}
	return moves, err
}

func (x *Index) installCopies(move merge) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for index, leaf := range move.path.content.leaves {
		if leaf.page != move.results[index].page {
			x.freeLeafPage(leaf.page)
		}
	}
	move.path.content.leaves = move.results
	x.refreshPath(move.tree, move.path)
}
