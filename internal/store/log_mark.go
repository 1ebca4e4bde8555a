package store

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/epochvol/epochvol/internal/store/codec"
	"github.com/epochvol/epochvol/internal/store/segment"
	"github.com/epochvol/epochvol/internal/vfs"
)

// The log alone cannot tell its end from damage, or from a missing file. The log mark records, outside
// the log, how far that was durable. It is written before a commit in a new segment returns, and by
// RunIndexStep after other commits. It alternates between two blocks after the superblock's slots:
//
//	checksum(4) nonce commitNumber segmentCount {segmentNumber commitNumber}...
//
// The checksum covers the rest of the block, and the other fields are integers. A block that is
// invalid or has another nonce than the log proves nothing.
const (
	logMarkBytes = 2 * BlockSizeBytes
	// maxMarkedSegmentCount fits a block, and exceeds the segments between two checkpoints.
	maxMarkedSegmentCount = 256
	// A busy store writes the mark at each logMarkPollCount-th call of RunIndexStep.
	logMarkPollCount = 5
)

type logMark struct {
	// The commits below commitNumber of the log with nonce were durable.
	nonce, commitNumber uint64
	// segments are the last ones that the log has entered.
	segments []markedSegment
}

// markedSegment has the number of the first commit with a frame in the segment.
type markedSegment struct{ number, commitNumber uint64 }

// logMarkState is guarded by Store.markMutex.
type logMarkState struct {
	logMark
	writeCount int64
}

func (m *logMark) encodeBlock() []byte {
	block := vfs.AllocateBuffer(BlockSizeBytes)
	fields := codec.AppendIntegers(block[:4], m.nonce, m.commitNumber, uint64(len(m.segments)))
	for _, marked := range m.segments {
		fields = codec.AppendIntegers(fields, marked.number, marked.commitNumber)
	}
	codec.ByteOrder.PutUint32(block, ComputeChecksum(block[4:]))
	return block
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

// writeLogMark records that the commits below commitNumber are durable, and that the last of them
// entered newSegments. An error fails the store.
func (s *Store) writeLogMark(commitNumber uint64, newSegments []markedSegment) error {
	s.markMutex.Lock()
	defer s.markMutex.Unlock()
	m := &s.mark
	if err := s.getFailure(); err != nil || commitNumber <= m.commitNumber {
		return err
	}
	m.commitNumber, m.segments = commitNumber, append(m.segments, newSegments...)
	m.segments = m.segments[max(len(m.segments)-maxMarkedSegmentCount, 0):]
	m.writeCount++
	if err := s.writeSuperblockSlot(m.encodeBlock(), superblockFileBytes+m.writeCount%2*BlockSizeBytes); err != nil {
		return s.failStore(fmt.Errorf("write log mark: %w", err))
	}
	return nil
}
