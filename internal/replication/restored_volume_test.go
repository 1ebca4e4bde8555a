package replication

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
	"github.com/epochvol/epochvol/test/knownissue"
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

func TestVolumeThatIsListedAgainHasItsEarlierData(t *testing.T) {
	m := startTestMirror(t)
	expected := m.storeFirstBlock()
	m.deleteAndRestoreVolume()
	knownissue.ExpectFailure(t, "A forced rebuild can restore a deleted volume or snapshot without its data",
		m.compareFirstBlockAfterRestart(expected))
}
