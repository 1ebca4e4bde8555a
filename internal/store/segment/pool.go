package segment

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/epochvol/epochvol/internal/store/codec"
	"github.com/epochvol/epochvol/internal/vfs"
)

// Pool creates, recycles and removes segment files.
type Pool struct {
	filesystem   vfs.Filesystem
	directory    string
	segmentBytes uint64
	// segments is indexed by number, and is nil where no segment is allocated.
	segments []atomic.Pointer[Segment]
	// freeCount is how many more segments the capacity permits. spareCount is len(spareFiles).
	freeCount, fileCount, spareCount atomic.Int64
	// writtenBytes includes the writes that filled new files.
	writtenBytes atomic.Uint64
	descriptors  descriptorCache
	// checkedNumber is the cursor of CheckNextFiles.
	checkedNumber int

	mutex sync.Mutex
	// files is indexed by number. It includes files that are being created or removed.
	files        []*File
	spareFiles   []*File
	maxFileCount int64
	filesChanged sync.Cond
}

// ParseNumbers returns the numbers of the segment files among names.
func ParseNumbers(names []string) []uint32 {
	var numbers []uint32
	for _, name := range names {
		digits, isSegment := strings.CutPrefix(name, segmentFilePrefix)
		if number, err := strconv.ParseUint(digits, 10, 32); isSegment && err == nil && number > 0 && number <= MaxCount {
			numbers = append(numbers, uint32(number))
		}
	}
	return numbers
}

// Options configures a Pool.
type Options struct {
	Filesystem   vfs.Filesystem
	Directory    string
	SegmentBytes uint64
	MaxFileCount int64
	// OverdraftCount is how far a negative reservedCount of AllocateSegment may exceed MaxFileCount.
	OverdraftCount int64
	// MaxDescriptorCount bounds the files that stay open between uses. 0 selects the default.
	MaxDescriptorCount int
}

// InitializePool registers the existing files. None is spare until CollectSpareFiles.
func (p *Pool) InitializePool(options Options, numbers []uint32) {
	p.filesystem, p.directory, p.segmentBytes = options.Filesystem, options.Directory, options.SegmentBytes
	p.descriptors.maxCount = cmp.Or(options.MaxDescriptorCount, DefaultMaxDescriptorCount)
	maxFileCount := options.MaxFileCount
	p.filesChanged.L, p.maxFileCount = &p.mutex, maxFileCount
	// A store whose capacity was reduced has numbers above maxFileCount.
	highestNumber := slices.Max(append(numbers, uint32(maxFileCount+options.OverdraftCount)))
	p.segments, p.files = make([]atomic.Pointer[Segment], highestNumber+1), make([]*File, highestNumber+1)
	for _, number := range numbers {
		p.files[number] = &File{pool: p, Number: number}
	}
	p.freeCount.Store(maxFileCount)
	p.fileCount.Store(int64(len(numbers)))
}

// RequireFile returns ErrInconsistent unless the segment's file exists. Only recovery may call it.
func (p *Pool) RequireFile(number uint64) error {
	if number >= uint64(len(p.files)) || p.files[number] == nil {
		return fmt.Errorf("%w: the file of segment %d is missing", codec.ErrInconsistent, number)
	}
	return nil
}

// ClaimSegment returns the segment of an existing file during recovery, allocating it if necessary.
func (p *Pool) ClaimSegment(number uint64, holdsPages bool) (*Segment, error) {
	if err := p.RequireFile(number); err != nil {
		return nil, err
	}
	if p.segments[number].CompareAndSwap(nil, &Segment{File: p.files[number], HoldsPages: holdsPages}) {
		p.freeCount.Add(-1)
	}
	return p.segments[number].Load(), nil
}

// RaiseFileLimit permits freeCount more segments, even beyond the capacity. Only recovery may call it.
func (p *Pool) RaiseFileLimit(freeCount int64) {
	addedCount := freeCount - p.freeCount.Swap(freeCount)
	p.maxFileCount += addedCount
	p.segments = append(p.segments, make([]atomic.Pointer[Segment], addedCount)...)
	p.files = append(p.files, make([]*File, addedCount)...)
}

