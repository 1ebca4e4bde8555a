package store

import (
	"errors"
	"fmt"
	"slices"

	"github.com/epochvol/epochvol/internal/store/log"
	"github.com/epochvol/epochvol/internal/store/segment"
)

// logState is guarded by Store.commitMutex.
type logState struct {
	writer log.Writer
	// version is that of the durable superblock, and frameCopies follows from it.
	version     uint32
	frameCopies frameCopyLayout
	// hasSynced means that this process has synced the log up to the cursor.
	hasSynced bool
	// hasFrameCopySlots means that allocateFrameCopies has found space.
	hasFrameCopySlots bool
	payload           []byte
	runs              []log.BlockRun
	// cachedEntries is the committed records that keep their data in memory, oldest first.
	cachedEntries []*entry
	cachedBytes   uint64
}

// commitBatch is one durable commit that is not yet applied.
type commitBatch struct {
	mutations    []mutation
	payloadBytes uint64
	extents      []log.Extent
	// end is the cursor after the commit.
	end log.Cursor
}

// CommitMutations makes every earlier mutation durable, and returns the position of the last durable one.
func (s *Store) CommitMutations() (Position, error) {
	s.lockLog()
	defer s.commitMutex.Unlock()
	if err := s.commitPendingMutations(); err != nil {
		return 0, err
	}
	return Position(s.durablePosition.Load()), nil
}

func (s *Store) commitPendingMutations() error {
	if err := s.getFailure(); err != nil {
		return err
	}
	mutations := s.takePendingMutations()
	// A backlog becomes several commits, so that the space of what one overwrites can serve the next.
	for len(mutations) > 0 {
		count := 0
		for sizeBytes := uint64(0); count < len(mutations) && sizeBytes < s.limits.commitBytes; count++ {
			sizeBytes += mutations[count].getSizeBytes()
		}
		committed := mutations[:count]
		if count < len(mutations) {
			committed = slices.Clip(committed) // Each commit's part of the array is recycled by itself.
		}
		if err := s.writeCommit(committed); err != nil {
			return err
		}
		mutations = mutations[count:]
	}
	return s.upgradeFormatIfDue()
}

func (s *Store) takePendingMutations() []mutation {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.replacePendingMutations()
}

// replacePendingMutations is takePendingMutations for the holder of s.mutex.
func (s *Store) replacePendingMutations() []mutation {
	mutations := s.pendingMutations
	if len(mutations) > 0 {
		s.pendingMutations = s.takeMutationArray()
	}
	return mutations
}

// encodeMutations fills s.log.payload and s.log.runs, and returns their size.
func (s *Store) encodeMutations(mutations []mutation) uint64 {
	state := &s.log
	state.payload, state.runs = state.payload[:0], state.runs[:0]
	for index := range mutations {
		m := &mutations[index]
		for e := range m.iterateEntries {
			state.runs = appendBlockRuns(state.runs, m.group, e)
		}
		state.payload = appendMutation(state.payload, m)
	}
	sizeBytes := uint64(len(state.payload))
	for _, run := range state.runs {
		sizeBytes += uint64(len(run.Data))
	}
	return sizeBytes
}

func (s *Store) writeCommit(mutations []mutation) error {
	state, sizeBytes := &s.log, s.encodeMutations(mutations)
	start := state.writer.Cursor
	extents, err := state.writer.WriteFrames(state.payload, state.runs, log.MaxWriteBytes, s.allocateLogSegment)
	var newSegments []markedSegment
	for index := 0; index < len(extents) && err == nil; index++ {
		err = extents[index].Segment.SyncData()
		if written := extents[index].Segment; written != start.Segment {
			newSegments = append(newSegments, markedSegment{uint64(written.Number), start.CommitNumber})
		}
	}
	if err == nil {
		err = s.writeLogMark(newSegments)
	}
	clear(state.runs)
	if err != nil {
		return s.failStore(fmt.Errorf("commit mutationCount=%d: %w", len(mutations), err))
	}
	s.publishCommit(s.createBatch(mutations, extents), sizeBytes)
	return nil
}

