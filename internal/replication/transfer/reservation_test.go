package transfer

import (
	"testing"

	"github.com/epochvol/epochvol/internal/capacity"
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
		if reservedBytes := standby.manager.options.Allocator.SumReservedBytes(0); reservedBytes != 0 {
			t.Errorf("reservedBytes=%d after the copy, expected 0", reservedBytes)
		}
	}
}

func TestFirstCopyWaitsForTheSpaceOfAFetch(t *testing.T) {
	standby, expectCopy := startReservingCopy(t, 4<<20)
	allocator := standby.manager.options.Allocator
	fetch := allocator.AddReservation(capacity.ClassOwner, uint64(standby.group.getReservableBytes()))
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
