package vfs

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/epochvol/epochvol/test/prerequisites"
)

// A store repeats the allocation of its spare files at each start, and removes those for which that fails.
func TestAllocatedFileNeedsNoSpaceOnAFullXFS(t *testing.T) {
	const fileBytes = 4 << 20
	prerequisites.RequirePrograms(t, "mkfs.xfs")
	image, directory := filepath.Join(t.TempDir(), "image"), t.TempDir()
	requireNoError(t, os.WriteFile(image, nil, 0o600), os.Truncate(image, 300<<20), exec.Command("mkfs.xfs", "-q", image).Run())
	prerequisites.RequireSuccess(t, exec.Command("mount", "-o", "loop", image, directory).Run())
	t.Cleanup(func() { requireNoError(t, exec.Command("umount", "--lazy", directory).Run()) })

	spare := openFile(t, NewOS(), directory+"/spare")
	filler, err := os.Create(directory + "/filler")
	requireNoError(t, err, spare.AllocateSpace(fileBytes, false))
	defer filler.Close()
	// Each step allocates only the added range, since XFS reserves space for all of the requested one.
	for offset := int64(0); err == nil; offset += fileBytes / 4 {
		err = unix.Fallocate(int(filler.Fd()), 0, offset, fileBytes/4)
	}
	if !IsOutOfSpace(err) {
		t.Fatalf("the allocation beyond the filesystem's size returned %v, expected ENOSPC", err)
	}
	requireNoError(t, spare.AllocateSpace(fileBytes, false))
}
