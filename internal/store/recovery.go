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
)

// recoverState loads the checkpoint, replays the log, and starts a log with a new nonce.
func (s *Store) recoverState() error {
	if err := s.openFiles(); err != nil {
		return err
	}
	applied := &s.applied
	if applied.superblock.manifest.Location != 0 {
		if err := s.loadCheckpoint(); err != nil {
			return fmt.Errorf("load checkpoint: %w", err)
		}
	}
	batches, hasLostCommits, err := s.readLog()
	if err != nil {
		return fmt.Errorf("read log: %w", err)
	}
	if hasLostCommits {
		if err := s.recordLoss(batches); err != nil {
			return err
		}
	}
	s.pool.CollectSpareFiles()
	s.committedBatches = batches
	for hasMoreBatches := true; hasMoreBatches; {
		if hasMoreBatches, err = s.applyBatches(); err != nil {
			return err
		}
	}
	if s.pool.GetFreeCount() <= s.countCheckpointSegments(0) {
		// The capacity was lowered, and garbage collection needs free segments to shrink the store to it.
		s.pool.RaiseFileLimit(s.getLowFreeCount())
	}
	hasNewLoss := applied.superblock.lossPosition > Position(s.appliedPosition.Load())
	s.position = max(Position(s.appliedPosition.Load()), applied.superblock.lossPosition)
	s.appliedPosition.Store(uint64(s.position))
	s.durablePosition.Store(uint64(s.position))
	s.space.unappliedBytes.Store(0)
	s.hasLostData = s.position != 0 && s.position == applied.superblock.lossPosition
	for group, r := range applied.replicas {
		current := *r
		current.setRanges(r.ranges)
		current.tail, current.trees, current.retentionPins = slices.Clone(r.tail), nil, nil
		current.receipts = r.receipts.CopyRange(0, uint64(maxSequence))
		s.replicas[group] = &current
	}
	applied.superblock.nonce = max(s.options.Filesystem.GenerateNonce(), 1)
	s.log.writer.Cursor, s.log.writer.Nonce = applied.logEnd, applied.superblock.nonce
	if len(batches) > 0 || hasNewLoss {
		return s.runMaintenance(s.writeCheckpoint)
	}
	return s.runMaintenance(s.writeSuperblock)
}

// recordLoss makes the loss durable before a reuse of the lost segments can destroy the evidence.
func (s *Store) recordLoss(survivingBatches []commitBatch) error {
	position := s.appliedPosition.Load() + lostPositionCount
	for _, batch := range survivingBatches {
		position += uint64(len(batch.mutations))
	}
	s.applied.superblock.lossPosition = Position(position)
	return s.writeSuperblock()
}

func (s *Store) openFiles() error {
	filesystem, directory := s.options.Filesystem, s.options.Directory
	names, err := filesystem.ListDirectory(directory)
	if err != nil {
		return err
	}
	numbers := segment.ParseNumbers(names)
	if s.superblockFile, err = filesystem.OpenFile(filepath.Join(directory, superblockFileName)); err != nil {
		return err
	}
	// This also covers a file that a killed process created and did not sync.
	if err := filesystem.SyncDirectory(directory); err != nil {
		return err
	}
	stored, err := s.readSuperblock()
	if errors.Is(err, ErrCorrupt) && len(numbers) == 0 { // The store is new.
		stored.segmentBytes = s.options.SegmentBytes
	} else if err != nil {
		return fmt.Errorf("read superblock: %w", err)
	}
	s.applied.superblock, s.options.SegmentBytes = stored, stored.segmentBytes
	if err := s.options.validateSizes(); err != nil {
		return err
	}
	s.limits = computeSpaceLimits(s.options)
	s.pool.InitializePool(segment.Options{
		Filesystem: filesystem, Directory: directory, SegmentBytes: s.options.SegmentBytes,
		MaxFileCount: s.limits.segmentCount, MaxDescriptorCount: s.options.maxDescriptorCount,
	}, numbers)
	return nil
}

// readLog returns the commits after the checkpoint. A commit is written only after its predecessor
// is durable. So an invalid commit is corrupt if a frame of a later commit exists, and is otherwise
// a torn write, which only the last commit can be.
func (s *Store) readLog() (batches []commitBatch, hasLostCommits bool, err error) {
	reader, err := log.NewReader(s.applied.logEnd, s.applied.superblock.nonce, s.limits.frameAreaBytes, s.pool.ListUnclaimedFiles())
	if err != nil {
		return nil, false, err
	}
	var commits []recoveredCommit
	hasFrameOfNextCommit := false
	for {
		frameNumber := reader.FrameNumber
		commit, err := recoverCommit(reader)
		if errors.Is(err, log.ErrInvalidFrame) {
			hasFrameOfNextCommit = reader.FrameNumber > frameNumber
			break
		} else if err != nil {
			return nil, false, err
		}
		commits = append(commits, commit)
	}
	laterCommitNumber, hasLaterFrame, err := reader.SearchLaterFrames()
	if err != nil {
		return nil, false, err
	}
	if len(commits) > 0 && !hasFrameOfNextCommit && !hasLaterFrame {
		if isComplete, err := s.verifyCommitData(commits[len(commits)-1].mutations); err != nil {
			return nil, false, err
		} else if !isComplete {
			commits = commits[:len(commits)-1]
		}
	}
	for _, commit := range commits {
		for _, end := range commit.fileEnds {
			if commit.end.Segment, err = s.pool.ClaimSegment(uint64(end.GetSegmentNumber()), false); err != nil {
				return nil, false, err
			}
			commit.end.Segment.NeedsSync = true // The process may have been killed before its sync.
			commit.extents = append(commit.extents, log.Extent{Segment: commit.end.Segment, EndOffset: end.GetOffset()})
		}
		batches = append(batches, commit.commitBatch)
	}
	return batches, hasLaterFrame && laterCommitNumber > reader.CommitNumber, nil
}

// verifyCommitData reports whether all blocks of a commit were written.
func (s *Store) verifyCommitData(mutations []mutation) (isComplete bool, err error) {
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
	corruptions, err := s.readVerifiedBlocks(&readPlan{reads: reads, buffer: vfs.AllocateBuffer(len(reads) * BlockSizeBytes)})
	if err == nil && slices.ContainsFunc(reads, func(read blockRead) bool { return read.isUnreadable }) {
		// A torn write is readable, so this commit cannot be dropped as one.
		err = fmt.Errorf("verify the blocks of the last commit: %w", ErrUnreadable)
	}
	// A placeholder was written as such, and is no sign of a torn write.
	return len(corruptions) == len(slices.DeleteFunc(reads, func(read blockRead) bool { return !read.wasPlaceholder })), err
}

// recoveredCommit is a commit whose frame headers are all valid.
type recoveredCommit struct {
	commitBatch
	// fileEnds has the end of the commit's frames in each file.
	fileEnds []segment.Location
}

// recoverCommit reads and decodes the next commit.
func recoverCommit(reader *log.Reader) (recoveredCommit, error) {
	commit, err := reader.ReadCommit()
	if err != nil {
		return recoveredCommit{}, err
	}
	batch := commitBatch{payloadBytes: uint64(len(commit.Payload)), end: commit.End}
	batch.mutations, err = decodeMutations(commit.Payload, commit.Locations)
	return recoveredCommit{batch, commit.FileEnds}, err
}
