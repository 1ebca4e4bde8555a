package replication

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// deleteAndRestoreVolume does what a forced rebuild of the quorum does to a node that applied a deletion.
func (m *testMirror) deleteAndRestoreVolume() {
	volumes := m.record.Volumes
	m.changeRecord(func(record *wire.GroupRecord) { record.Volumes = nil })
	m.changeRecord(func(record *wire.GroupRecord) { record.Volumes = volumes })
}

func (m *testMirror) storeFirstBlock() (data []byte) {
	data = bytes.Repeat([]byte{7}, store.BlockSizeBytes)
	m.appendRecord(&store.Record{
		Sequence: 1, Epoch: 1, Kind: store.KindWrite, Volume: 1, Length: store.BlockSizeBytes,
		Data: data, Checksums: []uint32{store.ComputeChecksum(data)},
	})
	m.raiseHorizon(1)
	return data
}

func (m *testMirror) compareFirstBlockAfterRestart(expected []byte) error {
	_, err := m.engine.store.CommitMutations()
	m.requireSuccess(err)
	m.restartAfterPowerLoss()
	actual, err := m.engine.store.ReadBlocks(m.id, 1, 0, 1, 1)
	m.requireSuccess(err)
	if !bytes.Equal(actual, expected) {
		return fmt.Errorf("the block starts with %v, expected %v", actual[:4], expected[:4])
	}
	return nil
}

func TestVolumeThatIsListedAgainKeepsNewWrites(t *testing.T) {
	m := startTestMirror(t)
	m.deleteAndRestoreVolume()
	m.requireSuccess(m.compareFirstBlockAfterRestart(m.storeFirstBlock()))
}

func TestReplicaNeverServesVolumeThatItHasFreed(t *testing.T) {
	m := startTestMirror(t)
	m.storeFirstBlock()
	m.deleteAndRestoreVolume()
	m.commitStore()
	m.restartAfterPowerLoss()
	if m.canOpenDrill() || !slices.Equal(m.metadata.UndoneDeletions.GetVolumeIds(), []uint32{1}) {
		t.Errorf("canOpenDrill=%t undoneDeletions={%v}, expected no drill and volume 1", m.canOpenDrill(), m.metadata.UndoneDeletions)
	}
	m.changeRecord(func(record *wire.GroupRecord) {
		record.Epoch, record.History = 2, append(record.History, &wire.EpochEntry{Epoch: 2, Fork: 1})
	})
	if m.end != 0 || m.metadata.UndoneDeletions != nil {
		t.Errorf("in an epoch that began without it, the replica has end=%d undoneDeletions={%v}, expected neither", m.end, m.metadata.UndoneDeletions)
	}
}

func TestRepeatedDeletionKeepsReplica(t *testing.T) {
	m := startTestMirror(t)
	m.storeFirstBlock()
	m.deleteAndRestoreVolume()
	m.changeRecord(func(record *wire.GroupRecord) {
		record.Epoch, record.History = 2, append(record.History, &wire.EpochEntry{Epoch: 2, Fork: 1})
		record.Volumes[0].DeletionRequestId = 1
	})
	if m.end != 1 {
		t.Errorf("the replica ends at sequence %d, expected 1", m.end)
	}
}
