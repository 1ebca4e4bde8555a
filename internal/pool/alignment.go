package pool

import "unsafe"

// PageBytes is the alignment that direct I/O needs.
const PageBytes = 4096

// AllocatePages returns sizeBytes of zeros at a multiple of PageBytes. They are never recycled.
func AllocatePages(sizeBytes int) []byte {
	// The Go allocator aligns the size classes that are multiples of 4 KiB, but does not promise to.
	if data := make([]byte, sizeBytes); GetMisalignment(data, PageBytes) == 0 || sizeBytes == 0 {
		return data
	}
	return AllocateAligned(sizeBytes, PageBytes)
}

// AllocateAligned is AllocatePages for any alignment.
func AllocateAligned(sizeBytes, alignmentBytes int) []byte {
	data := make([]byte, sizeBytes+alignmentBytes)
	start := (alignmentBytes - GetMisalignment(data, alignmentBytes)) % alignmentBytes
	return data[start : start+sizeBytes : start+sizeBytes]
}

// GetMisalignment returns the address of data modulo alignmentBytes.
func GetMisalignment(data []byte, alignmentBytes int) int {
	return int(uintptr(unsafe.Pointer(unsafe.SliceData(data))) % uintptr(alignmentBytes))
}
