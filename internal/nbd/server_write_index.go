package nbd

import (
	"cmp"
	"math/rand/v2"
)

// writeIndex is an interval tree of unanswered writes: a treap in the order of their offsets.
// The nil pointer is the empty tree. Each change returns the new root.
type writeIndex struct {
	write       *unansweredWrite
	left, right *writeIndex
	// priority is random, and at least that of either child.
	priority uint32
	// maxEndOffset and minNumber cover write and both children.
	maxEndOffset, minNumber uint64
}

// writeQuery selects the writes of other connections than reader that overlap a range,
// and whose number is at most lastNumber.
type writeQuery struct {
	offset, endOffset, lastNumber uint64
	reader                        *connection
}

func compareWrites(a, b *unansweredWrite) int {
	return cmp.Or(cmp.Compare(a.offset, b.offset), cmp.Compare(a.number, b.number))
}

func (t *writeIndex) updateBounds() *writeIndex {
	t.maxEndOffset, t.minNumber = t.write.endOffset, t.write.number
	for _, child := range [...]*writeIndex{t.left, t.right} {
		if child != nil {
			t.maxEndOffset = max(t.maxEndOffset, child.maxEndOffset)
			t.minNumber = min(t.minNumber, child.minNumber)
		}
	}
	return t
}

// splitAround returns the writes that sort before write, and those after it.
func (t *writeIndex) splitAround(write *unansweredWrite) (before, after *writeIndex) {
	switch {
	case t == nil:
		return nil, nil
	case t.write == write:
		return t.left, t.right
	case compareWrites(t.write, write) < 0:
		t.right, after = t.right.splitAround(write)
		return t.updateBounds(), after
	}
	before, t.left = t.left.splitAround(write)
	return before, t.updateBounds()
}

// joinIndexes requires that every write of before sorts before those of after.
func joinIndexes(before, after *writeIndex) *writeIndex {
	switch {
	case before == nil || after == nil:
		return cmp.Or(before, after)
	case before.priority > after.priority:
		before.right = joinIndexes(before.right, after)
		return before.updateBounds()
	}
	after.left = joinIndexes(before, after.left)
	return after.updateBounds()
}

func (t *writeIndex) insertWrite(write *unansweredWrite) *writeIndex {
	before, after := t.splitAround(write)
	leaf := &writeIndex{write: write, priority: rand.Uint32()}
	return joinIndexes(joinIndexes(before, leaf.updateBounds()), after)
}

func (t *writeIndex) deleteWrite(write *unansweredWrite) *writeIndex {
	return joinIndexes(t.splitAround(write))
}

// findWrite returns a write that query selects, or nil. It tries a parent before its children, so the
// result is a random one, and a read that waits for n writes searches about log(n) times.
func (t *writeIndex) findWrite(query writeQuery) *unansweredWrite {
	if t == nil || t.maxEndOffset <= query.offset || t.minNumber > query.lastNumber {
		return nil
	}
	write := t.write
	if write.offset >= query.endOffset {
		return t.left.findWrite(query)
	}
	isEarlier := write.number <= query.lastNumber && write.connection != query.reader
	if isEarlier && query.offset < write.endOffset {
		return write
	}
	if found := t.right.findWrite(query); found != nil {
		return found
	}
	return t.left.findWrite(query)
}
