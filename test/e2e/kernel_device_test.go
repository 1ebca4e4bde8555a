package e2e_test

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/epochvol/epochvol/internal/attach"
	"github.com/epochvol/epochvol/test/guest"
	"github.com/epochvol/epochvol/test/knownissue"
)

// Linux 6.12 is the kernel whose change of a device's size waits for the pending requests.
func TestKernelDeviceOnlyPausesAndGrows(t *testing.T) {
	c := startCluster(t, "--nodes-per-region", "2")
	c.createVolume("db", "512MiB", "east", "--standby", "west")
	h := c.startGuestHost(guest.Linux612)
	path := h.addDevice("db")
	h.RunScript(fmt.Sprintf("mkfs.ext4 -q %s; mount %[1]s /mnt", path))
	h.expectOutput("cat /sys/block/"+filepath.Base(path)+"/queue/io_timeout", "2000")
	writer := h.startWriter("/mnt/data")
	waitForSize := func(sizeBytes int) {
		t.Helper()
		h.waitForSuccess(fmt.Sprintf("[ $(blockdev --getsize64 %s) = %d ]", path, sizeBytes))
		h.RunScript(fmt.Sprintf("dd if=%s of=/dev/null iflag=direct bs=4096 skip=%d", path, sizeBytes/4096-1))
	}

	t.Log("The volume grows.")
	c.runCommand("volume", "resize", "db", "--size", "640MiB")
	waitForSize(640 << 20)
	writer.expectProgress()

	t.Log("The process is killed with a pending request, and the volume grows meanwhile.")
	h.stopServiceWithPendingRequest(path)
	c.runCommand("volume", "resize", "db", "--size", "768MiB")
	h.controlService("kill --signal KILL")
	waitForSize(768 << 20)
	h.RunScript("resize2fs " + path + "; [ $(df --output=size -BM /mnt | tr -dc 0-9) -gt 700 ]")
	writer.expectProgress()

	t.Log("The binary is replaced and restarted, and then gets a disconnection.")
	h.RunScript("cp /usr/bin/epochvol /usr/bin/epochvol.new; mv /usr/bin/epochvol.new /usr/bin/epochvol")
	h.controlService("restart")
	writer.expectProgress()
	h.RunScript("epochvol attachment disconnect db")
	writer.expectProgress()

	t.Log("The mirror takes over.")
	c.waitUntilRedundant()
	ownerName := c.getVolume("db").GetNode()
	c.runLocal("kill", ownerName)
	writer.expectProgress()
	c.runLocal("start", ownerName)

	t.Log("The volume moves to another region, and back.")
	c.waitUntilRedundant()
	c.runCommand("volume", "switchover", "db")
	writer.expectProgress()
	c.runCommand("region", "failback", "east")
	writer.expectProgress()

	writer.stopWriter()
	h.RunScript("umount /mnt; e2fsck -fn " + path + "; mount " + path + " /mnt")
	writer.expectEveryCommit()
	final := c.getVolume("db")
	expected := attach.Status{
		Name: "db", State: "serving", Device: path, IsDevice: true,
		VolumeID: final.GetId(), Generation: 1, SizeBytes: 768 << 20, ConnectionCount: 1,
	}
	if actual := h.waitForState("db", "serving", ""); actual != expected || final.GetRegion() != "east" {
		t.Errorf("the status is %+v in region %s, expected %+v in east", actual, final.GetRegion(), expected)
	}
}

