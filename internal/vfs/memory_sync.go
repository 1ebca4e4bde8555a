package vfs

import "slices"

// RangeSyncer is a File of Memory. It lets a test implement DurableWriter.
type RangeSyncer interface {
	// SyncRange makes sizeBytes at offset durable, and leaves all other writes unsynced.
	SyncRange(offset int64, sizeBytes int) error
}

func (f *memoryFile) SyncRange(offset int64, sizeBytes int) error {
	return f.runOperation(OperationSync, nil, offset, func() {
		inode := f.inode
		startIndex, endIndex := int(offset/AlignmentBytes), (int(offset)+sizeBytes)/AlignmentBytes
		inode.durablePages = extendPages(inode.durablePages, endIndex)
		copy(inode.durablePages[startIndex:endIndex], inode.pages[startIndex:])
		var remaining []memoryWrite
		for _, write := range inode.unsyncedWrites {
			remaining = append(remaining, write.clipPages(0, startIndex), write.clipPages(endIndex, len(inode.pages)))
		}
		inode.unsyncedWrites = slices.DeleteFunc(remaining, func(write memoryWrite) bool { return len(write.data) == 0 })
	})
}

// clipPages returns the part of w in the pages from startIndex up to endIndex.
func (w memoryWrite) clipPages(startIndex, endIndex int) memoryWrite {
	startIndex, endIndex = max(startIndex, w.pageIndex), min(endIndex, w.pageIndex+len(w.data)/AlignmentBytes)
	if startIndex >= endIndex {
		return memoryWrite{}
	}
	data := w.data[(startIndex-w.pageIndex)*AlignmentBytes : (endIndex-w.pageIndex)*AlignmentBytes]
	return memoryWrite{startIndex, data}
}
