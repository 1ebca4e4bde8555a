package replication

import "github.com/epochvol/epochvol/internal/store"

// minRecordMemoryBytes covers a record without data in a queue that grows by doubling, and in the store's tail.
const minRecordMemoryBytes = 1 << 10

// getMemoryBytes returns what record counts for in Options.MaxRetainedBytes.
func getMemoryBytes(record *store.Record) uint64 {
	return uint64(max(len(record.Data)+entryOverheadBytes, minRecordMemoryBytes))
}
