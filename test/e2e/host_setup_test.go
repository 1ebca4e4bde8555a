package e2e_test

import (
	"os"
	"testing"

	"github.com/epochvol/epochvol/test/guest"
)

func startStorageGuest(t *testing.T) *guestHost {
	staticBinaryPath, err := buildStaticBinary()
	requireSuccess(t, err)
	files := map[string]guest.File{}
	// Nine idle processes can saturate the emulated CPU. systemd and the test's commands must not wait behind them.
	for _, unitName := range []string{"epochvol-node@.service", "epochvol-controller@.service"} {
		files["/usr/lib/systemd/system/"+unitName+".d/priority.conf"] = guest.File{Content: []byte("[Service]\nNice=19\n"), Mode: 0o644}
	}
	for guestPath, path := range map[string]string{
		"/usr/bin/epochvol": staticBinaryPath,
		"/usr/lib/systemd/system/epochvol-node@.service":       "../../packaging/systemd/epochvol-node@.service",
		"/usr/lib/systemd/system/epochvol-controller@.service": "../../packaging/systemd/epochvol-controller@.service",
		"/usr/lib/sysusers.d/epochvol.conf":                    "../../packaging/systemd/sysusers.conf",
	} {
		content, err := os.ReadFile(path)
		requireSuccess(t, err)
		files[guestPath] = guest.File{Content: content, Mode: 0o644}
	}
	h := &guestHost{guest.StartGuest(t, guest.Options{Kernel: guest.Linux61, MemoryMiB: 1536, Files: files}), t}
	h.RunScript("chmod +x /usr/bin/epochvol")
	return h
}

func TestSetupStartsNodeOnEachOfEightDisks(t *testing.T) {
	acquireClusterSlot(t)
	h := startStorageGuest(t)
	h.RunScript(`ip address add 127.0.1.1/24 dev lo
		mkdir -p $(seq -f /mnt/disk%g 8)
		for number in $(seq 7); do mount -t tmpfs -o size=2G disk /mnt/disk$number; done
		epochvol init --dir /etc/epochvol --capacity 1GiB --disks $(seq -s, -f /mnt/disk%g 8) \
			--nodes east=127.0.1.1 --nodes west=127.0.1.2 --nodes north=127.0.1.3`)
	const setupCommand = "epochvol setup 127.0.1.1 --bootstrap"
	h.expectError(setupCommand, "/mnt/disk8 of node east-8 is on the same filesystem as /")
	h.RunScript("mount -t tmpfs -o size=2G disk /mnt/disk8; chmod 640 /etc/epochvol/cluster.yaml")
	h.expectError(setupCommand, "the user epochvol cannot read /etc/epochvol/cluster.yaml")
	h.RunScript("chmod a+rX /etc/epochvol /etc/epochvol/cluster.yaml; mkdir /mnt/disk2/east-1")
	h.expectError(setupCommand, "/mnt/disk2/east-1 exists: mount that disk at /mnt/disk1")
	h.RunScript("rmdir /mnt/disk2/east-1; mkdir -p /mnt/disk3/east-3/postgresql")
	h.expectError(setupCommand, `has foreign content, such as "postgresql"`)
	h.expectOutput("stat -c %U /mnt/disk3/east-3/postgresql", "root")
	h.RunScript("rm -r /mnt/disk3/east-3")
	h.expectOutput("find /mnt /etc/systemd/system -name '*east-*'", "")

	h.RunScript(setupCommand)
	h.RunScript(`for number in $(seq 8); do
			until [ -d /mnt/disk$number/east-$number/store ]; do sleep 0.2; done
			systemctl is-enabled epochvol-node@east-$number
		done
		until [ -e /var/lib/epochvol/east-controller/observations ]; do sleep 0.2; done
		grep -q -e --bootstrap /proc/$(systemctl show -P MainPID epochvol-controller@east-controller)/cmdline
		[ ! -e /run/epochvol-east-controller.env ]`)
	h.expectOutput("stat -c %U /etc/epochvol/certificates/authority", "root")

	const listProcessesCommand = "systemctl show -P MainPID 'epochvol-node@*' 'epochvol-controller@*' | sort"
	processIDs := h.RunScript(listProcessesCommand)
	const listForeignFilesCommand = "find /mnt/disk1/east-1 /etc/epochvol/certificates/nodes/east-1 ! -user epochvol"
	h.RunScript("epochvol --config /etc/epochvol/cluster.yaml certificate renew node east-1")
	h.expectOutput(listForeignFilesCommand, "")
	h.RunScript("chown root /mnt/disk1/east-1/store/superblock /etc/epochvol/certificates/nodes/east-1/*")
	h.RunScript("epochvol setup 127.0.1.1")
	h.expectOutput(listForeignFilesCommand, "")
	h.expectOutput(listProcessesCommand, processIDs)

	h.RunScript("systemctl stop epochvol-node@east-8; umount /mnt/disk8")
	h.expectError("systemctl start epochvol-node@east-8", "failed")
	h.expectOutput("ls /mnt/disk8", "")
}
