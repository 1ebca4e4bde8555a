package index

import (
	"encoding/binary"
	"fmt"

	"github.com/epochvol/epochvol/internal/store/codec"
	"github.com/epochvol/epochvol/internal/store/log"
	"github.com/epochvol/epochvol/internal/store/segment"
)

// These are upper bounds. An update usually takes 12 to 16 bytes, and a leaf's reference 36.
const (
	maxEncodedUpdateBytes = 28
	maxEncodedLeafBytes   = 52
	maxEncodedChildBytes  = 100
	maxEncodedCountBytes  = 16
)

// The flags of an encoded summary are above its urgency.
const (
	flagIsStale = 4 << iota
	flagHasPendingZeroRun
)

// The flags of an encoded tree. A tree of format version 1 lacks flagHasSummary.
const (
	flagNeedsSweep = 1 << iota
	flagHasSummary
)

func (c *content) getMaxPageBytes() int {
	childrenBytes := len(c.leaves)*maxEncodedLeafBytes + len(c.children)*maxEncodedChildBytes
	return PageHeaderBytes + maxEncodedCountBytes + childrenBytes + int(c.countUpdates())*maxEncodedUpdateBytes
}

// appendNode encodes the integer number of children, and for each child:
//
//	level 1: firstBlock reference maxSequence digest versionCount dataCount shadowedCount visibleCount
//	above:   firstBlock reference summary
//
// The updates follow as in appendUpdates, and then the zeroed runs as in appendVersions.
func appendNode(output []byte, c *content) []byte {
	output = codec.AppendIntegers(output, uint64(c.countChildren()))
	for _, leaf := range c.leaves {
		output = appendReference(codec.AppendIntegers(output, leaf.firstBlock), leaf.page)
		output = codec.AppendIntegers(output, uint64(leaf.maxSequence), leaf.digest, uint64(leaf.versionCount),
			uint64(leaf.dataCount), uint64(leaf.shadowedCount), uint64(leaf.visibleCount))
	}
	for _, child := range c.children {
		output = appendReference(codec.AppendIntegers(output, child.firstBlock), child.page)
		output = appendSummary(output, child.summary)
	}
	return appendVersions(appendUpdates(output, c.updates), c.zeroRuns)
}

func decodeNode(page Page) (c *content, err error) {
	if page.Kind <= maxLevel {
		return decodeLegacyNode(page)
	}
	if page.Kind <= kindNode || page.Kind > kindNode+maxLevel {
		return nil, fmt.Errorf("%w: index page has kind=%d", codec.ErrInconsistent, page.Kind)
	}
	c = &content{level: page.getLevel()}
	d := &codec.Decoder{Data: page.Body}
	count := d.ReadCount(10)
	d.RequireCondition(count > 0, "child count")
	if c.level == 1 {
		c.leaves = make([]leafReference, count)
	} else {
		c.children = make([]*node, count)
	}
	for index := range c.leaves {
		c.leaves[index] = leafReference{
			d.ReadInteger(), readReference(d), log.Sequence(d.ReadInteger()), d.ReadInteger(),
			uint16(d.ReadInteger()), uint16(d.ReadInteger()), uint16(d.ReadInteger()), uint16(d.ReadInteger()),
		}
	}
	for index := range c.children {
		c.children[index] = &node{firstBlock: d.ReadInteger(), page: readReference(d), summary: readSummary(d)}
		d.RequireCondition(!c.children[index].isDirty(), "child page")
	}
	if c.updates = readUpdates(d); d.Err != nil {
		return nil, d.Err
	}
	c.zeroRuns, err = decodeVersions(nil, d.Data, allBlocks)
	return c, err
}

// appendReference encodes the integers location, length and checksum.
func appendReference(output []byte, page PageReference) []byte {
	return codec.AppendIntegers(output, uint64(page.Location), uint64(page.Length), uint64(page.Checksum))
}

func readReference(d *codec.Decoder) PageReference {
	return PageReference{segment.Location(d.ReadInteger()), uint32(d.ReadInteger()), uint32(d.ReadInteger())}
}

