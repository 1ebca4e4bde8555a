package e2e_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/epochvol/epochvol/internal/blockformat"
	"github.com/epochvol/epochvol/test/guest"
	"github.com/epochvol/epochvol/test/knownissue"
)

func TestRemovalClosesExactlyItsOwnMapping(t *testing.T) {
	const addCommand = "epochvol attachment add db --device --key-file /run/key"
	c := startCluster(t, "--nodes-per-region", "1")
	for _, name := range []string{"db", "old", "db-part1"} {
		c.createVolume(name, "32MiB", "east")
	}
	h := c.startGuestHost(guest.Linux61)
	path := h.RunScript("head -c 32 /dev/urandom >/run/key; " + addCommand + "; udevadm settle")
	h.RunScript("echo committed | dd of=" + path + " conv=fsync")
	expectContent := func() {
		t.Helper()
		h.expectOutput("dd if="+path+" bs=4096 count=1 iflag=direct status=none | head -n 1", "committed")
	}

	t.Log("A volume cannot take the link of another's partition.")
	h.expectError("epochvol attachment add db-part1 --device", "the link of a partition")

	t.Log("A refused removal leaves the mapping open.")
	h.expectError("epochvol attachment remove db </dev/disk/by-id/epochvol-db", "mounted or open")
	expectContent()
	h.RunScript("cryptsetup resize " + path + "; udevadm settle")

	t.Log("The driver recognizes the header that cryptsetup has written.")
	c.runCommand("snapshot", "create", "db", "encrypted")
	reader, err := c.openClient().OpenSnapshot(t.Context(), "db", "encrypted", "")
	requireSuccess(t, err)
	hasHeader, err := blockformat.HasOwnLUKSHeader(reader)
	if err := errors.Join(err, reader.Close()); !hasHeader || err != nil {
		t.Errorf("hasHeader=%t and the error is %v, expected a header", hasHeader, err)
	}

	t.Log("A removal is killed after it has closed the mapping.")
	_, err = h.TryScript(`mkdir /run/killing; for program in cryptsetup dmsetup; do
			printf '#!/bin/sh\n%s "$@"; status=$?; [ -e %s ] || kill -KILL $PPID; exit $status' \
				$(command -v $program) ` + path + ` >/run/killing/$program
		done; chmod +x /run/killing/*; PATH=/run/killing:$PATH epochvol attachment remove db || true
		! epochvol attachment list | grep serving || ls ` + path)
	knownissue.ExpectFailure(t, "A killed `attachment remove` can leave an encrypted attachment without its mapping",
		err, `(?s)guest: .*serving.*No such file`)
	h.RunScript("udevadm settle; epochvol attachment remove db")

	t.Log("A delayed encryption does not reach the next volume, after its own device has failed.")
	h.RunScript(`mkdir /run/bin; printf '#!/bin/sh\ntouch /run/paused; until [ -e /run/resumed ]; do sleep 0.1; done; exec %s "$@"' \
			$(command -v cryptsetup) >/run/bin/cryptsetup; chmod +x /run/bin/cryptsetup
		PATH=/run/bin:$PATH epochvol attachment add db-part1 --device --key-file /run/key & encryption_id=$!
		until [ -e /run/paused ]; do sleep 0.1; done
		udevadm settle; epochvol attachment remove db-part1 --force; udevadm settle
		device=$(epochvol attachment add old --device); touch /run/resumed
		if wait $encryption_id; then echo "the encryption succeeded"; exit 1; fi
		cmp -n 4096 $device /dev/zero; udevadm settle; epochvol attachment remove old`)

	t.Log("A delayed removal leaves the mapping of the device's next volume open. That volume has an unaligned size.")
	c.runCommand("volume", "resize", "db", "--size", "40MB")
	oldName := filepath.Base(h.addDevice("old"))
	h.RunScript(fmt.Sprintf(`epochvol attachment remove old --force >/dev/console 2>&1 & echo $! >/run/removal
		while [ -e /sys/block/%s/backend ]; do sleep 0.01; done; kill -STOP $! || true`, oldName))
	path = h.RunScript(addCommand)
	h.RunScript("kill -CONT $(cat /run/removal) || true; while [ -e /proc/$(cat /run/removal) ]; do sleep 0.2; done")
	expectContent()

	t.Log("A removal waits for a holder that closes the device soon.")
	h.RunScript(fmt.Sprintf(`device=%s; mkfs.ext4 -q $device; mount $device /mnt; udevadm settle
		process_id=$(systemctl show --value -p MainPID epochvol-attach)
		get_child_faults() { cut -d ' ' -f 11 /proc/$process_id/stat; }; before=$(get_child_faults)
		epochvol attachment remove old & until [ $(get_child_faults) != $before ]; do sleep 0.05; done
		umount /mnt; wait $!`, h.addDevice("old")))

	t.Log("A forced removal needs no controller to close the mapping, and the host completes the release.")
	controllerNames := []string{"east-controller", "west-controller", "north-controller"}
	c.runLocal("kill", controllerNames...)
	h.expectError("epochvol attachment remove db --force", "repeats its release")
	h.waitForSuccess(`[ "$(dmsetup table)" = "No devices found" ]`)
	c.runLocal("start", controllerNames...)
	c.waitForVolume("db", "is released", func(v *volume) bool { return len(v.GetAttachments()) == 0 })
}

