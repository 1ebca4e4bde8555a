package store

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/epochvol/epochvol/internal/store/index"
	"github.com/epochvol/epochvol/internal/store/log"
	"github.com/epochvol/epochvol/internal/store/segment"
	"github.com/epochvol/epochvol/internal/store/slot"
)

// maxUnreadableSegmentCount bounds the space that unreadable blocks keep allocated. Above it, the
// store fails.
const maxUnreadableSegmentCount = 4

// listFramedBlocks reads the summary of source, or else those of its frames, and appends its blocks.
func (s *Store) listFramedBlocks(blocks []log.StoredBlock, source *segment.Segment, scratch *[]byte) (_ []log.StoredBlock, err error) {
	blocks, hasSummary := log.ReadSummary(blocks, source, scratch)
	reader := log.FrameReader{FrameAreaBytes: s.limits.frameAreaBytes}
	for offset := uint64(0); !hasSummary && offset < source.LengthBytes && err == nil; {
		var header log.Frame
		if header, err = reader.ReadConfirmedFrame(source.File, offset, 0); err == nil {
			blocks, err = header.AppendStoredBlocks(blocks, segment.MakeLocation(source.Number, offset))
			offset += header.GetSizeBytes()
		}
	}
	return blocks, err
}

// listCandidates sets collection.candidates to the victim's blocks.
func (s *Store) listCandidates() (err error) {
	c := &s.collection
	if c.victim.HasTable() {
		var table *slot.Table
		if table, err = slot.ReadTable(s.options.Filesystem, c.victim); err == nil {
			c.candidates = table.Blocks
		}
	} else {
		c.candidates, err = s.listFramedBlocks(c.candidateBuffer[:0], c.victim, &c.buffer)
		c.candidateBuffer = c.candidates
	}
	switch {
	case c.victim.IsReleased.Load():
		return nil
	case errors.Is(err, log.ErrInvalidFrame) || errors.Is(err, ErrUnreadable) || errors.Is(err, ErrInconsistent),
		errors.Is(err, ErrCorrupt):
		return s.runMaintenance(s.listCandidatesFromIndex)
	}
	return err
}

// listCandidatesFromIndex replaces a corrupt summary by a walk of the whole applied state.
func (s *Store) listCandidatesFromIndex() error {
	c := &s.collection
	c.candidates = nil
	addCandidate := func(identity log.BlockIdentity, address segment.Location) {
		if address.GetSegmentNumber() == c.victim.Number {
			c.candidates = append(c.candidates, log.StoredBlock{BlockIdentity: identity, Location: address})
		}
	}
	for _, r := range s.listAppliedReplicas() {
		for _, e := range r.listEntries() {
			for dataIndex, block := range e.blocks {
				addCandidate(log.BlockIdentity{Group: r.group, Volume: e.volume, Block: e.getLayout().getBlock(dataIndex), Sequence: e.sequence}, block.Location)
			}
		}
		for _, t := range r.trees {
			walk := makeLiveBlockWalk(func(version *index.Version) {
				identity := log.BlockIdentity{Group: r.group, Volume: t.Volume, Block: version.Block, Sequence: version.Sequence}
				addCandidate(identity, version.GetReference().Location)
			})
			for ; walk.Blocks.Start < walk.Blocks.End; walk.MaxLeafCount = stepLeafCount {
				if err := s.index.WalkTree(t, &walk); err != nil {
					return err
				}
			}
		}
	}
	slices.SortStableFunc(c.candidates, func(a, b log.StoredBlock) int { return cmp.Compare(a.Location, b.Location) })
	c.candidates = slices.Compact(c.candidates)
	return nil
}

// relocateCandidates copies at most stepBytes of the victim's next live blocks. The copies are not
// logged: until the next checkpoint, recovery uses the victim, which that checkpoint releases.
func (s *Store) relocateCandidates(stepBytes, requestBytes int) error {
	c := &s.collection
	isSecondCopy := len(c.misreadBlocks) > 0
	if isSecondCopy {
		c.reads, c.misreadBlocks = append(c.reads[:0], c.misreadBlocks...), nil
	} else if err := s.selectLiveBlocks(stepBytes); err != nil {
		return err
	}
	if err := s.readLiveBlocks(requestBytes, isSecondCopy); errors.Is(err, errSegmentReleased) {
		return nil
	} else if err != nil {
		return err
	}
	if err := s.runMaintenance(s.discardOverwrittenBlocks); err != nil {
		return err
	}
	extents, err := s.writeCopies(requestBytes)
	if err != nil {
		return err
	}
	return s.runMaintenance(func() error {
		if _, err := s.recordExtents(s.applied.coldSegment, extents); err != nil {
			return err
		}
		for _, extent := range extents {
			s.applied.coldSegment, extent.Segment.NeedsSync = extent.Segment, true
			extent.Segment.IsCold = true
		}
		// If the victim was released meanwhile, its locations can already name other blocks.
		if !c.victim.IsReleased.Load() {
			if err := s.installCopies(); err != nil {
				return err
			}
		}
		s.closeTargets()
		if len(c.candidates) > 0 {
			s.applied.collectedBytes = c.candidates[0].Location.GetOffset()
		} else if len(c.misreadBlocks) == 0 {
			s.finishVictim()
		}
		return nil
	})
}

