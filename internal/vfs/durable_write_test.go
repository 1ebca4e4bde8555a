package vfs

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func startDurableWrite(file File, buffer []byte, offset int64) <-chan error {
	result := make(chan error, 1)
	file.(DurableWriter).StartDurableWrite(Vector{buffer}, offset, func(err error) { result <- err })
	return result
}

func requireWriteRing(t *testing.T) {
	t.Helper()
	if _, err := getWriteRing(); err != nil {
		t.Skip(err)
	}
}

func TestDurableWritesBeyondTheRingSizeComplete(t *testing.T) {
	var files []File
	var results []<-chan error
	for range 4 * ringEntryCount {
		files = append(files, openFile(t, NewOS(), filepath.Join(t.TempDir(), "segment")))
	}
	for index, file := range files {
		results = append(results, startDurableWrite(file, makePage(byte(index)), AlignmentBytes))
	}
	for index, file := range files {
		actual := makePage(0xff)
		requireNoError(t, <-results[index], file.ReadRange(actual, AlignmentBytes))
		if !bytes.Equal(actual, makePage(byte(index))) {
			t.Errorf("file %d holds the byte %d", index, actual[0])
		}
	}
}

// Through the page cache, a write without a sync leaves a dirty page.
func TestDurableWriteLeavesNoDirtyPage(t *testing.T) {
	buffered, err := os.Create(filepath.Join(t.TempDir(), "segment"))
	requireNoError(t, err)
	defer buffered.Close()
	countDirtyPages := func() uint64 {
		var status unix.Cachestat_t
		if err := unix.Cachestat(uint(buffered.Fd()), &unix.CachestatRange{}, &status, 0); err != nil {
			t.Skipf("cachestat: %v", err)
		}
		return status.Dirty + status.Writeback
	}
	file := &osFile{File: buffered, descriptor: int(buffered.Fd())}
	requireNoError(t, <-startDurableWrite(file, makePage(1), 0))
	actual := countDirtyPages()
	requireNoError(t, file.SyncData())
	if expected := countDirtyPages(); actual != expected {
		t.Errorf("dirtyPageCount=%d, expected %d as after fdatasync", actual, expected)
	}
}

func TestDurableWriteReportsTheKernelsError(t *testing.T) {
	readOnly, err := os.OpenFile(filepath.Join(t.TempDir(), "segment"), os.O_CREATE, 0o600)
	requireNoError(t, err)
	defer readOnly.Close()
	file := &osFile{File: readOnly, descriptor: int(readOnly.Fd())}
	if err := <-startDurableWrite(file, makePage(1), 0); !errors.Is(err, unix.EBADF) {
		t.Errorf("err=%v, expected EBADF", err)
	}
}

// The duplicate keeps the open file alive, as a write in flight does after its process is killed.
func TestOpenWaitsForAnEarlierDurableWriter(t *testing.T) {
	requireWriteRing(t)
	path := filepath.Join(t.TempDir(), "segment")
	file, err := NewOS().OpenFile(path)
	requireNoError(t, err)
	duplicate, err := unix.Dup(getOSFile(file).descriptor)
	requireNoError(t, err, <-startDurableWrite(file, makePage(1), 0), file.Close())
	opened := make(chan error, 1)
	go func() {
		successor, err := NewOS().OpenFile(path)
		if err == nil {
			err = successor.Close()
		}
		opened <- err
	}()
	select {
	case err := <-opened:
		t.Fatalf("OpenFile returned err=%v while the earlier writer's file was open", err)
	case <-time.After(200 * time.Millisecond):
	}
	requireNoError(t, unix.Close(duplicate), <-opened)
}

// hungThrottle delays every operation until the channel is closed.
type hungThrottle chan struct{}

func (hungThrottle) IsThrottling() bool                   { return true }
func (h hungThrottle) DelayCompletion(int, time.Duration) { <-h }

func TestThrottleDelaysADurableWriteButNotItsCaller(t *testing.T) {
	throttle := make(hungThrottle)
	file := openFile(t, NewThrottled(throttle), filepath.Join(t.TempDir(), "segment"))
	result := startDurableWrite(file, makePage(1), 0)
	select {
	case err := <-result:
		t.Fatalf("the write completed with err=%v on a hung disk", err)
	case <-time.After(200 * time.Millisecond):
	}
	close(throttle)
	requireNoError(t, <-result)
}
