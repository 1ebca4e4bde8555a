package segment

import "github.com/epochvol/epochvol/internal/vfs"

// AcquireDurableWriter is AcquireFile for StartDurableWrite, and never blocks. It fails unless
// the file is open and all its writes are synced.
func (f *File) AcquireDurableWriter() bool {
	if !f.mutex.TryLock() {
		return false
	}
	defer f.mutex.Unlock()
	_, isSupported := f.file.(vfs.DurableWriter)
	if !isSupported || f.isClosed || f.hasUnsyncedWrites || f.evictionError != nil {
		return false
	}
	f.userCount++
	f.wasUsed = true
	return true
}

// StartDurableWrite is vfs.DurableWriter.StartDurableWrite. It requires AcquireDurableWriter.
func (f *File) StartDurableWrite(data vfs.Vector, offset uint64, done func(error)) {
	f.pool.writtenBytes.Add(uint64(data.CountBytes()))
	f.file.(vfs.DurableWriter).StartDurableWrite(data, int64(offset), done)
}
