package store

import (
	"testing"

	"github.com/epochvol/epochvol/internal/vfs"
)

func TestFormatRisesOnlyOnRequest(t *testing.T) {
	options := Options{Filesystem: vfs.NewOS(), Directory: t.TempDir(), CapacityBytes: fixtureCapacityBytes}
	for step, expected := range []uint32{initialFormatVersion, initialFormatVersion, formatVersion, formatVersion} {
		s := openStore(t, options)
		if step == 2 {
			s.RaiseFormatVersion()
		}
		appendRecord(s, 1, KindWrite, 0, 1)
		requireNoError(t, s.Close())
		if actual := ReadFormatVersion(options.Directory); actual != expected {
			t.Errorf("step=%d: version=%d, expected %d", step, actual, expected)
		}
	}
}

// Only their frame copies protect the last commits, and the upgrade overwrites those.
func TestUpgradeHidesNoDamageThroughPowerLossAtEveryOperation(t *testing.T) {
	f := createPipelineFixture(t, false)
	for range 3 {
		f.startCommits(copiedBlockCount)
		f.completeAllWrites()
	}
	f.store.RaiseFormatVersion()
	for _, crashed := range collectCrashes(f.Memory, func(*vfs.Memory) { commitStore(t, f.store) }) {
		f.checkPowerLoss(crashed, f.durableBlocks)
	}
	f.startCommits(copiedBlockCount, copiedBlockCount)
	f.completeAllWrites()
	f.checkPowerLoss(f.CloneAfterCrash(0, 0), f.durableBlocks)
}

func TestDueUpgradeSendsTheNextCommitToAThread(t *testing.T) {
	f := createPipelineFixture(t, false)
	f.store.RaiseFormatVersion()
	f.appendNextRecord(copiedBlockCount)
	if f.store.StartCommit(func(Position, error) {}) {
		t.Error("StartCommit postponed the upgrade")
	}
}
