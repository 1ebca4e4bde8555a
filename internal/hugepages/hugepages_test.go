package hugepages

import (
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

func TestOnlyNearlyResidentRangeIsCollapsed(t *testing.T) {
	memory, err := unix.Mmap(-1, 0, 4*hugePageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = unix.Munmap(memory) }()
	getAddress := func(data []byte) uintptr { return uintptr(unsafe.Pointer(&data[0])) }
	aligned := memory[hugePageBytes-getAddress(memory)%hugePageBytes:]
	probe, dense, sparse := aligned[:hugePageBytes], aligned[hugePageBytes:], aligned[2*hugePageBytes:]
	probe[0] = 1
	if countAbsentPages(getAddress(probe)) == 0 || unix.Madvise(probe, unix.MADV_COLLAPSE) != nil {
		t.Skip("the kernel uses huge pages always or never")
	}
	for index := range pageCount - maxAbsentPageCount {
		dense[index*pageBytes], sparse[index*pageBytes] = 1, 1
	}
	if err := unix.Madvise(sparse[:pageBytes], unix.MADV_DONTNEED); err != nil {
		t.Fatal(err)
	}

	start, end := getAddress(dense)-1, getAddress(sparse)+hugePageBytes
	collapseResidentRanges(t.Context(), start, end, computeAbsentLimit(900, 1000))
	if count := countAbsentPages(getAddress(dense)); count != maxAbsentPageCount {
		t.Errorf("near the memory limit, the dense range lacks %d pages, expected %d", count, maxAbsentPageCount)
	}
	// The kernel refuses a collapse while it has no free huge page.
	for attempt := 0; attempt < 100 && countAbsentPages(getAddress(dense)) > 0; attempt++ {
		collapseResidentRanges(t.Context(), start, end, computeAbsentLimit(500, 1000))
	}
	if count := countAbsentPages(getAddress(dense)); count != 0 || dense[pageBytes] != 1 {
		t.Errorf("the dense range lacks %d pages and holds %d, expected 0 and 1", count, dense[pageBytes])
	}
	if count := countAbsentPages(getAddress(sparse)); count != maxAbsentPageCount+1 {
		t.Errorf("the sparse range lacks %d pages, expected %d", count, maxAbsentPageCount+1)
	}
}
