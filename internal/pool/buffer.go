package pool

import (
	"math/bits"
	"slices"
	"sync"
)

const (
	minClassBytes = 256
	// maxClassBytes covers a log batch. A larger buffer is never recycled.
	maxClassBytes = 2 << 20
	// maxIdleBytes bounds the free buffers of the process. Beyond it, the oldest one is dropped.
	maxIdleBytes = 32 << 20
	// maxIdleChecksumCount bounds the storage of Checksums that a free buffer keeps, for each page.
	maxIdleChecksumCount = 16
)

// Buffer is a reference-counted byte slice. A nil *Buffer stands for memory that is never
// recycled, and its methods do nothing.
type Buffer struct {
	Counter
	// Data has no spare capacity. If it has at least PageBytes, its start or its end is aligned to that.
	Data []byte
	// Checksums is empty at first. It is storage that has the same lifetime as Data.
	Checksums []uint32

	storage    []byte
	classIndex int
	// releaseNumber orders the free buffers by the time of their release.
	releaseNumber uint64
}

// classSizes doubles up to PageBytes, and then grows by whole pages: one, or up to a quarter.
var classSizes = func() (sizes []int) {
	for size := minClassBytes; size < maxClassBytes; {
		sizes = append(sizes, size)
		size += max(min(size, PageBytes), 1<<(bits.Len(uint(size))-1)/4)
	}
	return append(sizes, maxClassBytes)
}()

// bufferPool holds the free buffers of each size class, oldest first.
type bufferPool struct {
	mutex        sync.Mutex
	classes      []freeList[*Buffer]
	idleBytes    int
	releaseCount uint64
}

var buffers = bufferPool{classes: make([]freeList[*Buffer], len(classSizes))}

// AllocateBuffer returns sizeBytes of zeros with one reference.
func AllocateBuffer(sizeBytes int) *Buffer {
	b := AllocateDirtyBuffer(sizeBytes)
	clear(b.Data)
	return b
}

// AllocateDirtyBuffer returns a buffer that may hold another tenant's data. The caller must
// overwrite all of Data before it passes the buffer on.
func AllocateDirtyBuffer(sizeBytes int) *Buffer {
	classIndex, _ := slices.BinarySearch(classSizes, sizeBytes)
	var b *Buffer
	if classIndex == len(classSizes) {
		b = newBuffer(sizeBytes, classIndex)
	} else if b = buffers.popBuffer(classIndex); b == nil {
		b = newBuffer(classSizes[classIndex], classIndex)
	}
	assertPoisoned(b.storage)
	b.addFirstReference()
	b.Data = b.storage[:sizeBytes:sizeBytes]
	return b
}

// AllocateEndAlignedBuffer is AllocateDirtyBuffer for a header that is followed by whole pages. It
// aligns the end of Data instead of its start, so that direct I/O can use those pages.
func AllocateEndAlignedBuffer(sizeBytes int) *Buffer {
	paddingBytes := 0
	if sizeBytes > PageBytes {
		paddingBytes = (PageBytes - sizeBytes%PageBytes) % PageBytes
	}
	b := AllocateDirtyBuffer(paddingBytes + sizeBytes)
	b.Data = b.Data[paddingBytes:]
	return b
}

// CopyToBuffer returns a copy of data with one reference.
func CopyToBuffer(data []byte) *Buffer {
	b := AllocateDirtyBuffer(len(data))
	copy(b.Data, data)
	return b
}

func newBuffer(sizeBytes, classIndex int) *Buffer {
	b := &Buffer{classIndex: classIndex}
	if sizeBytes < PageBytes {
		b.storage = make([]byte, sizeBytes)
	} else {
		b.storage = AllocatePages(sizeBytes)
	}
	poisonBytes(b.storage)
	return b
}

// RetainBuffer adds a reference, and returns b. The caller must already have or borrow one.
func (b *Buffer) RetainBuffer() *Buffer {
	if b != nil {
		b.addReference()
	}
	return b
}

// ReleaseBuffer removes a reference. The caller must not use Data or Checksums afterwards.
func (b *Buffer) ReleaseBuffer() {
	if b == nil || !b.removeReference() {
		return
	}
	poisonBytes(b.storage)
	b.Data = nil
	b.Checksums = ResetSlice(b.Checksums, len(b.storage)/PageBytes*maxIdleChecksumCount)
	if b.classIndex < len(classSizes) {
		buffers.pushBuffer(b)
	}
}

// DropIdleBuffers leaves the free buffers to Go's collector.
func DropIdleBuffers() {
	buffers.mutex.Lock()
	defer buffers.mutex.Unlock()
	clear(buffers.classes)
	buffers.idleBytes = 0
}

// popBuffer returns nil if the class has no free buffer.
func (p *bufferPool) popBuffer(classIndex int) *Buffer {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	b, exists := p.classes[classIndex].popItem()
	if exists {
		p.idleBytes -= classSizes[classIndex]
	}
	return b
}

func (p *bufferPool) pushBuffer(b *Buffer) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.releaseCount++
	b.releaseNumber = p.releaseCount
	p.classes[b.classIndex] = append(p.classes[b.classIndex], b)
	p.idleBytes += len(b.storage)
	for p.idleBytes > maxIdleBytes {
		index := p.findClassOfOldestBuffer()
		p.classes[index][0] = nil
		p.classes[index] = p.classes[index][1:]
		p.idleBytes -= classSizes[index]
	}
}

func (p *bufferPool) findClassOfOldestBuffer() (classIndex int) {
	minReleaseNumber := p.releaseCount
	for index, class := range p.classes {
		if len(class) > 0 && class[0].releaseNumber <= minReleaseNumber {
			classIndex, minReleaseNumber = index, class[0].releaseNumber
		}
	}
	return classIndex
}
