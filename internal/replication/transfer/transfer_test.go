package transfer

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/receipt"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

func (n *testNode) runBackfill() {
	n.loop.PostAfter(retryInterval, n.manager.AdvanceBackfills)
	n.loop.runUntilIdle()
}

func TestBackfillResumesAtItsCursorWithinTheRateLimit(t *testing.T) {
	const dataBytes = 4 * testRateBytesPerSecond
	const end = dataBytes / store.BlockSizeBytes
	owner, standby := startNodePair(t, end)
	owner.RaiseHorizon(end)
	standby.BeginRange(end)
	standby.failingRequestNumber = 3
	standby.runBackfill()
	if actual := standby.group.GetTotalBackfilledBytes(); actual == 0 || actual >= dataBytes {
		t.Fatalf("the interrupted backfill received %d bytes, expected a part of %d", actual, dataBytes)
	}
	standby.runBackfill()
	standby.expectCopy(end)
	if actual := standby.group.GetTotalBackfilledBytes(); actual != dataBytes {
		t.Errorf("the backfill received %d bytes, expected %d", actual, dataBytes)
	}
	if standby.loop.now < 3*time.Second {
		t.Errorf("the backfill took %s of virtual time, expected about 4s", standby.loop.now)
	}
}

func TestScannedHoleClosesOnlyAtTheHorizonOfItsSource(t *testing.T) {
	owner, standby := startNodePair(t, 5)
	owner.RaiseHorizon(5)
	standby.BeginRange(4)
	standby.runBackfill()
	if holes := standby.metadata.Holes; len(holes) != 1 || !holes[0].IsScanned {
		t.Fatalf("holes=%v, expected one that is scanned", holes)
	}
	standby.AppendRecord(createWrite(5, 5))
	standby.runBackfill()
	standby.expectCopy(5)
}

func TestFetchAddsVersionsAndThenRecords(t *testing.T) {
	owner, standby := startNodePair(t, 10)
	owner.RaiseHorizon(6)
	standby.state.IsSealed = true
	source := &wire.FetchSource{Node: "owner", Horizon: 6, Ranges: EncodeRanges(owner.group.getRanges())}
	fetch := &wire.GroupFetch{GroupId: testGroupID, Epoch: 1, Fork: 9, Sources: []*wire.FetchSource{source}}
	standby.runTask(func(task *eventloop.Task) {
		response := standby.manager.FetchGroups(task, &wire.FetchRequest{Groups: []*wire.GroupFetch{fetch}})
		if text := response.Results[0].Error; text != "" {
			t.Error(text)
		}
	})
	standby.expectCopy(9)
	if horizon := standby.GetState().Horizon; horizon != 6 {
		t.Errorf("horizon=%d, expected 6", horizon)
	}
}

func TestRecordsFetchedIntoAHoleKeepTheirReceipts(t *testing.T) {
	_, standby := startNodePair(t, 0)
	standby.BeginRange(4)
	standby.RaiseHorizon(4)
	record := createWrite(1, 1)
	record.Origin = receipt.Origin{SessionID: 9, Number: 3}
	standby.runTask(func(task *eventloop.Task) {
		if err := standby.group.addFetchedRecords(task, 0, []*store.Record{record}); err != nil {
			t.Error(err)
		}
	})
	expectedRanges := []store.Range{{End: 1}, {Start: 4, End: 4}}
	if actual := standby.group.getRanges(); !slices.Equal(actual, expectedRanges) {
		t.Errorf("ranges=%v, expected %v", actual, expectedRanges)
	}
	expected := []receipt.Receipt{{Number: 3, Epoch: 1, Sequence: 1}}
	if actual, _ := standby.store.ListReceipts(testGroupID, 9, 1); !slices.Equal(actual, expected) {
		t.Errorf("receipts=%v, expected %v", actual, expected)
	}
}

func TestVerificationFindsADifferentBlockAndReleasesItsPins(t *testing.T) {
	for fillByte, expectedCount := range map[byte]int{1: 0, 2: 1} {
		owner, standby := startNodePair(t, 1)
		standby.AppendRecord(createWrite(1, fillByte))
		standby.AwaitDurable(nil)
		owner.runTask(func(task *eventloop.Task) {
			request := &wire.VerifyRequest{GroupIds: []uint64{testGroupID}}
			result := owner.manager.VerifyGroups(task, request).Results[0]
			if result.Error != "" || len(result.Differences) != expectedCount {
				t.Errorf("fillByte=%d: result is %v, expected %d differences", fillByte, result, expectedCount)
			}
		})
		if pinCount := len(owner.pins) + len(standby.pins); pinCount != 0 {
			t.Errorf("fillByte=%d: %d pins remain", fillByte, pinCount)
		}
	}
}

