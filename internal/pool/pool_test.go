package pool

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"
)

func TestMain(m *testing.M) {
	EnablePoisoning()
	os.Exit(m.Run())
}

type testObject struct {
	Counter
	value int
}

func (o *testObject) ResetObject() { o.value = 0 }

// cycleBuffers fills and frees enough buffers to pass the quarantine, and returns them.
func cycleBuffers(sizeBytes, count int) map[*Buffer]bool {
	cycled := map[*Buffer]bool{}
	for range count {
		cycled[CopyToBuffer(bytes.Repeat([]byte{1}, sizeBytes))] = true
	}
	for b := range cycled {
		b.Checksums = append(b.Checksums, 1)
		b.ReleaseBuffer()
	}
	return cycled
}

func TestRecycledBufferHasNoOldBytes(t *testing.T) {
	for _, sizeBytes := range []int{0, 1, 257, PageBytes, PageBytes + 1, 100_000, maxClassBytes} {
		cycled := cycleBuffers(sizeBytes, quarantineCount+1)
		b := AllocateBuffer(sizeBytes)
		if !cycled[b] {
			t.Errorf("sizeBytes=%d: the buffer was not recycled", sizeBytes)
		}
		if !bytes.Equal(b.Data[:cap(b.Data)], make([]byte, sizeBytes)) || len(b.Checksums) != 0 {
			t.Errorf("sizeBytes=%d: the buffer has old content or spare capacity", sizeBytes)
		}
		if sizeBytes >= PageBytes && GetMisalignment(b.Data, PageBytes) != 0 {
			t.Errorf("sizeBytes=%d: the buffer is not aligned", sizeBytes)
		}
	}
}

func TestOnlyTheLastReleasePoisons(t *testing.T) {
	b := CopyToBuffer([]byte{1})
	data, vector := b.Data, AllocateVector()
	vector.AppendSlice(data, b)
	vector.RetainVector()
	b.ReleaseBuffer()
	vector.ReleaseVector()
	if data[0] != 1 {
		t.Fatalf("a referenced buffer has the byte %#x, expected 1", data[0])
	}
	vector.ReleaseVector()
	if data[0] != poisonByte {
		t.Fatalf("a free buffer has the byte %#x, expected %#x", data[0], poisonByte)
	}
}

func TestMisusePanics(t *testing.T) {
	createFreeBuffer := func() *Buffer {
		b := AllocateBuffer(maxClassBytes + 1) // It stays out of the pool that other tests use.
		b.ReleaseBuffer()
		return b
	}
	for expected, misuse := range map[string]func(){
		"release of a free object": func() { createFreeBuffer().ReleaseBuffer() },
		"retain of a free object":  func() { createFreeBuffer().RetainBuffer() },
		"use of a free object":     func() { createFreeBuffer().AssertReferenced() },
		"a free buffer was modified": func() {
			for b := range cycleBuffers(5*PageBytes, quarantineCount+1) {
				b.storage[PageBytes] = 0
				defer poisonBytes(b.storage)
			}
			AllocateBuffer(5 * PageBytes)
		},
		"a free *pool.testObject was modified": func() {
			var objects Pool[testObject, *testObject]
			cycleObjects(&objects, quarantineCount+1)[0].value = 1
			objects.AllocateObject()
		},
	} {
		t.Run(expected, func(t *testing.T) {
			defer func() {
				if actual := fmt.Sprint(recover()); !strings.Contains(actual, expected) {
					t.Errorf("panic=%s", actual)
				}
			}()
			misuse()
		})
	}
}

func cycleObjects(objects *Pool[testObject, *testObject], count int) (cycled []*testObject) {
	for range count {
		cycled = append(cycled, objects.AllocateObject())
	}
	for _, object := range cycled {
		objects.ReleaseObject(object)
	}
	return cycled
}

func TestPoolsAreBounded(t *testing.T) {
	var objects Pool[testObject, *testObject]
	cycleObjects(&objects, 2*maxIdleObjectCount)
	if len(objects.idle) != maxIdleObjectCount {
		t.Errorf("idleCount=%d, expected %d", len(objects.idle), maxIdleObjectCount)
	}
	cycleBuffers(1<<20, 2*maxIdleBytes>>20)
	if cycled := cycleBuffers(3*PageBytes, 200); !cycled[AllocateBuffer(3*PageBytes)] {
		t.Error("a pool that is full of one size class recycles no other")
	}
	idleBytes := 0
	for _, class := range buffers.classes {
		for _, b := range class {
			idleBytes += len(b.storage)
		}
	}
	if idleBytes > maxIdleBytes || idleBytes < maxIdleBytes-maxClassBytes {
		t.Errorf("idleBytes=%d, expected just under %d", idleBytes, maxIdleBytes)
	}
}

func TestConcurrentHoldersShareNoBuffer(t *testing.T) {
	var goroutines sync.WaitGroup
	for value := range byte(4) {
		goroutines.Go(func() {
			expected := bytes.Repeat([]byte{value}, PageBytes)
			for range 500 {
				b := CopyToBuffer(expected).RetainBuffer()
				goroutines.Go(b.ReleaseBuffer)
				if !bytes.Equal(b.Data, expected) {
					t.Errorf("the buffer of value=%d was changed", value)
				}
				b.ReleaseBuffer()
			}
		})
	}
	goroutines.Wait()
}

func TestUnusedClassesDoNotDisplaceTheWorkingSet(t *testing.T) {
	for _, sizeBytes := range classSizes {
		cycleBuffers(sizeBytes, maxClassBytes/sizeBytes)
	}
	const sizeBytes, bufferCount = 160 << 10, 50
	released := cycleBuffers(sizeBytes, bufferCount+2*quarantineCount)
	missCount := 0
	for b := range cycleBuffers(sizeBytes, bufferCount) {
		if !released[b] {
			missCount++
		}
	}
	if missCount > 0 {
		t.Errorf("missCount=%d of %d buffers, expected 0", missCount, bufferCount)
	}
}

func TestEndAlignedBufferHasAlignedPages(t *testing.T) {
	for _, sizeBytes := range []int{PageBytes, PageBytes + 1, 3*PageBytes - 1, 3 * PageBytes, maxClassBytes + 100} {
		b := AllocateEndAlignedBuffer(sizeBytes)
		if misalignment := GetMisalignment(b.Data[sizeBytes%PageBytes:], PageBytes); len(b.Data) != sizeBytes || misalignment != 0 {
			t.Errorf("sizeBytes=%d gave length=%d misalignment=%d", sizeBytes, len(b.Data), misalignment)
		}
		b.ReleaseBuffer()
	}
}
