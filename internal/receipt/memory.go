package receipt

import (
	"slices"
	"unsafe"
)

// MaxTotalBytes bounds the tables of all replicas of a node, through LimitTables.
const MaxTotalBytes = 64 << 20

// GetReceiptCount returns the receipts of all sessions.
func (t *Table) GetReceiptCount() int { return t.receiptCount }

func (s *session) countBytes() int {
	return int(unsafe.Sizeof(*s)) + s.allocatedCount*int(unsafe.Sizeof(Receipt{}))
}

// LimitTables evicts the oldest sessions of the largest tables, until all take at most MaxTotalBytes.
// The result does not depend on the order of tables.
func LimitTables(tables []*Table) {
	sizes := make([]int, len(tables))
	for index, t := range tables {
		for _, s := range t.sessions {
			sizes[index] += s.countBytes()
		}
	}
	maxTableBytes := findMaxTableBytes(sizes)
	for index, t := range tables {
		if sizes[index] <= maxTableBytes {
			continue
		}
		for sizes[index] > maxTableBytes {
			sizes[index] -= t.evictOldestSession()
		}
		t.sessions = slices.Clone(t.sessions)
	}
}

// findMaxTableBytes returns, within a sixteenth, the highest bound on each size at which their sum fits.
func findMaxTableBytes(sizes []int) int {
	for maxTableBytes := MaxTotalBytes; ; maxTableBytes = maxTableBytes / 16 * 15 {
		totalBytes := 0
		for _, size := range sizes {
			totalBytes += min(size, maxTableBytes)
		}
		if totalBytes <= MaxTotalBytes {
			return maxTableBytes
		}
	}
}
