package main

import (
	"maps"
	"path/filepath"
	"slices"

	"github.com/epochvol/epochvol/internal/vfs"
)

// cachedJournalCount is the length of a journal whose data stays in memory until its write-back.
const cachedJournalCount = 8 * frameBlockCount

// journalStore is design B. The home address of a block is its number, and the journal follows the
// home locations. The tree holds each block's checksum and sequence.
//
// A short journal is written back from memory, and leaves the index memory to the tree's buffers. A
// long one takes that memory for its own index, absorbs more overwrites, and is read back from disk.
type journalStore struct {
	file                                    *countedFile
	tree                                    *bufferedTree
	journalAddress, journalCount, usedCount int
	journaled                               map[uint32]version
	// cachedData is nil for a long journal.
	cachedData, buffer []byte
}

func createJournalStore(directory string, storedCount int, isLong bool) *journalStore {
	s := &journalStore{journalAddress: storedCount, journaled: map[uint32]version{}}
	s.tree = createTree(filepath.Join(directory, "index"), storedCount, storedCount, func(version) {})
	if isLong {
		s.journalCount = s.tree.maxUpdateCount
	} else {
		s.journalCount = cachedJournalCount
		s.tree.maxUpdateCount -= cachedJournalCount
		s.cachedData = make([]byte, cachedJournalCount*blockBytes)
	}
	s.file = createFile(filepath.Join(directory, "data"), storedCount+s.journalCount)
	s.buffer = vfs.AllocateBuffer(s.journalCount * blockBytes)
	return s
}

func (s *journalStore) getFiles() (data, index *countedFile) { return s.file, s.tree.file }

func (s *journalStore) commitFrame(frame []byte, versions []version) {
	if s.usedCount+len(versions) > s.journalCount {
		s.writeJournalBack()
	}
	s.file.writeBlocks(frame, s.journalAddress+s.usedCount)
	requireNoError(s.file.file.SyncData())
	if s.cachedData != nil {
		copy(s.cachedData[s.usedCount*blockBytes:], frame)
	}
	for index, v := range versions {
		if v.sequence != 0 {
			v.address = uint32(s.journalAddress + s.usedCount + index)
			s.journaled[v.block] = v
		}
	}
	s.usedCount += len(versions)
}

func (s *journalStore) writeJournalBack() {
	blocks := slices.Sorted(maps.Keys(s.journaled))
	var reads, writes []vfs.Request
	for index, block := range blocks {
		data, address := getBlocks(s.buffer, index, 1), int(s.journaled[block].address)
		if s.cachedData != nil {
			copy(data, getBlocks(s.cachedData, address-s.journalAddress, 1))
		} else {
			reads = s.appendRequest(reads, data, address)
		}
		writes = s.appendRequest(writes, data, int(block))
	}
	s.file.readBatch(reads...)
	for index, block := range blocks {
		v := s.journaled[block]
		requireChecksum(getBlocks(s.buffer, index, 1), v.checksum)
		v.address = block
		s.tree.insertVersion(v)
		delete(s.journaled, block)
	}
	for s.cachedData == nil && s.tree.updateCount > 0 {
		s.tree.mergeFullestBuffer()
	}
	s.file.writeBatch(writes)
	requireNoError(s.file.file.SyncData())
	s.usedCount = 0
}

// appendRequest extends the last request if address follows it. data must follow its buffer.
func (s *journalStore) appendRequest(requests []vfs.Request, data []byte, address int) []vfs.Request {
	request := s.file.makeRequest(data, address)
	if len(requests) > 0 {
		if last := &requests[len(requests)-1]; last.Offset+int64(len(last.Buffer)) == request.Offset {
			last.Buffer = last.Buffer[:len(last.Buffer)+blockBytes]
			return requests
		}
	}
	return append(requests, request)
}

func (s *journalStore) readBlock(block uint32, data []byte) {
	v, exists := s.journaled[block]
	if !exists {
		v = s.tree.findVersion(block)
	}
	s.file.readBatch(s.file.makeRequest(data, int(v.address)))
	requireChecksum(data, v.checksum)
}
