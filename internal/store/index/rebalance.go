package index

import "slices"

func (l *sizeLimits) getFanout(c *content) int {
	if c.level == 1 {
		return l.leafCount
	}
	return l.childCount
}

// rebalanceTree splits and joins the nodes that cover block, from level 1 up.
func (x *Index) rebalanceTree(t *Tree, block uint64) error {
	p, err := x.loadPath(t, block, 1)
	for ; err == nil && p.parent != nil; p = p.parent {
		count, fanout := p.content.countChildren(), x.limits.getFanout(p.content)
		if count > fanout {
			err = x.repartitionChildren(t, p.parent, p.childIndex, 1)
		} else if count <= fanout/4 && len(p.parent.content.children) > 1 {
			err = x.repartitionChildren(t, p.parent, max(p.childIndex-1, 0), 2)
		}
	}
	if err != nil {
		return err
	}
	return x.rebalanceRoot(t, p)
}

// repartitionChildren replaces count children of parent, from start on, by the fewest nodes.
func (x *Index) repartitionChildren(t *Tree, parent *path, start, count int) error {
	replaced := parent.content.children[start : start+count]
	if err := x.loadNodes(replaced...); err != nil {
		return err
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	joined := &content{level: parent.content.level - 1}
	for _, child := range replaced {
		c := child.content.Load()
		joined.leaves = append(joined.leaves, c.leaves...)
		joined.children = append(joined.children, c.children...)
		joined.updates = append(joined.updates, c.updates...)
		joined.zeroRuns = append(joined.zeroRuns, c.zeroRuns...)
		x.releaseNode(child)
	}
	parent.content.children = slices.Replace(parent.content.children, start, start+count, x.splitContent(joined)...)
	x.refreshPath(t, parent)
	return nil
}

// splitContent divides a copy of c evenly among the fewest nodes.
func (x *Index) splitContent(c *content) []*node {
	count, fanout := c.countChildren(), x.limits.getFanout(c)
	nodes := make([]*node, (count+fanout-1)/fanout)
	for index := range nodes {
		start, end := index*count/len(nodes), (index+1)*count/len(nodes)
		bounds := Range{c.getFirstBlock(start), MaxBlockCount}
		if end < count {
			bounds.End = c.getFirstBlock(end)
		}
		part := &content{level: c.level}
		if c.level == 1 {
			part.leaves = slices.Clone(c.leaves[start:end])
		} else {
			part.children = slices.Clone(c.children[start:end])
		}
		part.updates = append(part.updates, c.selectRange(bounds).updates...)
		part.zeroRuns = appendClippedVersions(nil, c.zeroRuns, bounds)
		nodes[index] = &node{firstBlock: bounds.Start}
		nodes[index].content.Store(part)
		x.refreshNode(nodes[index])
	}
	return nodes
}

// rebalanceRoot adds levels above a root with too many children, and removes roots with one child.
func (x *Index) rebalanceRoot(t *Tree, root *path) error {
	for root.content.countChildren() > x.limits.getFanout(root.content) {
		x.mutex.Lock()
		x.replaceRoot(t, root, &content{level: root.content.level + 1, children: x.splitContent(root.content)})
		x.mutex.Unlock()
	}
	for len(root.content.children) == 1 {
		child, err := x.loadChild(root, 0)
		if err != nil {
			return err
		}
		x.pullChanges(t, child)
		x.mutex.Lock()
		x.releaseNode(child.node)
		x.replaceRoot(t, root, child.content)
		x.mutex.Unlock()
	}
	return nil
}

func (x *Index) replaceRoot(t *Tree, root *path, replacement *content) {
	x.releaseNode(&t.root)
	t.root.content.Store(replacement)
	root.content = replacement
	x.refreshPath(t, root)
}

// releaseNode frees the page and the memory of a node in memory that leaves its tree.
func (x *Index) releaseNode(n *node) {
	x.markDirty(n)
	x.chargeContent(n.content.Load(), 0, 0)
}
