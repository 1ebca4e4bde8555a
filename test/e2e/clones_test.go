package e2e_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/history"
	"github.com/epochvol/epochvol/internal/loadgen"
	"github.com/epochvol/epochvol/internal/nbd"
)

const cloneTarget = 5 * time.Second

func (c *testCluster) expectContent(name string, expected []byte) {
	c.t.Helper()
	actual := make([]byte, len(expected))
	requireSuccess(c.t, c.dialExport(c.getVolume(name).GetUri()).ReadData(c.t.Context(), actual, 0))
	if !bytes.Equal(actual, expected) {
		c.t.Fatalf("volume %s differs from its expected content", name)
	}
}

func (c *testCluster) waitUntilClonesFilled(region string) {
	c.t.Helper()
	waitUntil(c.t, "the clones of "+region+" are filled", func() error {
		if count := c.sumMetric(region, "epochvol_unfilled_clones"); count > 0 {
			return fmt.Errorf("%g replicas have a base", count)
		}
		return nil
	})
}

func TestCloneIsIndependentOfItsSource(t *testing.T) {
	c := startRaceCheckedCluster(t)
	content := make([]byte, 32*mebibyte)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	source := c.dialExport(
		c.createVolume("db", "1GiB", "east", "--standby", "west", "--tenant", "acme", "--mode", "sync"),
	)
	requireSuccess(t, source.WriteData(t.Context(), content, 0))

	startTime := time.Now()
	clone := c.dialExport(
		strings.TrimSpace(c.runCommand("volume", "create", "staging", "--from", "db", "--size", "2GiB")),
	)
	reportDuration(t, "the clone", time.Since(startTime), cloneTarget)
	listed := c.getVolume("staging")
	if listed.GetTenant() != "acme" || listed.GetMode() != "sync" || listed.GetStandbyRegion() != "west" ||
		listed.GetSizeBytes() != 2<<30 {
		t.Fatalf("the clone is {%v}, expected the source's settings with 2 GiB", listed)
	}

	writeText(t, source, "only in the source")
	requireSuccess(t, clone.WriteData(t.Context(), []byte("unaligned"), blockBytes-3))
	copy(content[blockBytes-3:], "unaligned")
	zeroing := nbd.Request{Command: nbd.CommandWriteZeroes, Offset: 3*blockBytes + 512, Length: 5 * blockBytes}
	requireSuccess(t, clone.ExecuteRequest(t.Context(), &zeroing))
	clear(content[zeroing.Offset:][:zeroing.Length])
	c.expectContent("staging", content)
	if output := c.runCommand("snapshot", "list", "--json"); strings.TrimSpace(output) != "[]" {
		t.Errorf("the clone has left the snapshots %s", output)
	}

	c.runCommand("volume", "delete", "db", "--yes")
	c.waitUntilClonesFilled("west")
	c.expectContent("staging", content)
	c.verifyVolumes()
	c.tryCommand("volume", "create", "other", "--from", "db").expectError(t, `no volume or group is called "db"`)
	c.tryCommand("volume", "create", "other", "--from", "staging+").expectError(t, "expected SOURCE or SOURCE+SNAPSHOT")
	c.tryCommand("volume", "create", "other").expectError(t, `"region", "size" not set`)
}

func TestClonedGroupSurvivesRegionLossUnderLoad(t *testing.T) {
	c := startCluster(t)
	load := c.startLoad(loadgen.VolumeSet{
		Prefix:          "db",
		Group:           "orders",
		Mode:            "async",
		Count:           3,
		Rate:            500,
		Region:          "east",
		StandbyRegion:   "west",
		WorkingSetBytes: 16 * mebibyte,
	})
	load.runFor(2 * time.Second)
	c.runCommand("snapshot", "create", "orders", "nightly")
	listing, err := c.openClient().ListSnapshots(t.Context(), &epochvolv1.ListSnapshotsRequest{})
	requireSuccess(t, err)
	c.runCommand("volume", "create", "staging", "--from", "orders+nightly")
	c.runCommand("snapshot", "delete", "orders", "nightly", "--yes")
	load.killRegion("east")
	load.waitForFailover("east")

	for _, snapshot := range listing.GetSnapshots() {
		clone := c.waitForVolume("staging-"+snapshot.GetVolume(), "an owner in west", func(v *volume) bool {
			return v.GetRegion() == "west" && v.GetIsServing() && v.GetGroup() == "staging"
		})
		requireSuccess(t, load.ReadClone(t.Context(), snapshot, clone))
	}
	load.stopAndCheck(history.PromiseSnapshot)
}

func TestCloneFailsIfFailoverLosesAcknowledgedWrites(t *testing.T) {
	c := startCluster(t)
	source := c.dialExport(c.createVolume("data", "16MiB", "east", "--group", "db"))
	c.waitUntilProtected()
	c.runLocal("partition", "east")
	writeText(t, source, "only in east")
	c.tryCommand("volume", "create", "copy", "--from", "db").expectError(t, "may have lost acknowledged writes")
}
