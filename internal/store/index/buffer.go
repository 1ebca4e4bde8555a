package index

import (
	"slices"
	"sort"

	"github.com/epochvol/epochvol/internal/store/log"
)

const (
	slotBits       = 41
	operandLowBits = 64 - slotBits
	blockShift     = 64 - blockBits
	relocationFlag = 1 << (blockShift - 1)
)

// update is a buffered version with data, or a relocation, in 24 bytes. Its operand is the checksum
// of the data, or the slot that the relocated version had before.
//
// The old location of a relocated version is already free, so nothing may use or discard the version
// without the relocation. Every read and every merge therefore includes the buffers of all ancestors.
type update struct {
	// key has the block, relocationFlag and the operand's high bits.
	key      uint64
	sequence log.Sequence
	// value has the slot and the operand's low bits.
	value uint64
}

func makeUpdate(block uint64, sequence log.Sequence, slot, operand uint64) update {
	value := slot<<operandLowBits | operand%(1<<operandLowBits)
	return update{block<<blockShift | operand>>operandLowBits, sequence, value}
}

func makeWrite(version *Version) update {
	slot := convertToSlot(version.address)
	return makeUpdate(version.Block, version.Sequence, slot, uint64(version.checksum))
}

func makeRelocation(block uint64, sequence log.Sequence, slot, oldSlot uint64) update {
	relocation := makeUpdate(block, sequence, slot, oldSlot)
	relocation.key |= relocationFlag
	return relocation
}

func (u update) getBlock() uint64   { return u.key >> blockShift }
func (u update) isRelocation() bool { return u.key&relocationFlag != 0 }
func (u update) getSlot() uint64    { return u.value >> operandLowBits }

func (u update) getOperand() uint64 {
	return u.key%relocationFlag<<operandLowBits | u.value%(1<<operandLowBits)
}

// searchUpdates returns the index of the first update at or after block.
func searchUpdates(updates []update, block uint64) int {
	return sort.Search(len(updates), func(index int) bool { return updates[index].getBlock() >= block })
}

// getFirstGroup returns the updates of the first block of updates, which is not empty.
func getFirstGroup(updates []update) []update {
	count := 1
	for count < len(updates) && updates[count].getBlock() == updates[0].getBlock() {
		count++
	}
	return updates[:count]
}

// mergeUpdates adds newer to older, whose array it reuses.
func mergeUpdates(older, newer []update) []update {
	olderCount := len(older)
	merged := slices.Grow(older, len(newer))[:olderCount+len(newer)]
	for newerCount := len(newer); newerCount > 0; {
		if olderCount > 0 && merged[olderCount-1].getBlock() > newer[newerCount-1].getBlock() {
			olderCount--
			merged[olderCount+newerCount] = merged[olderCount]
		} else {
			newerCount--
			merged[olderCount+newerCount] = newer[newerCount]
		}
	}
	return merged
}

// buffer holds the changes of a subtree that have not reached its children.
type buffer struct {
	// updates is sorted by block. The updates of one block are in the order in which they apply.
	updates []update
	// zeroRuns is a list of versions without data. Sequences alone order them against the updates.
	zeroRuns []Version
}

func (b *buffer) countUpdates() uint64 { return uint64(len(b.updates) + len(b.zeroRuns)) }

// selectRange shares the arrays of b. The first and the last zeroed extent can exceed bounds.
func (b *buffer) selectRange(bounds Range) buffer {
	updates := b.updates[searchUpdates(b.updates, bounds.Start):]
	start, end := findOverlap(b.zeroRuns, bounds)
	if len(updates) == 0 || updates[0].getBlock() >= bounds.End { // A read's blocks rarely have updates.
		return buffer{nil, b.zeroRuns[start:end]}
	}
	return buffer{updates[:searchUpdates(updates, bounds.End)], b.zeroRuns[start:end]}
}

// getChangedRange returns the least range with all changes of b.
func (b *buffer) getChangedRange() Range {
	changed := Range{MaxBlockCount, 0}
	if count := len(b.updates); count > 0 {
		changed = Range{b.updates[0].getBlock(), b.updates[count-1].getBlock() + 1}
	}
	if count := len(b.zeroRuns); count > 0 {
		changed = Range{min(changed.Start, b.zeroRuns[0].Block), max(changed.End, b.zeroRuns[count-1].GetEnd())}
	}
	return changed
}

// summarizeRange describes the changes within bounds.
func (b *buffer) summarizeRange(bounds Range) Summary {
	selected := b.selectRange(bounds)
	summary := summarizeUpdates(selected.updates)
	for index := range selected.zeroRuns {
		run := selected.zeroRuns[index].clipVersion(bounds)
		summary.MaxSequence = max(summary.MaxSequence, run.Sequence)
		summary.PendingBlockCount += run.GetEnd() - run.Block
		summary.UpdateCount++
		summary.HasPendingZeroRun = true
	}
	return summary
}

func summarizeUpdates(updates []update) (summary Summary) {
	for _, buffered := range updates {
		summary.MaxSequence = max(summary.MaxSequence, buffered.sequence)
		if !buffered.isRelocation() {
			summary.DataCount++
		}
	}
	summary.UpdateCount, summary.PendingBlockCount = uint64(len(updates)), summary.DataCount
	return summary
}

// replaceUpdates replaces b.updates[start:end]. It keeps at most a quarter of the array unused.
func (b *buffer) replaceUpdates(start, end int, added []update) {
	count := len(b.updates) - (end - start) + len(added)
	if count <= cap(b.updates) && count >= cap(b.updates)*3/4 {
		b.updates = slices.Replace(b.updates, start, end, added...)
		return
	}
	resized := slices.Grow([]update(nil), count+count/32) // Its capacity is the whole allocation.
	resized = append(resized, b.updates[:start]...)
	b.updates = append(append(resized, added...), b.updates[end:]...)
}

func (b *buffer) removeRange(bounds Range) {
	b.replaceUpdates(searchUpdates(b.updates, bounds.Start), searchUpdates(b.updates, bounds.End), nil)
	if start, end := findOverlap(b.zeroRuns, bounds); start < end {
		before := appendClippedVersions(nil, b.zeroRuns, Range{0, bounds.Start})
		b.zeroRuns = appendClippedVersions(before, b.zeroRuns, Range{bounds.End, MaxBlockCount})
	}
}

func appendClippedVersions(output, versions []Version, bounds Range) []Version {
	for index, end := findOverlap(versions, bounds); index < end; index++ {
		output = append(output, versions[index].clipVersion(bounds))
	}
	return output
}
