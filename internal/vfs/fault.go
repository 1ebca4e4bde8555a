package vfs

import (
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
)

const sectorBytes = 512

// OperationKind names a method of Filesystem or File.
type OperationKind string

// The operations that a FaultInjector can fail.
const (
	OperationList          OperationKind = "list"
	OperationOpen          OperationKind = "open"
	OperationRemove        OperationKind = "remove"
	OperationSyncDirectory OperationKind = "sync directory"
	OperationRead          OperationKind = "read"
	OperationWrite         OperationKind = "write"
	OperationAllocate      OperationKind = "allocate"
	OperationSync          OperationKind = "sync"
)

// Operation describes one call to a Memory or to one of its files.
type Operation struct {
	// Index counts the earlier operations of the filesystem.
	Index  uint64
	Kind   OperationKind
	Path   string
	Offset int64
	Length int
}

// FaultInjector runs before each operation. If it returns an error, such as syscall.EIO or
// syscall.ENOSPC, the operation fails with it and has no effect. It may call CloneAfterCrash
// to capture a crash at that operation.
type FaultInjector func(Operation) error

// SetFaultInjector replaces the injector; nil removes it. Clones do not inherit it.
func (m *Memory) SetFaultInjector(injector FaultInjector) { m.injector.Store(&injector) }

// GetOperationCount returns the Index of the next operation.
func (m *Memory) GetOperationCount() uint64 { return m.operationCount.Load() }

func (m *Memory) runOperation(operation Operation, apply func()) error {
	operation.Index = m.operationCount.Add(1) - 1
	if injector := m.injector.Load(); injector != nil && *injector != nil {
		if err := (*injector)(operation); err != nil {
			return &fs.PathError{Op: string(operation.Kind), Path: operation.Path, Err: err}
		}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	apply()
	return nil
}

// Clone returns what a new process would find after this one was killed: the same contents,
// with the same changes still unsynced, and no locks.
func (m *Memory) Clone() *Memory {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	clone := NewMemory()
	clone.nonceCount = m.nonceCount
	for path, inode := range m.files {
		clone.files[path] = inode.cloneInode()
	}
	for path, inode := range m.durableFiles {
		if m.files[path] == inode {
			clone.durableFiles[path] = clone.files[path]
		} else {
			clone.durableFiles[path] = inode.cloneInode()
		}
	}
	return clone
}

func (i *memoryInode) cloneInode() *memoryInode {
	return &memoryInode{slices.Clone(i.pages), slices.Clone(i.durablePages), slices.Clone(i.unsyncedWrites)}
}

// CloneAfterCrash returns what a power loss could leave. Each unsynced write, creation and
// removal is retained with a probability of retainedPercent. Unless that is 0 or 100, a third of
// the unsynced writes are torn instead: each 512-byte sector is retained or dropped by itself.
func (m *Memory) CloneAfterCrash(seed uint64, retainedPercent int) *Memory {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	random := rand.New(rand.NewPCG(seed, 0))
	clone := NewMemory()
	clone.nonceCount = m.nonceCount
	paths := slices.AppendSeq(slices.Collect(maps.Keys(m.files)), maps.Keys(m.durableFiles))
	slices.Sort(paths)
	for _, path := range slices.Compact(paths) {
		inode := m.durableFiles[path]
		if inode != m.files[path] && random.IntN(100) < retainedPercent {
			inode = m.files[path]
		}
		if inode == nil {
			continue
		}
		pages := slices.Clone(inode.durablePages)
		for _, write := range inode.unsyncedWrites {
			if retainedPercent > 0 && retainedPercent < 100 && random.IntN(3) == 0 {
				pages = write.tearWrite(pages, random).applyWrite(pages)
			} else if random.IntN(100) < retainedPercent {
				pages = write.applyWrite(pages)
			}
		}
		clone.files[path] = &memoryInode{pages: pages, durablePages: slices.Clone(pages)}
		clone.durableFiles[path] = clone.files[path]
	}
	return clone
}

// tearWrite returns w with the content of pages in place of about 1, 2 or half of its sectors.
func (w memoryWrite) tearWrite(pages [][]byte, random *rand.Rand) memoryWrite {
	data := slices.Clone(w.data)
	sectorCount := len(data) / sectorBytes
	for range min(sectorCount, []int{1, 2, sectorCount / 2}[random.IntN(3)]) {
		start := random.IntN(sectorCount) * sectorBytes
		sector := data[start : start+sectorBytes]
		clear(sector)
		if page := getPage(pages, w.pageIndex+start/AlignmentBytes); page != nil {
			copy(sector, page[start%AlignmentBytes:])
		}
	}
	return memoryWrite{w.pageIndex, data}
}

// FlipBit inverts bit bitIndex (0 to 7) of the byte at offset in path, durably.
func (m *Memory) FlipBit(path string, offset int64, bitIndex uint) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	inode := m.files[filepath.Clean(path)]
	pageIndex := int(offset / AlignmentBytes)
	if inode == nil || offset < 0 || pageIndex >= len(inode.pages) {
		return fmt.Errorf("flip bit: path=%s offset=%d: %w", path, offset, fs.ErrNotExist)
	}
	for _, pages := range []*[][]byte{&inode.pages, &inode.durablePages} {
		page := make([]byte, AlignmentBytes)
		copy(page, getPage(*pages, pageIndex))
		page[offset%AlignmentBytes] ^= 1 << bitIndex
		*pages = memoryWrite{pageIndex, page}.applyWrite(*pages)
	}
	return nil
}
