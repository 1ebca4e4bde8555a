package e2e_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/epochvol/epochvol/internal/csi"
	"github.com/epochvol/epochvol/test/guest"
	"github.com/epochvol/epochvol/test/knownissue"
)

// The recovery controller replaces the old pod only while the volume has no attachment of its node.
func TestRestartedCSINodeRefusesNewPodBesideShutDownFilesystem(t *testing.T) {
	c := startCluster(t, "--nodes-per-region", "1")
	c.createVolume("db", "32MiB", "east")
	h := c.startGuestHostWithFiles(guest.Linux61, map[string]guest.File{
		"/usr/bin/epochvol-csi": buildGuestProgram(t, "../..", "./cmd/epochvol-csi"),
		"/usr/bin/publish":      buildGuestProgram(t, "../..", "./test/guest/publish"),
	})
	startPlugin := func() {
		h.RunScript("epochvol-csi node --node-name a --socket /run/node.sock --registration-socket /run/registry.sock " +
			"2>/dev/console & echo $! >/run/plugin.pid")
		h.waitForSuccess("[ -S /run/node.sock ]")
	}
	getPublishCommand := func(path string) string {
		return fmt.Sprintf(`publish /run/node.sock '{"volume_id": %q, "target_path": %q,
			"volume_capability": {"mount": {}, "access_mode": {"mode": "SINGLE_NODE_MULTI_WRITER"}}}'`,
			csi.GetHandle(c.getVolume("db")), path)
	}
	startPlugin()
	h.RunScript(getPublishCommand("/run/old"))
	h.RunScript("mount -o remount,abort /run/old || true; if touch /run/old/file; then exit 1; fi")
	h.expectError(getPublishCommand("/run/new"), "has shut down after an I/O error")
	c.waitForVolume("db", "has no attachment", func(v *volume) bool { return len(v.GetAttachments()) == 0 })

	h.RunScript("kill -KILL $(cat /run/plugin.pid); rm /run/node.sock /run/registry.sock")
	startPlugin()
	_, err := h.TryScript(getPublishCommand("/run/new"))
	if err == nil {
		err = errors.New("the volume is attached again beside the old mount")
	} else if strings.Contains(err.Error(), "has shut down after an I/O error") {
		err = nil
	}
	knownissue.ExpectFailure(t, "A restart of the node plugin can leave a pod on a filesystem that has shut down", err, "attached again")
}
