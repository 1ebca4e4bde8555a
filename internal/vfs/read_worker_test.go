package vfs

import (
	"fmt"
	"path/filepath"
	"sync"
	"testing"

	"golang.org/x/sys/unix"
)

// Each callback starts a read, and each completion posts the next callback, so every queue is
// filled and emptied many times by all workers.
func TestWorkersCompleteEveryCallbackAndRead(t *testing.T) {
	const pageCount, chainCount, chainLength = 16, 3 * maxInFlightCount, 20
	descriptor, err := unix.MemfdCreate("segment", unix.MFD_CLOEXEC) // Such a file is on tmpfs.
	requireNoError(t, err)
	defer unix.Close(descriptor)
	for _, path := range []string{filepath.Join(t.TempDir(), "segment"), fmt.Sprintf("/proc/self/fd/%d", descriptor)} {
		filesystem := NewOS()
		file := openFile(t, filesystem, path)
		for pageIndex := range pageCount {
			requireNoError(t, file.WriteRange(int64(pageIndex)*AlignmentBytes, makePage(byte(pageIndex))))
		}
		var chains sync.WaitGroup
		var readPages func(pageIndex, remainingCount int)
		readPages = func(pageIndex, remainingCount int) {
			if remainingCount == 0 {
				chains.Done()
				return
			}
			requests := []Request{{Source: openedFile{file}, Buffer: makePage(0xff), Offset: int64(pageIndex) * AlignmentBytes}}
			checkPage := func() {
				if actual := requests[0].Buffer[0]; requests[0].Err != nil || actual != byte(pageIndex) {
					t.Errorf("pageIndex=%d holds the byte %d, with err=%v", pageIndex, actual, requests[0].Err)
				}
				readPages((pageIndex+1)%pageCount, remainingCount-1)
			}
			filesystem.PostReadCallback(func() { filesystem.StartReads(requests, checkPage) })
		}
		chains.Add(chainCount)
		for chainIndex := range chainCount {
			readPages(chainIndex%pageCount, chainLength)
		}
		chains.Wait()
	}
}
