package index

import (
	"slices"

	"github.com/epochvol/epochvol/internal/store/log"
	"github.com/epochvol/epochvol/internal/store/segment"
)

// Retention tells a tree which versions to keep besides each block's newest.
type Retention interface {
	// GetPins returns the sorted sequences whose state is kept.
	GetPins() []log.Sequence
	// GetDroppedThrough returns the sequence through which a sweep discards all versions, or 0.
	GetDroppedThrough() log.Sequence
	// FinishSweep is called when the sweep of a tree has ended.
	FinishSweep()
}

// Tree is the index of one volume.
type Tree struct {
	Group  log.GroupID
	Volume log.VolumeID
	root   node
	// retention is nil if the tree is deleted.
	retention Retention
	// needsSweep means that leaves from sweepBlock on can hold versions that are no longer retained.
	sweepBlock uint64
	needsSweep bool
	// sweepEndBlock ends the sweep early, unless it is 0. It is not stored.
	sweepEndBlock uint64
	partialPin    partialPin
	// isDue and isOverfull mean that the tree is in that queue of the Index.
	isDue, isOverfull bool
}

// GetSummary describes the whole tree.
func (t *Tree) GetSummary() Summary { return t.root.summary }

// IsSweeping reports whether the work of StartSweep is unfinished.
func (t *Tree) IsSweeping() bool { return t.needsSweep }

// IsDeleted reports whether the tree is being freed, or has been.
func (t *Tree) IsDeleted() bool { return t.retention == nil }

func (t *Tree) getPins() []log.Sequence {
	if t.IsDeleted() {
		return nil
	}
	return t.retention.GetPins()
}

// CreateTree adds an empty tree.
func (x *Index) CreateTree(group log.GroupID, volume log.VolumeID, retention Retention) *Tree {
	t := &Tree{Group: group, Volume: volume}
	t.root.content.Store(&content{level: 1, leaves: make([]leafReference, 1)})
	x.refreshNode(&t.root)
	x.AddTree(t, retention)
	return t
}

// AddTree adds the result of ReadTree. retention is nil for a deleted tree.
func (x *Index) AddTree(t *Tree, retention Retention) {
	t.retention = retention
	x.trees = append(x.trees, t)
	x.total.replaceCounts(Counts{}, t.root.summary.Counts)
	if t.IsDeleted() {
		x.DeleteTree(t)
	}
	x.queueTree(t)
}

// SetRetention gives a tree that is not deleted another Retention. The caller holds the mutex.
func (*Index) SetRetention(t *Tree, retention Retention) { t.retention = retention }

// DeleteTree leaves a tree that no reader can reach any more to FreeDeletedTrees.
func (x *Index) DeleteTree(t *Tree) {
	t.retention, t.needsSweep = nil, false
	x.deletedTrees = append(x.deletedTrees, t)
}

// ListDeletedTrees returns the trees that are not yet freed. The caller must not modify the slice.
func (x *Index) ListDeletedTrees() []*Tree { return x.deletedTrees }

// ListTrees includes the deleted trees that are not yet freed.
func (x *Index) ListTrees() []*Tree { return slices.Clone(x.trees) }

// StartSweep makes RunStep discard the versions that the tree's Retention no longer keeps.
func (x *Index) StartSweep(t *Tree) {
	t.needsSweep, t.sweepBlock, t.sweepEndBlock = true, 0, 0
	x.queueTree(t)
}

func (x *Index) queueTree(t *Tree) {
	hasWork := t.needsSweep || t.root.summary.urgency >= urgencyDue
	if hasWork && !t.isDue && !t.IsDeleted() {
		t.isDue = true
		x.dueTrees = append(x.dueTrees, t)
	}
	if t.root.summary.urgency == urgencyOverfull && !t.isOverfull {
		t.isOverfull = true
		x.overfullTrees = append(x.overfullTrees, t)
	}
}

// LoadRoots reads the roots of trees in parallel. They stay in memory until EvictNodes.
func (x *Index) LoadRoots(trees ...*Tree) error {
	var roots []*node
	for _, t := range trees {
		if t.root.getContent() == nil && !slices.Contains(roots, &t.root) {
			roots = append(roots, &t.root)
		}
	}
	return x.loadNodes(roots...)
}

// DiscardLocation makes RelocateBlocks remove a version for which IsOverwritten is true.
const DiscardLocation segment.Location = 0

