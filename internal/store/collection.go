package store

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/epochvol/epochvol/internal/vfs"
)

const (
	// relocationBlockCount is how many live blocks one step copies. With their header they fill one frame.
	relocationBlockCount = 255
	// maxPacedDeficit is the number of segments by which collection may be behind and still be paced.
	maxPacedDeficit = 2
	// idleCreditBytes is how much an idle store copies for each poll.
	idleCreditBytes   = 4 << 20
	minSpareFileCount = 2
)

// collectionState is guarded by Store.collectionMutex.
type collectionState struct {
	victim *segment
	// candidates is the blocks of a victim with frames that are not yet examined.
	candidates, candidateBuffer []storedBlock
	// copyRatio is the victim's live bytes for each byte of its garbage.
	copyRatio float64
	// creditBytes is how much more to copy before the next poll. It grows with counters.logBytes.
	creditBytes      float64
	creditedLogBytes uint64
	// pageOffset is where the examination of a victim with pages continues.
	pageOffset uint64
	// writer appends to the cold segments, apart from the log, whose blocks are mostly short-lived.
	writer frameWriter
	buffer []byte
	reads  []blockRead
}

// RunGarbageCollectionStep copies live blocks out of a segment with much garbage, and creates or
// removes spare segment files. Call it about every 20 ms, and again at once while it returns true.
func (s *Store) RunGarbageCollectionStep() (hasMoreWork bool, err error) {
	s.collectionMutex.Lock()
	defer s.collectionMutex.Unlock()
	if err := s.getFailure(); err != nil {
		return false, err
	}
	hasMoreWork, err = s.adjustSpareFiles()
	if err == nil && (s.collection.victim != nil || s.space.collectionDeficit.Load() > 0) {
		var hasCollected bool
		hasCollected, err = s.collectGarbage()
		hasMoreWork = hasCollected && !s.isCollectionAhead() || hasMoreWork
	}
	if err != nil {
		return false, s.failStore(fmt.Errorf("collect garbage: %w", err))
	}
	return hasMoreWork, nil
}

// isCollectionAhead spreads the copying over the polls, a little faster than the log uses space.
func (s *Store) isCollectionAhead() bool {
	c, logBytes := &s.collection, s.counters.logBytes.Load()
	earnedBytes := 1.25 * c.copyRatio * float64(min(logBytes-c.creditedLogBytes, s.options.SegmentBytes/4))
	c.creditBytes, c.creditedLogBytes = min(max(c.creditBytes+earnedBytes, 0), float64(s.options.SegmentBytes/2)), logBytes
	if c.creditBytes > 0 || len(c.candidates) == 0 || s.space.isCollectionUrgent.Load() || s.isShortOfSegments() {
		return false
	}
	if s.space.isIdle.Load() {
		c.creditBytes = idleCreditBytes
		return true
	}
	return s.space.collectionDeficit.Load() <= maxPacedDeficit
}

// adjustSpareFiles prepares the log's next file, or removes one that will not be needed soon.
func (s *Store) adjustSpareFiles() (hasMoreWork bool, err error) {
	maxSpareCount := int64(minSpareFileCount)
	if !s.space.isIdle.Load() {
		maxSpareCount += int64(2 * s.options.CheckpointIntervalBytes / s.options.SegmentBytes)
	}
	switch spareCount := s.pool.spareCount.Load(); {
	case spareCount > maxSpareCount || spareCount > 0 && s.pool.fileCount.Load() > s.limits.segmentCount:
		return true, s.pool.removeSpareFile()
	case spareCount < minSpareFileCount && s.space.isLogSegmentHalfFull.Load():
		// Zero-filling halves the latency of small commits, and would halve the throughput of large ones.
		return false, s.pool.createSpareFile(s.space.hasSmallCommits.Load())
	}
	return false, nil
}

func (s *Store) collectGarbage() (hasMoreWork bool, err error) {
	c := &s.collection
	isNewVictim, canProceed := false, false
	err = s.runMaintenance(func() error {
		if c.victim != nil && (c.victim.isEmpty() || c.victim.isReleased.Load()) {
			c.victim = nil
		}
		isDue := s.countCollectionDeficit() > 0
		if c.victim == nil && isDue {
			c.victim, c.candidates, c.pageOffset = s.selectVictim(), nil, 0
			isNewVictim = true
		}
		canProceed = c.victim != nil && s.pool.freeCount.Load() > s.countCheckpointSegments(0)
		if hasMoreWork = canProceed; s.isCheckpointDue(!canProceed) {
			hasMoreWork = true
			if err := s.writeCheckpoint(); err != nil {
				return err
			}
		}
		if isNewVictim && !canProceed {
			c.victim = nil
		} else if isNewVictim {
			c.copyRatio = float64(c.victim.liveBytes) / float64(s.options.SegmentBytes-c.victim.liveBytes)
		}
		s.space.isExhausted.Store(isDue && !hasMoreWork && len(s.applied.queuedTrees) == 0)
		return nil
	})
	switch {
	case err != nil || !canProceed:
		return hasMoreWork, err
	case c.victim.holdsPages:
		err = s.collectPages()
	case isNewVictim:
		err = s.listCandidates()
	default:
		err = s.relocateCandidates()
	}
	return true, err
}

