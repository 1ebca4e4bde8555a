package store

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/epochvol/epochvol/internal/vfs"
)

// segmentPool creates, recycles and removes segment files.
type segmentPool struct {
	filesystem   vfs.Filesystem
	directory    string
	segmentBytes uint64
	// segments is indexed by number, and is nil where no segment is allocated.
	segments []atomic.Pointer[segment]
	// freeCount is how many more segments the capacity permits. spareCount is len(spareFiles).
	freeCount, fileCount, spareCount atomic.Int64
	// zeroedBytes counts the writes that filled new files.
	zeroedBytes atomic.Uint64

	mutex sync.Mutex
	// files is indexed by number. It includes files that are being created or removed.
	files        []*segmentFile
	spareFiles   []*segmentFile
	maxFileCount int64
	filesChanged sync.Cond
}

// parseSegmentNumbers returns the numbers of the segment files among names.
func parseSegmentNumbers(names []string) []uint32 {
	var numbers []uint32
	for _, name := range names {
		digits, isSegment := strings.CutPrefix(name, segmentFilePrefix)
		if number, err := strconv.ParseUint(digits, 10, 32); isSegment && err == nil && number > 0 && number <= maxSegmentCount {
			numbers = append(numbers, uint32(number))
		}
	}
	return numbers
}

// initializePool registers the existing files. None is spare until collectSpareFiles.
func (p *segmentPool) initializePool(options Options, maxFileCount int64, numbers []uint32) {
	p.filesystem, p.directory, p.segmentBytes = options.Filesystem, options.Directory, options.SegmentBytes
	p.filesChanged.L, p.maxFileCount = &p.mutex, maxFileCount
	// A store whose capacity was reduced has numbers above maxFileCount.
	highestNumber := slices.Max(append(numbers, uint32(maxFileCount)))
	p.segments, p.files = make([]atomic.Pointer[segment], highestNumber+1), make([]*segmentFile, highestNumber+1)
	for _, number := range numbers {
		p.files[number] = &segmentFile{pool: p, number: number}
	}
	p.freeCount.Store(maxFileCount)
	p.fileCount.Store(int64(len(numbers)))
}

// claimSegment returns the segment of an existing file during recovery, allocating it if necessary.
func (p *segmentPool) claimSegment(number uint64, holdsPages bool) (*segment, error) {
	if number >= uint64(len(p.files)) || p.files[number] == nil {
		return nil, fmt.Errorf("%w: the file of segment %d is missing", ErrInconsistent, number)
	}
	if p.segments[number].CompareAndSwap(nil, &segment{segmentFile: p.files[number], holdsPages: holdsPages}) {
		p.freeCount.Add(-1)
	}
	return p.segments[number].Load(), nil
}

// raiseFileLimit permits freeCount more segments, even beyond the capacity. Only recovery may call it.
func (p *segmentPool) raiseFileLimit(freeCount int64) {
	addedCount := freeCount - p.freeCount.Swap(freeCount)
	p.maxFileCount += addedCount
	p.segments = append(p.segments, make([]atomic.Pointer[segment], addedCount)...)
	p.files = append(p.files, make([]*segmentFile, addedCount)...)
}

// lowerFileLimit reduces a raised limit towards minFileCount, while more than freeCount segments are free.
func (p *segmentPool) lowerFileLimit(minFileCount, freeCount int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if removedCount := min(p.maxFileCount-minFileCount, p.freeCount.Load()-freeCount); removedCount > 0 {
		p.maxFileCount -= removedCount
		p.freeCount.Add(-removedCount)
	}
}

func (p *segmentPool) listUnclaimedFiles() []*segmentFile {
	var files []*segmentFile
	for number, file := range p.files {
		if file != nil && p.segments[number].Load() == nil {
			files = append(files, file)
		}
	}
	return files
}

func (p *segmentPool) collectSpareFiles() {
	p.spareFiles = p.listUnclaimedFiles()
	p.spareCount.Store(int64(len(p.spareFiles)))
}