// IsOverwritten reports whether the buffers in memory prove that a version is no longer retained.
func (t *Tree) IsOverwritten(block uint64, sequence log.Sequence) bool {
	nextPin := FindNextPin(t.getPins(), sequence)
	isOverwriting := func(newer log.Sequence) bool { return newer > sequence && newer <= nextPin }
	for c := t.root.content.Load(); c != nil; c = c.children[c.findChildIndex(block)].content.Load() {
		changes := c.selectRange(Range{block, block + 1})
		for _, buffered := range changes.updates {
			if !buffered.isRelocation() && isOverwriting(buffered.sequence) {
				return true
			}
		}
		for _, run := range changes.zeroRuns {
			if isOverwriting(run.Sequence) {
				return true
			}
		}
		if c.level == 1 {
			break
		}
	}
	return false
}

// The three changes below do no I/O. The caller has called LoadRoots, and holds the mutex.

// InsertBlocks adds a version of the consecutive blocks from firstBlock on. If the tree already has
// one of these versions, a later merge frees the new reference.
func (x *Index) InsertBlocks(t *Tree, firstBlock uint64, sequence log.Sequence, references []log.BlockReference) {
	added := x.scratch.added[:0]
	for index, reference := range references {
		version := MakeVersion(firstBlock+uint64(index), sequence, reference)
		added = append(added, makeWrite(&version))
	}
	x.scratch.added = added
	if len(added) > 0 {
		x.insertUpdates(t, added)
	}
}

// InsertZeroRun adds the result of MakeZeroRun, in a time that does not depend on its length.
func (x *Index) InsertZeroRun(t *Tree, run Version) {
	root := t.root.getContent()
	x.editor.resetEditor(t.getPins())
	root.zeroRuns = x.editor.insertZeroRun(root.zeroRuns, run)
	x.refreshPath(t, &path{node: &t.root})
}

// Relocation moves a version, which the tree must have at Source.Location.
type Relocation struct {
	Source      log.StoredBlock
	Destination segment.Location
}

// RelocateBlocks changes the locations of versions. The tree no longer refers to the old locations
// afterwards, and does not call FreeBlock for them. It discards no other version, so the caller can
// determine several relocations in advance.
func (x *Index) RelocateBlocks(t *Tree, relocations []Relocation) {
	added := x.scratch.added[:0]
	for index, relocation := range relocations {
		source := relocation.Source
		slot, oldSlot := convertToSlot(uint64(relocation.Destination)), convertToSlot(uint64(source.Location))
		added = append(added, makeRelocation(source.Block, source.Sequence, slot, oldSlot))
		if index+1 == len(relocations) || relocations[index+1].Source.Block != source.Block+1 {
			x.insertUpdates(t, added)
			added = added[:0]
		}
	}
	x.scratch.added = added
}

// insertUpdates adds sorted updates to the root. It changes the summary by the difference.
func (x *Index) insertUpdates(t *Tree, added []update) {
	root := t.root.getContent()
	start := searchUpdates(root.updates, added[0].getBlock())
	end := start
	for end < len(root.updates) && root.updates[end].getBlock() <= added[len(added)-1].getBlock() {
		end++
	}
	merged := mergeUpdates(append(x.scratch.changes.updates[:0], root.updates[start:end]...), added)
	x.scratch.changes.updates = merged
	merged = x.compactUpdates(t, merged, !added[0].isRelocation())
	removed, inserted := summarizeUpdates(root.updates[start:end]), summarizeUpdates(merged)
	root.replaceUpdates(start, end, merged)
	if !t.root.isDirty() {
		x.refreshPath(t, &path{node: &t.root})
		return
	}
	root.pendingBlockCount += inserted.PendingBlockCount - removed.PendingBlockCount
	t.root.summary.replaceCounts(removed.Counts, inserted.Counts)
	t.root.summary.MaxSequence = max(t.root.summary.MaxSequence, inserted.MaxSequence)
	x.total.replaceCounts(removed.Counts, inserted.Counts)
	x.finishChange(&t.root, root)
	x.queueTree(t)
}

// compactUpdates is editor.compactUpdates, and frees the discarded blocks.
func (x *Index) compactUpdates(t *Tree, updates []update, discardsVersions bool) []update {
	x.editor.resetEditor(t.getPins())
	updates = x.editor.compactUpdates(updates, discardsVersions)
	x.freeDiscardedBlocks()
	return updates
}

func (x *Index) freeDiscardedBlocks() {
	for index := range x.editor.discarded {
		x.storage.FreeBlock(x.editor.discarded[index].GetReference())
	}
}
