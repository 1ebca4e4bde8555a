package e2e_test

import (
	"testing"

	"github.com/epochvol/epochvol/test/guest"
)

// Without the watchdog, each of these shutdowns outlasts the guest's timeout.
func TestShutdownOutlastsStoppedHostAndStalledDevice(t *testing.T) {
	c := startCluster(t, "--nodes-per-region", "1")
	c.createVolume("db", "64MiB", "east")
	h := c.startGuestHost(guest.Linux61)
	const mountVolume = "until [ -e /dev/disk/by-id/epochvol-db ]; do sleep 0.2; done; mount /dev/disk/by-id/epochvol-db /mnt; "
	h.RunScript("systemctl enable epochvol-attach; mkfs.ext4 -q $(epochvol attachment add db --device); udevadm settle")

	t.Log("The shutdown starts a stopped host again, for the dirty pages.")
	h.RunScript(mountVolume + "echo unsynced >/mnt/file; systemctl stop epochvol-attach")
	h.RebootSystem()
	h.expectOutput(mountVolume+"cat /mnt/file", "unsynced")

	t.Log("A unit that stops before the host, as systemd-cryptsetup@ does, waits for a silent cluster without a timeout.")
	h.RunScript(`cd /run/systemd/system; mkdir ` + watchdogUnitName + `.d
		printf '[Service]\nExecStop=\nExecStop=/usr/bin/epochvol attachment watch-shutdown --stall-timeout 5s' >` + watchdogUnitName + `.d/test.conf
		printf '[Unit]\nAfter=remote-fs-pre.target\n[Service]\nRemainAfterExit=yes\nExecStop=sync /mnt/file\nTimeoutSec=infinity' >user.service
		systemctl daemon-reload; systemctl start user; sync; echo lost >>/mnt/file`)
	c.runLocal("pause", allRegions...)
	h.RebootSystem()
	c.runLocal("resume", allRegions...)
	h.expectOutput(mountVolume+"head -n 1 /mnt/file", "unsynced")
}
