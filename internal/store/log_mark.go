package store

import (
	"errors"
	"path/filepath"
	"slices"

	"github.com/epochvol/epochvol/internal/store/codec"
	"github.com/epochvol/epochvol/internal/store/segment"
	"github.com/epochvol/epochvol/internal/vfs"
)

// The log alone cannot tell its end from damage, or from a missing file. The log mark records, outside
// the log, how far that was durable. It is written after the sync of each commit without a frame
// copy (frame_copy.go), and before the commit returns. It alternates between two blocks after the
// superblock's slots:
//
//	checksum(4) nonce commitNumber segmentCount {segmentNumber commitNumber}...
//
// The checksum covers the rest of the block, and the other fields are integers. A block that is
// invalid or has another nonce than the log proves nothing.
const (
	logMarkBytes = 2 * BlockSizeBytes
	// maxMarkedSegmentCount fits a block, and exceeds the segments between two checkpoints.
	maxMarkedSegmentCount = 256
)

type logMark struct {
	// The commits below commitNumber of the log with nonce were durable.
	nonce, commitNumber uint64
	// segments are the last ones that the log has entered.
	segments []markedSegment
}

// markedSegment has the number of the first commit with a frame in the segment.
type markedSegment struct{ number, commitNumber uint64 }

// logMarkState is guarded by Store.commitMutex.
type logMarkState struct {
	logMark
	writeCount int64
	block      []byte
	// hasNewSegments means that only one of the two blocks lists the newest segment.
	hasNewSegments bool
}

func (m *logMark) encodeBlock(block []byte) {
	clear(block)
	fields := codec.AppendIntegers(block[:4], m.nonce, m.commitNumber, uint64(len(m.segments)))
	for _, marked := range m.segments {
		fields = codec.AppendIntegers(fields, marked.number, marked.commitNumber)
	}
	codec.ByteOrder.PutUint32(block, ComputeChecksum(block[4:]))
}

// decodeLogMark returns the newest valid mark with nonce in blocks, or the zero value.
func decodeLogMark(blocks []byte, nonce uint64) (newest logMark) {
	for block := range slices.Chunk(blocks, BlockSizeBytes) {
		if codec.ByteOrder.Uint32(block) != ComputeChecksum(block[4:]) {
			continue
		}
		d := codec.Decoder{Data: block[4:]}
		mark := logMark{nonce: d.ReadInteger(), commitNumber: d.ReadInteger()}
		for range d.ReadCount(2) {
			mark.segments = append(mark.segments, markedSegment{d.ReadInteger(), d.ReadInteger()})
		}
		if d.Err == nil && mark.nonce == nonce && mark.commitNumber > newest.commitNumber {
			newest = mark
		}
	}
	return newest
}

// readLogMark returns the number after the last commit that is known to have been durable.
// It returns ErrInconsistent if a file of the log after the checkpoint is missing.
func (s *Store) readLogMark() (commitNumber uint64, err error) {
	blocks, nonce := vfs.AllocateBuffer(logMarkBytes), s.applied.superblock.nonce
	marks := segment.CheckedRange{
		Path: filepath.Join(s.options.Directory, superblockFileName), Offset: superblockFileBytes,
		IsValid: func(data []byte) bool { return decodeLogMark(data, nonce).commitNumber > 0 },
	}
	if err := marks.ReadInto(blocks, s.superblockFile); err != nil && !errors.Is(err, ErrCorrupt) {
		return 0, err
	}
	mark := decodeLogMark(blocks, nonce)
	for _, marked := range mark.segments {
		if marked.commitNumber < s.applied.logEnd.CommitNumber {
			continue
		}
		if err := s.pool.RequireFile(marked.number); err != nil {
			return 0, err
		}
	}
	return mark.commitNumber, nil
}

// advanceMark returns the block that marks the commits below commitNumber as durable, and its offset
// in the superblock's file. The last of those commits entered newSegments.
func (m *logMarkState) advanceMark(commitNumber uint64, newSegments []markedSegment) (block []byte, offset int64) {
	if m.block == nil {
		m.block = vfs.AllocateBuffer(BlockSizeBytes)
	}
	m.commitNumber, m.segments = commitNumber, append(m.segments, newSegments...)
	m.segments = m.segments[max(len(m.segments)-maxMarkedSegmentCount, 0):]
	m.hasNewSegments = len(newSegments) > 0
	m.writeCount++
	m.encodeBlock(m.block)
	return m.block, superblockFileBytes + m.writeCount%2*BlockSizeBytes
}

// writeLogMark follows the sync of a commit that entered newSegments.
func (s *Store) writeLogMark(newSegments []markedSegment) error {
	return s.writeSuperblockSlot(s.mark.advanceMark(s.log.writer.CommitNumber, newSegments))
}
