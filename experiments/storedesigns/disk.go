package main

import (
	"fmt"
	"hash/crc32"
	"sync"

	"github.com/epochvol/epochvol/internal/vfs"
)

const (
	blockBytes      = 4096
	writeQueueDepth = 32
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

func computeChecksum(data []byte) uint32 { return crc32.Checksum(data, checksumTable) }

func requireChecksum(data []byte, expected uint32) {
	if actual := computeChecksum(data); actual != expected {
		panic(fmt.Sprintf("checksum is %#x, expected %#x", actual, expected))
	}
}

func requireNoError(err error) {
	if err != nil {
		panic(err)
	}
}

func getBlocks(buffer []byte, index, count int) []byte {
	return buffer[index*blockBytes:][:count*blockBytes]
}

type diskCounters struct{ readCount, readBytes, writeCount, writtenBytes int }

// countedFile is a file with direct I/O that counts its requests. Addresses are in blocks.
type countedFile struct {
	diskCounters
	filesystem *vfs.OS
	file       vfs.File
}

func createFile(path string, blockCount int) *countedFile {
	filesystem := vfs.NewOS()
	file, err := filesystem.OpenFile(path)
	requireNoError(err)
	requireNoError(file.AllocateSpace(int64(blockCount)*blockBytes, false))
	return &countedFile{filesystem: filesystem, file: file}
}

// GetFile implements vfs.FileSource.
func (f *countedFile) GetFile() (vfs.File, error) { return f.file, nil }

func (f *countedFile) makeRequest(buffer []byte, address int) vfs.Request {
	return vfs.Request{Source: f, Buffer: buffer, Offset: int64(address) * blockBytes}
}

func (f *countedFile) readBatch(requests ...vfs.Request) {
	f.filesystem.ReadBatch(requests)
	for _, request := range requests {
		requireNoError(request.Err)
		f.readCount++
		f.readBytes += len(request.Buffer)
	}
}

func (f *countedFile) writeBlocks(buffer []byte, address int) {
	requireNoError(f.file.WriteRange(buffer, int64(address)*blockBytes))
	f.writeCount++
	f.writtenBytes += len(buffer)
}

func (f *countedFile) writeBatch(requests []vfs.Request) {
	var writers sync.WaitGroup
	for first := range min(writeQueueDepth, len(requests)) {
		writers.Go(func() {
			for index := first; index < len(requests); index += writeQueueDepth {
				requireNoError(f.file.WriteRange(requests[index].Buffer, requests[index].Offset))
			}
		})
	}
	writers.Wait()
	for _, request := range requests {
		f.writeCount++
		f.writtenBytes += len(request.Buffer)
	}
}
