package vfs

import "time"

// Throttle emulates a slow disk. It is safe for concurrent use.
type Throttle interface {
	// IsThrottling reports whether operations that start now are delayed.
	IsThrottling() bool
	// DelayCompletion blocks for the extra time of operationCount operations that took elapsed.
	DelayCompletion(operationCount int, elapsed time.Duration)
}

// Throttled is OS with a Throttle on each read, write and sync of a file.
type Throttled struct {
	*OS
	throttle Throttle
}

// NewThrottled returns the kernel's filesystem behind throttle.
func NewThrottled(throttle Throttle) *Throttled { return &Throttled{NewOS(), throttle} }

func (t *Throttled) runOperations(operationCount int, run func() error) error {
	if !t.throttle.IsThrottling() {
		return run()
	}
	startTime := time.Now()
	err := run()
	t.throttle.DelayCompletion(operationCount, time.Since(startTime))
	return err
}

// OpenFile implements Filesystem.
func (t *Throttled) OpenFile(path string) (File, error) {
	file, err := t.OS.OpenFile(path)
	if err != nil {
		return nil, err
	}
	return &throttledFile{getOSFile(file), t}, nil
}

// StartReads implements Filesystem.
func (t *Throttled) StartReads(requests []Request, done func()) {
	if !t.throttle.IsThrottling() {
		t.OS.StartReads(requests, done)
		return
	}
	go func() {
		t.ReadBatch(requests)
		done()
	}()
}

// ReadBatch implements Filesystem.
func (t *Throttled) ReadBatch(requests []Request) {
	if len(requests) == 1 {
		requests[0].performRead() // The file throttles it.
		return
	}
	_ = t.runOperations(len(requests), func() error {
		t.OS.ReadBatch(requests)
		return nil // Each request has its own error.
	})
}

type throttledFile struct {
	*osFile
	filesystem *Throttled
}

// getOSFile accepts a file of OS or of Throttled.
func getOSFile(file File) *osFile {
	if throttled, isThrottled := file.(*throttledFile); isThrottled {
		return throttled.osFile
	}
	return file.(*osFile)
}

func (f *throttledFile) ReadRange(buffer []byte, offset int64) error {
	return f.filesystem.runOperations(1, func() error { return f.osFile.ReadRange(buffer, offset) })
}

func (f *throttledFile) WriteRange(offset int64, buffers ...[]byte) error {
	return f.filesystem.runOperations(1, func() error { return f.osFile.WriteRange(offset, buffers...) })
}

func (f *throttledFile) SyncData() error { return f.filesystem.runOperations(1, f.osFile.SyncData) }
