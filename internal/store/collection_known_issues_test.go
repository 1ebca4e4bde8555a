package store

import (
	"errors"
	"testing"

	"github.com/epochvol/epochvol/internal/vfs"
	"github.com/epochvol/epochvol/test/knownissue"
)

// Each stage of garbage collection needs maintenanceMutex, so it stops for such a request.
func TestIndexStepReleasesMaintenanceMutexDuringItsRequests(t *testing.T) {
	t.Parallel()
	l := startOverwriteLoad(t, 1)
	var checkError error
	checkMutex := func(operation vfs.Operation) error {
		if l.store.maintenanceMutex.TryLock() {
			l.store.maintenanceMutex.Unlock()
		} else if operation.Kind == vfs.OperationRead || operation.Kind == vfs.OperationWrite {
			checkError = errors.New("RunIndexStep holds maintenanceMutex during a disk request")
		}
		return nil
	}
	for attempt := 0; attempt < 100 && checkError == nil; attempt++ {
		l.commitOverwrites(t)
		l.filesystem.SetFaultInjector(checkMutex)
		_, err := l.store.RunIndexStep()
		requireNoError(t, err)
		l.filesystem.SetFaultInjector(nil)
		settleStore(t, l.store)
	}
	knownissue.ExpectFailure(t, "Garbage collection throttles writers before a slow disk is busy", checkError,
		"holds maintenanceMutex during a disk request")
}