// LowerFileLimit reduces a raised limit towards minFileCount, while more than freeCount segments are free.
func (p *Pool) LowerFileLimit(minFileCount, freeCount int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if removedCount := min(p.maxFileCount-minFileCount, p.freeCount.Load()-freeCount); removedCount > 0 {
		p.maxFileCount -= removedCount
		p.freeCount.Add(-removedCount)
	}
}

func (p *Pool) ListUnclaimedFiles() []*File {
	var files []*File
	for number, file := range p.files {
		if file != nil && p.segments[number].Load() == nil {
			files = append(files, file)
		}
	}
	return files
}

// GetFileLimit returns the number of segments that the capacity permits.
func (p *Pool) GetFileLimit() int64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.maxFileCount
}

// SetFileLimit requires that maxFileCount does not exceed every earlier limit.
func (p *Pool) SetFileLimit(maxFileCount int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.freeCount.Add(maxFileCount - p.maxFileCount)
	p.maxFileCount = maxFileCount
	p.filesChanged.Broadcast()
}

// CollectSpareFiles removes each file whose allocation was interrupted, if it cannot complete that.
func (p *Pool) CollectSpareFiles() error {
	for _, file := range p.ListUnclaimedFiles() {
		err := p.allocateFile(file, false)
		if vfs.IsOutOfSpace(err) {
			err = p.removeFile(file)
		} else {
			p.pushSpareFile(file)
		}
		if err != nil {
			return fmt.Errorf("allocate spare segment %d: %w", file.Number, err)
		}
	}
	return nil
}

// FindSegment returns the allocated segment that contains address.
func (p *Pool) FindSegment(address Location) (*Segment, error) {
	if number := int(address.GetSegmentNumber()); number < len(p.segments) {
		if found := p.segments[number].Load(); found != nil {
			return found, nil
		}
	}
	return nil, fmt.Errorf("%w: location=%#x is in no allocated segment", codec.ErrInconsistent, address)
}

// IterateSegments yields the allocated segments in the order of their numbers.
func (p *Pool) IterateSegments(yield func(*Segment) bool) {
	for number := range p.segments {
		if found := p.segments[number].Load(); found != nil && !yield(found) {
			return
		}
	}
}

// AllocateSegment returns ErrNoSpace unless more than reservedCount segments are free. The free
// count is negative during an overdraft.
func (p *Pool) AllocateSegment(holdsPages bool, reservedCount int64) (*Segment, error) {
	return p.AllocateBesideSpareFiles(holdsPages, reservedCount, 0)
}

// AllocateBesideSpareFiles is AllocateSegment, but creates a file instead of taking one of the last
// keptCount spare ones, if the capacity permits that.
func (p *Pool) AllocateBesideSpareFiles(holdsPages bool, reservedCount, keptCount int64) (*Segment, error) {
	p.mutex.Lock()
	if p.freeCount.Load() <= reservedCount {
		p.mutex.Unlock()
		return nil, ErrNoSpace
	}
	p.freeCount.Add(-1)
	for len(p.spareFiles) == 0 && p.fileCount.Load() >= p.maxFileCount-min(p.freeCount.Load(), 0) {
		p.filesChanged.Wait() // The last permitted file is being created or removed.
	}
	isNew := len(p.spareFiles) == 0 || p.spareCount.Load() <= keptCount && p.fileCount.Load() < p.maxFileCount
	var file *File
	if isNew {
		file = p.reserveFile()
	} else {
		file = p.popSpareFile()
	}
	p.mutex.Unlock()
	if isNew {
		if err := p.createFile(file, false); err != nil {
			p.freeCount.Add(1)
			return nil, err
		}
	}
	allocated := &Segment{File: file, HoldsPages: holdsPages}
	p.segments[file.Number].Store(allocated)
	return allocated, nil
}

func (p *Pool) popSpareFile() *File {
	if len(p.spareFiles) == 0 {
		return nil
	}
	file := p.spareFiles[len(p.spareFiles)-1]
	p.spareFiles = p.spareFiles[:len(p.spareFiles)-1]
	p.spareCount.Add(-1)
	return file
}

