package store

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/epochvol/epochvol/internal/store/log"
	"github.com/epochvol/epochvol/internal/store/segment"
	"github.com/epochvol/epochvol/internal/vfs"
)

const (
	// lostPositionCount is skipped after a loss, so that positions still increase across restarts.
	lostPositionCount = 1 << 32
	// Recovery keeps about maxDecodedMutationCount mutations in memory, and reads the others twice.
	maxDecodedMutationCount = 1 << 18
)

// recoverState loads the checkpoint, replays the log, and starts a log with a new nonce.
func (s *Store) recoverState() error {
	staleOffsets, err := s.openFiles()
	if err != nil {
		return err
	}
	applied := &s.applied
	applied.isRecovering = true
	defer func() { applied.isRecovering = false }()
	if applied.superblock.manifest.Location != 0 {
		if err := s.loadCheckpoint(); err != nil {
			return fmt.Errorf("load checkpoint: %w", err)
		}
	}
	recovered, err := s.readLog()
	if err != nil {
		return fmt.Errorf("read log: %w", err)
	}
	if s.options.CheckMetadata != nil {
		if err := s.options.CheckMetadata(recovered.metadata); err != nil {
			return err
		}
	}
	if err := s.repairSuperblock(staleOffsets); err != nil {
		return fmt.Errorf("repair superblock: %w", err)
	}
	if recovered.hasLostCommits {
		if err := s.recordLoss(recovered.commits); err != nil {
			return err
		}
	}
	if err := s.restoreLogBlocks(recovered.commits); err != nil {
		return err
	}
	if err := s.pool.CollectSpareFiles(); err != nil {
		return err
	}
	if err := s.replayLog(recovered); err != nil {
		return err
	}
	if s.pool.GetFreeCount() <= s.countCheckpointSegments(0) {
		// The capacity was lowered or exhausted, and garbage collection needs free segments to shrink the store.
		s.pool.RaiseFileLimit(s.getLowFreeCount())
	}
	hasNewLoss := applied.superblock.lossPosition > Position(s.appliedPosition.Load())
	s.position = max(Position(s.appliedPosition.Load()), applied.superblock.lossPosition)
	s.appliedPosition.Store(uint64(s.position))
	s.durablePosition.Store(uint64(s.position))
	s.hasLostData = s.position != 0 && s.position == applied.superblock.lossPosition
	for group, r := range applied.replicas {
		current := *r
		current.setRanges(r.ranges)
		current.tail, current.trees, current.retentionPins, current.baseLayers = slices.Clone(r.tail), nil, nil, nil
		current.receipts = r.receipts.CopyRange(0, uint64(maxSequence))
		s.replicas[group] = &current
	}
	applied.superblock.nonce = max(s.options.Filesystem.GenerateNonce(), 1)
	s.log.writer.Cursor, s.log.writer.Nonce = applied.logEnd, applied.superblock.nonce
	s.mark.nonce = applied.superblock.nonce
	if len(recovered.commits) > 0 || hasNewLoss {
		return s.runMaintenance(s.writeCheckpoint)
	}
	return s.runMaintenance(s.writeSuperblock)
}

// replayLog applies the commits in bounded steps.
func (s *Store) replayLog(recovered *recoveredLog) error {
	queuedCount := 0
	for index := range recovered.commits {
		batch, err := recovered.takeBatch(index)
		if err != nil {
			return fmt.Errorf("read log: %w", err)
		}
		for mutationIndex := range batch.mutations {
			s.space.addUnappliedMutation(&batch.mutations[mutationIndex])
		}
		s.committedBatches = append(s.committedBatches, batch)
		queuedCount += len(batch.mutations)
		if queuedCount < maxStepMutationCount {
			continue
		}
		queuedCount = 0
		if _, err := s.applyBatches(); err != nil {
			return err
		}
		if err := s.writeDueCheckpoint(); err != nil {
			return err
		}
	}
	_, err := s.applyBatches()
	return err
}

// recordLoss makes the loss durable before a reuse of the lost segments can destroy the evidence.
func (s *Store) recordLoss(survivingCommits []recoveredCommit) error {
	position := s.appliedPosition.Load() + lostPositionCount
	for _, commit := range survivingCommits {
		position += uint64(commit.mutationCount)
	}
	s.applied.superblock.lossPosition = Position(position)
	return s.writeSuperblock()
}

