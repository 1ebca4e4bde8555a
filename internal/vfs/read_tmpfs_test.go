package vfs

import (
	"bytes"
	"fmt"
	"runtime/metrics"
	"testing"

	"golang.org/x/sys/unix"
)

func countCreatedGoroutines() uint64 {
	samples := []metrics.Sample{{Name: "/sched/goroutines-created:goroutines"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}

func TestTmpfsReadsNeedNoGoroutines(t *testing.T) {
	const pageCount = maxInFlightCount + maxStepCount + 1
	descriptor, err := unix.MemfdCreate("segment", unix.MFD_CLOEXEC) // Such a file is on tmpfs.
	requireNoError(t, err)
	defer unix.Close(descriptor)
	filesystem := NewOS()
	file := openFile(t, filesystem, fmt.Sprintf("/proc/self/fd/%d", descriptor))
	requests := make([]Request, pageCount)
	for index := range requests {
		offset := int64(index) * AlignmentBytes
		requireNoError(t, file.WriteRange(offset, makePage(byte(index+1))))
		requests[index] = Request{Source: openedFile{file}, Buffer: makePage(0), Offset: offset}
	}

	initialCount := countCreatedGoroutines()
	AwaitReads(filesystem, requests)
	// The reactor starts a few for its workers and its watchdog.
	if count := countCreatedGoroutines() - initialCount; count >= pageCount {
		t.Errorf("%d reads created %d goroutines, expected fewer", pageCount, count)
	}
	for index, request := range requests {
		if request.Err != nil || !bytes.Equal(request.Buffer, makePage(byte(index+1))) {
			t.Fatalf("page %d differs from the written one: err=%v", index, request.Err)
		}
	}
}
