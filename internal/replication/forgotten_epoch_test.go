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

func TestWritesOfForgottenEpochAreArchivedForTheReport(t *testing.T) {
	local, other := &wire.Member{Node: "mirror"}, &wire.Member{Node: "other"}
	for name, report := range map[string]*wire.FailoverReport{
		"old_owner":  {OldOwner: local},
		"old_mirror": {OldOwner: other, OldMirror: local, RetainsMirrorArchive: true},
	} {
		t.Run(name, func(t *testing.T) {
			m := startTestMirror(t)
			m.changeRecord(func(record *wire.GroupRecord) {
				record.Epoch, record.History = 2, []*wire.EpochEntry{{Epoch: 1}, {Epoch: 2}}
				record.Followers[0].HoldsCopy = report.OldOwner == local // Otherwise the writes are only in memory.
			})
			m.startStream(0, 0)
			m.receiveWrites(4, 1)
			if report.OldOwner == local {
				m.storeMirrorTail()
			}
			report.OldEpoch, report.NewEpoch, report.IsLossPossible = 1, 1001, true
			m.changeRecord(func(record *wire.GroupRecord) {
				record.Epoch, record.History = 1001, []*wire.EpochEntry{{Epoch: 1}, {Epoch: 1001, Fork: 1}}
				record.Reports = []*wire.FailoverReport{report}
			})
			if writeCount := m.describeArchive(1001).WriteCount; writeCount != 3 || m.end != 0 {
				t.Errorf("the archive has %d writes and the replica ends at sequence %d, expected 3 and 0", writeCount, m.end)
			}
		})
	}
}

func TestOldOwnerReportsForkOfForgottenEpoch(t *testing.T) {
	for name, isForgotten := range map[string]bool{"forgotten": true, "known": false} {
		m := startTestMirror(t)
		m.storeFirstBlock()
		history := []*wire.EpochEntry{{Epoch: 1}, {Epoch: 2, Fork: 1}}
		m.changeRecord(func(record *wire.GroupRecord) { record.Epoch, record.History = 2, history })
		if isForgotten {
			history = history[:1:1]
		}
		history = append(history, &wire.EpochEntry{Epoch: 1001, Fork: 3})
		m.changeRecord(func(record *wire.GroupRecord) {
			record.Epoch, record.History = 1001, history
			record.Reports = []*wire.FailoverReport{{NewEpoch: 1001, Fork: 3, IsLossPossible: true, OldOwner: &wire.Member{Node: "mirror"}}}
		})
		if cut := m.describeArchive(1001).OwnerCut; (cut.GetForgottenFork() == 1) != isForgotten {
			t.Errorf("%s epoch with fork 1: the cut is {%v}", name, cut)
		}
	}
}
