package e2e_test

import (
	"fmt"
	"testing"

	"github.com/epochvol/epochvol/internal/csi"
	"github.com/epochvol/epochvol/test/guest"
)

// As in a pod, `attachment serve` and its postStart hook run in a scope, which has no order with the mounts.
func TestCSIGrowsBesideReaderAndUnmountsAtReboot(t *testing.T) {
	c := startCluster(t, "--nodes-per-region", "1")
	c.createVolume("db", "64MiB", "east")
	h := c.startGuestHostWithFiles(guest.Linux61, map[string]guest.File{
		"/usr/bin/epochvol-csi": buildGuestProgram(t, "../..", "./cmd/epochvol-csi"),
		"/usr/bin/publish":      buildGuestProgram(t, "../..", "./test/guest/publish"),
	})
	const directory = "/var/lib/epochvol-csi/attachments"
	startContainer := func(name string) {
		h.RunScript(fmt.Sprintf(`modprobe nbd; rm -f /run/started; systemd-run --scope --unit %s sh -c \
			'epochvol attachment serve --config /etc/epochvol/cluster.yaml --dir %s &
			epochvol-csi start-shutdown-unit; touch /run/started; wait' >/dev/console 2>&1 &`, name, directory))
		h.waitForSuccess("[ -e /run/started ] && epochvol attachment list --dir " + directory)
	}
	startPlugin := func() {
		h.RunScript("epochvol-csi node --node-name a --dir " + directory +
			" --socket /run/node.sock --registration-socket /run/registry.sock 2>/dev/console &")
		h.waitForSuccess("[ -S /run/node.sock ]")
	}
	publishVolume := func(path string, isReadOnly bool) {
		h.RunScript(fmt.Sprintf(`publish /run/node.sock '{"volume_id": %q, "target_path": %q, "readonly": %t,
			"volume_capability": {"mount": {}, "access_mode": {"mode": "SINGLE_NODE_MULTI_WRITER"}}}'`,
			csi.GetHandle(c.getVolume("db")), path, isReadOnly))
	}
	h.RunScript("systemctl stop epochvol-attach; mkdir -p /srv /var/lib/epochvol-csi")
	startContainer("first")
	startPlugin()

	t.Log("The first writable mount grows the filesystem, although a read-only one precedes it.")
	publishVolume("/srv/reader", true)
	c.runCommand("volume", "resize", "db", "--size", "256MiB")
	h.waitForSuccess(fmt.Sprintf("grep -qx %d /sys/block/nbd*/size", 256*mebibyte/512))
	publishVolume("/srv/writer", false)
	h.expectOutput(`df -m /srv/writer | awk 'END { print ($(NF - 4) > 200) }'`, "1")

	t.Log("The mount outlasts a container, and a reboot writes its dirty pages.")
	h.RunScript("systemctl stop first.scope")
	startContainer("second")
	h.expectOutput("systemctl show -P KillMode epochvol-shutdown", "process")
	h.RunScript("systemctl show -P After epochvol-attach | grep -w epochvol-shutdown.service")
	h.RunScript("echo unsynced >/srv/writer/file")
	h.RebootSystem()
	startContainer("third")
	// The server may have seen its device disconnect before it stopped, and released the volume. The kubelet publishes it again.
	startPlugin()
	h.waitForSuccess("! epochvol attachment list --dir " + directory + " | grep -q attaching")
	publishVolume("/srv/writer", false)
	h.expectOutput("cat /srv/writer/file", "unsynced")
}
