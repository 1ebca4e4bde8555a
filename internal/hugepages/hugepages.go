// Package hugepages moves the resident parts of Go's heap to transparent huge pages.
//
// A request touches the state of its volume, its connection and the index, all far apart, and a TLB
// miss is expensive in a virtual machine. Go requests no huge pages, so it gets none where the
// kernel's setting is "madvise". MADV_HUGEPAGE would also fill memory that Go has returned, beyond
// its memory limit. MADV_COLLAPSE (Linux 6.1) applies to one range and has no lasting effect.
// journal/cpu.md has the measurements.
package hugepages

import (
	"bytes"
	"context"
	"os"
	"runtime/debug"
	"time"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/epochvol/epochvol/internal/clock"
)

const (
	// hugePageBytes applies to base pages of pageBytes.
	pageBytes, hugePageBytes = 4 << 10, 2 << 20
	pageCount                = hugePageBytes / pageBytes
	// A range is collapsed if that allocates at most maxAbsentPageCount more pages.
	maxAbsentPageCount = pageCount / 16
	passInterval       = 2 * time.Second
	// Threads that use a range wait while it is copied. So after each maxBusyTime of work, a pass
	// pauses for pauseFactor times as long.
	maxBusyTime = 500 * time.Microsecond
	pauseFactor = 30
)

// CollapseHeap runs until ctx is done. It returns at once unless the kernel's setting is "madvise".
func CollapseHeap(ctx context.Context) {
	setting, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled") // It is absent without huge pages.
	if !bytes.Contains(setting, []byte("[madvise]")) || os.Getpagesize() != pageBytes {
		return
	}
	var lastFaultCount int64
	for clock.WaitForTick(ctx, passInterval) {
		// Only page faults make a range resident, so an idle process needs no pass.
		if faultCount := countPageFaults(); faultCount-lastFaultCount >= pageCount {
			lastFaultCount = faultCount
			collapseMappings(ctx)
		}
	}
}

func countPageFaults() int64 {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // It fails only for an invalid argument.
	return usage.Minflt
}

// collapseMappings ignores errors, since the memory works with either page size.
func collapseMappings(ctx context.Context) {
	process, err := procfs.Self()
	if err != nil {
		return
	}
	status, err := process.Stat()
	if err != nil {
		return
	}
	absentLimit := computeAbsentLimit(int64(status.ResidentMemory()), debug.SetMemoryLimit(-1))
	mappings, _ := process.ProcMaps()
	for _, mapping := range mappings {
		if mapping.Inode == 0 && mapping.Perms.Write && mapping.Perms.Private {
			collapseResidentRanges(ctx, mapping.StartAddr, mapping.EndAddr, absentLimit)
		}
	}
}

// computeAbsentLimit returns the pages that one collapse may allocate. Go does not count them, and near
// its memory limit they are the ones that it has just returned.
func computeAbsentLimit(residentBytes, limitBytes int64) int {
	if residentBytes > limitBytes-limitBytes/4 {
		return 0
	}
	return maxAbsentPageCount
}

// collapseResidentRanges collapses each aligned range from start to end that lacks at most absentLimit pages.
func collapseResidentRanges(ctx context.Context, start, end uintptr, absentLimit int) {
	address := (start + hugePageBytes - 1) / hugePageBytes * hugePageBytes
	for startTime := time.Now(); address+hugePageBytes <= end && ctx.Err() == nil; address += hugePageBytes {
		if countAbsentPages(address) <= absentLimit {
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, address, hugePageBytes, unix.MADV_COLLAPSE)
		}
		if busyTime := time.Since(startTime); busyTime >= maxBusyTime {
			clock.SleepFor(ctx, min(pauseFactor*busyTime, passInterval))
			startTime = time.Now()
		}
	}
}

// countAbsentPages examines hugePageBytes from address. It returns pageCount if they are not mapped.
func countAbsentPages(address uintptr) (absentCount int) {
	var states [pageCount]byte
	_, _, _ = unix.Syscall(unix.SYS_MINCORE, address, hugePageBytes, uintptr(unsafe.Pointer(&states)))
	for _, state := range states {
		absentCount += int(1 - state&1)
	}
	return absentCount
}
