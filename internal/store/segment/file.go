package segment

import (
	"fmt"
	"path/filepath"
	"sync"

	"github.com/epochvol/epochvol/internal/store/codec"
	"github.com/epochvol/epochvol/internal/vfs"
)

// File is opened on first use, so that a restart does not open every file.
type File struct {
	pool     *Pool
	Number   uint32
	mutex    sync.Mutex
	file     vfs.File
	isClosed bool
}

func (f *File) GetPath() string {
	return filepath.Join(f.pool.directory, fmt.Sprintf("%s%07d", segmentFilePrefix, f.Number))
}

// GetFile implements vfs.FileSource.
func (f *File) GetFile() (vfs.File, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isClosed {
		return nil, ErrClosed
	}
	var err error
	if f.file == nil {
		f.file, err = f.pool.filesystem.OpenFile(f.GetPath())
	}
	return f.file, err
}

// ReadRange is vfs.File.ReadRange.
func (f *File) ReadRange(buffer []byte, offset int64) error {
	file, err := f.GetFile()
	if err != nil {
		return err
	}
	return file.ReadRange(buffer, offset)
}

func (f *File) SyncData() error {
	file, err := f.GetFile()
	if err != nil {
		return err
	}
	return file.SyncData()
}

func (f *File) closeFile() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	wasOpen := f.file != nil && !f.isClosed
	f.isClosed = true
	if wasOpen {
		return f.file.Close()
	}
	return nil
}

// WriteRange writes at most requestBytes at a time.
func (f *File) WriteRange(buffer []byte, offset uint64, requestBytes int) error {
	file, err := f.GetFile()
	for start := 0; start < len(buffer) && err == nil; start += requestBytes {
		request := buffer[start:min(start+requestBytes, len(buffer))]
		f.pool.writtenBytes.Add(uint64(len(request)))
		err = file.WriteRange(request, int64(offset)+int64(start))
	}
	return err
}

// ExtendBuffer lengthens an aligned buffer by addedBytes of arbitrary content.
func ExtendBuffer(buffer []byte, addedBytes int) []byte {
	length := len(buffer) + addedBytes
	if length > cap(buffer) {
		capacity := codec.RoundUp(uint64(max(length, 2*cap(buffer))), codec.BlockSizeBytes)
		allocateBuffer := vfs.AllocateBuffer
		if capacity > vfs.HugePageBytes/4 {
			allocateBuffer = vfs.AllocateHugeBuffer
		}
		buffer = append(allocateBuffer(int(capacity))[:0], buffer...)
	}
	return buffer[:length]
}

// GetSizeBytes returns the size of every file of the pool.
func (f *File) GetSizeBytes() uint64 { return f.pool.segmentBytes }
