package transfer

import (
	"testing"

	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// reservingReplica inserts data only with a reservation, as the engine's replica does.
type reservingReplica struct{ *testNode }

func (r reservingReplica) GetMaxPieceBytes() int {
	if !r.group.ReserveCopySpace() {
		return 0
	}
	return BackfillCommitBytes
}

// startReservingCopy returns a standby whose copy of dataBytes is optional, so that it never unpins.
func startReservingCopy(t *testing.T, dataBytes int) (standby *testNode, expectCopy func()) {
	standby, end := startUnlimitedBackfill(t, dataBytes)
	standby.group.replica = reservingReplica{standby}
	standby.metadata.OptionalCopy = &wire.OptionalCopy{End: uint64(end)}
	return standby, func() {
		t.Helper()
		standby.runBackfill()
		standby.expectCopy(end)
		for class := range capacity.ClassCount {
			if reservedBytes := standby.manager.options.Allocator.GetReservedBytes(class); reservedBytes != 0 {
				t.Errorf("reservedBytes=%d of class %d after the copy, expected 0", reservedBytes, class)
			}
		}
	}
}

func TestFirstCopyWaitsForTheSpaceOfAFetch(t *testing.T) {
	standby, expectCopy := startReservingCopy(t, 4<<20)
	allocator := standby.manager.options.Allocator
	_, decision := allocator.ReserveBytes(capacity.Request{Class: standby.GetCopyClass()}, 0, nil)
	fetchBytes := decision.SpareBytes - BackfillCommitBytes
	fetch, _ := allocator.ReserveBytes(createFetchRequest(fetchBytes, capacity.OwnerLimit), fetchBytes, nil)
	standby.runBackfill()
	if copiedBytes := standby.group.GetTotalBackfilledBytes(); copiedBytes != 0 {
		t.Fatalf("the copy has inserted %d bytes without a reservation, expected 0", copiedBytes)
	}
	fetch.ReleaseBytes()
	expectCopy()
}

func TestWaitingFirstCopyRenewsItsEstimate(t *testing.T) {
	standby, expectCopy := startReservingCopy(t, 1<<20)
	standby.metadata.Holes[0].RemainingBytes = standby.store.GetUsableBytes()
	expectCopy()
}

func TestRenewalGivesAnUnmeasuredCopyItsEstimate(t *testing.T) {
	const dataBytes = 1 << 20
	standby, _ := startReservingCopy(t, dataBytes)
	standby.runTask(func(task *eventloop.Task) {
		if err := standby.group.renewEstimate(task); err != nil {
			t.Error(err)
		}
	})
	if actual := standby.group.getRemainingBytes(); actual < dataBytes {
		t.Errorf("remainingBytes=%d, expected at least %d", actual, dataBytes)
	}
}

// The index has more leaves than an estimate reads, and each still has blocks of the hole.
func TestFirstCopyReservesOnlyWhatItsLogLacks(t *testing.T) {
	const dataBytes, keptInterval = 36 << 20, 16
	standby, end := startUnlimitedBackfill(t, dataBytes)
	standby.other.state.IsOwner = true
	for block, sequence := store.Sequence(1), end; block <= end; block++ {
		if block%keptInterval == 0 {
			continue
		}
		sequence++
		for _, n := range []*testNode{standby.other, standby} {
			overwrite := createWrite(block, 0xff)
			overwrite.Sequence = sequence
			n.AppendRecord(overwrite)
			if n.RaiseHorizon(sequence); sequence%256 == 0 || block == end-1 {
				n.AwaitDurable(nil)
				runMaintenance(t, n.store)
			}
		}
	}
	standby.metadata.Holes[0].RemainingBytes = dataBytes
	standby.runTask(func(task *eventloop.Task) {
		if err := standby.group.renewEstimate(task); err != nil {
			t.Error(err)
		}
	})
	const missingBytes = dataBytes / keptInterval
	if actual := standby.group.getUnfilledBytes(); actual < missingBytes || actual > missingBytes*5/4 {
		t.Errorf("the copy would reserve %d bytes, expected about %d", actual, missingBytes)
	}
}

// runMaintenance frees the overwritten blocks of s, and collects its garbage.
func runMaintenance(t *testing.T, s *store.Store) {
	err := s.ApplyCommittedMutations()
	for isDone := false; !isDone && err == nil; {
		isDone, err = s.FreeOverwrittenBlocks()
	}
	for hasMoreWork := true; hasMoreWork && err == nil; {
		hasMoreWork, err = s.RunGarbageCollectionStep()
	}
	if err != nil {
		t.Fatal(err)
	}
}

func (*testNode) GetKnownProtection() wire.Protection { return wire.Protection_PROTECTION_DEGRADED }
