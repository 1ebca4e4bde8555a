package e2e_test

import (
	"fmt"
	"strings"
	"testing"
)

func TestMirrorBecomesCompleteAfterRestartAndDiskLoss(t *testing.T) {
	const backfilledBytesSeries = "epochvol_backfilled_bytes_total"
	c := startCluster(t, "--nodes-per-region", "2")
	c.tryCommand("volume", "create", "invalid", "--size", "1GiB", "--region", "east", "--local-copies", "3").
		expectError(t, "expected 1 or 2")
	extent := buildExtent(1)
	const extentCount = 64
	for name, flags := range map[string][]string{"single": {"--local-copies", "1"}, "double": nil} {
		export := c.dialExport(c.createVolume(name, "1GiB", "east", flags...))
		for index := range extentCount {
			requireSuccess(t, export.WriteData(t.Context(), extent, uint64(index*len(extent))))
		}
	}
	mirror := c.waitForVolume("double", "a complete mirror", func(v *volume) bool {
		return v.GetIsMirrorComplete() && v.GetConfirmedSequence() == extentCount
	}).GetMirrorNode()
	if output := c.runCommand("volume", "show", "double"); !strings.Contains(output, mirror+" (full copy)") {
		t.Errorf("volume show does not name the full copy on %s:\n%s", mirror, output)
	}

	restartMirror := func(fault string) (backfilledBytes int) {
		c.runLocal(fault, mirror)
		c.waitForVolume("double", "an incomplete mirror", func(v *volume) bool { return !v.GetIsMirrorComplete() })
		c.waitForRegistration(mirror)
		c.waitForVolume("double", "a complete mirror", (*volume).GetIsMirrorComplete)
		return int(c.readMetric(mirror, backfilledBytesSeries))
	}
	single := c.waitForVolume("single", "a synchronized mirror", (*volume).GetIsMirrorSynchronized)
	if single.GetIsMirrorComplete() || single.GetLocalCopies() != 1 {
		t.Errorf("the volume is {%v}, expected one local copy and no complete mirror", single)
	}
	c.runCommand("volume", "delete", "single", "--yes")
	t.Logf("a restart backfilled %d bytes", restartMirror("kill"))
	if actual, expected := restartMirror("wipe"), extentCount*len(extent); actual != expected {
		t.Errorf("the empty mirror was backfilled with %d bytes, expected %d", actual, expected)
	}
	waitUntil(t, "the status has no incomplete mirror", func() error {
		if count := c.getStatus().GetIncompleteMirrorCount(); count != 0 {
			return fmt.Errorf("incomplete_mirror_count=%d", count)
		}
		return nil
	})
}
