package store

import (
	"errors"
	"fmt"

	"github.com/epochvol/epochvol/internal/vfs"
)

// One failed read says nothing about the bytes on the disk, so every conclusion that data is
// invalid passes through repeatRead.
const (
	// confirmingReadCount consecutive reads must return the same invalid bytes.
	confirmingReadCount = 3
	// maxReadCount lets a confirmation succeed although any one read is faulty.
	maxReadCount = 2 * confirmingReadCount
)

var errUnstableRead = errors.New("repeated reads return different bytes")

// repeatRead returns nil as soon as read returns valid data. Otherwise its error wraps either
// ErrCorrupt or ErrUnreadable.
func repeatRead(read func() (data []byte, isValid bool, err error)) error {
	cause, identicalCount, lastChecksum := errUnstableRead, 0, uint32(0)
	for range maxReadCount {
		data, isValid, err := read()
		if err != nil {
			cause, identicalCount = err, 0
			continue
		}
		if isValid {
			return nil
		}
		if checksum := ComputeChecksum(data); checksum != lastChecksum {
			identicalCount, lastChecksum = 0, checksum
		}
		identicalCount++
		if identicalCount == confirmingReadCount {
			return fmt.Errorf("%w: readCount=%d reads failed the checksum", ErrCorrupt, identicalCount)
		}
	}
	return fmt.Errorf("%w: %w", ErrUnreadable, cause)
}

// checkedRange is a part of a file, with the test of its checksum.
type checkedRange struct {
	path    string
	offset  int64
	isValid func(data []byte) bool
}

func acceptAnyData([]byte) bool { return true }

// readInto fills buffer with valid data from file, or returns a *ReadError.
func (r checkedRange) readInto(buffer []byte, file vfs.File) error {
	err := repeatRead(func() ([]byte, bool, error) {
		err := file.ReadRange(buffer, r.offset)
		return buffer, err == nil && r.isValid(buffer), err
	})
	if err != nil {
		return &ReadError{r, len(buffer), err}
	}
	return nil
}

// readValidRange is checkedRange.readInto. A failure to open the file, such as EMFILE, says nothing
// about the disk and is not a *ReadError.
func (f *segmentFile) readValidRange(buffer []byte, offset uint64, isValid func([]byte) bool) error {
	file, err := f.GetFile()
	if err != nil {
		return err
	}
	return checkedRange{f.getPath(), int64(offset), isValid}.readInto(buffer, file)
}

// ReadError reports a part of the index, the log or the metadata that gave no valid data.
// It wraps either ErrCorrupt or ErrUnreadable.
type ReadError struct {
	checkedRange
	lengthBytes int
	cause       error
}

func (e *ReadError) Error() string {
	return fmt.Sprintf("read %s: offset=%d length=%d: %v", e.path, e.offset, e.lengthBytes, e.cause)
}

func (e *ReadError) Unwrap() error { return e.cause }

// RepeatRead reads the range again through a new descriptor, and returns nil if it is valid now.
// The store has no clock, so its own attempts cannot outlast a fault of a few milliseconds.
// The result wraps ErrCorrupt only if e does too.
func (e *ReadError) RepeatRead(filesystem vfs.Filesystem) error {
	file, err := filesystem.OpenFile(e.path)
	if err != nil {
		return err
	}
	defer file.Close()
	err = e.readInto(vfs.AllocateBuffer(e.lengthBytes), file)
	if errors.Is(err, ErrCorrupt) {
		return e
	}
	return err
}

// rereadPage reads by itself a page that a batch did not deliver.
func (s *Store) rereadPage(reference pageReference) (pageHeader, []byte, error) {
	source, err := s.pool.findSegment(reference.location)
	if err != nil {
		return pageHeader{}, nil, err
	}
	planned := planPageRequest([]pageReference{reference})
	buffer, offset := vfs.AllocateBuffer(int(planned.end-planned.start)), planned.start.getOffset()
	err = source.readValidRange(buffer, offset, func(data []byte) bool {
		_, _, isValid := extractPage(data, offset, reference)
		return isValid
	})
	if err != nil {
		return pageHeader{}, nil, fmt.Errorf("read page: location=%#x: %w", reference.location, err)
	}
	header, body, _ := extractPage(buffer, offset, reference)
	return header, body, nil
}

// rereadInvalidBlocks follows executePlan. It reads each failed block by itself, and returns those
// that stay unreadable or invalid.
func rereadInvalidBlocks(plan *readPlan) (invalid []*blockRead, err error) {
	for index := range plan.reads {
		read := &plan.reads[index]
		data, checksum := getBlockData(plan.buffer, read.bufferIndex), read.checksum
		if !read.isUnreadable && ComputeChecksum(data) == checksum {
			continue
		}
		err := read.segment.readValidRange(data, read.location.getOffset(), func(data []byte) bool {
			return ComputeChecksum(data) == checksum
		})
		read.isUnreadable = errors.Is(err, ErrUnreadable)
		switch {
		case read.segment.isReleased.Load():
			return nil, errSegmentReleased
		case read.isUnreadable || errors.Is(err, ErrCorrupt):
			invalid = append(invalid, read)
		case err != nil:
			return nil, fmt.Errorf("read block: group=%d volume=%d block=%d: %w",
				read.group, read.volume, read.block, err)
		}
	}
	return invalid, nil
}

// readConfirmedFrame is readFrame, but returns errInvalidFrame only if repeated reads agree.
func (r *frameReader) readConfirmedFrame(file *segmentFile, offset, nonce uint64) (frame, error) {
	header, err := r.readFrame(file, offset, nonce)
	if !errors.Is(err, errInvalidFrame) {
		return header, err
	}
	err = repeatRead(func() (_ []byte, _ bool, err error) {
		r.file, r.readAheadBytes = nil, 0 // The buffer then holds exactly the header, read anew.
		header, err = r.readFrame(file, offset, nonce)
		if errors.Is(err, errInvalidFrame) {
			return r.buffer, false, nil
		}
		return r.buffer, true, err
	})
	if errors.Is(err, ErrCorrupt) {
		return frame{}, errInvalidFrame
	} else if err != nil {
		return frame{}, fmt.Errorf("read frame: segment=%d offset=%d: %w", file.number, offset, err)
	}
	return header, nil
}
