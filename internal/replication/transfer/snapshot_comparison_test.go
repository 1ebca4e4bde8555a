package transfer

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// appendOverlappingRecords adds writes and trims to two volumes, with snapshots at 100 and 200.
// Sequence 150 writes fillByte to a block that sequence 250 overwrites.
func (n *testNode) appendOverlappingRecords(horizon store.Sequence, fillByte byte) {
	n.metadata.Record.Volumes = append(n.metadata.Record.Volumes, &wire.VolumeRecord{Id: testVolumeID + 1})
	for _, sequence := range []uint64{100, 200} {
		n.metadata.Record.Snapshots = append(n.metadata.Record.Snapshots, &wire.SnapshotRecord{Id: sequence, Name: fmt.Sprint(sequence), Sequence: sequence})
		n.metadata.Pins = append(n.metadata.Pins, &wire.SnapshotPin{SnapshotId: sequence, Sequence: sequence})
		n.pins = append(n.pins, &Pin{Sequence: store.Sequence(sequence)})
	}
	n.store.SetPins(testGroupID, []store.Sequence{100, 200})
	random := rand.New(rand.NewPCG(1, 1))
	for sequence := store.Sequence(1); sequence <= 300; sequence++ {
		record := createWrite(sequence, 1)
		record.Volume, record.Offset = testVolumeID+store.VolumeID(random.IntN(2)), random.Uint64N(60)*store.BlockSizeBytes
		switch {
		case sequence == 150:
			record = createWrite(sequence, fillByte)
		case sequence == 250:
			record.Volume, record.Offset = testVolumeID, 150*store.BlockSizeBytes
		case sequence%7 == 0:
			record.Kind, record.Length, record.Data, record.Checksums = store.KindZero, 5*store.BlockSizeBytes, nil, nil
		}
		n.AppendRecord(record)
	}
	n.store.SetHorizon(testGroupID, horizon)
	n.AwaitDurable(nil)
}

// The copies differ at most in a version that only the second snapshot retains.
func TestComparisonCoversSnapshotsAtEveryHorizon(t *testing.T) {
	for _, horizon := range []store.Sequence{0, 150, 300} {
		for differenceCount := range 2 {
			owner, standby := startNodePair(t, 0)
			owner.appendOverlappingRecords(horizon, 2)
			standby.appendOverlappingRecords(horizon, byte(2+differenceCount))
			owner.runTask(func(task *eventloop.Task) {
				result := &wire.GroupResult{}
				err := owner.manager.verifyGroup(task, owner.group, &wire.VerifyRequest{CoversAllCopies: true}, result)
				if err != nil || result.SnapshotCount != 2 || len(result.Differences) != differenceCount {
					t.Errorf("horizon=%d: error=%v result={%v}, expected 2 snapshots and %d differences",
						horizon, err, result, differenceCount)
				}
			})
		}
	}
}
