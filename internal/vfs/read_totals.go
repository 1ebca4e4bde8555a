package vfs

import "sync/atomic"

var totalReadCount, totalReadBytes atomic.Uint64

// GetReadTotals returns the reads of files that the kernel has completed for this process's OS.
func GetReadTotals() (readCount, sizeBytes uint64) {
	return totalReadCount.Load(), totalReadBytes.Load()
}

func countRead(sizeBytes int) {
	totalReadCount.Add(1)
	totalReadBytes.Add(uint64(sizeBytes))
}