// openFiles returns the second result of readSuperblock.
func (s *Store) openFiles() (staleOffsets []int64, err error) {
	filesystem, directory := s.options.Filesystem, s.options.Directory
	names, err := filesystem.ListDirectory(directory)
	if err != nil {
		return nil, err
	}
	numbers := segment.ParseNumbers(names)
	// The limits assume that an overwrite takes no space. A store that has data opens regardless.
	if err := filesystem.DisableCopyOnWrite(directory); err != nil && len(numbers) == 0 {
		return nil, err
	}
	if s.superblockFile, err = filesystem.OpenFile(filepath.Join(directory, superblockFileName)); err != nil {
		return nil, err
	}
	// This also covers a file that a killed process created and did not sync.
	if err := filesystem.SyncDirectory(directory); err != nil {
		return nil, err
	}
	stored, staleOffsets, err := s.readSuperblock()
	if errors.Is(err, ErrCorrupt) && len(numbers) == 0 { // The store is new.
		stored.version, stored.segmentBytes = initialFormatVersion, s.options.SegmentBytes
	} else if err != nil {
		return nil, fmt.Errorf("read superblock: %w", err)
	}
	s.applied.superblock, s.options.SegmentBytes = stored, stored.segmentBytes
	if err := s.options.validateSizes(); err != nil {
		return nil, err
	}
	s.limits = computeSpaceLimits(s.options)
	s.setLogFormat(stored.version)
	s.pool.InitializePool(segment.Options{
		Filesystem: filesystem, Directory: directory, SegmentBytes: s.options.SegmentBytes,
		MaxFileCount: s.limits.segmentCount, OverdraftCount: s.limits.overdraftCount,
		MaxDescriptorCount: s.options.MaxDescriptorCount,
	}, numbers)
	return staleOffsets, nil
}

// recoveredLog is the commits after the checkpoint.
type recoveredLog struct {
	commits        []recoveredCommit
	hasLostCommits bool
	// metadata is the last one of GroupID 0.
	metadata []byte
	// The commits from decodedCount on lack their mutations, and secondReader reads them again.
	decodedCount int
	secondReader *log.Reader
}

// readCommits reads to the first invalid commit. It returns the mutations of the last
// maxStartedCommitCount commits before that, each at its commit number modulo that count.
func (l *recoveredLog) readCommits(reader *log.Reader) (lastMutations [maxStartedCommitCount][]mutation, err error) {
	for mutationCount := 0; ; {
		if mutationCount > maxDecodedMutationCount && l.secondReader == nil {
			l.secondReader = reader.CloneReader()
		}
		commit, err := recoverCommit(reader)
		if errors.Is(err, log.ErrInvalidFrame) {
			return lastMutations, nil
		} else if err != nil {
			return lastMutations, err
		}
		mutationCount += len(commit.mutations)
		lastMutations[commit.getNumber()%maxStartedCommitCount] = commit.mutations
		for _, m := range commit.mutations {
			if m.kind == mutationSetMetadata && m.group == 0 {
				l.metadata = m.details.metadata
			}
		}
		if l.secondReader == nil {
			l.decodedCount++
		} else {
			commit.mutations = nil
		}
		l.commits = append(l.commits, commit)
	}
}

// takeBatch returns a commit with its mutations. It must be called for each index in order.
func (l *recoveredLog) takeBatch(index int) (commitBatch, error) {
	batch := l.commits[index].commitBatch
	l.commits[index].mutations = nil
	if index < l.decodedCount {
		return batch, nil
	}
	commit, err := recoverCommit(l.secondReader)
	if errors.Is(err, log.ErrInvalidFrame) {
		err = fmt.Errorf("%w: commit %d was valid only in its first read", ErrUnreadable, l.secondReader.CommitNumber)
	}
	batch.mutations = commit.mutations
	return batch, err
}

