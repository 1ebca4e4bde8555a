package segment

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"syscall"
	"testing"

	"github.com/epochvol/epochvol/internal/vfs"
)

const testSegmentBytes = 16 * vfs.AlignmentBytes

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func makeContent(number uint32) []byte {
	content := vfs.AllocateBuffer(testSegmentBytes)
	copy(content, bytes.Repeat([]byte{byte(number)}, testSegmentBytes))
	return content
}

// createFullPool allocates and writes fileCount segments.
func createFullPool(t testing.TB, filesystem vfs.Filesystem, fileCount, descriptorCount int) (*Pool, []*Segment) {
	pool := &Pool{}
	pool.InitializePool(Options{
		Filesystem: filesystem, Directory: t.TempDir(), SegmentBytes: testSegmentBytes,
		MaxFileCount: int64(fileCount), MaxDescriptorCount: descriptorCount,
	}, nil)
	t.Cleanup(func() { requireNoError(t, pool.CloseFiles()) })
	var segments []*Segment
	for range fileCount {
		allocated, err := pool.AllocateSegment(false, 0)
		requireNoError(t, err)
		requireNoError(t, allocated.WriteRange(makeContent(allocated.Number), 0, testSegmentBytes))
		requireNoError(t, allocated.SyncData())
		segments = append(segments, allocated)
	}
	return pool, segments
}

func TestFullPoolRecyclesReleasedFile(t *testing.T) {
	pool, segments := createFullPool(t, vfs.NewMemory(), 4, 2)
	pool.ReleaseSegment(segments[1])
	if _, err := pool.AllocateSegment(false, 1); !errors.Is(err, ErrNoSpace) {
		t.Fatalf("allocating the reserved segment returned %v, expected ErrNoSpace", err)
	}
	recycled, err := pool.AllocateSegment(false, 0)
	requireNoError(t, err)
	if recycled.File != segments[1].File || recycled.IsReleased.Load() || !segments[1].IsReleased.Load() {
		t.Fatalf("segment %d is not a new use of file %d", recycled.Number, segments[1].Number)
	}
}

// The kernel reuses descriptor numbers, so a read that outlived its descriptor would see another file.
func TestEvictionSparesFilesInUse(t *testing.T) {
	filesystem := vfs.NewOS()
	_, segments := createFullPool(t, filesystem, 16, 2)
	awaitReads := func(requests []vfs.Request) { vfs.AwaitReads(filesystem, requests) }
	var readers sync.WaitGroup
	for _, readBatch := range []func([]vfs.Request){awaitReads, awaitReads, filesystem.ReadBatch} {
		readers.Go(func() {
			for range 20 {
				var requests []vfs.Request
				for _, source := range segments {
					requests = append(requests, vfs.Request{Source: source, Buffer: makeContent(0)})
				}
				readBatch(requests)
				for index, request := range requests {
					number := segments[index].Number
					if request.Err != nil || !bytes.Equal(request.Buffer, makeContent(number)) {
						t.Errorf("segment %d starts with %d, err=%v", number, request.Buffer[0], request.Err)
						return
					}
				}
			}
		})
	}
	readers.Wait()
	for _, source := range segments {
		if source.userCount != 0 {
			t.Errorf("segment %d has userCount=%d, expected 0", source.Number, source.userCount)
		}
	}
}

func TestSyncReportsFailureDuringEviction(t *testing.T) {
	filesystem := vfs.NewMemory()
	pool, segments := createFullPool(t, filesystem, 8, 2)
	written := segments[0]
	requireNoError(t, written.WriteRange(makeContent(0), 0, testSegmentBytes))
	filesystem.SetFaultInjector(func(operation vfs.Operation) error {
		if operation.Kind == vfs.OperationSync {
			return syscall.EIO
		}
		return nil
	})
	for _, other := range segments[1:] {
		requireNoError(t, other.ReadRange(makeContent(0), 0))
	}
	filesystem.SetFaultInjector(nil)
	for _, err := range []error{written.SyncData(), pool.SyncFiles([]*File{written.File})} {
		if !errors.Is(err, syscall.EIO) {
			t.Errorf("the sync returned %v, expected EIO", err)
		}
	}
}

// BenchmarkRandomRead reads single blocks with all descriptors cached, and with almost none.
func BenchmarkRandomRead(b *testing.B) {
	const fileCount = 500
	for _, descriptorCount := range []int{fileCount, 1} {
		b.Run(fmt.Sprintf("descriptors=%d", descriptorCount), func(b *testing.B) {
			_, segments := createFullPool(b, vfs.NewOS(), fileCount, descriptorCount)
			buffer := vfs.AllocateBuffer(vfs.AlignmentBytes)
			for b.Loop() {
				requireNoError(b, segments[rand.IntN(fileCount)].ReadRange(buffer, 0))
			}
		})
	}
}
