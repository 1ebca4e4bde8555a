package vfs

import (
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
)

// Memory is a deterministic in-memory Filesystem that tracks which changes are durable.
type Memory struct {
	operationCount atomic.Uint64
	injector       atomic.Pointer[FaultInjector]

	mutex             sync.Mutex
	files             map[string]*memoryInode
	durableFiles      map[string]*memoryInode
	lockedDirectories map[string]bool
	nonceCount        uint64
}

// memoryInode holds pages of AlignmentBytes. A nil page is zeros. Pages are immutable, so clones share them.
type memoryInode struct {
	pages          [][]byte
	durablePages   [][]byte
	unsyncedWrites []memoryWrite
}

type memoryWrite struct {
	pageIndex int
	data      []byte
}

// NewMemory returns an empty filesystem.
func NewMemory() *Memory {
	return &Memory{files: map[string]*memoryInode{}, durableFiles: map[string]*memoryInode{}, lockedDirectories: map[string]bool{}}
}

type memoryLock struct {
	memory    *Memory
	directory string
}

func (l memoryLock) Close() error {
	l.memory.mutex.Lock()
	defer l.memory.mutex.Unlock()
	delete(l.memory.lockedDirectories, l.directory)
	return nil
}

// LockDirectory implements Filesystem. Every directory exists.
func (m *Memory) LockDirectory(directory string) (io.Closer, error) {
	directory = filepath.Clean(directory)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.lockedDirectories[directory] {
		return nil, fmt.Errorf("lock %s: %w", directory, ErrLocked)
	}
	m.lockedDirectories[directory] = true
	return memoryLock{m, directory}, nil
}

// ListDirectory implements Filesystem.
func (m *Memory) ListDirectory(directory string) ([]string, error) {
	var names []string
	err := m.runOperation(Operation{Kind: OperationList, Path: directory}, func() {
		for path := range m.files {
			if filepath.Dir(path) == filepath.Clean(directory) {
				names = append(names, filepath.Base(path))
			}
		}
	})
	slices.Sort(names)
	return names, err
}

// SyncDirectory implements Filesystem.
func (m *Memory) SyncDirectory(directory string) error {
	directory = filepath.Clean(directory)
	return m.runOperation(Operation{Kind: OperationSyncDirectory, Path: directory}, func() {
		maps.DeleteFunc(m.durableFiles, func(path string, _ *memoryInode) bool {
			return m.files[path] == nil && filepath.Dir(path) == directory
		})
		for path, inode := range m.files {
			if m.durableFiles[path] != inode && filepath.Dir(path) == directory {
				m.durableFiles[path] = inode
			}
		}
	})
}

// OpenFile implements Filesystem.
func (m *Memory) OpenFile(path string) (File, error) {
	file := &memoryFile{memory: m, path: filepath.Clean(path)}
	err := m.runOperation(Operation{Kind: OperationOpen, Path: file.path}, func() {
		if m.files[file.path] == nil {
			m.files[file.path] = &memoryInode{}
		}
		file.inode = m.files[file.path]
	})
	if err != nil {
		return nil, err
	}
	return file, nil
}

// CheckExistence implements Filesystem. It is not an Operation.
func (m *Memory) CheckExistence(path string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.files[filepath.Clean(path)] == nil {
		return &fs.PathError{Op: "stat", Path: path, Err: fs.ErrNotExist}
	}
	return nil
}

// RemoveFile implements Filesystem.
func (m *Memory) RemoveFile(path string) error {
	path = filepath.Clean(path)
	exists := false
	err := m.runOperation(Operation{Kind: OperationRemove, Path: path}, func() {
		exists = m.files[path] != nil
		delete(m.files, path)
	})
	if err == nil && !exists {
		return &fs.PathError{Op: string(OperationRemove), Path: path, Err: fs.ErrNotExist}
	}
	return err
}

// StartReads implements Filesystem before it returns.
func (m *Memory) StartReads(requests []Request, done func()) {
	m.ReadBatch(requests)
	done()
}

// PostReadCallback implements Filesystem before it returns.
func (*Memory) PostReadCallback(callback func()) { callback() }

// ReadBatch implements Filesystem sequentially.
func (*Memory) ReadBatch(requests []Request) {
	for index := range requests {
		requests[index].performRead()
	}
}