func (p *Pool) pushSpareFile(file *File) {
	p.spareFiles = append(p.spareFiles, file)
	p.spareCount.Add(1)
	p.filesChanged.Broadcast()
}

func (p *Pool) reserveFile() *File {
	number := 1 + slices.Index(p.files[1:], nil)
	p.files[number] = &File{pool: p, Number: uint32(number)}
	p.fileCount.Add(1)
	return p.files[number]
}

func (p *Pool) forgetFile(file *File) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.files[file.Number] = nil
	p.fileCount.Add(-1)
	p.filesChanged.Broadcast()
}

func (p *Pool) allocateFile(reserved *File, writesZeros bool) error {
	file, err := p.filesystem.OpenFile(reserved.GetPath())
	if err != nil {
		return err
	}
	return errors.Join(file.AllocateSpace(int64(p.segmentBytes), writesZeros), file.Close())
}

func (p *Pool) createFile(reserved *File, writesZeros bool) error {
	err := p.allocateFile(reserved, writesZeros)
	if err == nil {
		err = p.filesystem.SyncDirectory(p.directory)
	}
	if vfs.IsOutOfSpace(err) {
		_ = p.filesystem.RemoveFile(reserved.GetPath()) // It may not exist, and CollectSpareFiles handles one that stays.
	}
	if err != nil {
		err = fmt.Errorf("create segment %d: %w", reserved.Number, err)
		p.forgetFile(reserved)
	}
	return err
}

// CreateSpareFile adds one spare file, unless there are maxFileCount files.
func (p *Pool) CreateSpareFile(maxFileCount int64, writesZeros bool) error {
	p.mutex.Lock()
	if p.fileCount.Load() >= maxFileCount {
		p.mutex.Unlock()
		return nil
	}
	file := p.reserveFile()
	p.mutex.Unlock()
	if err := p.createFile(file, writesZeros); err != nil {
		return err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.pushSpareFile(file)
	p.writtenBytes.Add(codec.ConvertToInteger(writesZeros) * p.segmentBytes)
	return nil
}

// RemoveSpareFile returns the space of one spare file to the filesystem.
func (p *Pool) RemoveSpareFile() error {
	p.mutex.Lock()
	file := p.popSpareFile()
	p.mutex.Unlock()
	if file == nil {
		return nil
	}
	return p.removeFile(file)
}

func (p *Pool) removeFile(file *File) error {
	defer p.forgetFile(file)
	return errors.Join(file.closeFile(), p.filesystem.RemoveFile(file.GetPath()))
}

func (p *Pool) ReleaseSegment(released *Segment) {
	released.IsReleased.Store(true)
	released.LiveBlocks = nil
	p.segments[released.Number].Store(nil)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.pushSpareFile(released.File)
	p.freeCount.Add(1)
}

func (p *Pool) CloseFiles() (err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, file := range p.files {
		if file != nil {
			err = errors.Join(err, file.closeFile())
		}
	}
	return err
}

// GetFreeCount returns how many more segments the capacity permits.
func (p *Pool) GetFreeCount() int64 { return p.freeCount.Load() }

// GetFileCount returns the number of files, the spare ones included.
func (p *Pool) GetFileCount() int64 { return p.fileCount.Load() }

// GetSpareCount returns the number of files that hold no segment.
func (p *Pool) GetSpareCount() int64 { return p.spareCount.Load() }

// GetWrittenBytes returns the size of all writes to the files.
func (p *Pool) GetWrittenBytes() uint64 { return p.writtenBytes.Load() }

// GetSegment returns nil unless the segment is allocated.
func (p *Pool) GetSegment(number uint32) *Segment { return p.segments[number].Load() }

// GetFile returns nil unless the file exists.
func (p *Pool) GetFile(number uint32) *File {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.files[number]
}

// AddSyntheticSegment allocates a segment that has no file and takes no capacity. A benchmark
// builds an index with it that is larger than the data that its disk could hold.
func (p *Pool) AddSyntheticSegment(number uint32) {
	p.segments[number].Store(&Segment{File: &File{pool: p, Number: number}})
}
