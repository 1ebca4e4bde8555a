package index

import (
	"github.com/epochvol/epochvol/internal/store/codec"
	"github.com/epochvol/epochvol/internal/store/log"
)

// urgency says how soon a node must pass its buffer down.
type urgency uint8

const (
	urgencyNone urgency = iota
	// urgencyDue leaves the node to RunStep.
	urgencyDue
	// urgencyOverfull means that the node may not fit in a page.
	urgencyOverfull
)

// Counts is the part of a Summary that adds up, modulo 2^64.
type Counts struct {
	// DataCount counts the versions with data, in leaves and in buffers.
	DataCount uint64
	// ShadowedCount counts the versions in leaves that are not a block's newest there.
	ShadowedCount uint64
	// Digest adds HashBlock of the VisibleCount blocks whose newest version in a leaf has data.
	VisibleCount, Digest uint64
	// UpdateCount counts the buffered updates. PendingBlockCount counts the blocks that they write or
	// zero, and so bounds the garbage that merging them can find.
	UpdateCount, PendingBlockCount uint64
	LeafCount                      uint64
}

// Summary describes a subtree, so that a walk can skip it without reading it.
type Summary struct {
	Counts
	// MaxSequence is an upper bound.
	MaxSequence log.Sequence
	// IsStale means that pages of format version 1 or from before a cut remain. Digest and
	// VisibleCount are then invalid, and LeafCount is an estimate.
	IsStale bool
	// HasPendingZeroRun means that a buffered update can remove data.
	HasPendingZeroRun bool
	urgency           urgency
}

// replaceCounts subtracts removed and adds added.
func (c *Counts) replaceCounts(removed, added Counts) {
	c.DataCount += added.DataCount - removed.DataCount
	c.ShadowedCount += added.ShadowedCount - removed.ShadowedCount
	c.VisibleCount += added.VisibleCount - removed.VisibleCount
	c.Digest += added.Digest - removed.Digest
	c.UpdateCount += added.UpdateCount - removed.UpdateCount
	c.PendingBlockCount += added.PendingBlockCount - removed.PendingBlockCount
	c.LeafCount += added.LeafCount - removed.LeafCount
}

func (s *Summary) addSummary(other Summary) {
	s.replaceCounts(Counts{}, other.Counts)
	s.MaxSequence = max(s.MaxSequence, other.MaxSequence)
	s.IsStale = s.IsStale || other.IsStale
	s.HasPendingZeroRun = s.HasPendingZeroRun || other.HasPendingZeroRun
	s.urgency = max(s.urgency, other.urgency)
}

// leafReference is what a node of level 1 keeps in memory for one leaf.
type leafReference struct {
	firstBlock uint64
	// page is the zero value if the leaf is empty.
	page        PageReference
	maxSequence log.Sequence
	digest      uint64
	// versionCount is 0 for a stale page.
	versionCount, dataCount, shadowedCount, visibleCount uint16
}

func (l *leafReference) hasPage() bool { return l.page.Location != 0 }

func (l *leafReference) isStale() bool { return l.hasPage() && l.versionCount == 0 }

func (l *leafReference) getSummary() Summary {
	return Summary{MaxSequence: l.maxSequence, IsStale: l.isStale(), Counts: Counts{
		DataCount: uint64(l.dataCount), ShadowedCount: uint64(l.shadowedCount),
		VisibleCount: uint64(l.visibleCount), Digest: l.digest, LeafCount: 1,
	}}
}

// summarizeLeaf returns a reference without firstBlock and page.
func summarizeLeaf(volume log.VolumeID, versions []Version) leafReference {
	leaf := leafReference{versionCount: uint16(len(versions))}
	previousBlock := uint64(MaxBlockCount)
	for index := range versions {
		version := &versions[index]
		leaf.maxSequence = max(leaf.maxSequence, version.Sequence)
		leaf.dataCount += uint16(codec.ConvertToInteger(version.HasData()))
		if version.Block == previousBlock {
			leaf.shadowedCount++
		} else if version.HasData() {
			leaf.visibleCount++
			leaf.digest += HashBlock(volume, version.Block, version.Sequence, version.checksum)
		}
		previousBlock = version.Block
	}
	return leaf
}
