package store

import (
	"slices"
	"testing"

	"github.com/epochvol/epochvol/internal/vfs"
)

type readMeasuringFilesystem struct {
	*vfs.Memory
	maxQueuedBytes int
}

func (f *readMeasuringFilesystem) StartReads(requests []vfs.Request, done func()) {
	f.ReadBatch(requests)
	done()
}

func (f *readMeasuringFilesystem) ReadBatch(requests []vfs.Request) {
	queuedBytes := 0
	for _, request := range requests {
		queuedBytes += len(request.Buffer)
	}
	f.maxQueuedBytes = max(f.maxQueuedBytes, queuedBytes)
	f.Memory.ReadBatch(requests)
}

func TestLargeReadEntersTheDiskQueueInParts(t *testing.T) {
	const partBytes, partCount = 1 << 20, 4
	filesystem := &readMeasuringFilesystem{Memory: vfs.NewMemory()}
	s := openStore(t, Options{Filesystem: filesystem, Directory: testDirectory, CapacityBytes: 8 << 30})
	expected := slices.Clone(appendRecord(s, 1, KindWrite, 0, partCount*partBytes/BlockSizeBytes).Data)
	commitStore(t, s)
	s = reopenStore(t, s)
	filesystem.maxQueuedBytes = 0
	requireBlocks(t, s, 0, expected)
	if filesystem.maxQueuedBytes >= 2*partBytes || s.GetReadPartCount() < partCount-1 {
		t.Errorf("maxQueuedBytes=%d readPartCount=%d, expected %d parts of about %d bytes",
			filesystem.maxQueuedBytes, s.GetReadPartCount(), partCount, partBytes)
	}
}
