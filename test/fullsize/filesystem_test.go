package fullsize

import (
	"bytes"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/vfs"
)

const blockBytes = store.BlockSizeBytes

// A tag describes the content of one block of a file or of a volume.
const (
	tagZeros = 0
	// The tags from 1 to dataTagCount are dataMagic, the tag, and zeros.
	dataTagCount = 251
	// tagInMemory is any other block of a segment of data: a frame's header, or a summary.
	tagInMemory = 254
	tagOnDisk   = 255

	dataMagic = "fullsize payload"
)

var errKilled = errors.New("the store's process was killed")

func getDataTag(block []byte) (tag byte, isData bool) {
	return block[len(dataMagic)], string(block[:len(dataMagic)]) == dataMagic
}

// fillBlock accepts tagZeros and the data tags.
func fillBlock(block []byte, tag byte) {
	clear(block)
	if tag != tagZeros {
		block[copy(block, dataMagic)] = tag
	}
}

// datalessFilesystem keeps the writes to segments of data in memory, as tags. All other writes,
// and so the whole index, go to sparse files of the embedded filesystem, and are read from there.
type datalessFilesystem struct {
	vfs.Filesystem
	// contents maps a path to its *fileContent.
	contents sync.Map
	// isKilled fails every write and sync.
	isKilled atomic.Bool
	// These count every read. diskReadCount counts those that reach the embedded filesystem.
	readCount, readBytes, diskReadCount atomic.Uint64
}

type fileContent struct {
	mutex sync.RWMutex
	tags  []byte
	// headers holds the blocks of tagInMemory without their trailing zeros.
	headers   map[int][]byte
	needsSync atomic.Bool
}

type datalessFile struct {
	vfs.File
	*fileContent
	filesystem *datalessFilesystem
}

// diskSource is the source of the part of a read that is on disk.
type diskSource struct{ vfs.FileSource }

func (s diskSource) AcquireFile() (vfs.File, error) {
	file, err := s.FileSource.AcquireFile()
	if err != nil {
		return nil, err
	}
	return file.(*datalessFile).File, nil
}

func (d *datalessFilesystem) OpenFile(path string) (vfs.File, error) {
	file, err := d.Filesystem.OpenFile(path)
	if err != nil {
		return nil, err
	}
	content, _ := d.contents.LoadOrStore(path, &fileContent{headers: map[int][]byte{}})
	return &datalessFile{file, content.(*fileContent), d}, nil
}

func (d *datalessFilesystem) RemoveFile(path string) error {
	if d.isKilled.Load() {
		return errKilled
	}
	d.contents.Delete(path)
	return d.Filesystem.RemoveFile(path)
}

func (d *datalessFilesystem) StartReads(requests []vfs.Request, done func()) {
	go func() {
		d.ReadBatch(requests)
		done()
	}()
}

func (d *datalessFilesystem) ReadBatch(requests []vfs.Request) {
	var diskRequests []vfs.Request
	var diskIndexes []int
	for index, request := range requests {
		opened, err := request.Source.AcquireFile()
		requests[index].Err = err
		if err != nil {
			continue
		}
		file := opened.(*datalessFile)
		request.Source.ReleaseFile()                             // Its tags stay valid when it is closed.
		defer file.restoreBlocks(request.Buffer, request.Offset) // After the disk's part.
		if file.countRead(request.Buffer, request.Offset) {
			request.Source = diskSource{request.Source}
			diskRequests, diskIndexes = append(diskRequests, request), append(diskIndexes, index)
		}
	}
	if len(diskRequests) > 0 {
		d.Filesystem.ReadBatch(diskRequests)
	}
	for index, request := range diskRequests {
		requests[diskIndexes[index]].Err = request.Err
	}
}

func (d *datalessFilesystem) WriteBatch(requests []vfs.Request) {
	for index, request := range requests {
		file, err := request.Source.AcquireFile()
		if err == nil {
			err = file.WriteRange(request.Offset, request.Data...)
			request.Source.ReleaseFile()
		}
		requests[index].Err = err
	}
}

func (d *datalessFilesystem) SyncFiles(files []vfs.File) error {
	if d.isKilled.Load() {
		return errKilled
	}
	var diskFiles []vfs.File
	for _, file := range files {
		if file := file.(*datalessFile); file.needsSync.Swap(false) {
			diskFiles = append(diskFiles, file.File)
		}
	}
	return d.Filesystem.SyncFiles(diskFiles)
}

func (f *datalessFile) SyncData() error { return f.filesystem.SyncFiles([]vfs.File{f}) }

func (f *datalessFile) AllocateSpace(int64, bool) error { return nil }

// getTags needs the mutex. The result is short at the end of the file.
func (f *fileContent) getTags(buffer []byte, offset int64) []byte {
	tags := f.tags[min(int(offset/blockBytes), len(f.tags)):]
	return tags[:min(len(buffer)/blockBytes, len(tags))]
}

func (f *datalessFile) countRead(buffer []byte, offset int64) (needsDisk bool) {
	f.filesystem.readCount.Add(1)
	f.filesystem.readBytes.Add(uint64(len(buffer)))
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	needsDisk = slices.Contains(f.getTags(buffer, offset), tagOnDisk)
	if needsDisk {
		f.filesystem.diskReadCount.Add(1)
	}
	return needsDisk
}

// restoreBlocks fills the blocks of buffer that are not on disk.
func (f *fileContent) restoreBlocks(buffer []byte, offset int64) {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	tags := f.getTags(buffer, offset)
	clear(buffer[len(tags)*blockBytes:])
	for index, tag := range tags {
		block := buffer[index*blockBytes:][:blockBytes]
		switch tag {
		case tagOnDisk:
		case tagInMemory:
			clear(block[copy(block, f.headers[int(offset/blockBytes)+index]):])
		default:
			fillBlock(block, tag)
		}
	}
}

func (f *datalessFile) ReadRange(buffer []byte, offset int64) (err error) {
	if f.countRead(buffer, offset) {
		err = f.File.ReadRange(buffer, offset)
	}
	f.restoreBlocks(buffer, offset)
	return err
}

func (f *datalessFile) WriteRange(offset int64, buffers ...[]byte) error {
	if f.filesystem.isKilled.Load() {
		return errKilled
	}
	var blocks [][]byte
	for _, buffer := range buffers {
		blocks = slices.AppendSeq(blocks, slices.Chunk(buffer, blockBytes))
	}
	// On disk, the summaries would be thousands of sparse files, for which ext4 preallocates space.
	hasData := offset > 0 && f.startsInMemory()
	for index := 0; index < len(blocks) && !hasData; index++ {
		_, hasData = getDataTag(blocks[index])
	}
	f.saveTags(blocks, int(offset/blockBytes), hasData)
	if hasData {
		return nil
	}
	defer f.needsSync.Store(true)
	return f.File.WriteRange(offset, buffers...)
}

func (f *fileContent) startsInMemory() bool {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	return len(f.tags) > 0 && f.tags[0] == tagInMemory
}

func (f *fileContent) saveTags(blocks [][]byte, index int, hasData bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if missingCount := index + len(blocks) - len(f.tags); missingCount > 0 {
		f.tags = append(f.tags, make([]byte, missingCount)...)
	}
	for _, block := range blocks {
		if f.tags[index] == tagInMemory {
			delete(f.headers, index)
		}
		tag, isData := getDataTag(block)
		if !hasData {
			tag = tagOnDisk
		} else if !isData {
			tag = tagInMemory
			f.headers[index] = bytes.Clone(bytes.TrimRight(block, "\x00"))
		}
		f.tags[index] = tag
		index++
	}
}
