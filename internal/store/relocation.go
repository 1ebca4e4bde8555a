package store

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
)

// maxUnreadableSegmentCount bounds the space that unreadable blocks keep allocated. Above it, the
// store fails.
const maxUnreadableSegmentCount = 4

// listCandidates reads the victim's summary, or else the summaries of its frames.
func (s *Store) listCandidates() (err error) {
	c := &s.collection
	var hasSummary bool
	c.candidates, hasSummary = s.readSummary(c.candidateBuffer[:0], c.victim)
	reader := frameReader{frameAreaBytes: s.limits.frameAreaBytes}
	for offset := uint64(0); !hasSummary && offset < c.victim.lengthBytes && err == nil; {
		var header frame
		if header, err = reader.readConfirmedFrame(c.victim.segmentFile, offset, 0); err == nil {
			c.candidates, err = header.appendStoredBlocks(c.candidates, makeLocation(c.victim.number, offset))
			offset += header.getSizeBytes()
		}
	}
	c.candidateBuffer = c.candidates
	switch {
	case c.victim.isReleased.Load():
		return nil
	case errors.Is(err, errInvalidFrame) || errors.Is(err, ErrUnreadable) || errors.Is(err, ErrInconsistent):
		return s.runMaintenance(s.listCandidatesFromIndex)
	}
	return err
}