func TestKernelDeviceFailsAndNeverReconnects(t *testing.T) {
	c := startCluster(t, "--nodes-per-region", "1")
	c.createVolume("db", "512MiB", "east", "--standby", "west", "--mode", "sync")
	h, otherHost := c.startGuestHost(guest.Linux61), c.startHost()
	path := h.addDevice("db")
	h.RunScript("mkfs.ext4 -q " + path + "; mount " + path + " /mnt")
	loseRegion := func() {
		c.waitUntilActive("east")
		before := c.waitForVolume("db", "has a complete standby", hasCompleteStandby)
		c.runLocal("kill", before.GetRegion())
		c.waitForVolume("db", "has failed over", func(v *volume) bool { return v.GetGeneration() > before.GetGeneration() })
		c.runLocal("start", before.GetRegion())
	}
	takeOver := func() { otherHost.addAttachment("db", "--takeover") }
	takeOverAndRelease := func() {
		takeOver()
		otherHost.tryCommand("remove", "db").requireOutput(t)
	}
	for index, step := range []struct {
		injectFault      func()
		isServiceStopped bool
		expectedError    string
	}{
		{loseRegion, false, "went from generation 1 to 2"},
		{takeOverAndRelease, true, "fenced"},
		{takeOver, false, "fenced"},
		{loseRegion, true, "went from generation 2 to 3 while no process served"},
	} {
		t.Logf("expectedError=%q isServiceStopped=%t", step.expectedError, step.isServiceStopped)
		writer := h.startWriter(fmt.Sprint("/mnt/data-", index))
		if step.isServiceStopped {
			h.stopServiceWithPendingRequest(path)
			h.RunScript("systemctl kill --signal KILL epochvol-attach; systemctl stop epochvol-attach")
		}
		step.injectFault()
		h.controlService("start")
		if status := h.waitForState("db", "failed", step.expectedError); status.Device != path {
			t.Errorf("the status is %+v, expected the device %s, which is still mounted", status, path)
		}
		writer.expectResult("failed")

		h.controlService("restart")
		h.waitForState("db", "failed", step.expectedError)
		failedPath := path
		path = h.addDevice("db --takeover")
		h.expectError("dd if="+failedPath+" of=/dev/null iflag=direct count=1", "Input/output error")
		h.RunScript("umount /mnt; udevadm settle; mount /dev/disk/by-id/epochvol-db /mnt")
		writer.expectEveryCommit()
	}
}