// selectLiveBlocks sets collection.reads to at most stepBytes of the victim's next live blocks.
func (s *Store) selectLiveBlocks(stepBytes int) error {
	c := &s.collection
	maxCount := stepBytes/BlockSizeBytes - 1 // With its header, a step of 1 MiB fills one frame.
	minCount := maxCount - segment.BitmapGroupBlockCount + 1
	for c.reads = c.reads[:0]; len(c.candidates) > 0 && len(c.reads) < minCount; {
		if err := s.runMaintenance(func() error { return s.examineCandidates(minCount) }); err != nil {
			return err
		}
	}
	return nil
}

// readLiveBlocks performs collection.reads. The expected checksums are known only for a second
// copy, so a first one records the actual checksums for installCopies.
//
// The second copy of a corrupt block keeps its bytes, so it is still reported and can be repaired.
// An unreadable block may be intact. It stays in the victim until it is repaired or overwritten.
func (s *Store) readLiveBlocks(requestBytes int, isSecondCopy bool) error {
	c := &s.collection
	c.buffer = segment.ExtendBuffer(c.buffer[:0], assignSparseBuffer(c.reads)*BlockSizeBytes)
	plan := &readPlan{reads: c.reads, buffer: c.buffer, queueBytes: requestBytes, isSparse: true}
	if err := s.executePlan(plan); err != nil {
		return err
	}
	if !isSecondCopy {
		for index := range c.reads {
			c.reads[index].Checksum = ComputeChecksum(getBlockData(c.buffer, c.reads[index].bufferIndex))
		}
		return nil
	}
	if _, err := rereadInvalidBlocks(plan); err != nil {
		return err
	}
	c.reads = slices.DeleteFunc(c.reads, func(read blockRead) bool { return read.isUnreadable })
	if len(c.reads) < len(plan.reads) {
		return c.retainVictim()
	}
	return nil
}

// retainVictim records that the victim has an unreadable block.
func (c *collectionState) retainVictim() error {
	c.unreadableSegments = slices.DeleteFunc(c.unreadableSegments, func(listed *segment.Segment) bool {
		return listed == c.victim || listed.IsReleased.Load()
	})
	c.unreadableSegments = append(c.unreadableSegments, c.victim)
	if count := len(c.unreadableSegments); count > maxUnreadableSegmentCount {
		return fmt.Errorf("%w: segmentCount=%d segments have unreadable blocks", ErrUnreadable, count)
	}
	return nil
}

// writeCopies writes the blocks of collection.reads, and sets collection.copies. It appends those for
// which no slot is free to the cold segments, and returns the extents of those.
func (s *Store) writeCopies(requestBytes int) ([]log.Extent, error) {
	c, reads := &s.collection, s.collection.reads
	c.copies, c.runs = slices.Grow(c.copies[:0], len(reads))[:len(reads)], c.runs[:0]
	s.counters.relocatedBytes.Add(uint64(len(reads) * BlockSizeBytes))
	writtenCount, err := s.writeIntoFreeSlots(requestBytes)
	if err != nil || writtenCount == len(reads) {
		return nil, err
	}
	for start, end := writtenCount, writtenCount+1; start < len(reads); end++ {
		first, count := &reads[start], end-start
		next := first.BlockIdentity
		if next.Block += uint64(count); end == len(reads) || reads[end].BlockIdentity != next || reads[end].bufferIndex != first.bufferIndex+count {
			c.runs = append(c.runs, log.BlockRun{BlockIdentity: first.BlockIdentity, Data: c.buffer[first.bufferIndex*BlockSizeBytes:][:count*BlockSizeBytes], References: c.copies[start:end]})
			start = end
		}
	}
	return c.writer.WriteFrames(nil, c.runs, requestBytes, func() (*segment.Segment, error) { return s.pool.AllocateSegment(false, 0) })
}

// examineCandidates consumes whole bitmap groups of candidates, and adds the live ones to the reads.
// It stops at minCount reads, or after foldChunkBlockCount lookups.
func (s *Store) examineCandidates(minCount int) error {
	c := &s.collection
	var uncertain []log.StoredBlock
	addRead := func(block log.StoredBlock) {
		reference := log.BlockReference{Location: block.Location}
		c.reads = append(c.reads, blockRead{
			BlockIdentity: block.BlockIdentity, BlockReference: reference,
			segment: c.victim, checkpointCount: s.counters.checkpointCount.Load(),
		})
	}
	hasBitmap, deletedVolumes := c.victim.HasExactBitmap(), s.listDeletedVolumes()
	for len(c.candidates) > 0 && len(c.reads)+len(uncertain) < minCount && len(uncertain) < foldChunkBlockCount {
		group := c.candidates[0].Location.GetBitmapGroup()
		for ; len(c.candidates) > 0 && c.candidates[0].Location.GetBitmapGroup() == group; c.candidates = c.candidates[1:] {
			switch block := c.candidates[0]; {
			case hasBitmap && !c.victim.LiveBlocks.IsLive(block.Location):
			case hasBitmap && !deletedVolumes[volumeKey{block.Group, block.Volume}]:
				addRead(block)
			default:
				uncertain = append(uncertain, block)
			}
		}
	}
	if len(uncertain) == 0 {
		return nil
	}
	err := s.findReferences(uncertain, func(blockIndex int, found heldReference) {
		if found.Location == uncertain[blockIndex].Location {
			addRead(uncertain[blockIndex])
		}
	})
	if err != nil {
		return err
	}
	sortReads(c.reads)
	c.reads = slices.Compact(c.reads)
	return s.limitIndexMemory()
}