// listCandidatesFromIndex replaces a corrupt summary by a walk of the whole applied state.
func (s *Store) listCandidatesFromIndex() error {
	c := &s.collection
	c.candidates = nil
	addCandidate := func(identity blockIdentity, address location) {
		if address.getSegmentNumber() == c.victim.number {
			c.candidates = append(c.candidates, storedBlock{identity, address})
		}
	}
	for _, r := range s.listAppliedReplicas() {
		for _, e := range r.listEntries() {
			for dataIndex, block := range e.blocks {
				addCandidate(blockIdentity{r.group, e.volume, e.getLayout().getBlock(dataIndex), e.sequence}, block.location)
			}
		}
		for _, t := range r.trees {
			walk := leafWalk{blocks: allBlocks, maxLeafCount: math.MaxInt, visitLeaf: func(versions []indexVersion, bounds blockRange) uint64 {
				for _, version := range versions {
					if version.hasData() {
						addCandidate(blockIdentity{r.group, t.volume, version.block, version.sequence}, location(version.address))
					}
				}
				return bounds.end
			}}
			if err := s.walkTree(t, &walk); err != nil {
				return err
			}
		}
	}
	slices.SortStableFunc(c.candidates, func(a, b storedBlock) int { return cmp.Compare(a.location, b.location) })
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
			s.applied.coldSegment, extent.segment.needsSync = extent.segment, true
		}
		// If the victim was released meanwhile, its locations can already name other blocks.
		for start := 0; start < len(c.reads) && !c.victim.isReleased.Load(); start += foldChunkBlockCount {
			end := min(start+foldChunkBlockCount, len(c.reads))
			if err := s.installCopies(c.reads[start:end], c.copies[start:end]); err != nil {
				return err
			}
		}
		if len(c.candidates) > 0 {
			s.applied.collectedBytes = c.candidates[0].location.getOffset()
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
	c.buffer = extendBuffer(c.buffer[:0], assignSparseBuffer(c.reads)*BlockSizeBytes)
	plan := &readPlan{reads: c.reads, buffer: c.buffer, queueBytes: requestBytes, isSparse: true}
	if err := s.executePlan(plan); err != nil {
		return err
	}
	if !isSecondCopy {
		for index := range c.reads {
			c.reads[index].checksum = ComputeChecksum(getBlockData(c.buffer, c.reads[index].bufferIndex))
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
	c.unreadableSegments = slices.DeleteFunc(c.unreadableSegments, func(listed *segment) bool {
		return listed == c.victim || listed.isReleased.Load()
	})
	c.unreadableSegments = append(c.unreadableSegments, c.victim)
	if count := len(c.unreadableSegments); count > maxUnreadableSegmentCount {
		return fmt.Errorf("%w: segmentCount=%d segments have unreadable blocks", ErrUnreadable, count)
	}
	return nil
}

// writeCopies appends the blocks of collection.reads to the cold segments, and sets collection.copies.
func (s *Store) writeCopies(requestBytes int) ([]segmentExtent, error) {
	c, reads := &s.collection, s.collection.reads
	if len(reads) == 0 {
		return nil, nil
	}
	c.copies, c.runs = slices.Grow(c.copies[:0], len(reads))[:len(reads)], c.runs[:0]
	for start, end := 0, 1; start < len(reads); end++ {
		first, count := &reads[start], end-start
		next := first.blockIdentity
		if next.block += uint64(count); end == len(reads) || reads[end].blockIdentity != next || reads[end].bufferIndex != first.bufferIndex+count {
			c.runs = append(c.runs, blockRun{first.blockIdentity, c.buffer[first.bufferIndex*BlockSizeBytes:][:count*BlockSizeBytes], c.copies[start:end]})
			start = end
		}
	}
	s.counters.relocatedBytes.Add(uint64(len(reads) * BlockSizeBytes))
	return s.writeFrames(&c.writer, nil, c.runs, requestBytes, func() (*segment, error) { return s.pool.allocateSegment(false, 0) })
}

func (s *Store) prefetchStoredBlocks(candidates []storedBlock) error {
	keys := s.applied.prefetchKeys[:0]
	for _, candidate := range candidates {
		if r := s.applied.replicas[candidate.group]; r != nil {
			keys = append(keys, prefetchKey{replica: r, volume: candidate.volume, block: candidate.block})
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
		if c.victim.canBeLive(c.candidates[0].location) {
			selected = append(selected, c.candidates[0])
		}
	}
	// A bitmap makes the lookups unnecessary, except that it includes the blocks of deleted trees.
	needsLookup := c.victim.liveBlocks == nil || len(s.applied.queuedTrees) > 0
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
		c.reads = append(c.reads, blockRead{blockIdentity: candidate.blockIdentity, blockReference: blockReference{location: candidate.location}, segment: c.victim})
	}
	return s.limitIndexMemory()
}

func (s *Store) isBlockLive(candidate storedBlock) (bool, error) {
	r := s.applied.replicas[candidate.group]
	if r == nil {
		return false, nil
	}
	version, err := s.findVersion(r.findTree(candidate.volume), candidate.block, candidate.sequence)
	isLive := version != nil && version.address == uint64(candidate.location)
	if !isLive {
		r.visitEntryBlocks(candidate.blockIdentity, func(reference *blockReference) { isLive = isLive || reference.location == candidate.location })
	}
	return isLive, err
}

// installCopies takes at most foldChunkBlockCount blocks. An original with another checksum than
// the index is not replaced, but added to collection.misreadBlocks with that of the index.
func (s *Store) installCopies(originals []blockRead, copies []blockReference) error {
	var blocks [foldChunkBlockCount]storedBlock
	for index := range originals {
		blocks[index].blockIdentity = originals[index].blockIdentity
	}
	err := s.prefetchStoredBlocks(blocks[:len(originals)])
	s.indexMutex.Lock()
	for index := 0; index < len(originals) && err == nil; index++ {
		original, copiedChecksum := originals[index], originals[index].checksum
		isReplaceable := func(stored blockReference) bool {
			if stored.location != original.location {
				return false
			}
			original.checksum = stored.checksum
			return stored.checksum == copiedChecksum
		}
		err = s.relocateBlock(original.blockIdentity, copies[index].location, isReplaceable)
		if original.checksum != copiedChecksum {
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
func (r *replica) visitEntryBlocks(identity blockIdentity, visit func(*blockReference)) {
	visitEntries := func(entries []*entry) {
		if index, exists := searchEntries(entries, identity.sequence); exists && entries[index].volume == identity.volume {
			if dataIndex, hasData := entries[index].getLayout().findDataIndex(identity.block); hasData {
				visit(&entries[index].blocks[dataIndex])
			}
		}
	}
	if identity.sequence > r.horizon {
		visitEntries(r.tail)
	}
	for _, archive := range r.archives {
		visitEntries(archive.entries)
	}
}

// relocateBlock points the references to a version that satisfy isMatch at destination.
// The caller holds indexMutex for writing.
func (s *Store) relocateBlock(identity blockIdentity, destination location, isMatch func(blockReference) bool) error {
	r := s.applied.replicas[identity.group]
	if r == nil {
		return nil
	}
	replaceLocation := func(old location) location {
		s.addLiveBytes(destination, BlockSizeBytes)
		s.addLiveBytes(old, -BlockSizeBytes)
		return destination
	}
	r.visitEntryBlocks(identity, func(reference *blockReference) {
		if isMatch(*reference) {
			reference.location = replaceLocation(reference.location)
		}
	})
	t := r.findTree(identity.volume)
	if t == nil {
		return nil
	}
	path, _, err := s.loadPath(t, identity.block, 0)
	if err != nil {
		return err
	}
	versions := path[len(path)-1].content.versions
	version := findVersionInLeaf(versions[searchVersions(versions, identity.block):], identity.block, identity.sequence)
	if version != nil && version.hasData() && isMatch(version.getReference()) {
		version.address = uint64(replaceLocation(location(version.address)))
		for _, step := range path {
			s.markDirty(step.node)
		}
	}
	return nil
}
