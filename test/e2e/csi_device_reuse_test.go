package e2e_test

import (
	"fmt"
	"testing"

	"github.com/epochvol/epochvol/internal/csi"
	"github.com/epochvol/epochvol/test/guest"
)

// The kernel gives the lowest free number to the next device.
func TestCSIKeepsPathOfFailedDeviceFromOtherVolumes(t *testing.T) {
	c := startCluster(t, "--nodes-per-region", "1")
	h := c.startGuestHostWithFiles(guest.Linux61, map[string]guest.File{
		"/usr/bin/epochvol-csi": buildGuestProgram(t, "../..", "./cmd/epochvol-csi"),
		"/usr/bin/publish":      buildGuestProgram(t, "../..", "./test/guest/publish"),
		"/paused/mount": {Mode: 0o755, Content: []byte(`#!/bin/sh
			touch /run/paused; until [ -e /run/resumed ]; do sleep 0.2; done; exec /usr/bin/mount "$@"`)},
	})
	h.RunScript("PATH=/paused:$PATH epochvol-csi node --node-name a --socket /run/node.sock " +
		"--registration-socket /run/registry.sock 2>/dev/console &")
	h.waitForSuccess("[ -S /run/node.sock ]")
	getPublishCommand := func(name, accessType string) string {
		c.createVolume(name, "32MiB", "east")
		return fmt.Sprintf(`publish /run/node.sock '{"volume_id": %q, "target_path": "/run/%s",
			"volume_capability": {%q: {}, "access_mode": {"mode": "SINGLE_NODE_WRITER"}}}'`,
			csi.GetHandle(c.getVolume(name)), name, accessType)
	}
	failDevice := func(name string) {
		c.runCommand("volume", "release", name, "--host", "a")
		h.waitForSuccess(fmt.Sprintf("epochvol attachment list | grep '^%s  *failed' && sleep 2", name))
	}

	h.RunScript("(" + getPublishCommand("first", "mount") + " || touch /run/refused; touch /run/ended) 2>/dev/console &")
	h.waitForSuccess("[ -e /run/paused ]")
	failDevice("first")
	h.RunScript(getPublishCommand("raw", "block") + "; mkfs.ext4 -q /run/raw")
	h.RunScript("touch /run/resumed")
	h.waitForSuccess("[ -e /run/ended ]")
	h.expectOutput("ls /run/refused; grep -c /run/first /proc/mounts || true", "/run/refused\n0")

	t.Log("The published path of a raw block volume leads to no later volume either.")
	failDevice("raw")
	for _, name := range []string{"second", "third"} {
		h.RunScript(getPublishCommand(name, "block") + "; echo foreign | dd conv=fsync of=/run/" + name)
	}
	h.expectOutput("dd if=/run/raw bs=4096 count=1 iflag=direct 2>/dev/null | grep -ac foreign || true", "0")
}
