package store

import (
	"errors"
	"testing"

	"github.com/epochvol/epochvol/internal/vfs"
)

// openWithoutWriting requires that OpenStore fails with expected, and changes no file.
func openWithoutWriting(t *testing.T, options Options, expected error) {
	t.Helper()
	options.Filesystem.(*vfs.Memory).SetFaultInjector(func(o vfs.Operation) error {
		if o.Kind == vfs.OperationWrite || o.Kind == vfs.OperationAllocate {
			t.Errorf("OpenStore performed %+v, expected no change", o)
		}
		return nil
	})
	if _, err := OpenStore(options); !errors.Is(err, expected) {
		t.Fatalf("OpenStore returned %v, expected %v", err, expected)
	}
}

func TestMissingLogSegmentStopsTheStart(t *testing.T) {
	filesystem := vfs.NewMemory()
	s := openStore(t, makeTestOptions(filesystem))
	for range 5 {
		appendRecord(s, 1, KindWrite, 0, 90) // A segment has 64 blocks.
		commitStore(t, s)
		for written := range s.pool.IterateSegments {
			crashed := filesystem.CloneAfterCrash(0, 0)
			requireNoError(t, crashed.RemoveFile(written.GetPath()))
			openWithoutWriting(t, makeTestOptions(crashed), ErrInconsistent)
		}
	}
}

func TestDamagedEndOfTheLogIsALoss(t *testing.T) {
	for name, test := range map[string]struct {
		startOffset, endOffset uint64
	}{
		"whole last segment":          {0, 16 << 20},
		"last commits":                {2 << 20, 16 << 20},
		"more than recovery searches": {1 << 20, 8 << 20},
	} {
		t.Run(name, func(t *testing.T) {
			filesystem := vfs.NewMemory()
			options := Options{Filesystem: filesystem, Directory: testDirectory, CapacityBytes: 8 << 30}
			s := openStore(t, options)
			for range 10 {
				appendRecord(s, 1, KindWrite, 0, 255)
				commitStore(t, s)
			}
			zeros := vfs.AllocateBuffer(int(test.endOffset - test.startOffset))
			requireNoError(t, s.log.writer.Segment.WriteRange(zeros, test.startOffset, len(zeros)))
			options.Filesystem = filesystem.Clone()
			if s = openStore(t, options); !s.HasLostData() {
				t.Fatalf("end=%d of 10, expected HasLostData", getEnd(s, 1))
			}
		})
	}
}

func TestRefusedMetadataLeavesTheFilesUnchanged(t *testing.T) {
	errRefused := errors.New("the store belongs to another cluster")
	options := Options{Directory: testDirectory, CapacityBytes: fixtureCapacityBytes}
	refuseStore := func(filesystem *vfs.Memory, expected string) {
		refusing := options
		refusing.Filesystem, refusing.CheckMetadata = filesystem.Clone(), func(value []byte) error {
			if string(value) != expected {
				t.Errorf("metadata=%q, expected %q", value, expected)
			}
			return errRefused
		}
		openWithoutWriting(t, refusing, errRefused)
	}
	filesystem, _ := loadFixtureStore(t, 2)
	refuseStore(filesystem, "")
	options.Filesystem = filesystem
	s := openStore(t, options)
	s.SetMetadata(0, []byte("identity"))
	commitStore(t, s)
	refuseStore(filesystem, "identity")
	requireNoError(t, s.Close())
	refuseStore(filesystem, "identity")
}
