package store

import (
	"flag"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/vfs"
)

var (
	saturationStoreCount = flag.Int("store-count", 6, "stores on one disk in BenchmarkSaturation")
	modelledDiskRate     = flag.Float64("disk-bytes-per-second", 0, "if not 0, BenchmarkSaturation models a disk of this rate; set TMPDIR to a tmpfs")
	modelledLatency      = flag.Duration("disk-latency", 0, "time that each batch of the modelled disk takes beyond its queue")
)

// modelledRequestBytes is the fixed cost of a request on the modelled disk.
const modelledRequestBytes = 16 << 10

// modelledDisk delays the operations of a fast filesystem as a disk with one first-in, first-out queue would.
type modelledDisk struct {
	vfs.Filesystem
	mutex     sync.Mutex
	idleTime  time.Time
	totalTime time.Duration
}

type modelledFile struct {
	vfs.File
	disk *modelledDisk
}

// enqueueRequests returns the time at which the requests complete.
func (d *modelledDisk) enqueueRequests(requestCount, sizeBytes int) time.Time {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if now := time.Now(); d.idleTime.Before(now) {
		d.idleTime = now
	}
	duration := time.Duration(float64(requestCount*modelledRequestBytes+sizeBytes) / *modelledDiskRate * float64(time.Second))
	d.idleTime, d.totalTime = d.idleTime.Add(duration), d.totalTime+duration
	return d.idleTime.Add(*modelledLatency)
}

func (d *modelledDisk) getBusyTime() time.Duration {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.totalTime
}

func sleepUntil(deadline time.Time) { time.Sleep(time.Until(deadline)) }

func (d *modelledDisk) OpenFile(path string) (vfs.File, error) {
	file, err := d.Filesystem.OpenFile(path)
	return modelledFile{file, d}, err
}

func (d *modelledDisk) ReadBatch(requests []vfs.Request) {
	d.runBatch(requests, func(file vfs.File, r *vfs.Request) error { return file.ReadRange(r.Buffer, r.Offset) })
}

func (d *modelledDisk) WriteBatch(requests []vfs.Request) {
	d.runBatch(requests, func(file vfs.File, r *vfs.Request) error { return file.WriteRange(r.Offset, r.Data...) })
}

func (d *modelledDisk) runBatch(requests []vfs.Request, transfer func(vfs.File, *vfs.Request) error) {
	sizeBytes := 0
	for _, request := range requests {
		sizeBytes += len(request.Buffer) + request.Data.CountBytes()
	}
	defer sleepUntil(d.enqueueRequests(len(requests), sizeBytes))
	for index := range requests {
		request := &requests[index]
		var file vfs.File
		if file, request.Err = request.Source.AcquireFile(); request.Err == nil {
			request.Err = transfer(file.(modelledFile).File, request)
			request.Source.ReleaseFile()
		}
	}
}

func (d *modelledDisk) SyncFiles(files []vfs.File) error {
	defer sleepUntil(d.enqueueRequests(len(files), 0))
	var fastFiles []vfs.File
	for _, file := range files {
		fastFiles = append(fastFiles, file.(modelledFile).File)
	}
	return d.Filesystem.SyncFiles(fastFiles)
}

func (f modelledFile) ReadRange(buffer []byte, offset int64) error {
	defer sleepUntil(f.disk.enqueueRequests(1, len(buffer)))
	return f.File.ReadRange(buffer, offset)
}

func (f modelledFile) WriteRange(offset int64, buffers ...[]byte) error {
	defer sleepUntil(f.disk.enqueueRequests(1, vfs.Vector(buffers).CountBytes()))
	return f.File.WriteRange(offset, buffers...)
}

func (f modelledFile) SyncData() error {
	defer sleepUntil(f.disk.enqueueRequests(1, 0))
	return f.File.SyncData()
}

// BenchmarkSaturation writes the database mix to several stores on one disk in a closed loop, with
// garbage collection in steady state. A stall is the time between two commits of a store.
func BenchmarkSaturation(b *testing.B) {
	const commitBlockCount, phaseDuration = 1024, 5 * time.Second
	var filesystem vfs.Filesystem = vfs.NewOS()
	disk := &modelledDisk{Filesystem: filesystem}
	if *modelledDiskRate > 0 {
		filesystem = disk
	}
	stores := openLatencyStores(b, filesystem, *saturationStoreCount)
	var mutex sync.Mutex
	var stalls []time.Duration
	var blockCount uint64
	writeWhile := func(shouldContinue func(s *latencyStore) bool) {
		stalls, blockCount = nil, 0
		runOnStores(b, stores, func(s *latencyStore) (err error) {
			for err == nil && shouldContinue(s) {
				start, writtenCount := time.Now(), uint64(0)
				for s.GetSpaceState() != SpaceAvailable && s.getFailure() == nil {
					time.Sleep(2 * time.Millisecond)
				}
				for writtenCount < commitBlockCount {
					writtenCount += s.appendRequest(s.generator.drawDatabaseRequest())
				}
				_, err = s.CommitMutations()
				mutex.Lock()
				stalls, blockCount = append(stalls, time.Since(start)), blockCount+writtenCount
				mutex.Unlock()
			}
			return err
		})
	}
	sumUsage := func() (sum Usage) {
		for _, s := range stores {
			usage := s.GetUsage()
			sum.WrittenBytes += usage.WrittenBytes
			sum.CheckpointBytes += usage.CheckpointBytes
		}
		return sum
	}
	writeWhile(func(s *latencyStore) bool { return s.GetUsage().WrittenBytes < 2**benchmarkCapacityBytes })
	for b.Loop() {
		start, before, busyTime, processorTime := time.Now(), sumUsage(), disk.getBusyTime(), getProcessorTime(b)
		writeWhile(func(*latencyStore) bool { return time.Since(start) < phaseDuration })
		after, elapsed := sumUsage(), time.Since(start)
		slices.Sort(stalls)
		b.ReportMetric(float64(blockCount)/elapsed.Seconds(), "blocks/s")
		b.ReportMetric(float64(after.WrittenBytes-before.WrittenBytes)/float64(blockCount*BlockSizeBytes), "write-amplification")
		b.ReportMetric(float64(after.CheckpointBytes-before.CheckpointBytes)/float64(blockCount), "index-B/block")
		b.ReportMetric(float64(getProcessorTime(b)-processorTime)/float64(blockCount), "cpu-ns/block")
		b.ReportMetric(float64(stalls[len(stalls)*99/100].Milliseconds()), "stall-p99-ms")
		b.ReportMetric(float64(stalls[len(stalls)-1].Milliseconds()), "stall-max-ms")
		b.ReportMetric(100*(disk.getBusyTime()-busyTime).Seconds()/elapsed.Seconds(), "modelled-busy-%")
	}
}
