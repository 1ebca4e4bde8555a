package main

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/epochvol/epochvol/internal/vfs"
)

const (
	leafBlockCount   = 256
	parentLeafCount  = 16
	parentBlockCount = parentLeafCount * leafBlockCount
	leafEntryBytes   = 12
	// updateBytes is the memory charged for an update. A product needs wider fields than version has.
	updateBytes = 24
	// leafReferenceBytes is the memory charged for each leaf's entry in its parent.
	leafReferenceBytes = 32
)

// version describes one write of a block. A sequence of 0 means that the block is unwritten.
type version struct{ block, sequence, address, checksum uint32 }

// parentNode is resident. Its leaves are adjacent on disk, and are never cached.
type parentNode struct {
	slot          int
	leafChecksums [parentLeafCount]uint32
	// updates is sorted by block.
	updates []version
}

// bufferedTree maps blocks to versions. It merges the fullest buffer when its memory is used up.
type bufferedTree struct {
	file                        *countedFile
	parents                     []parentNode
	freeSlot                    int
	updateCount, maxUpdateCount int
	buffer                      []byte
	discardVersion              func(version)
}

func createTree(path string, blockCount, memoryBytes int, discard func(version)) *bufferedTree {
	parentCount := (blockCount + parentBlockCount - 1) / parentBlockCount
	t := &bufferedTree{
		file:           createFile(path, (parentCount+1)*parentLeafCount),
		parents:        make([]parentNode, parentCount),
		freeSlot:       parentCount,
		maxUpdateCount: (memoryBytes - parentCount*parentLeafCount*leafReferenceBytes) / updateBytes,
		buffer:         vfs.AllocateBuffer(parentLeafCount * blockBytes),
		discardVersion: discard,
	}
	for index := range t.parents {
		t.parents[index].slot = index
		for leaf := range parentLeafCount {
			t.parents[index].leafChecksums[leaf] = computeChecksum(t.buffer[:blockBytes])
		}
	}
	return t
}

func (t *bufferedTree) searchUpdates(block uint32) (parent *parentNode, index int, exists bool) {
	parent = &t.parents[block/parentBlockCount]
	index, exists = slices.BinarySearchFunc(parent.updates, block, func(v version, key uint32) int {
		return cmp.Compare(v.block, key)
	})
	return parent, index, exists
}

// insertVersion reads no leaf. The version that it replaces there is discarded by the merge.
func (t *bufferedTree) insertVersion(update version) {
	parent, index, exists := t.searchUpdates(update.block)
	if exists {
		t.discardVersion(parent.updates[index])
		parent.updates[index] = update
		return
	}
	parent.updates = slices.Insert(parent.updates, index, update)
	t.updateCount++
	if t.updateCount >= t.maxUpdateCount {
		t.mergeFullestBuffer()
	}
}

func (t *bufferedTree) mergeFullestBuffer() {
	parent := &t.parents[0]
	for index := range t.parents {
		if len(t.parents[index].updates) > len(parent.updates) {
			parent = &t.parents[index]
		}
	}
	// Each leaf is a request of its own, as in a tree whose leaves are not adjacent.
	var requests [parentLeafCount]vfs.Request
	for leaf := range requests {
		requests[leaf] = t.file.makeRequest(getBlocks(t.buffer, leaf, 1), parent.slot*parentLeafCount+leaf)
	}
	t.file.readBatch(requests[:]...)
	for leaf, request := range requests {
		requireChecksum(request.Buffer, parent.leafChecksums[leaf])
	}
	for _, update := range parent.updates {
		page := requests[update.block%parentBlockCount/leafBlockCount].Buffer
		if replaced := decodeVersion(page, update.block); replaced.sequence != 0 {
			t.discardVersion(replaced)
		}
		encodeVersion(page, update)
	}
	for leaf, request := range requests {
		parent.leafChecksums[leaf] = computeChecksum(request.Buffer)
	}
	parent.slot, t.freeSlot = t.freeSlot, parent.slot
	t.file.writeBlocks(t.buffer, parent.slot*parentLeafCount)
	t.updateCount -= len(parent.updates)
	parent.updates = nil
}

func (t *bufferedTree) findVersion(block uint32) version {
	parent, index, exists := t.searchUpdates(block)
	if exists {
		return parent.updates[index]
	}
	leaf, page := int(block%parentBlockCount/leafBlockCount), t.buffer[:blockBytes]
	t.file.readBatch(t.file.makeRequest(page, parent.slot*parentLeafCount+leaf))
	requireChecksum(page, parent.leafChecksums[leaf])
	return decodeVersion(page, block)
}

func encodeVersion(page []byte, v version) {
	entry := page[v.block%leafBlockCount*leafEntryBytes:]
	binary.LittleEndian.PutUint32(entry, v.sequence)
	binary.LittleEndian.PutUint32(entry[4:], v.address)
	binary.LittleEndian.PutUint32(entry[8:], v.checksum)
}

func decodeVersion(page []byte, block uint32) version {
	entry, order := page[block%leafBlockCount*leafEntryBytes:], binary.LittleEndian
	return version{block, order.Uint32(entry), order.Uint32(entry[4:]), order.Uint32(entry[8:])}
}

// encodeSummary writes the block, sequence and checksum of each version, 12 bytes for each.
func encodeSummary(page []byte, versions []version) {
	clear(page)
	for index, v := range versions {
		binary.LittleEndian.PutUint32(page[12*index:], v.block)
		binary.LittleEndian.PutUint32(page[12*index+4:], v.sequence)
		binary.LittleEndian.PutUint32(page[12*index+8:], v.checksum)
	}
}

func decodeSummaryEntry(page []byte, index, address int) version {
	entry, order := page[12*index:], binary.LittleEndian
	return version{order.Uint32(entry), order.Uint32(entry[4:]), uint32(address), order.Uint32(entry[8:])}
}