// readLog writes nothing. The log mark, and each frame header in the log or in a copy, say how many
// commits were durable when they were written. An invalid commit among those is corrupt. Any other is
// a torn write: it is dropped, with the commit that may have overlapped it. Neither was acknowledged,
// and the new nonce keeps both out of the log that continues in their place.
func (s *Store) readLog() (*recoveredLog, error) {
	markedCommitNumber, err := s.readLogMark()
	if err != nil {
		return nil, err
	}
	reader, err := log.NewReader(s.applied.logEnd, s.applied.superblock.nonce, s.limits.frameAreaBytes, s.pool.ListUnclaimedFiles())
	if err != nil {
		return nil, err
	}
	if reader.CopiedHeaders, err = s.readCopiedHeaders(); err != nil {
		return nil, err
	}
	reader.DurableCommitCount = markedCommitNumber
	for _, header := range reader.CopiedHeaders {
		reader.DurableCommitCount = max(reader.DurableCommitCount, header.CountDurableCommits())
	}
	l := &recoveredLog{}
	if r := s.applied.replicas[0]; r != nil {
		l.metadata = r.metadata
	}
	lastMutations, err := l.readCommits(reader)
	if err != nil {
		return nil, err
	}
	if err := reader.SearchLaterFrames(); err != nil {
		return nil, err
	}
	l.hasLostCommits = reader.DurableCommitCount > reader.CommitNumber
	for index := range l.commits {
		commit := &l.commits[index]
		if commit.getNumber() < reader.DurableCommitCount {
			continue
		}
		isComplete, err := s.verifyCommitData(commit, lastMutations[commit.getNumber()%maxStartedCommitCount])
		if err != nil {
			return nil, err
		}
		if !isComplete {
			l.commits = l.commits[:index]
			break
		}
	}
	return l, s.claimLogSegments(l.commits)
}

// claimLogSegments sets the extents of commits.
func (s *Store) claimLogSegments(commits []recoveredCommit) (err error) {
	for index := range commits {
		commit := &commits[index]
		for _, end := range commit.fileEnds {
			if commit.end.Segment, err = s.pool.ClaimSegment(uint64(end.GetSegmentNumber()), false); err != nil {
				return err
			}
			commit.end.Segment.NeedsSync = true // The process may have been killed before its sync.
			commit.extents = append(commit.extents, log.Extent{Segment: commit.end.Segment, EndOffset: end.GetOffset()})
		}
	}
	return nil
}

// verifyCommitData reports whether each block of commit is in the log or in its frame copy.
// It adds the latter to commit.restoredBlocks.
func (s *Store) verifyCommitData(commit *recoveredCommit, mutations []mutation) (isComplete bool, err error) {
	var reads []blockRead
	segments := map[uint32]*segment.Segment{}
	for index := range mutations {
		for e := range mutations[index].iterateEntries {
			for _, block := range e.blocks {
				number := block.Location.GetSegmentNumber()
				if segments[number] == nil {
					segments[number] = &segment.Segment{File: s.pool.GetFile(number)}
				}
				reads = append(reads, blockRead{BlockReference: block, segment: segments[number], bufferIndex: len(reads)})
			}
		}
	}
	plan := &readPlan{reads: reads, buffer: vfs.AllocateBuffer(len(reads) * BlockSizeBytes)}
	if err := s.executePlan(plan); err != nil {
		return false, err
	}
	invalid, err := rereadInvalidBlocks(plan)
	if err != nil {
		return false, err
	}
	isComplete = true
	for _, read := range invalid {
		if !read.isUnreadable && IsPlaceholder(getBlockData(plan.buffer, read.bufferIndex), read.Checksum) {
			continue // It was written as such, and is no sign of a torn write.
		}
		switch copied, err := s.findCopiedBlock(commit.getNumber(), read); {
		case err != nil:
			return false, err
		case copied != nil:
			commit.restoredBlocks = append(commit.restoredBlocks, restoredBlock{read.Location, copied})
		case read.isUnreadable: // A torn write is readable, so this commit cannot be dropped as one.
			return false, fmt.Errorf("verify the blocks of commit %d: %w", commit.getNumber(), ErrUnreadable)
		default:
			isComplete = false
		}
	}
	return isComplete, nil
}

// recoveredCommit is a commit whose frame headers are all valid.
type recoveredCommit struct {
	commitBatch
	// fileEnds has the end of the commit's frames in each file.
	fileEnds       []segment.Location
	mutationCount  int
	restoredBlocks []restoredBlock
}

func (c *recoveredCommit) getNumber() uint64 { return c.end.CommitNumber - 1 }

// recoverCommit reads and decodes the next commit.
func recoverCommit(reader *log.Reader) (recoveredCommit, error) {
	commit, err := reader.ReadCommit()
	if err != nil {
		return recoveredCommit{}, err
	}
	batch := commitBatch{payloadBytes: uint64(len(commit.Payload)), end: commit.End}
	batch.mutations, err = decodeMutations(commit.Payload, commit.Locations)
	recovered := recoveredCommit{commitBatch: batch, fileEnds: commit.FileEnds, mutationCount: len(batch.mutations)}
	if commit.CopiedHeader != nil {
		recovered.restoredBlocks = []restoredBlock{{commit.MissingHeader, commit.CopiedHeader}}
	}
	return recovered, err
}
