package segment

import (
	"fmt"
	"path/filepath"

	"github.com/epochvol/epochvol/internal/store/codec"
	"github.com/epochvol/epochvol/internal/vfs"
)

// File is a segment file. It is open only while the descriptorCache holds it.
type File struct {
	pool   *Pool
	Number uint32
	descriptor
}

func (f *File) GetPath() string {
	return filepath.Join(f.pool.directory, fmt.Sprintf("%s%07d", segmentFilePrefix, f.Number))
}

// ReadRange is vfs.File.ReadRange.
func (f *File) ReadRange(buffer []byte, offset int64) error {
	file, err := f.AcquireFile()
	if err != nil {
		return err
	}
	defer f.ReleaseFile()
	return file.ReadRange(buffer, offset)
}

// WriteRange is WriteVector for one buffer.
func (f *File) WriteRange(buffer []byte, offset uint64, requestBytes int) error {
	return f.WriteVector(vfs.Vector{buffer}, offset, requestBytes)
}

// WriteVector writes at most requestBytes at a time.
func (f *File) WriteVector(data vfs.Vector, offset uint64, requestBytes int) error {
	file, err := f.AcquireFile()
	if err != nil {
		return err
	}
	defer f.ReleaseFile()
	defer f.recordWrite()
	for ; len(data) > 0 && err == nil; offset += uint64(requestBytes) {
		var request vfs.Vector
		request, data = data.SplitAt(requestBytes)
		f.pool.writtenBytes.Add(uint64(request.CountBytes()))
		err = file.WriteRange(int64(offset), request...)
	}
	return err
}

// ExtendBuffer lengthens an aligned buffer by addedBytes of arbitrary content.
func ExtendBuffer(buffer []byte, addedBytes int) []byte {
	return extendBuffer(buffer, addedBytes, vfs.AllocateHugeBuffer)
}

// ExtendPlainBuffer is ExtendBuffer without huge pages, each of which can take milliseconds to get.
func ExtendPlainBuffer(buffer []byte, addedBytes int) []byte {
	return extendBuffer(buffer, addedBytes, vfs.AllocateBuffer)
}

func extendBuffer(buffer []byte, addedBytes int, allocateLargeBuffer func(int) []byte) []byte {
	length := len(buffer) + addedBytes
	if length > cap(buffer) {
		capacity := codec.RoundUp(uint64(max(length, 2*cap(buffer))), codec.BlockSizeBytes)
		allocateBuffer := vfs.AllocateBuffer
		if capacity > vfs.HugePageBytes/4 {
			allocateBuffer = allocateLargeBuffer
		}
		buffer = append(allocateBuffer(int(capacity))[:0], buffer...)
	}
	return buffer[:length]
}

// GetSizeBytes returns the size of every file of the pool.
func (f *File) GetSizeBytes() uint64 { return f.pool.segmentBytes }

// SyncData is vfs.File.SyncData.
func (f *File) SyncData() error {
	file, err := f.AcquireFile()
	if err != nil {
		return err
	}
	defer f.ReleaseFile()
	if err := f.beginSync(); err != nil {
		return err
	}
	return file.SyncData()
}

// SyncFiles calls SyncData of each file, possibly in parallel.
func (p *Pool) SyncFiles(files []*File) error {
	var acquired []vfs.File
	defer func() {
		for _, f := range files[:len(acquired)] {
			f.ReleaseFile()
		}
	}()
	for _, f := range files {
		file, err := f.AcquireFile()
		if err != nil {
			return err
		}
		acquired = append(acquired, file)
		if err := f.beginSync(); err != nil {
			return err
		}
	}
	return p.filesystem.SyncFiles(acquired)
}