// WriteBatch implements Filesystem sequentially.
func (*Memory) WriteBatch(requests []Request) { writeSequentially(requests) }

// SyncFiles implements Filesystem.
func (*Memory) SyncFiles(files []File) error {
	for _, file := range files {
		if err := file.SyncData(); err != nil {
			return err
		}
	}
	return nil
}

// GenerateNonce implements Filesystem with a counter that clones inherit.
func (m *Memory) GenerateNonce() uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.nonceCount++
	return m.nonceCount
}

// GetAllocatedBytes returns the total size of all files.
func (m *Memory) GetAllocatedBytes() uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	pageCount := 0
	for _, inode := range m.files {
		pageCount += len(inode.pages)
	}
	return uint64(pageCount) * AlignmentBytes
}

type memoryFile struct {
	memory   *Memory
	inode    *memoryInode
	path     string
	isClosed atomic.Bool
}

// runOperation refuses what the kernel refuses of a file opened with O_DIRECT.
func (f *memoryFile) runOperation(kind OperationKind, data Vector, offset int64, apply func()) error {
	if f.isClosed.Load() {
		return &fs.PathError{Op: string(kind), Path: f.path, Err: fs.ErrClosed}
	}
	isMisaligned := func(buffer []byte) bool { return !IsAligned(buffer) }
	if offset < 0 || offset%AlignmentBytes != 0 || slices.ContainsFunc(data, isMisaligned) {
		return fmt.Errorf("%s %s: offset=%d, or the length or the address of a buffer, is not aligned: %w", kind, f.path, offset, fs.ErrInvalid)
	}
	return f.memory.runOperation(Operation{Kind: kind, Path: f.path, Offset: offset, Length: data.CountBytes()}, apply)
}

func (f *memoryFile) ReadRange(buffer []byte, offset int64) error {
	return f.runOperation(OperationRead, Vector{buffer}, offset, func() {
		for start := 0; start < len(buffer); start += AlignmentBytes {
			if page := getPage(f.inode.pages, (int(offset)+start)/AlignmentBytes); page != nil {
				copy(buffer[start:], page)
			} else {
				clear(buffer[start : start+AlignmentBytes])
			}
		}
	})
}

func (f *memoryFile) WriteRange(offset int64, buffers ...[]byte) error {
	return f.runOperation(OperationWrite, buffers, offset, func() {
		write := memoryWrite{pageIndex: int(offset / AlignmentBytes), data: bytes.Join(buffers, nil)}
		f.inode.pages = write.applyWrite(f.inode.pages)
		f.inode.unsyncedWrites = append(f.inode.unsyncedWrites, write)
	})
}

func (f *memoryFile) AllocateSpace(sizeBytes int64, _ bool) error {
	return f.runOperation(OperationAllocate, nil, sizeBytes, func() {
		f.inode.pages = extendPages(f.inode.pages, int(sizeBytes/AlignmentBytes))
	})
}

func (f *memoryFile) SyncData() error {
	return f.runOperation(OperationSync, nil, 0, func() {
		inode := f.inode
		inode.durablePages = extendPages(inode.durablePages, len(inode.pages))
		for _, write := range inode.unsyncedWrites {
			inode.durablePages = write.applyWrite(inode.durablePages)
		}
		clear(inode.unsyncedWrites)
		inode.unsyncedWrites = inode.unsyncedWrites[:0]
	})
}

func (f *memoryFile) Close() error {
	f.isClosed.Store(true)
	return nil
}

func (w memoryWrite) applyWrite(pages [][]byte) [][]byte {
	pages = extendPages(pages, w.pageIndex+len(w.data)/AlignmentBytes)
	for start := 0; start < len(w.data); start += AlignmentBytes {
		pages[w.pageIndex+start/AlignmentBytes] = w.data[start : start+AlignmentBytes]
	}
	return pages
}

func extendPages(pages [][]byte, pageCount int) [][]byte {
	return append(pages, make([][]byte, max(0, pageCount-len(pages)))...)
}

func getPage(pages [][]byte, pageIndex int) []byte {
	if pageIndex >= len(pages) {
		return nil
	}
	return pages[pageIndex]
}
