package store

import (
	"errors"
	"fmt"
	"path/filepath"

	"github.com/epochvol/epochvol/internal/store/log"
	"github.com/epochvol/epochvol/internal/store/segment"
	"github.com/epochvol/epochvol/internal/vfs"
)

// A log mark can be written only after its commit is durable, so a marked commit takes two rounds
// of syncs. A small commit takes one: its frame is written to the log and, in parallel, to a slot
// after the log mark. Recovery takes each block of the last commit from either. A block that is
// invalid in both is torn, or else damaged in two files, like a frame together with its mark.
//
// A slot holds the frame's bytes unchanged. Consecutive commits alternate between two slots, so a
// torn write never destroys the copy of the last durable commit. journal/frame-copy.md compares
// the alternatives.
const (
	frameCopySlotCount = 2
	// maxFrameCopyBytes bounds the additional write. It is part of the format.
	maxFrameCopyBytes = 64 << 10
)

// getFrameCopyBytes returns the size of a slot.
func getFrameCopyBytes(segmentBytes uint64) uint64 {
	return min(maxFrameCopyBytes, segmentBytes/8/BlockSizeBytes*BlockSizeBytes)
}

// getSuperblockFileSize returns the bytes of the superblock, the log mark and the frame copies.
func getSuperblockFileSize(segmentBytes uint64) uint64 {
	return superblockFileBytes + logMarkBytes + frameCopySlotCount*getFrameCopyBytes(segmentBytes)
}

// getFrameCopyOffset returns the offset of a commit's slot in the superblock's file.
func (s *Store) getFrameCopyOffset(commitNumber uint64) int64 {
	slotOffset := commitNumber % frameCopySlotCount * getFrameCopyBytes(s.options.SegmentBytes)
	return superblockFileBytes + logMarkBytes + int64(slotOffset)
}

// allocateFrameCopies writes zeros to the slots, so that no commit needs space for its copy. It
// follows the superblock with a new nonce. On a full filesystem, every commit gets a mark instead.
func (s *Store) allocateFrameCopies() error {
	zeros := vfs.AllocateBuffer(int(frameCopySlotCount * getFrameCopyBytes(s.options.SegmentBytes)))
	err := s.superblockFile.WriteRange(s.getFrameCopyOffset(0), zeros)
	if vfs.IsOutOfSpace(err) {
		return nil
	}
	if err == nil {
		err = s.superblockFile.SyncData()
	}
	if err != nil {
		return fmt.Errorf("allocate the slots of the frame copies: %w", err)
	}
	s.log.hasFrameCopySlots = true
	return nil
}

// canCopyFrame reports whether a copy can replace the mark of frame, which is a whole commit.
func (s *Store) canCopyFrame(frame vfs.Vector) bool {
	_, hasShortHeader := log.DecodeShortHeader(frame[0][:BlockSizeBytes], s.log.writer.Nonce)
	isSmall := uint64(frame.CountBytes()) <= getFrameCopyBytes(s.options.SegmentBytes)
	return s.log.hasFrameCopySlots && isSmall && hasShortHeader && !s.mark.hasNewSegments
}

// startFrameCopy writes the frame of the writer's last commit to its slot.
func (s *Store) startFrameCopy(frame vfs.Vector, done func(error)) {
	s.counters.writtenBytes.Add(uint64(frame.CountBytes()))
	offset := s.getFrameCopyOffset(s.log.writer.CommitNumber - 1)
	s.superblockFile.(vfs.DurableWriter).StartDurableWrite(frame, offset, done)
}

// readCopiedBlock returns nil if repeated reads of the block at offset fail isValid.
func (s *Store) readCopiedBlock(offset int64, isValid func([]byte) bool) ([]byte, error) {
	block := vfs.AllocateBuffer(BlockSizeBytes)
	path := filepath.Join(s.options.Directory, superblockFileName)
	err := segment.CheckedRange{Path: path, Offset: offset, IsValid: isValid}.ReadInto(block, s.superblockFile)
	if errors.Is(err, ErrCorrupt) {
		return nil, nil
	}
	return block, err
}

// readNewestFrameCopy returns the zero value if no slot has a header of the present log.
func (s *Store) readNewestFrameCopy() (newest log.ShortHeader, err error) {
	for slotIndex := range uint64(frameCopySlotCount) {
		var header log.ShortHeader
		block, err := s.readCopiedBlock(s.getFrameCopyOffset(slotIndex), func(data []byte) (isValid bool) {
			header, isValid = log.DecodeShortHeader(data, s.applied.superblock.nonce)
			return isValid
		})
		if err != nil {
			return log.ShortHeader{}, err
		}
		if block != nil && header.GetCommitNumber() >= newest.GetCommitNumber() {
			newest = header
		}
	}
	return newest, nil
}

// restoredBlock is a block of a frame copy that replaces an invalid block of the log.
type restoredBlock struct {
	location segment.Location
	data     []byte
}

// findCopiedBlock returns the copy of a data block of a commit, or nil.
func (s *Store) findCopiedBlock(commitNumber uint64, read *blockRead) ([]byte, error) {
	frameOffset := uint64(1+read.bufferIndex) * BlockSizeBytes
	if frameOffset >= getFrameCopyBytes(s.options.SegmentBytes) {
		return nil, nil
	}
	return s.readCopiedBlock(s.getFrameCopyOffset(commitNumber)+int64(frameOffset), func(data []byte) bool {
		return ComputeChecksum(data) == read.Checksum || IsPlaceholder(data, read.Checksum)
	})
}

// restoreLogBlocks leaves the sync to the checkpoint that ends the recovery.
func (s *Store) restoreLogBlocks(commits []recoveredCommit) error {
	for _, commit := range commits {
		for _, block := range commit.restoredBlocks {
			file := s.pool.GetFile(block.location.GetSegmentNumber())
			if err := file.WriteRange(block.data, block.location.GetOffset(), BlockSizeBytes); err != nil {
				return fmt.Errorf("restore location=%#x from its frame copy: %w", block.location, err)
			}
		}
	}
	return nil
}