func TestKernelDeviceAdministration(t *testing.T) {
	c := startCluster(t, "--nodes-per-region", "1")
	c.createVolume("db", "512MiB", "east")
	h := c.startGuestHost(guest.Linux61)

	t.Log("A process without the capabilities says so.")
	h.RunScript(`setpriv --bounding-set -sys_admin,-ipc_lock \
		epochvol attachment serve --dir /run/other --config /etc/epochvol/cluster.yaml >/dev/console 2>&1 &`)
	h.waitForSuccess("epochvol attachment list --dir /run/other")
	h.expectError("epochvol attachment add db --device --dir /run/other", "lacks CAP_SYS_ADMIN, CAP_IPC_LOCK")

	t.Log("A device that is open or mounted is not removed.")
	path := h.addDevice("db")
	h.expectError("epochvol attachment add db --device", "already attached")
	h.expectError("epochvol attachment remove db <"+path, path+" is mounted or open")
	h.RunScript("mkfs.ext4 -q " + path + "; mount " + path + " /mnt; seq 100000 >/mnt/data; sync")
	h.expectError("epochvol attachment remove db", path+" is mounted or open")

	t.Log("A snapshot is read-only, and its reader only pauses in a move and a restart.")
	h.RunScript("fsfreeze --freeze /mnt")
	c.runCommand("snapshot", "create", "db", "nightly")
	h.RunScript("fsfreeze --unfreeze /mnt; echo changed >/mnt/data; sync")
	snapshotPath := h.addDevice("db+nightly")
	h.expectOutput("blockdev --getro "+snapshotPath, "1")
	h.RunScript(`mkdir /snapshot; mount -o ro /dev/disk/by-id/epochvol-db+nightly /snapshot; seq 100000 >/run/expected
		(while dd if=/snapshot/data iflag=direct bs=64k status=none | cmp - /run/expected; do touch /run/read; done
		touch /run/failed) 2>/dev/console &`)
	c.waitUntilProtected()
	c.runCommand("volume", "switchover", "db")
	const expectReads = "for _ in 1 2; do rm -f /run/read; until [ -e /run/read ]; do [ ! -e /run/failed ]; sleep 0.2; done; done"
	h.RunScript(expectReads)
	h.controlService("restart")
	h.RunScript(expectReads)
	c.runCommand("snapshot", "delete", "db", "nightly", "--yes")
	h.waitForState("db+nightly", "failed", "nightly")
	h.waitForSuccess("[ -e /run/failed ]")
	h.RunScript("umount /snapshot; epochvol attachment remove db+nightly")

	t.Log("A reboot writes the dirty pages, and mounts the device from fstab.")
	h.RunScript(`umount /mnt; echo '/dev/disk/by-id/epochvol-db /srv/db ext4 _netdev,nofail,x-systemd.device-timeout=0' >/etc/fstab
		systemctl enable epochvol-attach; systemctl start srv-db.mount; echo unsynced >/srv/db/last`)
	h.RebootSystem()
	h.waitForSuccess("mountpoint /srv/db")
	h.expectOutput("cat /srv/db/last", "unsynced")

	t.Log("A forced removal fails the I/O. No removal leaves a device, a link or an attachment.")
	h.RunScript("epochvol attachment remove db --force")
	h.expectError("dd if=/srv/db/last iflag=direct", "Input/output error")
	h.RunScript("umount /srv/db; rm /etc/fstab; systemctl daemon-reload")
	h.RunScript("epochvol attachment add db --device; epochvol attachment remove db; udevadm settle")
	h.expectOutput("find /sys/block/nbd*/ /dev -xdev -name backend -o -name 'epochvol-*'; epochvol attachment list --json", "[]")
	if attachments := c.getVolume("db").GetAttachments(); len(attachments) > 0 {
		t.Errorf("the volume has the attachments %v, expected none", attachments)
	}

	t.Log("Without the driver, a takeover fails before it fences the holder.")
	otherHost := c.startHost()
	uri := otherHost.addAttachment("db")
	h.RunScript("rmmod nbd; rm /lib/modules/*/kernel/drivers/block/nbd.ko*")
	h.expectError("epochvol attachment add db --device --takeover", "run `modprobe nbd`")
	writeText(t, c.dialExport(uri), "not fenced")
}

func TestKernelDeviceSurvivesMemoryPressureWithXFSOnLUKS(t *testing.T) {
	c := startCluster(t, "--nodes-per-region", "1", "--capacity", "2GiB")
	c.createVolume("db", "1GiB", "east")
	h := c.startGuestHost(guest.Linux61)
	h.RunScript(fmt.Sprintf(`echo secret >/run/key
		cryptsetup luksFormat -q --pbkdf pbkdf2 --pbkdf-force-iterations 1000 --sector-size 4096 --offset 2048 %s /run/key
		cryptsetup open --key-file /run/key %[1]s db; mkfs.xfs -q /dev/mapper/db; mount /dev/mapper/db /mnt`,
		h.addDevice("db")))

	processID := h.RunScript("systemctl show --value -p MainPID epochvol-attach")
	const ioFlusherFlags = 0x80000 | 0x100000 // PF_MEMALLOC_NOIO and PF_LOCAL_THROTTLE.
	h.expectOutput(fmt.Sprintf(`cd /proc/%s; cat oom_score_adj
		for flags in $(cut -d ' ' -f 9 task/*/stat); do echo $((flags & %d)); done | sort -u
		awk '/^Size:/ { size = $2 } /^Rss:/ { print size - $2 } /^VmFlags:/ { print / lo /; exit }' smaps`,
		processID, ioFlusherFlags), fmt.Sprintf("-1000\n%d\n0\n1", ioFlusherFlags))

	// tmpfs takes all but 48 MiB. Then one process after another allocates until the OOM killer ends it.
	h.RunScript(`mkdir /ballast; mount -t tmpfs -o size=100% tmpfs /ballast; head -c 1M /dev/urandom >/run/block
		fallocate -l $(awk '/^MemAvailable:/ { print $2 - 49152 }' /proc/meminfo)K /ballast/file
		(for _ in $(seq 96); do echo /run/block; done | xargs cat >/mnt/data && sync /mnt/data; echo $? >/run/result) &
		until [ -s /run/result ]; do choom -n 1000 -- dd if=/dev/zero of=/dev/null bs=300M count=1 || sleep 1; done
		umount /ballast; grep -q '^oom_kill [1-9]' /proc/vmstat`)
	h.expectOutput("cat /run/result; systemctl show --value -p MainPID epochvol-attach", "0\n"+processID)
	h.RunScript(`umount /mnt; mount /dev/mapper/db /mnt
		[ "$(for _ in $(seq 96); do echo /run/block; done | xargs cat | md5sum)" = "$(md5sum </mnt/data)" ]`)
}

