package store

import "github.com/epochvol/epochvol/internal/pool"

// cachedRecord is the store's copy of an appended record. It has a reference to the record's buffer.
// A reader may use it only while it holds Store.indexMutex.
type cachedRecord struct {
	pool.Counter
	Record
}

var cachedRecords = pool.Pool[cachedRecord, *cachedRecord]{MaxIdleCount: maxIdleEntryCount}

func newCachedRecord(record *Record) *cachedRecord {
	cached := cachedRecords.AllocateObject()
	cached.Record = record.RetainRecord()
	return cached
}

// ResetObject implements pool.Object.
func (r *cachedRecord) ResetObject() {
	r.Buffer.ReleaseBuffer()
	r.Record = Record{}
}

// recycleRecord drops the data of a committed entry. It requires Store.indexMutex for writing.
func (e *entry) recycleRecord() {
	if cached := e.record.Swap(nil); cached != nil {
		cachedRecords.ReleaseObject(cached)
	}
}

// evictRecord is recycleRecord for a caller that cannot wait for the lock. If a reader may still
// use the data, it is left to Go's collector.
func (s *Store) evictRecord(e *entry) {
	if cached := e.record.Swap(nil); cached != nil && s.indexMutex.TryLock() {
		s.indexMutex.Unlock()
		cachedRecords.ReleaseObject(cached)
	}
}
