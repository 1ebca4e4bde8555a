// Package vfs is the store's only access to files. OS uses the kernel's filesystem with direct
// I/O. Memory is deterministic, and can crash, fail an operation or corrupt data on request.
package vfs

import (
	"errors"
	"io"

	"golang.org/x/sys/unix"

	"github.com/epochvol/epochvol/internal/pool"
)

// AlignmentBytes divides the offset, the length and the buffer address of every read and write.
const AlignmentBytes = pool.PageBytes

// ErrLocked reports that another open store holds the lock of a directory.
var ErrLocked = errors.New("directory is in use by another process")

// Filesystem is safe for concurrent use.
type Filesystem interface {
	// LockDirectory durably creates directory if it does not exist, and locks it until the
	// result is closed. It returns an error that wraps ErrLocked if the lock is held.
	LockDirectory(directory string) (io.Closer, error)
	// DisableCopyOnWrite makes the files that are created in directory overwrite their data in
	// place. It returns an error that wraps ErrCopyOnWrite if the filesystem cannot do that.
	DisableCopyOnWrite(directory string) error
	// ListDirectory returns the sorted names of the files in directory.
	ListDirectory(directory string) ([]string, error)
	// SyncDirectory makes the earlier creations and removals of files in directory durable.
	SyncDirectory(directory string) error
	// OpenFile opens path for reading and writing, and creates it if it does not exist.
	OpenFile(path string) (File, error)
	// CheckExistence returns an error that wraps fs.ErrNotExist if path does not exist.
	CheckExistence(path string) error
	// GetAvailableBytes returns the free space of the filesystem that holds directory.
	GetAvailableBytes(directory string) (uint64, error)
	// RemoveFile removes path.
	RemoveFile(path string) error
	// StartReads performs the requests, possibly in parallel, sets the Err of each and then calls done, on
	// any goroutine or before it returns. Neither it nor done may block.
	StartReads(requests []Request, done func())
	// PostReadCallback runs callback, which prepares reads and must not block, where StartReads
	// calls done. It lets an event loop leave that work to other threads.
	PostReadCallback(callback func())
	// ReadBatch is AwaitReads on the caller's thread, for work that should not load the event loop.
	ReadBatch(requests []Request)
	// WriteBatch is ReadBatch for writes, which must not overlap.
	WriteBatch(requests []Request)
	// SyncFiles calls SyncData of each file, possibly in parallel.
	SyncFiles(files []File) error
	// GenerateNonce returns a value that differs from all earlier ones and, except in Memory,
	// cannot be predicted.
	GenerateNonce() uint64
}

// AwaitReads is Filesystem.StartReads, and waits for it.
func AwaitReads(filesystem Filesystem, requests []Request) {
	done := make(chan struct{})
	filesystem.StartReads(requests, func() { close(done) })
	<-done
}

// FileSource is the source of a read. It may close its file between uses.
type FileSource interface {
	// AcquireFile returns a file that stays open until the matching ReleaseFile.
	AcquireFile() (File, error)
	ReleaseFile()
}

// File is safe for concurrent use.
type File interface {
	// ReadRange fills buffer from offset. Bytes beyond the end of the file read as zeros.
	ReadRange(buffer []byte, offset int64) error
	// WriteRange writes the concatenation of buffers at offset. Until SyncData returns, a crash can
	// keep any subset of its sectors.
	WriteRange(offset int64, buffers ...[]byte) error
	// AllocateSpace reserves sizeBytes for a new file. If writesZeros is true it also writes
	// that range, so that SyncData after a later write needs no filesystem metadata update.
	AllocateSpace(sizeBytes int64, writesZeros bool) error
	// SyncData makes all completed writes durable.
	SyncData() error
	io.Closer
}

// Request is one read or write of a batch.
type Request struct {
	Source FileSource
	// A read fills Buffer, and a write takes Data.
	Buffer []byte
	Data   Vector
	Offset int64
	Err    error
}

func (r *Request) performRead() {
	r.performTransfer(func(file File) error { return file.ReadRange(r.Buffer, r.Offset) })
}

func (r *Request) performWrite() {
	r.performTransfer(func(file File) error { return file.WriteRange(r.Offset, r.Data...) })
}

func (r *Request) performTransfer(transfer func(File) error) {
	var file File
	if file, r.Err = r.Source.AcquireFile(); r.Err == nil {
		r.Err = transfer(file)
		r.Source.ReleaseFile()
	}
}

// IsAligned reports whether a read or a write can use buffer.
func IsAligned(buffer []byte) bool {
	return len(buffer) == 0 || len(buffer)%AlignmentBytes == 0 && pool.GetMisalignment(buffer, AlignmentBytes) == 0
}

// AllocateBuffer returns sizeBytes of zeros at an address that is a multiple of AlignmentBytes.
func AllocateBuffer(sizeBytes int) []byte { return pool.AllocatePages(sizeBytes) }

// HugePageBytes is the size of a transparent huge page.
const HugePageBytes = 2 << 20

// AllocateHugeBuffer is AllocateBuffer for a buffer that serves many large requests. It asks for
// transparent huge pages, with which the kernel pins and maps a request in far fewer pieces.
func AllocateHugeBuffer(sizeBytes int) []byte {
	sizeBytes = (sizeBytes + HugePageBytes - 1) / HugePageBytes * HugePageBytes
	buffer := pool.AllocateAligned(sizeBytes, HugePageBytes)
	for offset := 0; offset < sizeBytes; offset += HugePageBytes {
		buffer[offset] = 0 // MADV_COLLAPSE skips a range without a resident page.
	}
	// MADV_HUGEPAGE would outlive the buffer, and a later page fault on that part of the heap would then clear 2 MiB.
	_ = unix.Madvise(buffer, unix.MADV_COLLAPSE)
	return buffer
}
