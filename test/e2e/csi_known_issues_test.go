package e2e_test

import (
	"fmt"
	"testing"

	"github.com/epochvol/epochvol/internal/csi"
	"github.com/epochvol/epochvol/test/guest"
	"github.com/epochvol/epochvol/test/knownissue"
)

// The option abort has the effect of a failed write of the journal. In a rolling restart, both pods have a mount.
func TestCSIGivesReplacementPodWorkingFilesystem(t *testing.T) {
	c := startCluster(t, "--nodes-per-region", "1")
	c.createVolume("db", "32MiB", "east")
	h := c.startGuestHostWithFiles(guest.Linux61, map[string]guest.File{
		"/usr/bin/epochvol-csi": buildGuestProgram(t, "../..", "./cmd/epochvol-csi"),
		"/usr/bin/publish":      buildGuestProgram(t, "../..", "./test/guest/publish"),
	})
	h.RunScript("epochvol-csi node --node-name a --socket /run/node.sock --registration-socket /run/registry.sock " +
		"2>/dev/console &")
	h.waitForSuccess("[ -S /run/node.sock ]")
	publishVolume := func(path string) {
		h.RunScript(fmt.Sprintf(`publish /run/node.sock '{"volume_id": %q, "target_path": %q,
			"volume_capability": {"mount": {}, "access_mode": {"mode": "SINGLE_NODE_MULTI_WRITER"}}}'`,
			csi.GetHandle(c.getVolume("db")), path))
	}
	publishVolume("/run/old")
	h.RunScript("mount -o remount,abort /run/old || true; if touch /run/old/file; then exit 1; fi")
	publishVolume("/run/new")
	_, err := h.TryScript("touch /run/new/file")
	knownissue.ExpectFailure(t, "A pod stays on a filesystem that has shut down", err,
		"touch: .*(Read-only file system|Input/output error)")
}
