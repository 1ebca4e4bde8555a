// Package diskmodel gives a fast filesystem the timing of a disk, for benchmarks of the store.
package diskmodel

import (
	"sync"
	"time"

	"github.com/epochvol/epochvol/internal/vfs"
)

// requestBytes is the fixed cost of a request.
const requestBytes = 16 << 10

// Disk delays the operations of Filesystem as a disk with one first-in, first-out queue would.
// It only counts them until SetSpeed is called.
type Disk struct {
	vfs.Filesystem
	mutex          sync.Mutex
	bytesPerSecond float64
	latency        time.Duration
	idleTime       time.Time
	counts         Counts
}

// Counts are sums over all reads, writes and syncs.
type Counts struct {
	RequestCount, SizeBytes int
	BusyTime                time.Duration
}

type delayedFile struct {
	vfs.File
	disk *Disk
}

// SetSpeed takes the time that each batch needs beyond its queue. A bytesPerSecond of 0 removes all delays.
func (d *Disk) SetSpeed(bytesPerSecond float64, latency time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.bytesPerSecond, d.latency = bytesPerSecond, latency
}

// GetCounts includes the queued requests.
func (d *Disk) GetCounts() Counts {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.counts
}

// enqueueRequests returns the time at which the requests complete.
func (d *Disk) enqueueRequests(requestCount, sizeBytes int) time.Time {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.counts.RequestCount += requestCount
	d.counts.SizeBytes += sizeBytes
	if d.bytesPerSecond == 0 {
		return time.Time{}
	}
	if now := time.Now(); d.idleTime.Before(now) {
		d.idleTime = now
	}
	duration := time.Duration(float64(requestCount*requestBytes+sizeBytes) / d.bytesPerSecond * float64(time.Second))
	d.idleTime = d.idleTime.Add(duration)
	d.counts.BusyTime += duration
	return d.idleTime.Add(d.latency)
}

func sleepUntil(deadline time.Time) { time.Sleep(time.Until(deadline)) }

// OpenFile implements vfs.Filesystem.
func (d *Disk) OpenFile(path string) (vfs.File, error) {
	file, err := d.Filesystem.OpenFile(path)
	return delayedFile{file, d}, err
}

// StartReads implements vfs.Filesystem.
func (d *Disk) StartReads(requests []vfs.Request, done func()) {
	go func() {
		d.ReadBatch(requests)
		done()
	}()
}

// ReadBatch implements vfs.Filesystem.
func (d *Disk) ReadBatch(requests []vfs.Request) {
	d.runBatch(requests, func(file vfs.File, r *vfs.Request) error { return file.ReadRange(r.Buffer, r.Offset) })
}

// WriteBatch implements vfs.Filesystem.
func (d *Disk) WriteBatch(requests []vfs.Request) {
	d.runBatch(requests, func(file vfs.File, r *vfs.Request) error { return file.WriteRange(r.Offset, r.Data...) })
}

func (d *Disk) runBatch(requests []vfs.Request, transfer func(vfs.File, *vfs.Request) error) {
	sizeBytes := 0
	for _, request := range requests {
		sizeBytes += len(request.Buffer) + request.Data.CountBytes()
	}
	defer sleepUntil(d.enqueueRequests(len(requests), sizeBytes))
	for index := range requests {
		request := &requests[index]
		var file vfs.File
		if file, request.Err = request.Source.AcquireFile(); request.Err == nil {
			request.Err = transfer(file.(delayedFile).File, request)
			request.Source.ReleaseFile()
		}
	}
}

// SyncFiles implements vfs.Filesystem.
func (d *Disk) SyncFiles(files []vfs.File) error {
	defer sleepUntil(d.enqueueRequests(len(files), 0))
	var fastFiles []vfs.File
	for _, file := range files {
		fastFiles = append(fastFiles, file.(delayedFile).File)
	}
	return d.Filesystem.SyncFiles(fastFiles)
}

func (f delayedFile) ReadRange(buffer []byte, offset int64) error {
	defer sleepUntil(f.disk.enqueueRequests(1, len(buffer)))
	return f.File.ReadRange(buffer, offset)
}

func (f delayedFile) WriteRange(offset int64, buffers ...[]byte) error {
	defer sleepUntil(f.disk.enqueueRequests(1, vfs.Vector(buffers).CountBytes()))
	return f.File.WriteRange(offset, buffers...)
}

func (f delayedFile) SyncData() error {
	defer sleepUntil(f.disk.enqueueRequests(1, 0))
	return f.File.SyncData()
}
