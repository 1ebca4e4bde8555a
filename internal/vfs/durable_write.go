package vfs

import "golang.org/x/sys/unix"

// DurableWriter is a File that an event loop can write without waiting for the disk.
type DurableWriter interface {
	// StartDurableWrite never blocks. It calls done on any goroutine once data is durable at
	// offset. Earlier writes need not become durable. The file must stay open until done, which
	// must not block. Writes in flight must not overlap in range, and complete in any order.
	StartDurableWrite(data Vector, offset int64, done func(error))
}

type durableWrite struct {
	file   File
	data   Vector
	offset int64
	done   func(error)
}

func (w durableWrite) performBlocking() {
	err := w.file.WriteRange(w.offset, w.data...)
	if err == nil {
		err = w.file.SyncData()
	}
	w.done(err)
}

func (f *osFile) StartDurableWrite(data Vector, offset int64, done func(error)) {
	write := durableWrite{f, data, offset, done}
	ring, err := getWriteRing()
	if err != nil || !f.lockExclusively() || !ring.queueWrite(write) {
		go write.performBlocking()
	}
}

func (f *throttledFile) StartDurableWrite(data Vector, offset int64, done func(error)) {
	if f.filesystem.throttle.IsThrottling() {
		go durableWrite{f, data, offset, done}.performBlocking()
		return
	}
	f.osFile.StartDurableWrite(data, offset, done)
}

// lockExclusively precedes each write through io_uring. Such a write can outlive a killed process
// and its directory lock, and would then overwrite what the next process has written. The kernel
// keeps the open file, and with it this lock, until the write has completed.
func (f *osFile) lockExclusively() bool {
	if !f.isLockedExclusively.Load() && unix.Flock(f.descriptor, unix.LOCK_EX|unix.LOCK_NB) == nil {
		f.isLockedExclusively.Store(true)
	}
	return f.isLockedExclusively.Load()
}

// awaitEarlierWriter waits for the release of the lock of lockExclusively.
// It fails only on a filesystem without locks, where nobody can hold one.
func (f *osFile) awaitEarlierWriter() {
	_ = f.callWithDescriptor("flock", func(descriptor int) error {
		return unix.Flock(descriptor, unix.LOCK_SH)
	})
}
