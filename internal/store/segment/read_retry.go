package segment

import (
	"errors"
	"fmt"

	"github.com/epochvol/epochvol/internal/store/codec"
	"github.com/epochvol/epochvol/internal/vfs"
)

// One failed read says nothing about the bytes on the disk, so every conclusion that data is
// invalid passes through RepeatRead.
const (
	// confirmingReadCount consecutive reads must return the same invalid bytes.
	confirmingReadCount = 3
	// maxReadCount lets a confirmation succeed although any one read is faulty.
	maxReadCount = 2 * confirmingReadCount
)

var errUnstableRead = errors.New("repeated reads return different bytes")

// RepeatRead returns nil as soon as read returns valid data. Otherwise its error wraps either
// ErrCorrupt or ErrUnreadable.
func RepeatRead(read func() (data []byte, isValid bool, err error)) error {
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
		if checksum := codec.ComputeChecksum(data); checksum != lastChecksum {
			identicalCount, lastChecksum = 0, checksum
		}
		identicalCount++
		if identicalCount == confirmingReadCount {
			return fmt.Errorf("%w: readCount=%d reads failed the checksum", ErrCorrupt, identicalCount)
		}
	}
	return fmt.Errorf("%w: %w", ErrUnreadable, cause)
}

// CheckedRange is a part of a file, with the test of its checksum.
type CheckedRange struct {
	Path    string
	Offset  int64
	IsValid func(data []byte) bool
}

// AcceptAnyData is the test for data that has no checksum of its own.
func AcceptAnyData([]byte) bool { return true }

// ReadInto fills buffer with valid data from file, or returns a *ReadError.
func (r CheckedRange) ReadInto(buffer []byte, file vfs.File) error {
	err := RepeatRead(func() ([]byte, bool, error) {
		err := file.ReadRange(buffer, r.Offset)
		return buffer, err == nil && r.IsValid(buffer), err
	})
	if err != nil {
		return &ReadError{r, len(buffer), err}
	}
	return nil
}

// ReadValidRange is CheckedRange.ReadInto. A failure to open the file, such as EMFILE, says nothing
// about the disk and is not a *ReadError.
func (f *File) ReadValidRange(buffer []byte, offset uint64, isValid func([]byte) bool) error {
	file, err := f.AcquireFile()
	if err != nil {
		return err
	}
	defer f.ReleaseFile()
	return CheckedRange{f.GetPath(), int64(offset), isValid}.ReadInto(buffer, file)
}

// ReadError reports a part of the index, the log or the metadata that gave no valid data.
// It wraps either ErrCorrupt or ErrUnreadable.
type ReadError struct {
	CheckedRange
	lengthBytes int
	cause       error
}

func (e *ReadError) Error() string {
	return fmt.Sprintf("read %s: offset=%d length=%d: %v", e.Path, e.Offset, e.lengthBytes, e.cause)
}

func (e *ReadError) Unwrap() error { return e.cause }

// RepeatRead reads the range again through a new descriptor, and returns nil if it is valid now.
// The store has no clock, so its own attempts cannot outlast a fault of a few milliseconds.
// The result wraps ErrCorrupt only if e does too.
func (e *ReadError) RepeatRead(filesystem vfs.Filesystem) error {
	file, err := filesystem.OpenFile(e.Path)
	if err != nil {
		return err
	}
	defer file.Close()
	err = e.ReadInto(vfs.AllocateBuffer(e.lengthBytes), file)
	if errors.Is(err, ErrCorrupt) {
		return e
	}
	return err
}