// systemd unmounts these filesystems after epochvol-attach has stopped, since they lack the option _netdev.
func TestRebootWritesDirtyPagesOfPlainMounts(t *testing.T) {
	c := startCluster(t, "--nodes-per-region", "1")
	for _, name := range []string{"db", "busy", "encrypted"} {
		c.createVolume(name, "64MiB", "east")
	}
	h := c.startGuestHost(guest.Linux61)
	h.RunScript(`systemctl enable epochvol-attach; head -c 32 /dev/urandom >/etc/epochvol/key
		for arguments in db busy "encrypted --key-file /etc/epochvol/key"; do
			name=${arguments%% *}; device=$(epochvol attachment add $arguments --device); mkfs.ext4 -q $device
			mkdir -p /srv/$name; mount $device /srv/$name; echo unsynced >/srv/$name/file
		done
		printf '[Service]\nRemainAfterExit=yes\nExecStop=/bin/sh -c "sleep 3; echo stopped >>/srv/db/file"' >/run/systemd/system/db.service
		printf '[Unit]\nDefaultDependencies=no\n[Service]\nWorkingDirectory=/srv/busy\nExecStart=/bin/sleep 1000' >/run/systemd/system/busy.service
		systemctl start db busy`)
	h.RebootSystem()
	h.waitForSuccess("ls /dev/disk/by-id/epochvol-db /dev/disk/by-id/epochvol-busy /dev/disk/by-id/epochvol-encrypted")
	h.expectOutput(`dumpe2fs -h /dev/disk/by-id/epochvol-db 2>/dev/null | grep -c needs_recovery || true
		for name in db busy; do mount /dev/disk/by-id/epochvol-$name /srv/$name; cat /srv/$name/file; done`,
		"0\nunsynced\nstopped\nunsynced")
	h.expectOutput(`cryptsetup open --key-file /etc/epochvol/key /dev/disk/by-id/epochvol-encrypted plaintext
		dumpe2fs -h /dev/mapper/plaintext 2>/dev/null | grep -c needs_recovery || true
		mount /dev/mapper/plaintext /srv/encrypted; cat /srv/encrypted/file`, "0\nunsynced")
}

// The units are the package's, with another ExecStart. The node "remote" has its data on a mount with _netdev,
// and the node "local" has started before the attachments. Each notes its stop, and the device's mounts.
func TestRebootStopsAttachmentsBeforeNodeAndController(t *testing.T) {
	const unitNames = "epochvol-node@local epochvol-controller@quorum epochvol-node@remote"
	files := map[string]guest.File{}
	for _, name := range []string{"epochvol-node@.service", "epochvol-controller@.service"} {
		content, err := os.ReadFile("../../packaging/systemd/" + name)
		requireSuccess(t, err)
		files["/usr/lib/systemd/system/"+name] = guest.File{Content: content, Mode: 0o644}
		files["/etc/systemd/system/"+name+".d/test.conf"] = guest.File{Mode: 0o644, Content: []byte(
			"[Service]\nExecStart=\nExecStart=/bin/sleep infinity\n" +
				"ExecStop=+/bin/sh -c 'echo %i $(grep -c /dev/nbd /proc/1/mounts) >>/var/lib/epochvol/stops'\n")}
	}
	files["/etc/systemd/system/epochvol-attach.service.d/test.conf"] = guest.File{Mode: 0o644, Content: []byte(
		"[Service]\nReadWritePaths=-/var/lib/epochvol\nExecStopPost=+/bin/sh -c 'sleep 3; echo attach >>/var/lib/epochvol/stops'\n")}
	c := startCluster(t, "--nodes-per-region", "1")
	c.createVolume("db", "64MiB", "east")
	h := c.startGuestHostWithFiles(guest.Linux61, files)
	h.RunScript("systemctl stop epochvol-attach " + watchdogUnitName + "; systemctl start epochvol-node@local")
	h.controlService("start")
	h.RunScript(`echo 'disk /var/lib/epochvol/remote tmpfs _netdev' >/etc/fstab
		systemctl enable epochvol-attach ` + unitNames + `; systemctl start ` + unitNames + `
		device=$(epochvol attachment add db --device); mkfs.ext4 -q $device; mount $device /mnt
		until [ "$(systemctl list-units --no-legend --state active 'stop-order-*' | wc -l)" = 3 ]; do sleep 0.2; done`)
	h.RebootSystem()
	h.expectOutput("head -n 2 /var/lib/epochvol/stops; tail -n +3 /var/lib/epochvol/stops | sort", "remote 0\nattach\nlocal 0\nquorum 0")
	h.RunScript("systemctl is-system-running --wait || true")
	h.expectOutput("systemctl is-active epochvol-attach "+unitNames+" | uniq", "active")
	h.expectOutput("journalctl --boot | grep 'ordering cycle' || true", "")
}
