package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/store/segment"
	"github.com/epochvol/epochvol/internal/vfs"
)

// sparseFilesystem creates files that take no space until they are written.
type sparseFilesystem struct{ *vfs.OS }

type sparseFile struct{ vfs.File }

func (f sparseFilesystem) OpenFile(path string) (vfs.File, error) {
	isNew := f.CheckExistence(path) != nil
	file, err := f.OS.OpenFile(path)
	if isNew {
		return sparseFile{file}, err
	}
	return file, err
}

func (sparseFilesystem) SyncDirectory(string) error { return nil }

func (sparseFile) AllocateSpace(int64, bool) error { return nil }

// BenchmarkSegmentCount measures what the number of segments adds to a checkpoint and to a start.
// The segments are empty files that are accounted as half live.
func BenchmarkSegmentCount(b *testing.B) {
	for _, segmentCount := range []int{100, 82000} {
		b.Run(fmt.Sprint(segmentCount), func(b *testing.B) {
			options := Options{Filesystem: sparseFilesystem{vfs.NewOS()}, Directory: b.TempDir(), CapacityBytes: 90 << 40}
			s := openStore(b, options)
			for range segmentCount {
				allocated, err := s.pool.AllocateSegment(false, 0)
				requireNoError(b, err)
				allocated.LengthBytes = s.limits.frameAreaBytes
				allocated.Summary = segment.SummaryReference{Length: 4 << 20, Checksum: 1 << 31}
				s.addLiveBytes(segment.MakeLocation(allocated.Number, 0), int64(allocated.LengthBytes/2))
				s.sealSegment(allocated)
			}
			for b.Loop() {
				requireNoError(b, s.runMaintenance(s.writeCheckpoint))
			}
			b.ReportMetric(float64(s.GetUsage().CheckpointBytes)/float64(b.N), "bytes/checkpoint")
			requireNoError(b, s.Close())
			startTime := time.Now()
			s = openStore(b, options)
			b.ReportMetric(time.Since(startTime).Seconds(), "s/start")
			requireNoError(b, s.Close())
		})
	}
}
