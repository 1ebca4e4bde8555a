package replication

import (
	"testing"

	"github.com/epochvol/epochvol/internal/wire"
)

func TestReplicaOfEpochThatRebuildForgotIsDiscarded(t *testing.T) {
	m := startTestMirror(t)
	m.storeFirstBlock()
	for _, step := range []struct{ epoch, expectedEnd uint64 }{{2, 1}, {1001, 0}} {
		m.changeRecord(func(record *wire.GroupRecord) {
			record.Epoch, record.History = step.epoch, []*wire.EpochEntry{{Epoch: 1}, {Epoch: step.epoch, Fork: 1}}
		})
		if uint64(m.end) != step.expectedEnd {
			t.Errorf("in epoch %d the replica ends at sequence %d, expected %d", step.epoch, m.end, step.expectedEnd)
		}
	}
}
