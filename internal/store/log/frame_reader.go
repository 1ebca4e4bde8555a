package log

import (
	"errors"
	"fmt"
	"slices"

	"github.com/epochvol/epochvol/internal/store/codec"
	"github.com/epochvol/epochvol/internal/store/segment"
)

// FrameReader reads headers. It reads ahead after small frames, and skips the data of large ones.
type FrameReader struct {
	FrameAreaBytes, readAheadBytes uint64
	file                           *segment.File
	bufferOffset                   uint64
	buffer                         []byte
}

// readBytes returns length bytes at offset, both aligned, valid until the next call.
func (r *FrameReader) readBytes(file *segment.File, offset, length uint64) ([]byte, error) {
	if file != r.file || offset < r.bufferOffset || offset+length > r.bufferOffset+uint64(len(r.buffer)) {
		r.file, r.bufferOffset = nil, offset
		r.buffer = segment.ExtendBuffer(r.buffer[:0], int(min(max(length, r.readAheadBytes), r.FrameAreaBytes-offset)))
		err := file.ReadRange(r.buffer, int64(offset))
		if err != nil { // An unreadable data block must not hide a header.
			r.buffer = r.buffer[:length]
			err = file.ReadValidRange(r.buffer, offset, segment.AcceptAnyData)
		}
		if err != nil {
			return nil, fmt.Errorf("read frame: %w", err)
		}
		r.file = file
	}
	return slices.Clip(r.buffer[offset-r.bufferOffset:][:length]), nil
}

// readFrame returns errInvalidFrame unless a valid header is at offset. If nonce is not 0, the
// header must have it. The result is valid until the next call.
func (r *FrameReader) readFrame(file *segment.File, offset, nonce uint64) (Frame, error) {
	data, err := r.readBytes(file, offset, codec.BlockSizeBytes)
	if err != nil {
		return Frame{}, err
	}
	headerBytes := codec.RoundUp(uint64(codec.ByteOrder.Uint32(data[4:])), codec.BlockSizeBytes)
	if nonce != 0 && codec.ByteOrder.Uint64(data[8:]) != nonce || headerBytes > min(maxFrameBytes, r.FrameAreaBytes-offset) {
		return Frame{}, ErrInvalidFrame
	}
	if data, err = r.readBytes(file, offset, headerBytes); err != nil {
		return Frame{}, err
	}
	decoded, err := decodeFrame(data)
	if err != nil || offset+decoded.GetSizeBytes() > r.FrameAreaBytes {
		return Frame{}, ErrInvalidFrame
	}
	r.readAheadBytes = 0
	if decoded.GetSizeBytes() < frameReadAheadBytes/4 {
		r.readAheadBytes = frameReadAheadBytes
	}
	return decoded, nil
}

// ReadConfirmedFrame is readFrame, but returns errInvalidFrame only if repeated reads agree.
func (r *FrameReader) ReadConfirmedFrame(file *segment.File, offset, nonce uint64) (Frame, error) {
	header, err := r.readFrame(file, offset, nonce)
	if !errors.Is(err, ErrInvalidFrame) {
		return header, err
	}
	err = segment.RepeatRead(func() (_ []byte, _ bool, err error) {
		r.file, r.readAheadBytes = nil, 0 // The buffer then holds exactly the header, read anew.
		header, err = r.readFrame(file, offset, nonce)
		if errors.Is(err, ErrInvalidFrame) {
			return r.buffer, false, nil
		}
		return r.buffer, true, err
	})
	if errors.Is(err, segment.ErrCorrupt) {
		return Frame{}, ErrInvalidFrame
	} else if err != nil {
		return Frame{}, fmt.Errorf("read frame: segment=%d offset=%d: %w", file.Number, offset, err)
	}
	return header, nil
}
