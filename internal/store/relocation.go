package store

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/epochvol/epochvol/internal/store/log"
	"github.com/epochvol/epochvol/internal/store/segment"
)

// maxUnreadableSegmentCount bounds the space that unreadable blocks keep allocated. Above it, the
// store fails.
const maxUnreadableSegmentCount = 4

// listCandidates reads the victim's summary, or else the summaries of its frames.
func (s *Store) listCandidates() (err error) {
	c := &s.collection
	var hasSummary bool
	c.candidates, hasSummary = log.ReadSummary(c.candidateBuffer[:0], c.victim, &c.buffer)
	reader := log.FrameReader{FrameAreaBytes: s.limits.frameAreaBytes}
	for offset := uint64(0); !hasSummary && offset < c.victim.LengthBytes && err == nil; {
		var header log.Frame
		if header, err = reader.ReadConfirmedFrame(c.victim.File, offset, 0); err == nil {
			c.candidates, err = header.AppendStoredBlocks(c.candidates, segment.MakeLocation(c.victim.Number, offset))
			offset += header.GetSizeBytes()
		}
	}
	c.candidateBuffer = c.candidates
	switch {
	case c.victim.IsReleased.Load():
		return nil
	case errors.Is(err, log.ErrInvalidFrame) || errors.Is(err, ErrUnreadable) || errors.Is(err, ErrInconsistent):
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
			walk := leafWalk{blocks: allBlocks, maxLeafCount: math.MaxInt, visitLeaf: func(versions []indexVersion, bounds blockRange) uint64 {
				for _, version := range versions {
					if version.hasData() {
						addCandidate(log.BlockIdentity{Group: r.group, Volume: t.volume, Block: version.block, Sequence: version.sequence}, segment.Location(version.address))
					}
				}
				return bounds.end
			}}
			if err := s.walkTree(t, &walk); err != nil {
				return err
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
		}
		// If the victim was released meanwhile, its locations can already name other blocks.
		for start := 0; start < len(c.reads) && !c.victim.IsReleased.Load(); start += foldChunkBlockCount {
			end := min(start+foldChunkBlockCount, len(c.reads))
			if err := s.installCopies(c.reads[start:end], c.copies[start:end]); err != nil {
				return err
			}
		}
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
	for c.reads = c.reads[:0]; len(c.candidates) > 0 && len(c.reads) < maxCount*3/4; {
		count := min(maxCount-len(c.reads), foldChunkBlockCount)
		if err := s.runMaintenance(func() error { return s.examineCandidates(count) }); err != nil {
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

// writeCopies appends the blocks of collection.reads to the cold segments, and sets collection.copies.
func (s *Store) writeCopies(requestBytes int) ([]log.Extent, error) {
	c, reads := &s.collection, s.collection.reads
	if len(reads) == 0 {
		return nil, nil
	}
	c.copies, c.runs = slices.Grow(c.copies[:0], len(reads))[:len(reads)], c.runs[:0]
	for start, end := 0, 1; start < len(reads); end++ {
		first, count := &reads[start], end-start
		next := first.BlockIdentity
		if next.Block += uint64(count); end == len(reads) || reads[end].BlockIdentity != next || reads[end].bufferIndex != first.bufferIndex+count {
			c.runs = append(c.runs, log.BlockRun{BlockIdentity: first.BlockIdentity, Data: c.buffer[first.bufferIndex*BlockSizeBytes:][:count*BlockSizeBytes], References: c.copies[start:end]})
			start = end
		}
	}
	s.counters.relocatedBytes.Add(uint64(len(reads) * BlockSizeBytes))
	return c.writer.WriteFrames(nil, c.runs, requestBytes, func() (*segment.Segment, error) { return s.pool.AllocateSegment(false, 0) })
}

func (s *Store) prefetchStoredBlocks(candidates []log.StoredBlock) error {
	keys := s.applied.prefetchKeys[:0]
	for _, candidate := range candidates {
		if r := s.applied.replicas[candidate.Group]; r != nil {
			keys = append(keys, prefetchKey{replica: r, volume: candidate.Volume, block: candidate.Block})
		}
	}
	s.applied.prefetchKeys = keys
	return s.prefetchLeaves(keys)
}

// examineCandidates consumes the next candidates, and adds at most maxCount live ones to the reads.
func (s *Store) examineCandidates(maxCount int) error {
	c := &s.collection
	selected := c.candidates[:0]
	for ; len(c.candidates) > 0 && len(selected) < maxCount; c.candidates = c.candidates[1:] {
		if c.victim.CanBeLive(c.candidates[0].Location) {
			selected = append(selected, c.candidates[0])
		}
	}
	// A bitmap makes the lookups unnecessary, except that it includes the blocks of deleted trees.
	needsLookup := c.victim.LiveBlocks == nil || len(s.applied.queuedTrees) > 0
	if needsLookup {
		if err := s.prefetchStoredBlocks(selected); err != nil {
			return err
		}
	}
	for _, candidate := range selected {
		if needsLookup {
			if isLive, err := s.isBlockLive(candidate); err != nil {
				return err
			} else if !isLive {
				continue
			}
		}
		c.reads = append(c.reads, blockRead{BlockIdentity: candidate.BlockIdentity, BlockReference: log.BlockReference{Location: candidate.Location}, segment: c.victim})
	}
	return s.limitIndexMemory()
}

func (s *Store) isBlockLive(candidate log.StoredBlock) (bool, error) {
	r := s.applied.replicas[candidate.Group]
	if r == nil {
		return false, nil
	}
	version, err := s.findVersion(r.findTree(candidate.Volume), candidate.Block, candidate.Sequence)
	isLive := version != nil && version.address == uint64(candidate.Location)
	if !isLive {
		r.visitEntryBlocks(candidate.BlockIdentity, func(reference *log.BlockReference) { isLive = isLive || reference.Location == candidate.Location })
	}
	return isLive, err
}

// installCopies takes at most foldChunkBlockCount blocks. An original with another checksum than
// the index is not replaced, but added to collection.misreadBlocks with that of the index.
func (s *Store) installCopies(originals []blockRead, copies []log.BlockReference) error {
	var blocks [foldChunkBlockCount]log.StoredBlock
	for index := range originals {
		blocks[index].BlockIdentity = originals[index].BlockIdentity
	}
	err := s.prefetchStoredBlocks(blocks[:len(originals)])
	s.indexMutex.Lock()
	for index := 0; index < len(originals) && err == nil; index++ {
		original, copiedChecksum := originals[index], originals[index].Checksum
		isReplaceable := func(stored log.BlockReference) bool {
			if stored.Location != original.Location {
				return false
			}
			original.Checksum = stored.Checksum
			return stored.Checksum == copiedChecksum
		}
		err = s.relocateBlock(original.BlockIdentity, copies[index].Location, isReplaceable)
		if original.Checksum != copiedChecksum {
			s.collection.misreadBlocks = append(s.collection.misreadBlocks, original)
		}
	}
	s.indexMutex.Unlock()
	if err != nil {
		return err
	}
	return s.limitIndexMemory()
}

// visitEntryBlocks calls visit with each reference to a version in the applied tail and archives.
func (r *replica) visitEntryBlocks(identity log.BlockIdentity, visit func(*log.BlockReference)) {
	visitEntries := func(entries []*entry) {
		if index, exists := searchEntries(entries, identity.Sequence); exists && entries[index].volume == identity.Volume {
			if dataIndex, hasData := entries[index].getLayout().findDataIndex(identity.Block); hasData {
				visit(&entries[index].blocks[dataIndex])
			}
		}
	}
	if identity.Sequence > r.horizon {
		visitEntries(r.tail)
	}
	for _, archive := range r.archives {
		visitEntries(archive.entries)
	}
}

// relocateBlock points the references to a version that satisfy isMatch at destination.
// The caller holds indexMutex for writing.
func (s *Store) relocateBlock(identity log.BlockIdentity, destination segment.Location, isMatch func(log.BlockReference) bool) error {
	r := s.applied.replicas[identity.Group]
	if r == nil {
		return nil
	}
	replaceLocation := func(old segment.Location) segment.Location {
		s.addLiveBytes(destination, BlockSizeBytes)
		s.addLiveBytes(old, -BlockSizeBytes)
		return destination
	}
	r.visitEntryBlocks(identity, func(reference *log.BlockReference) {
		if isMatch(*reference) {
			reference.Location = replaceLocation(reference.Location)
		}
	})
	t := r.findTree(identity.Volume)
	if t == nil {
		return nil
	}
	path, _, err := s.loadPath(t, identity.Block, 0)
	if err != nil {
		return err
	}
	versions := path[len(path)-1].content.versions
	version := findVersionInLeaf(versions[searchVersions(versions, identity.Block):], identity.Block, identity.Sequence)
	if version != nil && version.hasData() && isMatch(version.getReference()) {
		version.address = uint64(replaceLocation(segment.Location(version.address)))
		for _, step := range path {
			s.markDirty(step.node)
		}
	}
	return nil
}
