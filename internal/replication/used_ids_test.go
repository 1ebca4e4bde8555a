package replication

import (
	"testing"

	"github.com/epochvol/epochvol/internal/wire"
)

// adoptRebuiltRecord skips IDs, as a rebuild of the quorum does.
func (m *testMirror) adoptRebuiltRecord(changes ...func(*wire.GroupRecord)) {
	m.changeRecord(func(record *wire.GroupRecord) {
		record.MinNextEpoch += 1000
		record.LastSnapshotId += 1000
		record.LastVolumeId += 128
		for _, change := range changes {
			change(record)
		}
	})
}

func addSecondVolume(record *wire.GroupRecord) {
	record.Volumes = append(record.Volumes, &wire.VolumeRecord{Id: 2})
}

func addFirstSnapshot(record *wire.GroupRecord) { record.Snapshots = []*wire.SnapshotRecord{{Id: 1}} }

func addSecondEpoch(record *wire.GroupRecord) {
	record.Epoch, record.History = 2, append(record.History, &wire.EpochEntry{Epoch: 2, Fork: 1})
}

func TestSkippedIDIsNoDeletion(t *testing.T) {
	for name, changes := range map[string][]func(*wire.GroupRecord){
		"snapshot":                {addFirstSnapshot},
		"volume":                  {addSecondVolume},
		"snapshot_of_later_epoch": {addFirstSnapshot, addSecondEpoch},
		"volume_of_later_epoch":   {addSecondVolume, addSecondEpoch},
	} {
		t.Run(name, func(t *testing.T) {
			m := startTestMirror(t)
			m.storeFirstBlock()
			m.adoptRebuiltRecord()
			m.adoptRebuiltRecord()
			m.commitStore()
			m.restartAfterPowerLoss()
			m.adoptRebuiltRecord(changes...)
			if m.end != 1 || m.metadata.UndoneDeletions != nil {
				t.Errorf("end=%d undoneDeletions={%v}, expected 1 and none", m.end, m.metadata.UndoneDeletions)
			}
		})
	}
}

func TestSkippedVolumeWithFreedWriteIsReported(t *testing.T) {
	appendWrite := func(m *testMirror) {
		write := createTestWrite(1)
		write.Volume = 2
		m.appendRecord(write)
	}
	indexWrite := func(m *testMirror) {
		m.raiseHorizon(1)
		m.commitStore()
	}
	skipIDs := func(m *testMirror) { m.adoptRebuiltRecord() }
	for name, steps := range map[string][]func(*testMirror){
		"in_tail":       {appendWrite, skipIDs},
		"in_index":      {appendWrite, indexWrite, skipIDs},
		"after_rebuild": {skipIDs, appendWrite},
	} {
		t.Run(name, func(t *testing.T) {
			m := startTestMirror(t)
			for _, step := range steps {
				step(m)
			}
			m.adoptRebuiltRecord(addSecondVolume)
			if len(m.metadata.UndoneDeletions.GetVolumeIds()) != 1 {
				t.Errorf("undoneDeletions={%v}, expected volume 2", m.metadata.UndoneDeletions)
			}
		})
	}
}

func TestFreedSnapshotDoesNotDiscardReplicaBeforeRecovery(t *testing.T) {
	m := startTestMirror(t)
	m.storeFirstBlock()
	m.pinSnapshot(1, 1)
	m.adoptRebuiltRecord()
	m.adoptRebuiltRecord(addFirstSnapshot, addSecondEpoch)
	if m.end != 1 || len(m.metadata.UndoneDeletions.GetSnapshotIds()) != 1 {
		t.Errorf("end=%d undoneDeletions={%v}, expected 1 and snapshot 1", m.end, m.metadata.UndoneDeletions)
	}
}
