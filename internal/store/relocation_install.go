package store

import (
	"slices"

	"github.com/epochvol/epochvol/internal/store/index"
	"github.com/epochvol/epochvol/internal/store/log"
	"github.com/epochvol/epochvol/internal/store/segment"
)

// This file is the third stage of a step of garbage collection. Its functions need maintenanceMutex.

// installRelocation adds all that writeCopies wrote to the applied state.
func (s *Store) installRelocation(r *relocation) error {
	if _, err := s.recordExtents(s.applied.coldSegment, r.extents); err != nil {
		return err
	}
	for _, extent := range r.extents {
		s.applied.coldSegment, extent.Segment.NeedsSync = extent.Segment, true
		extent.Segment.IsCold = true
	}
	for _, written := range r.slotWrites {
		written.target.Table, written.target.NeedsSync = written.table, true
	}
	// If the victim was released meanwhile, its locations can already name other blocks.
	if !r.victim.IsReleased.Load() {
		if err := s.installCopies(r); err != nil {
			return err
		}
	}
	s.closeTargets(r.finishedTargets)
	switch {
	case r.isRetry:
	case r.nextOffset > 0:
		s.applied.victim, s.applied.collectedBytes = r.victim, r.nextOffset
	default:
		s.finishVictim()
	}
	return nil
}

// installation is the outcome for each live block of a relocation.
type installation struct {
	reads []blockRead
	// destinations has the copy of each read at its bufferIndex, or index.DiscardLocation.
	destinations []segment.Location
	moves        []referenceMove
	// retriedReads have no valid copy. Their checksums are those of their references.
	retriedReads []blockRead
}

// listDestinations returns installation.destinations.
func (r *relocation) listDestinations() []segment.Location {
	if len(r.reads) == 0 {
		return nil
	}
	destinations := slices.Repeat([]segment.Location{index.DiscardLocation}, r.reads[len(r.reads)-1].bufferIndex+1)
	for copyIndex := range r.copiedReads {
		destinations[r.copiedReads[copyIndex].bufferIndex] = r.copies[copyIndex].Location
	}
	return destinations
}

// installCopies replaces the blocks of r.reads by their copies, and frees the overwritten ones. Only the
// blocks that the bitmap does not verify need a lookup.
func (s *Store) installCopies(r *relocation) error {
	i := installation{reads: r.reads, destinations: r.listDestinations(), moves: make([]referenceMove, 0, len(r.reads))}
	var uncertainIndexes []int
	s.visitLiveReads(r, func(readIndex int, isVerified bool) {
		if !isVerified {
			uncertainIndexes = append(uncertainIndexes, readIndex)
			return
		}
		found, destination := s.findOnlyReference(&r.reads[readIndex]), i.destinations[r.reads[readIndex].bufferIndex]
		if destination != index.DiscardLocation || isOverwritten(found) {
			i.moves = append(i.moves, referenceMove{found, destination})
		} else {
			i.retriedReads = append(i.retriedReads, r.reads[readIndex])
		}
	})
	if err := s.verifyByLookup(&i, uncertainIndexes); err != nil {
		return err
	}
	if sortReads(i.retriedReads); len(i.retriedReads) > 0 {
		s.queue.retries.pushItem(&relocation{
			victim: r.victim, requestBytes: r.requestBytes, isRetry: true, reads: slices.Compact(i.retriedReads),
		})
	}
	return s.moveReferences(i.moves)
}

func isOverwritten(found heldReference) bool {
	return found.tree != nil && found.tree.IsOverwritten(found.Block, found.Sequence)
}

// verifyByLookup adds each reference to one of these reads to i.moves or to i.retriedReads.
func (s *Store) verifyByLookup(i *installation, readIndexes []int) error {
	blocks := make([]log.StoredBlock, len(readIndexes))
	for blockIndex, readIndex := range readIndexes {
		blocks[blockIndex].BlockIdentity = i.reads[readIndex].BlockIdentity
	}
	return s.findReferences(blocks, func(blockIndex int, found heldReference) {
		readIndex := readIndexes[blockIndex]
		switch read, destination := i.reads[readIndex], i.destinations[i.reads[readIndex].bufferIndex]; {
		case found.Location != read.Location:
		case destination != index.DiscardLocation && isCopyValid(found.BlockReference, read.Checksum):
			i.moves = append(i.moves, referenceMove{found, destination})
		default:
			read.Checksum = found.Checksum
			i.retriedReads = append(i.retriedReads, read)
		}
	})
}

func isCopyValid(stored log.BlockReference, copiedChecksum uint32) bool {
	return stored.Checksum == copiedChecksum
}

// verifyBitmapGroup returns the number of reads in the bitmap group of the first one. isVerified means
// that they include all live blocks of that group, with the checksums that their references have.
func verifyBitmapGroup(victim *segment.Segment, reads []blockRead) (count int, isVerified bool) {
	hasBitmap, first, sum := victim.HasExactBitmap(), reads[0].Location, uint32(0)
	for ; count < len(reads) && reads[count].Location.GetBitmapGroup() == first.GetBitmapGroup(); count++ {
		if read := &reads[count]; hasBitmap && victim.LiveBlocks.IsLive(read.Location) {
			sum += segment.HashChecksum(read.Location, read.Checksum)
		}
	}
	return count, hasBitmap && sum == victim.LiveBlocks.GetSum(first)
}

// visitLiveReads calls visit with the index of each of r.reads that can be live, and whether the bitmap
// verifies it. A verified block has the checksum that was read, and one reference outside deleted trees.
func (s *Store) visitLiveReads(r *relocation, visit func(readIndex int, isVerified bool)) {
	deletedVolumes := s.listDeletedVolumes()
	for readIndex := 0; readIndex < len(r.reads); {
		count, isGroupVerified := verifyBitmapGroup(r.victim, r.reads[readIndex:])
		for endIndex := readIndex + count; readIndex < endIndex; readIndex++ {
			read := &r.reads[readIndex]
			if !isGroupVerified || r.victim.LiveBlocks.IsLive(read.Location) {
				visit(readIndex, isGroupVerified && !deletedVolumes[volumeKey{read.Group, read.Volume}])
			}
		}
	}
}

// findOnlyReference takes a block that has exactly one reference, which is not in a deleted tree.
func (s *Store) findOnlyReference(read *blockRead) heldReference {
	t := s.applied.replicas[read.Group].findTree(read.Volume)
	reference := heldReference{BlockIdentity: read.BlockIdentity, BlockReference: read.BlockReference, tree: t}
	s.findEntryReferences(read.BlockIdentity, func(found heldReference) {
		if found.Location == read.Location {
			reference = found
		}
	})
	return reference
}
