package transfer

import (
	"testing"

	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

const heldMebibytes, missedMebibytes = 40, 30

// prepareTrimmedFetch returns a standby that has missed a trim of all its data, and new data that fits only in that space.
func prepareTrimmedFetch(t *testing.T) (*testNode, *wire.GroupFetch) {
	source, standby := startNodePair(t, 0)
	data := make([]byte, 1<<20)
	checksums := store.ComputeBlockChecksums(data)
	const end = heldMebibytes + missedMebibytes + 1
	for index := range uint64(end - 1) {
		record := &store.Record{
			Sequence: store.Sequence(index + 1), Epoch: 1, Kind: store.KindWrite, Volume: testVolumeID,
			Offset: index << 20, Length: 1 << 20, Data: data, Checksums: checksums,
		}
		if index < heldMebibytes {
			standby.AppendRecord(record)
		} else {
			source.BeginRange(store.Sequence(index))
			source.AppendRecord(record)
		}
	}
	source.AppendRecord(&store.Record{Sequence: end, Epoch: 1, Kind: store.KindZero, Volume: testVolumeID, Length: heldMebibytes << 20})
	for _, n := range []*testNode{source, standby} {
		n.RaiseHorizon(end)
		n.AwaitDurable(nil)
		if _, err := n.store.RunIndexStep(); err != nil {
			t.Fatal(err)
		}
	}
	return standby, &wire.GroupFetch{
		Fork: end, MaxFillPercent: 100,
		Sources: []*wire.FetchSource{{Node: source.name, Ranges: EncodeRanges(source.group.getRanges()), Horizon: end}},
	}
}

func (n *testNode) requireReservation(fetch *wire.GroupFetch) {
	n.t.Helper()
	var err error
	n.runTask(func(task *eventloop.Task) { err = n.group.reserveFetchSpace(task, fetch) })
	if err != nil {
		n.t.Fatal(err)
	}
}

func TestUnpinnedCandidateAppliesItsTrimsFirstAndReservesTheirSpace(t *testing.T) {
	standby, fetch := prepareTrimmedFetch(t)
	standby.BeginRange(heldMebibytes + 1)
	standby.store.UnpinRanges(testGroupID)
	standby.requireReservation(fetch)
	standby.AwaitDurable(nil)
	missed := store.Range{Start: heldMebibytes, End: store.Sequence(fetch.Fork)}
	extents, _, _, err := standby.store.ScanExtents(testGroupID, missed, store.Cursor{}, maxExtentReplyBytes)
	if err != nil || len(extents) == 0 || extents[0].HasData {
		t.Errorf("extents=%v err=%v, expected the zeroed run", extents, err)
	}
	if actual := standby.manager.options.Allocator.GetReservedBytes(capacity.ClassOwner); actual < missedMebibytes<<20 {
		t.Errorf("reservedBytes=%d, expected at least %d", actual, missedMebibytes<<20)
	}
}

func TestCandidateRefusesRatherThanUnpins(t *testing.T) {
	standby, fetch := prepareTrimmedFetch(t)
	standby.runTask(func(task *eventloop.Task) {
		if err := standby.group.reserveFetchSpace(task, fetch); err == nil || standby.store.HasUnpinnedRanges(testGroupID) {
			t.Errorf("err=%v, expected a refusal with pinned ranges", err)
		}
	})
}
