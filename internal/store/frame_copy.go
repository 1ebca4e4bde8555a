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
// after the log mark. Recovery takes each block of the last commits from either. A block that is
// invalid in both is torn, or else damaged in two files, like a frame together with its mark.
//
// A slot holds the frame's bytes unchanged. Consecutive commits use the slots in turn, and a copy must
// outlast the write of a frame that proves its commit durable. With one commit in flight, that frame is
// the next. With two, it is the second after it, which is durable once the fourth starts.
// journal/frame-copy.md and journal/overlapping-commits.md compare the alternatives.
type frameCopyLayout struct{ slotCount, slotBytes uint64 }

// A frame of up to smallFrameBytes is copied even while garbage collection needs the disk.
const smallFrameBytes = 64 << 10

// getFrameCopyLayout is part of the format. slotBytes bounds the additional write of a commit.
func getFrameCopyLayout(version uint32, segmentBytes uint64) frameCopyLayout {
	layout := frameCopyLayout{slotCount: 2 * maxStartedCommitCount, slotBytes: 256 << 10}
	if version < overlapFormatVersion {
		layout = frameCopyLayout{slotCount: 2, slotBytes: smallFrameBytes}
	}
	layout.slotBytes = min(layout.slotBytes, segmentBytes/8/BlockSizeBytes*BlockSizeBytes)
	return layout
}

// getSlotOffset returns the offset of a commit's slot in the superblock's file.
func (l frameCopyLayout) getSlotOffset(commitNumber uint64) int64 {
	return superblockFileBytes + logMarkBytes + int64(commitNumber%l.slotCount*l.slotBytes)
}

// getFileBytes returns the size of the superblock, the log mark and the frame copies.
func (l frameCopyLayout) getFileBytes() uint64 {
	return superblockFileBytes + logMarkBytes + l.slotCount*l.slotBytes
}

// getSuperblockFileSize is what the capacity reserves in every format, so that an upgrade changes no limit.
func getSuperblockFileSize(segmentBytes uint64) uint64 {
	return getFrameCopyLayout(formatVersion, segmentBytes).getFileBytes()
}

// allocateFrameCopies writes zeros to the slots, so that no commit needs space for its copy. It
// follows the superblock with a new nonce or version. On a full filesystem, every commit gets a mark instead.
func (s *Store) allocateFrameCopies() error {
	layout := s.log.frameCopies
	s.log.hasFrameCopySlots = false
	zeros := vfs.AllocateBuffer(int(layout.slotCount * layout.slotBytes))
	err := s.superblockFile.WriteRange(layout.getSlotOffset(0), zeros)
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
	maxBytes := s.log.frameCopies.slotBytes
	if s.isCollectionBehind() {
		maxBytes = min(maxBytes, smallFrameBytes)
	}
	isSmall := uint64(frame.CountBytes()) <= maxBytes
	return s.log.hasFrameCopySlots && isSmall && hasShortHeader && !s.mark.hasNewSegments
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

// readCopiedHeaders returns the headers of the present log that the slots hold.
func (s *Store) readCopiedHeaders() (headers []log.ShortHeader, err error) {
	layout := s.log.frameCopies
	for slotIndex := range layout.slotCount {
		var header log.ShortHeader
		block, err := s.readCopiedBlock(layout.getSlotOffset(slotIndex), func(data []byte) (isValid bool) {
			header, isValid = log.DecodeShortHeader(data, s.applied.superblock.nonce)
			return isValid
		})
		if err != nil {
			return nil, err
		}
		if block != nil {
			headers = append(headers, header)
		}
	}
	return headers, nil
}

// restoredBlock is a block of a frame copy that replaces an invalid block of the log.
type restoredBlock struct {
	location segment.Location
	data     []byte
}

// findCopiedBlock returns the copy of a data block of a commit, or nil.
func (s *Store) findCopiedBlock(commitNumber uint64, read *blockRead) ([]byte, error) {
	frameOffset := uint64(1+read.bufferIndex) * BlockSizeBytes
	if frameOffset >= s.log.frameCopies.slotBytes {
		return nil, nil
	}
	offset := s.log.frameCopies.getSlotOffset(commitNumber) + int64(frameOffset)
	return s.readCopiedBlock(offset, func(data []byte) bool {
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
