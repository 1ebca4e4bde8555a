package vfs

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

// From linux/userfaultfd.h.
const (
	userfaultAPI           = 0xaa
	userfaultIoctlAPI      = 0xc018aa3f
	userfaultIoctlRegister = 0xc020aa00
	userfaultModeMissing   = 1
)

// mapBlockingPage returns a page whose first access waits until every descriptor of faults is closed.
func mapBlockingPage(t *testing.T) (page []byte, faults *os.File) {
	descriptor, _, errno := unix.Syscall(unix.SYS_USERFAULTFD, unix.O_CLOEXEC|unix.O_NONBLOCK, 0, 0)
	if errno != 0 {
		t.Skipf("userfaultfd: %v", errno)
	}
	page, err := unix.Mmap(-1, 0, os.Getpagesize(), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, unix.Munmap(page)) })
	callIoctl := func(request uintptr, argument [4]uint64) {
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, descriptor, request, uintptr(unsafe.Pointer(&argument))); errno != 0 {
			t.Fatalf("ioctl %#x: %v", request, errno)
		}
	}
	callIoctl(userfaultIoctlAPI, [4]uint64{userfaultAPI})
	callIoctl(userfaultIoctlRegister, [4]uint64{uint64(uintptr(unsafe.Pointer(&page[0]))), uint64(len(page)), userfaultModeMissing})
	return page, os.NewFile(descriptor, "userfaultfd")
}

// Despite RWF_NOWAIT, io_submit waits while the disk's queue is full. A page fault stands for that wait.
func TestBlockedSubmissionDoesNotStopTheProcess(t *testing.T) {
	filesystem := NewOS()
	file := openFile(t, filesystem, filepath.Join(t.TempDir(), "segment"))
	requireNoError(t, file.WriteRange(0, makePage(1)))
	page, faults := mapBlockingPage(t)
	holder := exec.Command("sleep", "20") // Its exit ends the fault, even if this process is stopped.
	holder.ExtraFiles = []*os.File{faults}
	requireNoError(t, holder.Start())
	done := make(chan struct{})
	filesystem.StartReads([]Request{{Source: openedFile{file}, Buffer: page}}, func() { close(done) })
	var faultMessage [32]byte
	_, err := faults.Read(faultMessage[:])
	requireNoError(t, err, faults.Close())

	runtime.GC()
	requireNoError(t, holder.Process.Kill())
	if holder.Wait() == nil {
		t.Error("garbage collection waited until io_submit had returned")
	}
	<-done
}
