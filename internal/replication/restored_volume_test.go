package replication

import (
	"bytes"
	"testing"

	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// A forced rebuild of the quorum lists a volume again that this node has deleted.
func TestVolumeThatIsListedAgainKeepsNewWrites(t *testing.T) {
	m := startTestMirror(t)
	volumes := m.record.Volumes
	m.changeRecord(func(record *wire.GroupRecord) { record.Volumes = nil })
	m.changeRecord(func(record *wire.GroupRecord) { record.Volumes = volumes })
	expected := bytes.Repeat([]byte{7}, store.BlockSizeBytes)
	m.appendRecord(&store.Record{
		Sequence: 1, Epoch: 1, Kind: store.KindWrite, Volume: 1, Length: store.BlockSizeBytes,
		Data: expected, Checksums: []uint32{store.ComputeChecksum(expected)},
	})
	m.raiseHorizon(1)
	_, err := m.engine.store.CommitMutations()
	m.requireSuccess(err)
	m.restartAfterPowerLoss()
	actual, err := m.engine.store.ReadBlocks(m.id, 1, 0, 1, 1)
	m.requireSuccess(err)
	if !bytes.Equal(actual, expected) {
		t.Errorf("the block starts with %v, expected %v", actual[:4], expected[:4])
	}
}
