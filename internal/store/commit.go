package store

import (
	"errors"
	"fmt"
)

// logState is guarded by Store.commitMutex.
type logState struct {
	writer frameWriter
	// needsTrailer means that the last commit has mutations. See writeTrailer.
	needsTrailer bool
	payload      []byte
	runs         []blockRun
	// cachedEntries is the committed records that keep their data in memory, oldest first.
	cachedEntries []*entry
	cachedBytes   uint64
}

// commitBatch is one durable commit that is not yet applied.
type commitBatch struct {
	mutations    []mutation
	payloadBytes uint64
	extents      []segmentExtent
	// end is the cursor after the commit.
	end logCursor
}

// CommitMutations makes every earlier mutation durable, and returns the position of the last durable one.
func (s *Store) CommitMutations() (Position, error) {
	s.commitMutex.Lock()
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
	s.mutex.Lock()
	mutations := s.pendingMutations
	if len(mutations) > 0 {
		s.pendingMutations = make([]mutation, 0, min(len(mutations)+len(mutations)/4, 4096))
	}
	s.mutex.Unlock()
	// A backlog becomes several commits, so that the space of what one overwrites can serve the next.
	for len(mutations) > 0 {
		count := 0
		for sizeBytes := uint64(0); count < len(mutations) && sizeBytes < s.limits.commitBytes; count++ {
			sizeBytes += mutations[count].getSizeBytes()
		}
		if err := s.writeCommit(mutations[:count]); err != nil {
			return err
		}
		mutations = mutations[count:]
	}
	return nil
}

// writeTrailer appends an empty commit. Recovery takes an invalid last commit for a torn write,
// so the trailer of an idle log is what proves that the commit before it had been durable.
func (s *Store) writeTrailer() error {
	if err := s.getFailure(); err != nil || !s.log.needsTrailer {
		return err
	}
	return s.writeCommit(nil)
}

func (s *Store) writeCommit(mutations []mutation) error {
	log := &s.log
	log.payload, log.runs = log.payload[:0], log.runs[:0]
	for index := range mutations {
		m := &mutations[index]
		for e := range m.iterateEntries {
			log.runs = appendBlockRuns(log.runs, m.group, e)
		}
		log.payload = appendMutation(log.payload, m)
	}
	sizeBytes := uint64(len(log.payload))
	for _, run := range log.runs {
		sizeBytes += uint64(len(run.data))
	}
	extents, err := s.writeFrames(&log.writer, log.payload, log.runs, maxWriteBytes, s.allocateLogSegment)
	clear(log.runs)
	for index := 0; index < len(extents) && err == nil; index++ {
		err = extents[index].segment.syncData()
	}
	if err != nil {
		return s.failStore(fmt.Errorf("commit mutationCount=%d: %w", len(mutations), err))
	}
	log.needsTrailer = len(mutations) > 0
	s.cacheCommittedEntries(mutations)
	s.counters.commitCount.Add(1)
	s.counters.logBytes.Add(sizeBytes)
	s.space.isLogSegmentHalfFull.Store(log.writer.offset > s.options.SegmentBytes/2)
	s.mutex.Lock()
	s.committedBatches = append(s.committedBatches, commitBatch{mutations, uint64(len(log.payload)), extents, log.writer.logCursor})
	s.durablePosition.Add(uint64(len(mutations)))
	s.mutex.Unlock()
	return nil
}

// appendBlockRuns allocates e.blocks, and appends the at most two runs of e's data.
func appendBlockRuns(runs []blockRun, group GroupID, e *entry) []blockRun {
	record, layout := e.record.Load(), e.getLayout()
	e.allocateBlocks(uint64(len(record.Checksums)))
	for index, checksum := range record.Checksums {
		e.blocks[index].checksum = checksum
	}
	headCount := layout.zeroStart - layout.start
	if headCount > 0 {
		runs = append(runs, blockRun{blockIdentity{group, e.volume, layout.start, e.sequence}, record.Data[:headCount*BlockSizeBytes], e.blocks[:headCount]})
	}
	if layout.zeroEnd < layout.end {
		runs = append(runs, blockRun{blockIdentity{group, e.volume, layout.zeroEnd, e.sequence}, record.Data[headCount*BlockSizeBytes:], e.blocks[headCount:]})
	}
	return runs
}

// cacheCommittedEntries keeps the data of the newest TailCacheBytes of records, and drops the rest.
func (s *Store) cacheCommittedEntries(mutations []mutation) {
	log := &s.log
	getCostBytes := func(e *entry) uint64 { return max(uint64(len(e.blocks))*BlockSizeBytes, 4*mutationOverheadBytes) }
	for index := range mutations {
		if m := &mutations[index]; m.kind == mutationAppend {
			log.cachedEntries = append(log.cachedEntries, m.entry)
			log.cachedBytes += getCostBytes(m.entry)
		} else {
			for e := range m.iterateEntries {
				e.record.Store(nil)
			}
		}
	}
	for log.cachedBytes > s.options.TailCacheBytes {
		oldest := log.cachedEntries[0]
		log.cachedEntries = log.cachedEntries[1:]
		log.cachedBytes -= getCostBytes(oldest)
		oldest.record.Store(nil)
	}
}

// allocateLogSegment leaves the segments that maintenance needs. If only those are free, which
// takes a caller that ignores SpaceThrottled, it runs maintenance itself.
func (s *Store) allocateLogSegment() (*segment, error) {
	for {
		allocated, err := s.pool.allocateSegment(false, s.space.reservedCount.Load())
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
			return s.pool.allocateSegment(false, s.space.checkpointSegmentCount.Load())
		}
	}
}