// createBatch describes the commit that the writer has encoded last.
func (s *Store) createBatch(mutations []mutation, extents []log.Extent) commitBatch {
	return commitBatch{mutations, uint64(len(s.log.payload)), extents, s.log.writer.Cursor}
}

// publishCommit follows the publication of all earlier commits, once batch is durable.
func (s *Store) publishCommit(batch commitBatch, sizeBytes uint64) {
	s.log.hasSynced = true
	s.cacheCommittedEntries(batch.mutations)
	s.counters.commitCount.Add(1)
	s.counters.logBytes.Add(sizeBytes)
	s.space.isLogSegmentHalfFull.Store(batch.end.Offset > s.options.SegmentBytes/2)
	s.mutex.Lock()
	s.committedBatches = append(s.committedBatches, batch)
	s.durablePosition.Add(uint64(len(batch.mutations)))
	s.mutex.Unlock()
}

// appendBlockRuns allocates e.blocks, and appends the at most two runs of e's data.
func appendBlockRuns(runs []log.BlockRun, group GroupID, e *entry) []log.BlockRun {
	record, layout := e.record.Load(), e.getLayout()
	e.allocateBlocks(uint64(len(record.Checksums)))
	for index, checksum := range record.Checksums {
		e.blocks[index].Checksum = checksum
	}
	headCount := layout.zeroStart - layout.start
	if headCount > 0 {
		runs = append(runs, log.BlockRun{BlockIdentity: log.BlockIdentity{Group: group, Volume: e.volume, Block: layout.start, Sequence: e.sequence}, Data: record.Data[:headCount*BlockSizeBytes], References: e.blocks[:headCount]})
	}
	if layout.zeroEnd < layout.end {
		runs = append(runs, log.BlockRun{BlockIdentity: log.BlockIdentity{Group: group, Volume: e.volume, Block: layout.zeroEnd, Sequence: e.sequence}, Data: record.Data[headCount*BlockSizeBytes:], References: e.blocks[headCount:]})
	}
	return runs
}

// cacheCommittedEntries keeps the data of the newest TailCacheBytes of records, and drops the rest.
func (s *Store) cacheCommittedEntries(mutations []mutation) {
	state := &s.log
	getCostBytes := func(e *entry) uint64 { return max(uint64(len(e.blocks))*BlockSizeBytes, 4*mutationOverheadBytes) }
	for index := range mutations {
		if m := &mutations[index]; m.kind == mutationAppend {
			state.cachedEntries = append(state.cachedEntries, entryPool.RetainObject(m.entry))
			state.cachedBytes += getCostBytes(m.entry)
		} else {
			for e := range m.iterateEntries {
				e.record.Store(nil)
			}
		}
	}
	for state.cachedBytes > s.options.TailCacheBytes {
		oldest := state.cachedEntries[0]
		state.cachedEntries = state.cachedEntries[1:]
		state.cachedBytes -= getCostBytes(oldest)
		s.evictRecord(oldest)
		entryPool.ReleaseObject(oldest)
	}
}

// allocateLogSegment leaves the segments that maintenance needs. If only those are free, which
// takes a caller that ignores SpaceThrottled, it runs maintenance itself.
func (s *Store) allocateLogSegment() (*segment.Segment, error) {
	for {
		allocated, err := s.allocateUnreservedSegment()
		if !errors.Is(err, ErrNoSpace) {
			return allocated, err
		}
		checkpointCount := s.counters.checkpointCount.Load()
		hasIndexWork, err := s.runIndexWork()
		if err != nil {
			return nil, err
		}
		hasCollectionWork, err := s.RunGarbageCollectionStep()
		if err != nil {
			return nil, err
		}
		if !hasIndexWork && !hasCollectionWork && checkpointCount == s.counters.checkpointCount.Load() {
			return s.allocateOverdraftSegment()
		}
	}
}
