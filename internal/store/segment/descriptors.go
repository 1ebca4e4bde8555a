package segment

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"sync"

	"github.com/epochvol/epochvol/internal/store/codec"
	"github.com/epochvol/epochvol/internal/vfs"
)

const (
	// DefaultMaxDescriptorCount is the default of Options.MaxDescriptorCount.
	DefaultMaxDescriptorCount = 16384
	// checkRoundCallCount calls of CheckNextFiles cover all files.
	checkRoundCallCount = 4096
)

// descriptor is the state of a File in the descriptorCache.
type descriptor struct {
	mutex sync.Mutex
	// file is nil while the file is not open. It stays open while userCount is positive.
	file      vfs.File
	userCount int
	// wasUsed exempts the file from one attempt to evict it.
	wasUsed           bool
	hasUnsyncedWrites bool
	// evictionError is the failure of an eviction, which every later sync returns.
	evictionError error
	// isClosed is permanent.
	isClosed bool
}

// descriptorCache bounds the open files with the second-chance algorithm.
type descriptorCache struct {
	maxCount int
	mutex    sync.Mutex
	queue    []*File
}

func (c *descriptorCache) pushFile(file *File) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.queue = append(c.queue, file)
}

// popExcessFile returns nil unless the queue exceeds maxCount.
func (c *descriptorCache) popExcessFile() (oldest *File) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.queue) > c.maxCount {
		oldest, c.queue = c.queue[0], c.queue[1:]
	}
	return oldest
}

// addFile registers an opened file and evicts others. Only files in use can exceed maxCount.
func (c *descriptorCache) addFile(opened *File) {
	c.pushFile(opened)
	for range 2 * (c.maxCount + 1) {
		oldest := c.popExcessFile()
		if oldest == nil {
			return
		}
		if !oldest.evictDescriptor() {
			c.pushFile(oldest)
		}
	}
}

// AcquireFile implements vfs.FileSource. It blocks if the file is not open.
func (f *File) AcquireFile() (vfs.File, error) {
	file, wasOpen, err := f.addUser()
	if err == nil && !wasOpen {
		f.pool.descriptors.addFile(f)
	}
	return file, err
}

func (f *File) addUser() (_ vfs.File, wasOpen bool, _ error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isClosed {
		return nil, false, ErrClosed
	}
	wasOpen = f.file != nil
	if !wasOpen {
		if err := f.checkExistence(); err != nil { // OpenFile would create it.
			return nil, false, err
		}
		file, err := f.pool.filesystem.OpenFile(f.GetPath())
		if err != nil {
			return nil, false, err
		}
		f.file = file
	}
	f.userCount++
	f.wasUsed = wasOpen
	return f.file, wasOpen, nil
}

// ReleaseFile implements vfs.FileSource.
func (f *File) ReleaseFile() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.userCount == 0 {
		panic(fmt.Sprintf("segment %d: ReleaseFile without AcquireFile", f.Number))
	}
	f.userCount--
	if f.isClosed {
		_ = f.closeUnusedDescriptor() // The file was removed or the store is closed.
	}
}

// KeepOpen reports, without blocking, whether the file is open, and if so postpones its eviction.
func (f *File) KeepOpen() bool {
	if !f.mutex.TryLock() {
		return false
	}
	defer f.mutex.Unlock()
	f.wasUsed = true
	return f.file != nil
}

// evictDescriptor reports whether the file is closed now.
func (f *File) evictDescriptor() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.file == nil {
		return true
	}
	if f.userCount > 0 || f.wasUsed {
		f.wasUsed = false
		return false
	}
	if f.hasUnsyncedWrites {
		// The kernel can forget a writeback error of a file that nobody has open.
		f.evictionError = cmp.Or(f.evictionError, f.file.SyncData())
		f.hasUnsyncedWrites = false
	}
	f.evictionError = cmp.Or(f.evictionError, f.closeUnusedDescriptor())
	return true
}

// closeFile refuses new users. The last present user closes the descriptor.
func (f *File) closeFile() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isClosed = true
	return f.closeUnusedDescriptor()
}

func (d *descriptor) closeUnusedDescriptor() error {
	if d.file == nil || d.userCount > 0 {
		return nil
	}
	file := d.file
	d.file = nil
	return file.Close()
}

func (d *descriptor) recordWrite() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.hasUnsyncedWrites = true
}

// beginSync precedes the sync of an acquired file.
func (d *descriptor) beginSync() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.hasUnsyncedWrites = false
	return d.evictionError
}

func (f *File) checkExistence() error {
	err := f.pool.filesystem.CheckExistence(f.GetPath())
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: the file %s was deleted", codec.ErrInconsistent, f.GetPath())
	}
	return err
}

// CheckNextFiles returns ErrInconsistent if the file of one of the next few segments was deleted.
// An open descriptor hides that from reads and writes. Calls must not be concurrent.
func (p *Pool) CheckNextFiles() error {
	for range len(p.segments)/checkRoundCallCount + 1 {
		p.checkedNumber = (p.checkedNumber + 1) % len(p.segments)
		checked := p.segments[p.checkedNumber].Load()
		if checked == nil || p.GetFile(checked.Number) == nil { // A synthetic segment has no file.
			continue
		}
		err := checked.checkExistence()
		if errors.Is(err, codec.ErrInconsistent) && !checked.IsReleased.Load() {
			return err
		}
	}
	return nil
}
