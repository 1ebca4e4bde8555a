package vfs

import (
	"io"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxRegionCount is IOV_MAX, the most regions that one write of the kernel takes.
const maxRegionCount = 1024

// Vector is the data of one write, which is the concatenation of its buffers. The disk reads each
// buffer where it is, so the caller needs no copy. Each must be aligned to AlignmentBytes.
type Vector [][]byte

// CountBytes returns the sum of the buffers' lengths.
func (v Vector) CountBytes() (sizeBytes int) {
	for _, buffer := range v {
		sizeBytes += len(buffer)
	}
	return sizeBytes
}

// SplitAt returns the first sizeBytes of v, or all of it, and the rest. It does not modify v.
func (v Vector) SplitAt(sizeBytes int) (prefix, suffix Vector) {
	for index, buffer := range v {
		switch {
		case sizeBytes == 0:
			return v[:index], v[index:]
		case sizeBytes < len(buffer):
			return append(v[:index:index], buffer[:sizeBytes]), append(Vector{buffer[sizeBytes:]}, v[index+1:]...)
		}
		sizeBytes -= len(buffer)
	}
	return v, nil
}

// appendRegions appends at most maxRegionCount regions, which cover a prefix of v. Buffers that are
// adjacent in memory share a region, since the kernel pins the pages of each region separately.
// Only v keeps the later buffers of a region alive.
func (v Vector) appendRegions(regions []unix.Iovec) []unix.Iovec {
	firstIndex := len(regions)
	var startAddress, endAddress uintptr
	for _, buffer := range v {
		data := unsafe.SliceData(buffer)
		if address := uintptr(unsafe.Pointer(data)); address != endAddress || len(regions) == firstIndex {
			if len(regions)-firstIndex == maxRegionCount {
				break
			}
			regions, startAddress, endAddress = append(regions, unix.Iovec{Base: data}), address, address
		}
		endAddress += uintptr(len(buffer))
		regions[len(regions)-1].SetLen(int(endAddress - startAddress))
	}
	return regions
}

func getRegionsAddress(regions []unix.Iovec) uint64 {
	return uint64(uintptr(unsafe.Pointer(unsafe.SliceData(regions))))
}

// writeVector repeats pwritev(2) until all of data is written. After an error it can be called again.
func writeVector(descriptor int, offset int64, data Vector) error {
	regions := make([]unix.Iovec, 0, min(len(data), maxRegionCount))
	for data.CountBytes() > 0 {
		regions = data.appendRegions(regions[:0])
		writtenBytes, _, errno := unix.Syscall6(unix.SYS_PWRITEV, uintptr(descriptor),
			uintptr(unsafe.Pointer(&regions[0])), uintptr(len(regions)), uintptr(offset), uintptr(offset>>32), 0)
		if errno != 0 {
			return errno
		}
		if writtenBytes == 0 {
			return io.ErrShortWrite
		}
		_, data = data.SplitAt(int(writtenBytes))
		offset += int64(writtenBytes)
	}
	return nil
}
