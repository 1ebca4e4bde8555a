package store

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/epochvol/epochvol/internal/store/codec"
	"github.com/epochvol/epochvol/internal/store/index"
	"github.com/epochvol/epochvol/internal/store/segment"
	"github.com/epochvol/epochvol/internal/vfs"
)

// The superblock file starts with two slots of one block each:
//
//	checksum(4) magic(8) formatVersion(4) generation(8) nonce(8) segmentBytes(8) lossPosition(8) manifest
//
// The checksum covers the rest of the block. Every format version keeps the first three fields.
// An update writes and syncs one slot, then the other, before it takes effect. A torn write or
// a corrupt slot therefore leaves a copy whose segments have not been reused.
const (
	// Version 2 adds the origins of records, receipts, the mutations of reclamation.go, and buffered
	// trees. All data of version 1 is valid in it (index/legacy.go), so OpenStore upgrades a directory
	// by rewriting its superblock.
	// Version 3 adds the record kinds above KindMarker, and the log mark (log_mark.go). All data of
	// version 2 is valid in it.
	// Version 4 adds the frame copies (frame_copy.go). All data of version 3 is valid in it.
	// Version 5 adds overlapping commits (commit_pipeline.go), and has more and larger frame copies.
	// A store has initialFormatVersion until RaiseFormatVersion (format_upgrade.go).
	formatVersion        = 5
	initialFormatVersion = 4
	minFormatVersion     = 1
	superblockFileName   = "superblock"
	superblockMagic      = "epochvol"
	superblockFileBytes  = 2 * BlockSizeBytes
)

type superblock struct {
	// version is at least initialFormatVersion.
	version                         uint32
	generation, nonce, segmentBytes uint64
	// lossPosition is the position that the store had after it last lost data, or 0.
	lossPosition Position
	// manifest is the last chunk of the checkpoint's manifest, if there is a checkpoint.
	manifest index.PageReference
}

func (b superblock) encodeSlot() []byte {
	slot := vfs.AllocateBuffer(BlockSizeBytes)
	fields := codec.ByteOrder.AppendUint32(append(slot[:4], superblockMagic...), b.version)
	for _, value := range [...]uint64{b.generation, b.nonce, b.segmentBytes, uint64(b.lossPosition)} {
		fields = codec.ByteOrder.AppendUint64(fields, value)
	}
	index.AppendPageReference(fields, b.manifest)
	codec.ByteOrder.PutUint32(slot, ComputeChecksum(slot[4:]))
	return slot
}

// decodeSuperblock returns the newest valid slot of a superblock file. Its generation is 0 if there is none.
func decodeSuperblock(file *[superblockFileBytes]byte) (newest superblock, err error) {
	for _, slot := range [][]byte{file[:BlockSizeBytes], file[BlockSizeBytes:]} {
		if !isSlotIntact(slot) {
			continue
		}
		version := codec.ByteOrder.Uint32(slot[12:])
		if version < minFormatVersion || version > formatVersion {
			return superblock{}, fmt.Errorf("%w: the directory has formatVersion=%d, and this program supports %d to %d",
				ErrUnsupportedFormat, version, minFormatVersion, formatVersion)
		}
		if generation := codec.ByteOrder.Uint64(slot[16:]); generation > newest.generation {
			newest = superblock{
				version: max(version, initialFormatVersion), generation: generation,
				nonce: codec.ByteOrder.Uint64(slot[24:]), segmentBytes: codec.ByteOrder.Uint64(slot[32:]),
				lossPosition: Position(codec.ByteOrder.Uint64(slot[40:])),
				manifest:     index.DecodePageReference(slot[48:]),
			}
		}
	}
	return newest, nil
}

// ReadFormatVersion returns the version of the closed store in directory, and changes nothing.
// It returns 0 without a valid superblock. OpenStore then creates the store, or reports the damage.
func ReadFormatVersion(directory string) (version uint32) {
	file, _ := os.ReadFile(filepath.Join(directory, superblockFileName))
	for slot := range slices.Chunk(file[:min(len(file), superblockFileBytes)], BlockSizeBytes) {
		if len(slot) == BlockSizeBytes && isSlotIntact(slot) {
			version = max(version, codec.ByteOrder.Uint32(slot[12:]))
		}
	}
	return version
}

func isSlotIntact(slot []byte) bool {
	return codec.ByteOrder.Uint32(slot) == ComputeChecksum(slot[4:]) && string(slot[4:12]) == superblockMagic
}

func hasValidSlot(file []byte) bool {
	newest, err := decodeSuperblock((*[superblockFileBytes]byte)(file))
	return newest.generation != 0 || errors.Is(err, ErrUnsupportedFormat)
}

// readSuperblock also returns the offsets of the slots that repairSuperblock must write.
func (s *Store) readSuperblock() (newest superblock, staleOffsets []int64, err error) {
	file := vfs.AllocateBuffer(superblockFileBytes)
	slots := segment.CheckedRange{Path: filepath.Join(s.options.Directory, superblockFileName), Offset: 0, IsValid: hasValidSlot}
	if err := slots.ReadInto(file, s.superblockFile); err != nil {
		return superblock{}, nil, err
	}
	newest, err = decodeSuperblock((*[superblockFileBytes]byte)(file))
	for offset, slot := int64(0), newest.encodeSlot(); offset < superblockFileBytes; offset += BlockSizeBytes {
		if !bytes.Equal(file[offset:][:BlockSizeBytes], slot) {
			staleOffsets = append(staleOffsets, offset)
		}
	}
	return newest, staleOffsets, err
}

// repairSuperblock completes an interrupted update, before any segment is reused on its account.
func (s *Store) repairSuperblock(staleOffsets []int64) (err error) {
	err = s.superblockFile.SyncData()
	for index := 0; index < len(staleOffsets) && err == nil; index++ {
		err = s.writeSuperblockSlot(s.applied.superblock.encodeSlot(), staleOffsets[index])
	}
	return err
}

func (s *Store) writeSuperblockSlot(slot []byte, offset int64) error {
	s.counters.writtenBytes.Add(BlockSizeBytes)
	if err := s.superblockFile.WriteRange(offset, slot); err != nil {
		return err
	}
	return s.superblockFile.SyncData()
}

// writeSuperblock makes s.applied.superblock durable as the next generation.
func (s *Store) writeSuperblock() error {
	s.applied.superblock.generation++
	slot := s.applied.superblock.encodeSlot()
	if err := s.writeSuperblockSlot(slot, 0); err != nil {
		return err
	}
	return s.writeSuperblockSlot(slot, BlockSizeBytes)
}
