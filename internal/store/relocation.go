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
	// isRetry means that an earlier relocation has reported the progress of these blocks.
	isRetry bool
	// reads is sorted by location. copiedReads omits those that seemed to be overwritten.
	reads, copiedReads []blockRead
	buffer             []byte
	// copies has the new locations of copiedReads. Those in slotWrites come first.
	copies     []log.BlockReference
	slotWrites []slotWrite
	// extents are those of the other copies, in cold segments.
	extents []log.Extent
	// finishedTargets get no copies of a later relocation.
	finishedTargets []*segment.Segment
}

// listFramedBlocks reads the summary of source, or else those of its frames, and returns its blocks.
func (s *Store) listFramedBlocks(source *segment.Segment) (_ []log.StoredBlock, err error) {
	blocks, hasSummary := log.ReadSummary(make([]log.StoredBlock, 0, source.LengthBytes/BlockSizeBytes), source, new([]byte))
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

// blockList is the result of readBlockList.
type blockList struct {
	blocks []log.StoredBlock
	err    error
}

// readBlockList needs no lock. It returns no block for a segment of pages.
func (s *Store) readBlockList(victim *segment.Segment) (list blockList) {
	switch {
	case victim.HoldsPages:
	case victim.HasTable():
		var table *slot.Table
		if table, list.err = slot.ReadTable(s.options.Filesystem, victim); list.err == nil {
			list.blocks = table.Blocks
		}
	default:
		list.blocks, list.err = s.listFramedBlocks(victim)
	}
	return list
}

// listCandidates sets collection.candidates to the victim's blocks.
func (s *Store) listCandidates() error {
	c := &s.collection
	list := c.blocks.getValue()
	c.blocks, c.candidates = nil, list.blocks
	err := list.err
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
// pending relocation once the previous one is written.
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
	s.selectCopiedReads(r)
	if err := s.assignFreeSlots(r); err != nil {
		return err
	}
	r.finishedTargets = s.takeFinishedTargets()
	if len(c.candidates) > 0 {
		r.nextOffset = c.candidates[0].Location.GetOffset()
	} else {
		c.victim = nil
	}
	s.copyMutex.Lock()
	defer s.copyMutex.Unlock()
	if err := s.writePendingCopies(); err != nil {
		return err
	}
	c.relocation, s.copying.relocation = s.copying.relocation, c.relocation
	return nil
}

// selectLiveBlocks sets the relocation's reads to at most stepBytes of the victim's next live blocks.
func (s *Store) selectLiveBlocks(stepBytes int) error {
	c, r := &s.collection, &s.collection.relocation
	maxCount := stepBytes/BlockSizeBytes - 1 // With its header, a step of 1 MiB fills one frame.
	minCount := maxCount - segment.BitmapGroupBlockCount + 1
	for r.reads = make([]blockRead, 0, min(maxCount, len(c.candidates))); len(c.candidates) > 0 && len(r.reads) < minCount; {
		if err := s.examineCandidates(minCount); err != nil {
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
	hasBitmap := c.liveBlocks != nil
	for len(c.candidates) > 0 && len(r.reads)+len(uncertain) < minCount && len(uncertain) < foldChunkBlockCount {
		group := c.candidates[0].Location.GetBitmapGroup()
		for ; len(c.candidates) > 0 && c.candidates[0].Location.GetBitmapGroup() == group; c.candidates = c.candidates[1:] {
			switch block := c.candidates[0]; {
			case hasBitmap && !c.liveBlocks.IsLive(block.Location):
			case hasBitmap && !c.deletedVolumes[volumeKey{block.Group, block.Volume}]:
				addRead(block)
			default:
				uncertain = append(uncertain, block)
			}
		}
	}
	if len(uncertain) == 0 {
		return nil
	}
	return s.runMaintenance(func() error {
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
	})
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

// selectCopiedReads omits the reads that buffered updates have overwritten, which installCopies frees
// instead. They had to be read, because the bitmap's sums include their checksums.
func (s *Store) selectCopiedReads(r *relocation) {
	r.copiedReads = make([]blockRead, 0, len(r.reads))
	for chunk := range slices.Chunk(r.reads, foldChunkBlockCount) {
		s.indexMutex.RLock()
		for _, read := range chunk {
			t := s.applied.replicas[read.Group].findTree(read.Volume)
			if s.collection.liveBlocks == nil || t == nil || !t.IsOverwritten(read.Block, read.Sequence) {
				r.copiedReads = append(r.copiedReads, read)
			}
		}
		s.indexMutex.RUnlock()
	}
}
