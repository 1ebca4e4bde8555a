package store

import (
	"cmp"
	"errors"
	"slices"

	"github.com/epochvol/epochvol/internal/store/codec"
	"github.com/epochvol/epochvol/internal/store/index"
	"github.com/epochvol/epochvol/internal/store/log"
	"github.com/epochvol/epochvol/internal/store/segment"
	"github.com/epochvol/epochvol/internal/store/slot"
)

// relocation is the blocks that one step copies out of victim.
type relocation struct {
	victim *segment.Segment
	// nextOffset is where the victim's next relocation starts, or 0 if this is its last.
	nextOffset   uint64
	requestBytes int
	reads        []blockRead
	buffer       []byte
	moves        []referenceMove
	// copies has the new locations of the reads. Those in slotWrites come first.
	copies     []log.BlockReference
	slotWrites []slotWrite
	// finishedTargets get no copies of a later relocation.
	finishedTargets []*segment.Segment
}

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
		c.candidates, err = s.listFramedBlocks(c.candidateBuffer[:0], c.victim, &c.summaryBuffer)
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
	for _, r := range append(s.listAppliedReplicas(), s.listDetachedHolders()...) {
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

// startRelocation reads at most stepBytes of the victim's next live blocks, and makes them the
// pending relocation once the previous one is installed.
func (s *Store) startRelocation(stepBytes, requestBytes int) error {
	c, r := &s.collection, &s.collection.relocation
	r.victim, r.nextOffset, r.requestBytes = c.victim, 0, requestBytes
	if err := s.selectLiveBlocks(stepBytes); err != nil {
		return err
	}
	if err := s.executePlan(r.planReads()); errors.Is(err, errSegmentReleased) {
		return nil
	} else if err != nil {
		return err
	}
	for index := range r.reads { // The expected checksums are in the index. See installCopies.
		r.reads[index].Checksum = codec.ComputeUncachedChecksum(getBlockData(r.buffer, r.reads[index].bufferIndex))
	}
	if err := s.runMaintenance(s.discardOverwrittenBlocks); err != nil {
		return err
	}
	if err := s.assignFreeSlots(r); err != nil {
		return err
	}
	r.finishedTargets = s.takeFinishedTargets()
	if len(c.candidates) > 0 {
		r.nextOffset = c.candidates[0].Location.GetOffset()
	} else {
		c.victim = nil
	}
	return s.runAfterCopies(func() error {
		c.relocation, s.copying.relocation = s.copying.relocation, c.relocation
		return nil
	})
}

// selectLiveBlocks sets the relocation's reads to at most stepBytes of the victim's next live blocks.
func (s *Store) selectLiveBlocks(stepBytes int) error {
	c, r := &s.collection, &s.collection.relocation
	maxCount := stepBytes/BlockSizeBytes - 1 // With its header, a step of 1 MiB fills one frame.
	minCount := maxCount - segment.BitmapGroupBlockCount + 1
	for r.reads = r.reads[:0]; len(c.candidates) > 0 && len(r.reads) < minCount; {
		if err := s.runMaintenance(func() error { return s.examineCandidates(minCount) }); err != nil {
			return err
		}
	}
	return nil
}

// planReads sizes r.buffer for r.reads.
func (r *relocation) planReads() *readPlan {
	r.buffer = segment.ExtendBuffer(r.buffer[:0], assignSparseBuffer(r.reads)*BlockSizeBytes)
	return &readPlan{reads: r.reads, buffer: r.buffer, queueBytes: r.requestBytes, isSparse: true}
}

// examineCandidates consumes whole bitmap groups of candidates, and adds the live ones to the reads.
// It stops at minCount reads, or after foldChunkBlockCount lookups.
func (s *Store) examineCandidates(minCount int) error {
	c, r := &s.collection, &s.collection.relocation
	var uncertain []log.StoredBlock
	addRead := func(block log.StoredBlock) {
		reference := log.BlockReference{Location: block.Location}
		r.reads = append(r.reads, blockRead{
			BlockIdentity: block.BlockIdentity, BlockReference: reference,
			segment: c.victim, checkpointCount: s.counters.checkpointCount.Load(),
		})
	}
	hasBitmap, deletedVolumes := c.victim.HasExactBitmap(), s.listDeletedVolumes()
	for len(c.candidates) > 0 && len(r.reads)+len(uncertain) < minCount && len(uncertain) < foldChunkBlockCount {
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
	sortReads(r.reads)
	r.reads = slices.Compact(r.reads)
	return s.limitIndexMemory()
}

type volumeKey struct {
	group  GroupID
	volume VolumeID
}

// listDeletedVolumes returns the volumes whose live blocks may belong to a deleted or a detached tree.
func (s *Store) listDeletedVolumes() map[volumeKey]bool {
	volumes := map[volumeKey]bool{}
	for _, t := range s.index.ListDeletedTrees() {
		volumes[volumeKey{t.Group, t.Volume}] = true
	}
	for key := range s.applied.detached {
		volumes[key] = true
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

// discardOverwrittenBlocks frees, instead of copying, the reads that buffered updates have overwritten.
// They had to be read, because the bitmap's sums include their checksums.
func (s *Store) discardOverwrittenBlocks() error {
	r := &s.collection.relocation
	r.moves = r.moves[:0]
	s.visitLiveReads(r, func(readIndex int, isVerified bool) {
		if !isVerified {
			return
		}
		found := s.findOnlyReference(&r.reads[readIndex])
		if found.tree != nil && found.tree.IsOverwritten(found.Block, found.Sequence) {
			r.moves = append(r.moves, referenceMove{found, index.DiscardLocation})
		}
	})
	if err := s.moveReferences(r.moves); err != nil {
		return err
	}
	err := s.limitIndexMemory()
	if r.victim.HasExactBitmap() {
		r.reads = slices.DeleteFunc(r.reads, func(read blockRead) bool { return !r.victim.LiveBlocks.IsLive(read.Location) })
	}
	return err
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
