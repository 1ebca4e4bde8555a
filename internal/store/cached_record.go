package store

import "github.com/epochvol/epochvol/internal/pool"

// cachedRecord is the store's copy of an appended record. It has a reference to the record's buffer.
// A reader may use it only while it holds Store.indexMutex.
type cachedRecord struct {
	pool.Counter
	Record
}

var cachedRecords pool.Pool[cachedRecord, *cachedRecord]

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
// Code without that lock sets e.record to nil instead, and so leaves the data to Go's collector.
func (e *entry) recycleRecord() {
	if cached := e.record.Swap(nil); cached != nil {
		cachedRecords.ReleaseObject(cached)
	}
}