// appendSummary encodes as integers the fields of Counts, MaxSequence, and the urgency plus the flags.
func appendSummary(output []byte, s Summary) []byte {
	flags := uint64(s.urgency) | codec.ConvertToInteger(s.IsStale)*flagIsStale
	flags |= codec.ConvertToInteger(s.HasPendingZeroRun) * flagHasPendingZeroRun
	return codec.AppendIntegers(output, s.DataCount, s.ShadowedCount, s.VisibleCount, s.Digest,
		s.UpdateCount, s.PendingBlockCount, s.LeafCount, uint64(s.MaxSequence), flags)
}

func readSummary(d *codec.Decoder) Summary {
	counts := Counts{
		d.ReadInteger(), d.ReadInteger(), d.ReadInteger(), d.ReadInteger(),
		d.ReadInteger(), d.ReadInteger(), d.ReadInteger(),
	}
	maxSequence, flags := log.Sequence(d.ReadInteger()), d.ReadInteger()
	d.RequireCondition(urgency(flags%flagIsStale) <= urgencyOverfull, "urgency")
	return Summary{
		Counts: counts, MaxSequence: maxSequence, urgency: urgency(flags % flagIsStale),
		IsStale: flags&flagIsStale != 0, HasPendingZeroRun: flags&flagHasPendingZeroRun != 0,
	}
}

// appendUpdates encodes their number, and then each update relative to the one before it:
//
//	write:      2*blockDifference   sequenceDifference slotDifference checksum(4)
//	relocation: 2*blockDifference+1 sequenceDifference slotDifference oldSlot
func appendUpdates(output []byte, updates []update) []byte {
	output = codec.AppendIntegers(output, uint64(len(updates)))
	var previous update
	for _, next := range updates {
		blockDifference := next.getBlock() - previous.getBlock()
		output = binary.AppendUvarint(output, 2*blockDifference+codec.ConvertToInteger(next.isRelocation()))
		output = binary.AppendVarint(output, int64(next.sequence-previous.sequence))
		output = binary.AppendVarint(output, int64(next.getSlot()-previous.getSlot()))
		if next.isRelocation() {
			output = binary.AppendUvarint(output, next.getOperand())
		} else {
			output = codec.ByteOrder.AppendUint32(output, uint32(next.getOperand()))
		}
		previous = next
	}
	return output
}

func readUpdates(d *codec.Decoder) []update {
	updates := make([]update, d.ReadCount(4))
	var block, sequence, slot uint64
	for index := range updates {
		first := d.ReadInteger()
		block += first / 2
		sequence += decodeDifference(d.ReadInteger())
		slot += decodeDifference(d.ReadInteger())
		d.RequireCondition(block < MaxBlockCount && isValidSlot(slot), "update")
		if first%2 == 0 {
			updates[index] = makeUpdate(block, log.Sequence(sequence), slot, uint64(d.ReadChecksum()))
			continue
		}
		oldSlot := d.ReadInteger()
		d.RequireCondition(isValidSlot(oldSlot), "relocation")
		updates[index] = makeRelocation(block, log.Sequence(sequence), slot, oldSlot)
	}
	return updates
}

// AppendTree encodes the integers group, volume, flags and sweepBlock, and the root's reference and
// summary. It must follow WriteDirtyNodes.
func AppendTree(output []byte, t *Tree) []byte {
	flags := flagHasSummary | codec.ConvertToInteger(t.needsSweep)*flagNeedsSweep
	output = codec.AppendIntegers(output, uint64(t.Group), uint64(t.Volume), flags, t.sweepBlock)
	return appendSummary(appendReference(output, t.root.page), t.root.summary)
}

// ReadTree decodes a tree for AddTree. A tree of format version 1 can come with zeroed runs, which
// the caller must pass to InsertZeroRun.
func ReadTree(d *codec.Decoder) (t *Tree, zeroRuns []Version) {
	t = &Tree{Group: log.GroupID(d.ReadInteger()), Volume: log.VolumeID(d.ReadInteger())}
	flags := d.ReadInteger()
	t.needsSweep, t.sweepBlock = flags&flagNeedsSweep != 0, d.ReadInteger()
	t.root.page = readReference(d)
	d.RequireCondition(!t.root.isDirty() && t.sweepBlock <= MaxBlockCount, "tree")
	if flags&flagHasSummary != 0 {
		t.root.summary = readSummary(d)
		return t, nil
	}
	t.root.summary = makeLegacySummary(d.ReadInteger(), d.ReadInteger(), d.ReadInteger())
	return t, readLegacyZeroRuns(d)
}
