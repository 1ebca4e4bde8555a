package store

import (
	"syscall"
	"testing"

	"github.com/epochvol/epochvol/internal/vfs"
	"github.com/epochvol/epochvol/test/knownissue"
)

func TestStoreServesReadsOnAFullFilesystem(t *testing.T) {
	filesystem := vfs.NewMemory()
	s := openStore(t, makeTestOptions(filesystem))
	foldRecord(s, KindWrite, 0, 40) // Over half a segment, so that maintenance creates the next file.
	commitStore(t, s)
	filesystem.SetFaultInjector(func(o vfs.Operation) error {
		if o.Kind == vfs.OperationAllocate {
			return syscall.ENOSPC
		}
		return nil
	})
	err := runMaintenanceSteps(s)
	if err == nil {
		_, err = s.ReadBlocks(1, 1, 0, 1, maxSequence)
	}
	knownissue.ExpectFailure(t, "A filesystem that fills before `capacity` ends the node", err)
}