// selectVictim returns the segment that frees the most space for each byte copied, weighted by
// its age: garbage in an old segment grows slowly, so waiting gains little.
func (s *Store) selectVictim() (victim *segment) {
	if s.applied.victimCount > 2*s.limits.segmentCount {
		return nil // Only the garbage that collection itself creates is left.
	}
	segmentBytes, bestScore := s.options.SegmentBytes, 0.0
	for candidate := range s.pool.iterateSegments {
		maxLiveBytes := segmentBytes - s.limits.minGainBytes
		if candidate.holdsPages {
			maxLiveBytes = segmentBytes / 2
		}
		if candidate.sealNumber == 0 || candidate.isCollected || candidate.liveBytes == 0 || candidate.liveBytes > maxLiveBytes {
			continue
		}
		age := float64(s.applied.lastSealNumber - candidate.sealNumber + 1)
		if s.options.usesGreedySelection {
			age = 1
		}
		if score := float64(segmentBytes-candidate.liveBytes) / float64(candidate.liveBytes) * math.Sqrt(age); score > bestScore {
			victim, bestScore = candidate, score
		}
	}
	return victim
}

// finishVictim needs maintenanceMutex. What is still live in the victim belongs to deleted trees
// or to the manifest, and is freed without being copied.
func (s *Store) finishVictim() {
	s.collection.victim.isCollected = true
	s.collection.victim, s.collection.candidates = nil, nil
	s.applied.victimCount++
}

