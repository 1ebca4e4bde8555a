package replication

import (
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/vfs"
	"github.com/epochvol/epochvol/internal/wire"
)

// Eight nodes count on the follower's 8 MiB, so the share of each is 1 MiB.
func TestGroupHasOneWriteInFlightBeyondItsNodesShare(t *testing.T) {
	for _, test := range []struct {
		nodeBytes, groupBytes, writeBytes uint64
		expected                          store.SpaceState
	}{
		{512 << 10, 512 << 10, 512 << 10, store.SpaceAvailable},
		{1 << 20, 512 << 10, 512 << 10, store.SpaceThrottled},
		{1 << 20, 0, 512 << 10, store.SpaceAvailable},
		{1 << 20, 4 << 10, 4 << 10, store.SpaceAvailable},
	} {
		e := startTestMirror(t).engine
		e.peerList = make([]*peer, 8)
		p := &peer{engine: e}
		p.leaseExpiry, p.space, p.unconfirmedBytes = time.Hour, &wire.FollowerSpace{FreeBytes: 8 << 20}, test.nodeBytes
		o := &owner{engine: e}
		o.witness = &stream{owner: o, peer: p, unconfirmedBytes: test.groupBytes}
		w := &write{record: store.Record{Data: make([]byte, test.writeBytes)}}
		if actual := o.findFollowerSpace(w, 0); actual != test.expected {
			t.Errorf("the state is %d for %+v", actual, test)
		}
	}
}

type fillableDisk struct {
	*vfs.Memory
	isFull bool
}

func (d *fillableDisk) GetAvailableBytes(directory string) (uint64, error) {
	if d.isFull {
		return 0, nil
	}
	return d.Memory.GetAvailableBytes(directory)
}

func TestOverdueRecordUsesTheSpareFilesOfAFullFilesystem(t *testing.T) {
	m, disk := startTestMirror(t), &fillableDisk{Memory: vfs.NewMemory()}
	opened, err := store.OpenStore(store.Options{Filesystem: disk, Directory: "/store", CapacityBytes: 64 << 20, SegmentBytes: 256 << 10})
	m.requireSuccess(err)
	m.engine.store = opened
	m.fillStore(30)
	for _, disk.isFull = range []bool{false, true} {
		for hasWork := true; hasWork; m.requireSuccess(err) {
			hasWork, err = opened.RunGarbageCollectionStep()
		}
	}
	if opened.CanFit(store.BlockSizeBytes) {
		t.Fatalf("usage=%+v, and the test needs a capacity below the live bytes", opened.GetUsage())
	}
	m.inbound.overdueThrough = 1
	for sequence, expected := range map[store.Sequence]bool{1: true, 2: false} {
		if actual := m.canStoreRecord(createTestWrite(sequence)); actual != expected {
			t.Errorf("canStoreRecord=%t for sequence=%d with overdueThrough=1", actual, sequence)
		}
	}
}
