package e2e_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/epochvol/epochvol/internal/csi"
	"github.com/epochvol/epochvol/test/guest"
)

// The two kernels differ in what an aborted ext4 does.
func TestCSIGivesReplacementPodWorkingFilesystem(t *testing.T) {
	checkShutDownFilesystems(t, guest.Linux61, "ext4")
}

func TestCSIGivesReplacementPodWorkingFilesystemOnLinux612(t *testing.T) {
	checkShutDownFilesystems(t, guest.Linux612, "xfs")
}

func checkShutDownFilesystems(t *testing.T, kernel, logFilesystemType string) {
	c := startCluster(t, "--nodes-per-region", "1")
	h := c.startGuestHostWithFiles(kernel, map[string]guest.File{
		"/usr/bin/epochvol-csi": buildGuestProgram(t, "../..", "./cmd/epochvol-csi"),
		"/usr/bin/publish":      buildGuestProgram(t, "../..", "./test/guest/publish"),
	})
	h.RunScript("epochvol-csi node --node-name a --socket /run/node.sock --registration-socket /run/registry.sock " +
		"2>/dev/console &")
	h.waitForSuccess("[ -S /run/node.sock ]")
	filesystemTypes := map[string]string{"db": "ext4", "log": logFilesystemType, "healthy": "ext4"}
	getPublishCommand := func(name, pod string) string {
		return fmt.Sprintf(`publish /run/node.sock '{"volume_id": %q, "target_path": "/run/%s-%s",
			"volume_capability": {"mount": {"fs_type": %q}, "access_mode": {"mode": "SINGLE_NODE_MULTI_WRITER"}}}'`,
			csi.GetHandle(c.getVolume(name)), name, pod, filesystemTypes[name])
	}
	for name, filesystemType := range filesystemTypes {
		c.createVolume(name, map[string]string{"ext4": "32MiB", "xfs": "300MiB"}[filesystemType], "east")
		h.RunScript(getPublishCommand(name, "old") + fmt.Sprintf("; cd /run/%s-old; echo saved >file; sync file .", name))
	}
	// An administrator's remount is no failure, although the other pod's mount then cannot write.
	h.RunScript(getPublishCommand("healthy", "new") + "; mount -o remount,ro /run/healthy-new")

	t.Log("In a rolling restart, the new pod does not get the old pod's filesystem.")
	// The option has the effect of a failed write of the journal.
	const abortCommand = "mount -o remount,abort /run/%s-old || true; if touch /run/%[1]s-old/another; then exit 1; fi"
	h.RunScript(fmt.Sprintf(abortCommand, "db"))
	h.expectError(getPublishCommand("db", "new"), "has shut down after an I/O error")

	t.Log("Without a new pod, the node releases the volume too, for which the recovery controller deletes its pods.")
	if logFilesystemType == "xfs" {
		h.RunScript("xfs_io -x -c shutdown /run/log-old")
	} else {
		h.RunScript(fmt.Sprintf(abortCommand, "log"))
	}
	c.waitForVolume("log", "has no attachment", func(v *volume) bool { return len(v.GetAttachments()) == 0 })

	t.Log("An error after which ext4 continues is no failure either.")
	h.RunScript(`mount -o remount,rw /run/healthy-new; echo cached >>/run/healthy-old/file
		echo test >/sys/fs/ext4/$(basename $(findmnt -no SOURCE /run/healthy-old))/trigger_fs_error`)
	for _, name := range []string{"db", "log"} {
		h.expectError(getPublishCommand(name, "new"), "has shut down after an I/O error")
		h.RunScript(fmt.Sprintf("umount /run/%s-old; %s", name, getPublishCommand(name, "new")))
		h.expectOutput(fmt.Sprintf("cd /run/%s-new; echo later >>file; sync file; cat file", name), "saved\nlater")
	}
	h.expectOutput(getPublishCommand("healthy", "third")+"; cd /run/healthy-third; sync file; cat file", "saved\ncached")

	t.Log("After that error, a read-only remount is still no failure.")
	h.waitForSuccess("mount -o remount,ro /run/healthy-new") // It fails during a probe's transaction.
	if _, err := h.TryScript(getPublishCommand("healthy", "fourth")); err != nil && strings.Contains(err.Error(), "has shut down") {
		t.Errorf("the mount of a further pod returned %v, expected no shutdown", err)
	}
	h.expectOutput("dd if=/run/healthy-old/file iflag=direct bs=4096 status=none", "saved\ncached")
}