type volumeKey struct {
	group  GroupID
	volume VolumeID
}

// listDeletedVolumes returns the volumes whose live blocks may belong to a deleted tree.
func (s *Store) listDeletedVolumes() map[volumeKey]bool {
	volumes := map[volumeKey]bool{}
	for _, t := range s.index.ListDeletedTrees() {
		volumes[volumeKey{t.Group, t.Volume}] = true
	}
	return volumes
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

// iterateLiveReads yields the index of each of collection.reads that can be live, and whether the bitmap
// verifies it. A verified block has the checksum that was read, and one reference outside deleted trees.
func (s *Store) iterateLiveReads(yield func(readIndex int, isVerified bool) bool) {
	c, deletedVolumes := &s.collection, s.listDeletedVolumes()
	for readIndex := 0; readIndex < len(c.reads); {
		count, isGroupVerified := verifyBitmapGroup(c.victim, c.reads[readIndex:])
		for endIndex := readIndex + count; readIndex < endIndex; readIndex++ {
			read := &c.reads[readIndex]
			if isGroupVerified && !c.victim.LiveBlocks.IsLive(read.Location) {
				continue
			}
			if !yield(readIndex, isGroupVerified && !deletedVolumes[volumeKey{read.Group, read.Volume}]) {
				return
			}
		}
	}
}

// discardOverwrittenBlocks frees, instead of copying, the reads that buffered updates have overwritten.
// They had to be read, because the bitmap's sums include their checksums.
func (s *Store) discardOverwrittenBlocks() error {
	c := &s.collection
	c.moves = c.moves[:0]
	for readIndex, isVerified := range s.iterateLiveReads {
		if !isVerified {
			continue
		}
		found := s.findOnlyReference(&c.reads[readIndex])
		if found.tree != nil && found.tree.IsOverwritten(found.Block, found.Sequence) {
			c.moves = append(c.moves, referenceMove{found, index.DiscardLocation})
		}
	}
	err := s.moveReferences(c.moves)
	if c.victim.HasExactBitmap() {
		c.reads = slices.DeleteFunc(c.reads, func(read blockRead) bool { return !c.victim.LiveBlocks.IsLive(read.Location) })
	}
	return err
}

// installCopies replaces the blocks of collection.reads by collection.copies. Only the blocks that
// the bitmap does not verify need a lookup.
func (s *Store) installCopies() error {
	c := &s.collection
	var uncertainIndexes []int
	c.moves = c.moves[:0]
	for readIndex, isVerified := range s.iterateLiveReads {
		if isVerified {
			c.moves = append(c.moves, referenceMove{s.findOnlyReference(&c.reads[readIndex]), c.copies[readIndex].Location})
		} else {
			uncertainIndexes = append(uncertainIndexes, readIndex)
		}
	}
	if err := s.verifyByLookup(uncertainIndexes); err != nil {
		return err
	}
	return s.moveReferences(c.moves)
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

// verifyByLookup adds some of collection.reads to collection.moves. A block with another checksum
// than its reference is not replaced, but added to collection.misreadBlocks with the reference's.
func (s *Store) verifyByLookup(readIndexes []int) error {
	c := &s.collection
	blocks := make([]log.StoredBlock, len(readIndexes))
	for blockIndex, readIndex := range readIndexes {
		blocks[blockIndex].BlockIdentity = c.reads[readIndex].BlockIdentity
	}
	err := s.findReferences(blocks, func(blockIndex int, found heldReference) {
		readIndex := readIndexes[blockIndex]
		switch read := c.reads[readIndex]; {
		case found.Location != read.Location:
		case isCopyValid(found.BlockReference, read.Checksum):
			c.moves = append(c.moves, referenceMove{found, c.copies[readIndex].Location})
		default:
			read.Checksum = found.Checksum
			c.misreadBlocks = append(c.misreadBlocks, read)
		}
	})
	sortReads(c.misreadBlocks)
	c.misreadBlocks = slices.Compact(c.misreadBlocks)
	return err
}

func isCopyValid(stored log.BlockReference, copiedChecksum uint32) bool {
	return stored.Checksum == copiedChecksum
}
