package attach

import (
	"testing"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/nbd/nbdtest"
)

// startEpoch starts epoch 2, and keeps the generation.
func (f hostFixture) startEpoch(forkSequence uint64) {
	f.owner.controller.EditVolume("db", func(volume *epochvolv1.Volume) {
		volume.Forks = []*epochvolv1.Fork{{Epoch: 2, Sequence: forkSequence, IsLossless: true}}
	})
	f.owner.moveVolume()
}

func TestHostWithoutPositionRefusesLaterEpoch(t *testing.T) {
	for name, test := range map[string]struct {
		isMovedBefore, isMovedAfter, isRebooted bool
		expectedFailure                         string
	}{
		"same epoch":                 {},
		"new epoch":                  {isMovedAfter: true, expectedFailure: errPositionLost.Error()},
		"new epoch before the crash": {isMovedBefore: true},
		"local clients and a reboot": {isMovedAfter: true, isRebooted: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := createHostFixture(t, false)
			stopHost, _ := f.startHost()
			requireWrite(t, dialWriter(t, f.uri))
			if test.isMovedBefore {
				f.startEpoch(2)
				nbdtest.WaitUntil(t, "the bound has epoch 2", func() bool { return f.loadState()[0].NewestWrite.Epoch == 2 })
			}
			stateAtCrash := f.loadState()
			stopHost() // This deletes the position files.
			if test.isRebooted {
				stateAtCrash[0].BootID = "earlier"
			}
			nbdtest.RequireSuccess(t, saveRecords(f.directory, stateAtCrash))
			if test.isMovedAfter {
				f.startEpoch(1)
			}
			if _, failure := f.startHost(); failure != test.expectedFailure {
				t.Errorf("the failure is %q, expected %q", failure, test.expectedFailure)
			}
		})
	}
}

func TestOnlyNonLoopbackAddressAcceptsRemoteClients(t *testing.T) {
	for address, expected := range map[string]bool{
		"": false, "/run/db.sock": false, "127.0.0.1:1": false, "[::1]:1": false, "[::]:1": true, "192.0.2.1:1": true,
	} {
		if actual := (Target{Address: address}).acceptsRemoteClients(); actual != expected {
			t.Errorf("address=%q: the result is %t, expected %t", address, actual, expected)
		}
	}
}