func TestRepairDistinguishesAMissingCopyFromAMissingReply(t *testing.T) {
	_, standby := startNodePair(t, 1)
	standby.failingRequestNumber = 1
	corruption := &store.CorruptionError{Volume: testVolumeID, Block: 2, Sequence: 2}
	standby.runTask(func(task *eventloop.Task) {
		if err := standby.group.RepairBlock(task, corruption); err == nil {
			t.Error("the repair returned no error although the session ended")
		}
		if err := standby.group.RepairBlock(task, corruption); err != nil {
			t.Errorf("the owner answered that it has no copy, and the repair returned %v", err)
		}
	})
	expected := Metrics{CorruptBlockCount: 2, UnrepairedBlockCount: 2}
	if actual := standby.manager.GetMetrics(); actual != expected {
		t.Errorf("metrics=%+v, expected %+v", actual, expected)
	}
}

func TestCallFailsIfEitherReplicaHasChanged(t *testing.T) {
	owner, standby := startNodePair(t, 1)
	request := &wire.SourceRequest{Operation: wire.SourceOperation_SOURCE_OPERATION_RECORDS, Through: 1}
	standby.loop.PostCallback(func() { standby.state.ChangeCount++ })
	standby.runTask(func(task *eventloop.Task) {
		if _, err := standby.group.CallSource(task, "owner", request); !errors.Is(err, ErrReplicaChanged) {
			t.Errorf("error is %v, expected %v", err, ErrReplicaChanged)
		}
		owner.metadata.Record.Epoch++
		_, err := standby.group.CallSource(task, "owner", request)
		if err == nil || !strings.Contains(err.Error(), "in epoch 1") {
			t.Errorf("error is %v, expected one that names the epoch", err)
		}
	})
}

func TestFetchRefusesASourceWhoseHorizonHasPassedTheFork(t *testing.T) {
	owner, standby := startNodePair(t, 10)
	standby.state.IsSealed = true
	source := &wire.FetchSource{Node: "owner", Horizon: 6, Ranges: EncodeRanges(owner.group.getRanges())}
	fetch := &wire.GroupFetch{GroupId: testGroupID, Epoch: 1, Fork: 6, Sources: []*wire.FetchSource{source}}
	owner.RaiseHorizon(8)
	standby.runTask(func(task *eventloop.Task) {
		response := standby.manager.FetchGroups(task, &wire.FetchRequest{Groups: []*wire.GroupFetch{fetch}})
		if text := response.Results[0].Error; !strings.Contains(text, errVersionsDiscarded.Error()) {
			t.Errorf("error=%q, expected %q", text, errVersionsDiscarded)
		}
	})
	if completeEnd := standby.group.getCompleteEnd(); completeEnd != 0 {
		t.Errorf("completeEnd=%d, expected 0", completeEnd)
	}
}

func TestScannedVersionsKeepTheirReceipts(t *testing.T) {
	owner, standby := startNodePair(t, 0)
	record := createWrite(1, 1)
	record.Origin = receipt.Origin{SessionID: 9, Number: 3}
	owner.AppendRecord(record)
	owner.AwaitDurable(nil)
	owner.RaiseHorizon(1)
	standby.BeginRange(1)
	standby.runBackfill()
	standby.expectCopy(1)
	expected := []receipt.Receipt{{Number: 3, Epoch: 1, Sequence: 1}}
	if actual, _ := standby.store.ListReceipts(testGroupID, 9, 1); !slices.Equal(actual, expected) {
		t.Errorf("receipts=%v, expected %v", actual, expected)
	}
}

// The source has announced the ranges (0, 6] and (8, 10], and has closed that hole before the scan.
func TestFetchRefusesASourceThatHasJoinedItsRanges(t *testing.T) {
	owner, standby := startNodePair(t, 10)
	owner.RaiseHorizon(8)
	source := &wire.FetchSource{Node: "owner", Horizon: 8, Ranges: EncodeRanges([]store.Range{{End: 6}, {Start: 8, End: 10}})}
	fetch := &wire.GroupFetch{GroupId: testGroupID, Epoch: 1, Fork: 6, Sources: []*wire.FetchSource{source}}
	standby.state.IsSealed = true
	standby.runTask(func(task *eventloop.Task) {
		response := standby.manager.FetchGroups(task, &wire.FetchRequest{Groups: []*wire.GroupFetch{fetch}})
		if text := response.Results[0].Error; !strings.Contains(text, errVersionsDiscarded.Error()) {
			t.Errorf("error=%q, expected %q", text, errVersionsDiscarded)
		}
	})
	if completeEnd := standby.group.getCompleteEnd(); completeEnd != 0 {
		t.Errorf("completeEnd=%d, expected 0", completeEnd)
	}
}
