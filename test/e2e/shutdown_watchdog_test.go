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

// The unit's host has another directory, and a second host runs beside it. A third has ended without its device.
func TestShutdownFailsOnlyTheDevicesThatGetNoReply(t *testing.T) {
	c := startCluster(t, "--nodes-per-region", "1")
	for _, name := range []string{"first", "second", "unserved"} {
		c.createVolume(name, "64MiB", "east")
	}
	const stopScript = `#!/bin/sh
		write() { dd if=$1 of=/dev/disk/by-id/epochvol-$2 bs=4096 count=1 conv=sync,fsync,nocreat oflag=direct; }
		write /dev/zero unserved && exit
		sleep 3
		echo written >/run/marker
		write /run/marker first && write /run/marker second`
	h := c.startGuestHostWithFiles(guest.Linux61, map[string]guest.File{"/usr/bin/stop-guests": {Content: []byte(stopScript), Mode: 0o755}})
	h.RunScript(`cd /run/systemd/system; mkdir epochvol-attach.service.d ` + watchdogUnitName + `.d
		printf '[Service]\nExecStop=\nExecStop=/usr/bin/epochvol attachment watch-shutdown --stall-timeout 5s' >` + watchdogUnitName + `.d/test.conf
		printf '[Service]\nStateDirectory=first\nEnvironment=EPOCHVOL_ATTACHMENT_DIR=/var/lib/first' >epochvol-attach.service.d/test.conf
		printf '[Service]\nRemainAfterExit=yes\nExecStop=/usr/bin/stop-guests\nTimeoutSec=infinity' >libvirt-guests.service
		systemctl daemon-reload; systemctl restart epochvol-attach; systemctl start libvirt-guests
		for name in second unserved; do
			systemd-run --unit $name -p Before=epochvol-attach.service epochvol attachment serve --config /etc/epochvol/cluster.yaml --dir /var/lib/$name
		done
		for name in first second unserved; do
			until epochvol attachment list --dir /var/lib/$name; do sleep 0.2; done
			epochvol attachment add $name --device --dir /var/lib/$name
		done
		udevadm settle; systemctl stop unserved`)
	h.RebootSystem()
	h.controlService("start")
	for _, name := range []string{"first", "second"} {
		h.expectOutput("head -c 7 "+h.addDevice(name+" --takeover"), "written")
	}
}