// The limit keeps requests pending for seconds, so the kill falls into the wait for them.
func TestKernelDeviceSurvivesKillDuringResize(t *testing.T) {
	c := startCluster(t, "--nodes-per-region", "1")
	c.createVolume("db", "512MiB", "east")
	h := c.startGuestHost(guest.Linux612)
	path := h.addDevice("db")
	c.runCommand("volume", "update", "db", "--max-iops", "2")
	h.RunScript(`for index in $(seq 16); do
		(until [ -e /run/stop ]; do dd if=` + path + ` of=/dev/null iflag=direct skip=${index}000 count=1 || exit
			touch /run/started-$index; done
		echo >>/run/ended) 2>/dev/null & done`)
	h.waitForSuccess("[ $(ls /run | grep -c ^started-) = 16 ]")
	processID := h.RunScript("systemctl show --value -p MainPID epochvol-attach")
	sizeMiB := 512
	getSizeCheck := func() string {
		return fmt.Sprintf("[ $(cat /sys/block/%s/size) = %d ]", filepath.Base(path), sizeMiB<<20/512)
	}
	// A slow guest can miss a whole drain, and then needs another one.
	for isKilled := false; !isKilled; {
		if sizeMiB += 128; sizeMiB > 1024 {
			t.Fatal("the device has grown 4 times without a visible freeze")
		}
		c.runCommand("volume", "resize", "db", "--size", fmt.Sprint(sizeMiB, "MiB"))
		// The children have left the unit's control group.
		isKilled = h.RunScript(`until grep -qs freeze_queue $(sed 's|.*|/proc/&/stack|' /sys/fs/cgroup/cgroup.threads)
			do if `+getSizeCheck()+`; then exit 0; fi; sleep 0.1; done
			epochvol attachment disconnect db >/dev/console; systemctl kill --signal KILL epochvol-attach; echo killed`) != ""
	}
	h.RunScript(fmt.Sprintf("timeout 20 sh -c 'while [ -e /proc/%s ]; do sleep 0.2; done'", processID))
	c.runCommand("volume", "update", "db", "--max-iops", "1000")
	h.waitForSuccess(getSizeCheck())
	h.waitForSuccess("touch /run/stop /run/ended; [ $(wc -l </run/ended) = 16 ]")
}

