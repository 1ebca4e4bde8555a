package transfer

import (
	"testing"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

func createFetch(horizon, fork store.Sequence) *wire.GroupFetch {
	ranges := []*wire.SequenceRange{{End: uint64(fork)}}
	source := &wire.FetchSource{Node: "owner", Horizon: uint64(horizon), Ranges: ranges}
	return &wire.GroupFetch{GroupId: testGroupID, Epoch: 1, Fork: uint64(fork), Sources: []*wire.FetchSource{source}}
}

func (n *testNode) requestFetch(fetch *wire.GroupFetch) (result *wire.GroupResult) {
	n.runTask(func(task *eventloop.Task) {
		result = n.manager.FetchGroups(task, &wire.FetchRequest{Groups: []*wire.GroupFetch{fetch}}).Results[0]
	})
	return result
}

func TestRecoveryFetchesNoVersionThatTheRelayHasReceived(t *testing.T) {
	const offeredEnd, holeEnd, fork = 1000, 1020, 1040
	for name, sourceHorizon := range map[string]store.Sequence{
		"at the offer": offeredEnd, "inside the hole": holeEnd - 10,
		"at the hole's end": holeEnd, "beyond the replica's end": fork - 10,
	} {
		t.Run("source horizon "+name, func(t *testing.T) {
			witness, standby := startNodePair(t, offeredEnd)
			// These overwrite blocks that the relay's cursor has passed.
			for sequence := store.Sequence(offeredEnd + 1); sequence <= fork; sequence++ {
				record := createWrite(sequence, 0xff)
				record.Offset -= offeredEnd * store.BlockSizeBytes
				witness.AppendRecord(record)
			}
			witness.AwaitDurable(nil)
			witness.RaiseHorizon(offeredEnd)
			standby.BeginRange(holeEnd)
			standby.failingRequestNumber = 3
			standby.group.StartRelay(standby.source, createFetch(offeredEnd, offeredEnd), func() bool { return true })
			standby.loop.runUntilIdle()
			relayedBytes := standby.manager.GetMetrics().BackfilledBytes
			if actual := standby.group.GetReceivedHoleBytes(); actual != relayedBytes || actual == 0 {
				t.Fatalf("the hole counts %d received bytes, expected %d and not 0", actual, relayedBytes)
			}

			witness.RaiseHorizon(sourceHorizon)
			standby.state.IsSealed = true
			if text := standby.requestFetch(createFetch(sourceHorizon, fork)).Error; text != "" {
				t.Fatal(text)
			}
			standby.expectCopy(fork)
			expectedBytes := uint64(max(holeEnd, sourceHorizon)) * store.BlockSizeBytes
			if actual := standby.manager.GetMetrics().BackfilledBytes; actual != expectedBytes {
				t.Errorf("the relay and the recovery inserted %d bytes, expected %d", actual, expectedBytes)
			}
		})
	}
}

func TestHoleThatLosesItsCursorCountsNoReceivedBytes(t *testing.T) {
	const end = 1000
	owner, standby := startNodePair(t, end)
	owner.RaiseHorizon(end)
	standby.BeginRange(end)
	standby.failingRequestNumber = 3
	if standby.runBackfill(); standby.group.GetReceivedHoleBytes() == 0 {
		t.Fatal("the hole counts no bytes of the interrupted backfill")
	}
	standby.AddRange(store.Range{End: 1})
	if standby.ReconcileHoles(); standby.group.GetReceivedHoleBytes() != 0 {
		t.Errorf("holes=%v count %d bytes, expected 0", standby.metadata.Holes, standby.group.GetReceivedHoleBytes())
	}
}
