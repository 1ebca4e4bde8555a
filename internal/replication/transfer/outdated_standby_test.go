package transfer

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// outdatedPeer leads to a node of d70e919, which does not know the field pin_sequence.
type outdatedPeer struct{ *testNode }

func (p outdatedPeer) SendRequest(request *wire.SourceRequest) {
	request.PinSequence = 0
	p.testNode.SendRequest(request)
}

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

// A returned region becomes active only after this comparison.
func TestSnapshotIsComparedWithOutdatedStandby(t *testing.T) {
	for _, horizon := range []store.Sequence{0, 150, 300} {
		for differenceCount := range 2 {
			owner, standby := startNodePair(t, 0)
			owner.appendOverlappingRecords(horizon, 2)
			standby.appendOverlappingRecords(horizon, byte(2+differenceCount))
			owner.runTask(func(task *eventloop.Task) {
				for _, peer := range []Peer{owner, outdatedPeer{owner}} {
					owner.source = owner.manager.NewSource(peer)
					result := &wire.GroupResult{}
					err := owner.manager.verifyGroup(task, owner.group, &wire.VerifyRequest{CoversAllCopies: true}, result)
					if err != nil || result.SnapshotCount != 2 || len(result.Differences) != differenceCount {
						t.Errorf("peer=%T horizon=%d: error=%v result={%v}, expected 2 snapshots and %d differences", peer, horizon, err, result, differenceCount)
					}
				}
			})
		}
	}
}

// scanCountingPeer counts the scans that begin at the first block of testVolumeID.
type scanCountingPeer struct {
	outdatedPeer
	scanCount int
}

func (p *scanCountingPeer) SendRequest(request *wire.SourceRequest) {
	if request.Operation == wire.SourceOperation_SOURCE_OPERATION_SCAN && request.CursorVolume == testVolumeID && request.CursorBlock == 0 {
		p.scanCount++
	}
	p.outdatedPeer.SendRequest(request)
}

func TestOutdatedStandbyIsScannedOnceForAllSnapshots(t *testing.T) {
	owner, standby := startNodePair(t, 0)
	owner.appendOverlappingRecords(300, 2)
	standby.appendOverlappingRecords(300, 2)
	owner.runTask(func(task *eventloop.Task) {
		peer := &scanCountingPeer{outdatedPeer: outdatedPeer{owner}}
		owner.source = owner.manager.NewSource(peer)
		err := owner.manager.verifyGroup(task, owner.group, &wire.VerifyRequest{CoversAllCopies: true}, &wire.GroupResult{})
		if err != nil || peer.scanCount != 1 {
			t.Errorf("error=%v scanCount=%d, expected 1 scan", err, peer.scanCount)
		}
	})
}