// A FIFO in place of cgroup.procs stops each child at its start, so that the test can order the processes.
func TestKernelDeviceSurvivesKillWhileChangeOfSizeWaits(t *testing.T) {
	c := startCluster(t, "--nodes-per-region", "1")
	c.createVolume("db", "512MiB", "east")
	h := c.startGuestHostWithFiles(guest.Linux612, map[string]guest.File{
		"/etc/systemd/system/epochvol-attach.service.d/gate.conf": {
			Mode: 0o644, Content: []byte("[Service]\nEnvironment=EPOCHVOL_CHILD_CGROUP=/run/epochvol\n"),
		},
	})
	path := h.addDevice("db")
	h.RunScript("udevadm settle; mkfifo -m 666 /run/epochvol/cgroup.procs")
	const functions = `host=$(systemctl show --value -p MainPID epochvol-attach)
		admit_child() { cat /run/epochvol/cgroup.procs >/dev/null; }
		wait_for_child() {
			until child=$(grep -ls fifo_open $(sed 's|.*|/proc/&/stack|' /sys/fs/cgroup/system.slice/epochvol-attach.service/cgroup.procs) |
				cut -d/ -f3 | head -n 1) && [ -n "$child" ]; do sleep 0.1; done
			echo $child >/sys/fs/cgroup/cgroup.procs
		}
		`
	for index, killCommand := range []string{
		"systemctl kill --signal KILL epochvol-attach; sleep 1; kill -CONT $child",
		"kill -KILL $child",
	} {
		sizeMiB := 640 + 128*index
		t.Logf("The device grows to %d MiB, and then: %s", sizeMiB, killCommand)
		c.runCommand("volume", "resize", "db", "--size", fmt.Sprint(sizeMiB, "MiB"))
		h.RunScript(functions + `while wait_for_child && ! grep -q send-reply /proc/$child/cmdline; do admit_child; done
			kill -STOP $host; admit_child
			until grep -qs unix_dgram_recvmsg /proc/$child/task/*/stack; do sleep 0.1; done
			kill -STOP $child; kill -CONT $host
			until grep -qs nbd_genl_reconfigure /proc/$host/task/*/stack; do sleep 0.1; done
			dd if=` + path + ` of=/dev/null iflag=direct count=1 2>/dev/null &
			` + killCommand)
		h.waitForSuccess(fmt.Sprintf("[ $(cat /sys/block/%s/size) = %d ]", filepath.Base(path), sizeMiB<<20/512))
		h.RunScript(fmt.Sprintf("dd if=%s of=/dev/null iflag=direct bs=1M skip=%d; udevadm settle", path, sizeMiB-1))
	}
}

// Without udev, the removal's open is the first one, and waits for the partition table.
func TestKernelDeviceHostCanBeKilledAfterStalledRemoval(t *testing.T) {
	c := startCluster(t, "--nodes-per-region", "1", "--node-timeout", "5m", "--region-timeout", "2m")
	c.createVolume("db", "512MiB", "east")
	h := c.startGuestHost(guest.Linux61)
	h.RunScript("udevadm control --stop-exec-queue; epochvol attachment add db --device")
	c.runLocal("pause", "east-1")
	defer c.runLocal("resume", "east-1")
	_, err := h.TryScript("epochvol attachment remove db")
	knownissue.ExpectFailure(t, "An unused device counts as open while its owner is silent", err, "in use")
	processID := h.RunScript("systemctl show --value -p MainPID epochvol-attach")
	h.RunScript("kill -KILL " + processID)
	h.RunScript(fmt.Sprintf("timeout 20 sh -c 'while [ -e /proc/%s ]; do sleep 0.2; done'", processID))
}

func TestKernelDeviceIsProtectedWhileMounted(t *testing.T) {
	c := startCluster(t, "--nodes-per-region", "1")
	c.createVolume("db", "64MiB", "east")
	h := c.startGuestHost(guest.Linux61)
	path := h.addDevice("db")
	h.RunScript("mkfs.ext4 -q " + path + "; mount " + path + " /mnt")
	h.RunScript("epochvol attachment serve --dir /run/other --config /etc/epochvol/cluster.yaml >/dev/console 2>&1 &")
	h.waitForSuccess("epochvol attachment list --dir /run/other")
	h.RunScript("systemctl stop epochvol-attach")
	const addCommand = "epochvol attachment add db --listen /run/db.sock --dir /run/other"
	h.expectError(addCommand, "--takeover fences that holder")
	h.controlService("start")
	h.RunScript("echo data >/mnt/file; sync /mnt/file")

	h.RunScript("systemctl stop epochvol-attach")
	h.RunScript(addCommand + " --takeover")
	h.controlService("start")
	h.waitForState("db", "failed", "fenced")
	h.expectError("epochvol attachment remove db", path+" is mounted or open")
	h.RunScript("umount /mnt; epochvol attachment remove db")
}