// findSegment returns the allocated segment that contains address.
func (p *segmentPool) findSegment(address location) (*segment, error) {
	if number := int(address.getSegmentNumber()); number < len(p.segments) {
		if found := p.segments[number].Load(); found != nil {
			return found, nil
		}
	}
	return nil, fmt.Errorf("%w: location=%#x is in no allocated segment", ErrInconsistent, address)
}

// iterateSegments yields the allocated segments in the order of their numbers.
func (p *segmentPool) iterateSegments(yield func(*segment) bool) {
	for number := range p.segments {
		if found := p.segments[number].Load(); found != nil && !yield(found) {
			return
		}
	}
}

// allocateSegment returns ErrNoSpace unless more than reservedCount segments are free.
func (p *segmentPool) allocateSegment(holdsPages bool, reservedCount int64) (*segment, error) {
	p.mutex.Lock()
	if p.freeCount.Load() <= reservedCount {
		p.mutex.Unlock()
		return nil, ErrNoSpace
	}
	p.freeCount.Add(-1)
	for len(p.spareFiles) == 0 && p.fileCount.Load() >= p.maxFileCount {
		p.filesChanged.Wait() // The last permitted file is being created or removed.
	}
	file := p.popSpareFile()
	isNew := file == nil
	if isNew {
		file = p.reserveFile()
	}
	p.mutex.Unlock()
	if isNew {
		if err := p.createFile(file, false); err != nil {
			return nil, err
		}
	}
	allocated := &segment{segmentFile: file, holdsPages: holdsPages}
	p.segments[file.number].Store(allocated)
	return allocated, nil
}

func (p *segmentPool) popSpareFile() *segmentFile {
	if len(p.spareFiles) == 0 {
		return nil
	}
	file := p.spareFiles[len(p.spareFiles)-1]
	p.spareFiles = p.spareFiles[:len(p.spareFiles)-1]
	p.spareCount.Add(-1)
	return file
}

func (p *segmentPool) pushSpareFile(file *segmentFile) {
	p.spareFiles = append(p.spareFiles, file)
	p.spareCount.Add(1)
	p.filesChanged.Broadcast()
}

func (p *segmentPool) reserveFile() *segmentFile {
	number := 1 + slices.Index(p.files[1:], nil)
	p.files[number] = &segmentFile{pool: p, number: uint32(number)}
	p.fileCount.Add(1)
	return p.files[number]
}

func (p *segmentPool) forgetFile(file *segmentFile) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.files[file.number] = nil
	p.fileCount.Add(-1)
	p.filesChanged.Broadcast()
}

func (p *segmentPool) createFile(reserved *segmentFile, writesZeros bool) error {
	file, err := reserved.GetFile()
	if err == nil {
		err = file.AllocateSpace(int64(p.segmentBytes), writesZeros)
	}
	if err == nil {
		err = p.filesystem.SyncDirectory(p.directory)
	}
	if err != nil {
		err = errors.Join(fmt.Errorf("create segment %d: %w", reserved.number, err), reserved.closeFile())
		p.forgetFile(reserved)
	}
	return err
}

// createSpareFile adds one spare file if the capacity permits.
func (p *segmentPool) createSpareFile(writesZeros bool) error {
	p.mutex.Lock()
	if p.fileCount.Load() >= p.maxFileCount {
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
	p.zeroedBytes.Add(convertToInteger(writesZeros) * p.segmentBytes)
	return nil
}

// removeSpareFile returns the space of one spare file to the filesystem.
func (p *segmentPool) removeSpareFile() error {
	p.mutex.Lock()
	file := p.popSpareFile()
	p.mutex.Unlock()
	if file == nil {
		return nil
	}
	defer p.forgetFile(file)
	return errors.Join(file.closeFile(), p.filesystem.RemoveFile(file.getPath()))
}

func (p *segmentPool) releaseSegment(released *segment) {
	released.isReleased.Store(true)
	released.liveBlocks = nil
	p.segments[released.number].Store(nil)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.pushSpareFile(released.segmentFile)
	p.freeCount.Add(1)
}

func (p *segmentPool) closeFiles() (err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, file := range p.files {
		if file != nil {
			err = errors.Join(err, file.closeFile())
		}
	}
	return err
}