// listCandidates reads the victim's summary, or else the summaries of its frames.
func (s *Store) listCandidates() (err error) {
	c := &s.collection
	var hasSummary bool
	c.candidates, hasSummary = s.readSummary(c.candidateBuffer[:0], c.victim)
	reader := frameReader{frameAreaBytes: s.limits.frameAreaBytes}
	for offset := uint64(0); !hasSummary && offset < c.victim.lengthBytes && err == nil; {
		var header frame
		if header, err = reader.readFrame(c.victim.segmentFile, offset, 0); err == nil {
			c.candidates, err = header.appendStoredBlocks(c.candidates, makeLocation(c.victim.number, offset))
			offset += header.getSizeBytes()
		}
	}
	c.candidateBuffer = c.candidates
	switch {
	case c.victim.isReleased.Load():
		c.victim = nil
		return nil
	case errors.Is(err, errInvalidFrame) || errors.Is(err, ErrCorrupt):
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

// relocateCandidates copies the next live blocks of the victim. The copies are not logged: until
// the next checkpoint, recovery uses the victim, which that checkpoint releases.
func (s *Store) relocateCandidates() error {
	c := &s.collection
	for c.reads = c.reads[:0]; len(c.candidates) > 0 && len(c.reads) < relocationBlockCount*3/4; {
		if err := s.runMaintenance(s.examineCandidates); err != nil {
			return err
		}
	}
	reads, requestBytes := c.reads, backgroundRequestBytes
	if s.space.isCollectionUrgent.Load() { // Throughput now matters more than the latency of commits.
		requestBytes = maxWriteBytes
	}
	// A corrupt block is copied as it is, and an unreadable one as zeros. Its checksum stays in the
	// index, so it is still reported, and can still be repaired.
	c.buffer = extendBuffer(c.buffer[:0], len(reads)*BlockSizeBytes)
	if err := s.fetchPlan(&readPlan{reads, c.buffer, requestBytes}); errors.Is(err, errSegmentReleased) {
		return nil
	} else if err != nil {
		return err
	}
	copies, runs := make([]blockReference, len(reads)), make([]blockRun, 0, len(reads))
	for start, end := 0, 1; start < len(reads); end++ {
		next := reads[start].blockIdentity
		if next.block += uint64(end - start); end == len(reads) || reads[end].blockIdentity != next {
			runs = append(runs, blockRun{reads[start].blockIdentity, c.buffer[start*BlockSizeBytes : end*BlockSizeBytes], copies[start:end]})
			start = end
		}
	}
	var extents []segmentExtent
	if len(runs) > 0 {
		var err error
		if extents, err = s.writeFrames(&c.writer, nil, runs, requestBytes, func() (*segment, error) { return s.pool.allocateSegment(false, 0) }); err != nil {
			return err
		}
		s.counters.relocatedBytes.Add(uint64(len(c.buffer)))
		c.creditBytes -= float64(len(c.buffer))
	}
	return s.runMaintenance(func() error {
		if _, err := s.recordExtents(s.applied.coldSegment, extents); err != nil {
			return err
		}
		for _, extent := range extents {
			s.applied.coldSegment, extent.segment.needsSync = extent.segment, true
		}
		// If the victim was released meanwhile, its locations can already name other blocks.
		if !c.victim.isReleased.Load() {
			if err := s.installCopies(reads, copies); err != nil {
				return err
			}
		}
		if len(c.candidates) == 0 {
			s.finishVictim()
		}
		return s.limitIndexMemory()
	})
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

// examineCandidates consumes the next candidates, and adds the live ones to the reads.
func (s *Store) examineCandidates() error {
	c := &s.collection
	selected := c.candidates[:0]
	for ; len(c.candidates) > 0 && len(c.reads)+len(selected) < relocationBlockCount; c.candidates = c.candidates[1:] {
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
		c.reads = append(c.reads, blockRead{
			blockIdentity: candidate.blockIdentity, blockReference: blockReference{location: candidate.location},
			segment: c.victim, bufferIndex: len(c.reads),
		})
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

func (s *Store) installCopies(originals []blockRead, copies []blockReference) error {
	blocks := make([]storedBlock, len(originals))
	for index, original := range originals {
		blocks[index].blockIdentity = original.blockIdentity
	}
	if err := s.prefetchStoredBlocks(blocks); err != nil {
		return err
	}
	s.indexMutex.Lock()
	defer s.indexMutex.Unlock()
	for index, original := range originals {
		isOriginal := func(stored blockReference) bool { return stored.location == original.location }
		if err := s.relocateBlock(original.blockIdentity, copies[index].location, isOriginal); err != nil {
			return err
		}
	}
	return nil
}

// collectPages marks the live pages in the next part of the victim dirty, so that the next
// checkpoint writes them elsewhere.
func (s *Store) collectPages() error {
	c := &s.collection
	windowStart := c.pageOffset - c.pageOffset%BlockSizeBytes
	windowEnd := min(windowStart+backgroundRequestBytes, c.victim.lengthBytes)
	window := vfs.AllocateBuffer(int(min(windowEnd+maxPageBytes, c.victim.lengthBytes) - windowStart))
	readErr := c.victim.ReadRange(window, int64(windowStart))
	return s.runMaintenance(func() error {
		if c.victim.isReleased.Load() {
			return nil
		}
		if readErr != nil {
			return classifyReadError(readErr)
		}
		for c.pageOffset < windowEnd {
			// An invalid page is padding or is corrupt. If it is live, reading it reports that.
			header, body, isValid := decodePage(window[c.pageOffset-windowStart:])
			if !isValid {
				c.pageOffset += pageAlignmentBytes
				continue
			}
			if err := s.markPageDirty(header, makeLocation(c.victim.number, c.pageOffset)); err != nil {
				return err
			}
			c.pageOffset += roundUp(uint64(pageHeaderBytes+len(body)), pageAlignmentBytes)
		}
		if c.pageOffset >= c.victim.lengthBytes {
			s.finishVictim()
		}
		return s.limitIndexMemory()
	})
}

// markPageDirty does nothing unless the page at address is live.
func (s *Store) markPageDirty(header pageHeader, address location) error {
	t := s.applied.replicas[header.group].findTree(header.volume)
	if t == nil || header.level > maxTreeLevel {
		return nil
	}
	// The parent says whether the page is live, so a dead page costs no read of its successor.
	path, _, err := s.loadPath(t, header.firstBlock, header.level+1)
	if err != nil {
		return err
	}
	last := path[len(path)-1]
	target := last.node
	if last.content.level > header.level {
		target = last.content.children[last.content.findChildIndex(header.firstBlock)]
	}
	if target.page.location != address {
		return nil
	}
	if _, err := s.loadNode(target, true); err != nil {
		return err
	}
	s.indexMutex.Lock()
	defer s.indexMutex.Unlock()
	for _, step := range path {
		s.markDirty(step.node)
	}
	s.markDirty(target)
	return nil
}
