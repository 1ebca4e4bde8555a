package e2e_test

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/config"
	"github.com/epochvol/epochvol/internal/wire"
)

var fixturePath = flag.String("write-fixture", "", "generate the data directories of the present formats into this new archive")

// startFixtureCluster returns a cluster whose processes are stopped and have no data. Its cluster ID and
// quorum addresses, which the stored data contains, are fixed; the ports are below those that `local` chooses.
func startFixtureCluster(t *testing.T) (c *testCluster, dataDirectory string) {
	c = startCluster(t, "--nodes-per-region", "1", "--capacity", "64MiB", "--region-timeout", "3s")
	c.runLocal("wipe", c.config.Regions...)
	c.runLocal("down")
	c.config.ClusterID = "format-fixture"
	for index := range c.config.Controllers {
		c.config.Controllers[index].QuorumAddress = fmt.Sprint("127.0.0.1:", 10200+index)
	}
	requireSuccess(t, c.config.SaveFile(c.configPath))
	return c, filepath.Join(c.directory, "data")
}

// writeThroughDevice sets the first byte of a volume, with a record that has an origin.
func (c *testCluster) writeThroughDevice(name string, value byte) {
	c.t.Helper()
	device, err := c.openClient().OpenDevice(c.t.Context(), name)
	requireSuccess(c.t, err)
	defer device.Close()
	_, err = device.WriteAt([]byte{value}, 0)
	requireSuccess(c.t, err)
	requireSuccess(c.t, device.FlushWrites())
}

// writeFixture stores every kind of record: plain, grouped, resized and recreated volumes, a snapshot, zeroed
// and partial blocks, a complete report with its lost write, an open report, a witness's range, receipts, a checkpoint
// and a log after it, an unfilled clone, and what checkVersion2Records lists.
func writeFixture(t *testing.T, path string) {
	c, dataDirectory := startFixtureCluster(t)
	c.config.Replication.BackfillRate = 512 * config.KiB // For writeUnfilledClone.
	requireSuccess(t, c.config.SaveFile(c.configPath))
	c.runLocal("bootstrap", c.listControllerNames()...)
	c.bringUp()
	c.createVolume("recreated", "1MiB", "north")
	c.runCommand("volume", "delete", "recreated", "--yes")
	c.createVolume("recreated", "1MiB", "north", "--standby", "east", "--tenant", "acme")
	c.createVolume("data", "1MiB", "east", "--standby", "north", "--group", "db")
	c.createVolume("log", "1MiB", "east", "--group", "db", "--mode", "sync")
	c.createVolume("away", "1MiB", "west", "--standby", "north", "--mode", "sync")
	c.runOnVolume("data", "write -P 1 0 256k", "write -P 2 512 1k", "write -z 64k 64k")
	c.runCommand("snapshot", "create", "db", "first")
	c.runCommand("volume", "resize", "data", "--size", "200GiB")
	c.runOnVolume("data", "write -P 3 0 4k", "write -P 4 199G 8k")
	c.runOnVolume("log", "write -P 5 0 4k", "flush")
	c.runOnVolume("away", "write -P 6 0 4k", "flush")

	c.writeThroughDevice("log", 5)

	connection := c.dialExport(c.getURI("data"))
	c.runLocal("partition", "east")
	requireSuccess(t, connection.WriteData(t.Context(), slices.Repeat([]byte{7}, 4096), 4096))
	c.waitForVolume("data", "it has failed over", func(v *volume) bool { return v.Region == "north" && v.IsServing })
	c.runLocal("heal")
	c.waitUntilActive("east")
	c.terminateProcess("east-1")
	c.runLocal("start", "east-1")

	c.runLocal("kill", "west")
	c.waitForVolume("away", "it has failed over", func(v *volume) bool { return v.Region == "north" && v.IsServing })
	c.runOnVolume("away", "write -P 8 4k 4k", "flush")
	c.runOnVolume("recreated", "write -P 9 0 1M")
	c.writeThroughDevice("recreated", 9)
	c.writeVersion2Records()
	c.writeUnfilledClone()
	c.runLocal("kill", "east")
	c.runLocal("kill", "north")
	// Without their markers, the copies of the killed stores keep their store IDs.
	executeProgram(nil, "tar", "--create", "--xz", "--exclude=run-marker", "--owner=0", "--group=0", "--file", path, "--directory", dataDirectory, ".").requireOutput(t)
}

// writeUnfilledClone leaves a written clone that reads through to its deleted source for several more seconds.
func (c *testCluster) writeUnfilledClone() {
	c.createVolume("source", "8MiB", "north", "--standby", "east")
	c.runOnVolume("source", "write -P 10 0 8M")
	c.runCommand("volume", "create", "clone", "--from", "source", "--size", "9MiB", "--mode", "sync", "--remote-copies", "1")
	c.runOnVolume("clone", "write -P 11 7M 512", "flush")
	c.runCommand("volume", "delete", "source", "--yes")
	for _, region := range []string{"east", "north"} {
		if count := c.sumMetric(region, "epochvol_unfilled_clones"); count != 1 {
			c.t.Fatalf("region %s has %g unfilled clones, expected 1", region, count)
		}
	}
}

func (c *testCluster) checkClone() {
	c.runOnVolume("clone", "read -P 10 0 7M", "read -P 11 7M 512", "read -P 10 7340544 1048064", "read -P 0 8M 1M")
}

func (c *testCluster) createFixtureTenant() {
	request := &epochvolv1.CreateTenantRequest{RequestId: 1, Name: "acme", QuotaBytes: 1 << 20, MaxIops: 5000}
	_, err := c.openClient().CreateTenant(c.t.Context(), request)
	requireSuccess(c.t, err)
}

func (c *testCluster) writeVersion2Records() {
	c.createFixtureTenant()
	c.runCommand("volume", "update", "recreated", "--max-bandwidth", "100MiB", "--local-copies", "1")
	c.startAttachment("recreated", "--shared", "--host", "fixture-host")
	time.Sleep(2 * time.Second) // An incident's times are stored once a second.
}

// checkVersion2Records checks a request's outcome, a tenant, settings, an attachment, events and incidents.
func (c *testCluster) checkVersion2Records() {
	t := c.t
	c.createFixtureTenant() // Without its stored outcome, the request would find that the tenant exists.
	c.tryCommandLine("volume create excess --size 1MiB --region east --tenant acme").expectError(t, "quota")
	c.expectLimits("recreated", 5000, 100<<20)
	v := c.getVolume("recreated")
	if v.LocalCopies != 1 || len(v.Attachments) != 1 || v.Attachments[0].Host != "fixture-host" {
		t.Errorf("the volume is {%v}, expected one local copy and an attachment of fixture-host", v)
	}
	requireSuccess(t, checkCount(c.runCommand("events"), "CreateTenant", 1))
	incidents := runForMessages[epochvolv1.Incident](c, "incident", "list")
	for region, volumeCount := range map[string]uint32{"east": 2, "west": 1} {
		if !slices.ContainsFunc(incidents, func(incident *epochvolv1.Incident) bool {
			return incident.Region == region && incident.WritableVolumeCount == volumeCount
		}) {
			t.Errorf("the incidents are %v, expected one of %s with %d volumes", incidents, region, volumeCount)
		}
	}
}

// Data that a release has stored must open whole in every later one, so an archive in testdata is never
// changed. When a format changes, add another: go test ./test/e2e -run TestStoredData -write-fixture testdata/NAME.tar.xz
func TestStoredDataOfEveryFormatOpensWhole(t *testing.T) {
	requirePrograms(t, "qemu-io", "tar", "xz")
	if *fixturePath != "" {
		if _, err := os.Stat(*fixturePath); err == nil {
			t.Fatalf("%s exists already", *fixturePath)
		}
		writeFixture(t, *fixturePath)
		return
	}
	markParallel(t)
	for version := wire.MinFormatVersion; version <= wire.FormatVersion; version++ {
		// The fixtures have the same ports. The outer subtest waits for its parallel inner one.
		t.Run(fmt.Sprint("formats-", version), func(t *testing.T) {
			t.Run("open", func(t *testing.T) { checkFixture(t, version) })
		})
	}
}

func (c *testCluster) checkFixtureWithoutWest() {
	c.waitForVolumes("it is served", func(v *volume) bool { return v.IsServing })
	c.runOnVolume("away", "read -P 6 0 4k", "read -P 8 4k 4k")
	c.runOnVolume("log", "read -P 5 0 4k", "write -P 5 0 4k", "flush")
	c.runCommand("volume", "update", "away", "--max-iops", "100000") // Format version 1 has no limits.
}

func checkFixture(t *testing.T, version int) {
	path := fmt.Sprintf("testdata/formats-%d.tar.xz", version)
	c, dataDirectory := startFixtureCluster(t)
	executeProgram(nil, "tar", "--extract", "--no-same-owner", "--file", path, "--directory", dataDirectory).requireOutput(t)
	if version < wire.MinLiveFormatVersion {
		c.checkRefusalBesideEarlierRelease(dataDirectory, uint32(version))
	}
	// The upgrade does not need west, which had failed when the fixture was written.
	c.runLocal("start", "east", "north")
	for _, node := range c.config.Nodes {
		c.runCommand("node", "add", node.Name) // Records this run's addresses.
	}
	c.checkFixtureWithoutWest()
	if version < 4 { // Its synchronous volumes get a second remote copy once the last node runs.
		c.runCommand("volume", "update", "away", "--remote-copies", "1")
	}
	c.runLocal("start", "west")
	c.waitUntilActive("west")
	c.waitForVolumes("its standby is complete", hasCompleteStandby)

	if version < 4 {
		c.waitForVolume("log", "it has the default of a synchronous volume", func(v *volume) bool {
			return v.RemoteCopies == 2 && v.IsWitnessComplete
		})
		if actual := c.getVolume("away").RemoteCopies; actual != 1 {
			t.Errorf("volume away has %d remote copies after declining the second, expected 1", actual)
		}
	}

	var descriptions []string
	for _, v := range runForMessages[epochvolv1.Volume](c, "volume", "list") {
		descriptions = append(descriptions, fmt.Sprint(v.Name, " ", v.Generation, " ", v.SizeBytes, " ", v.Mode, " ", v.Group, " ", v.Tenant, " ", v.HomeRegion, " ", v.Region))
	}
	expected := []string{
		"away 2 1048576 sync   west north", "data 2 214748364800 async db  east north", "log 2 1048576 sync db  east north", "recreated 2 1048576 async  acme north north",
	}
	if version >= 4 {
		expected = slices.Insert(expected, 1, "clone 1 9437184 sync   north north")
		c.waitUntilClonesFilled("east")
		c.waitUntilClonesFilled("north")
		c.checkClone()
	}
	if !slices.Equal(descriptions, expected) {
		t.Errorf("the volumes are\n%s\nexpected\n%s", strings.Join(descriptions, "\n"), strings.Join(expected, "\n"))
	}
	c.runOnVolume("data", "read -P 3 0 4k", "read -P 1 4k 60k", "read -P 0 64k 64k", "read -P 1 128k 128k", "read -P 0 256k 768k", "read -P 4 199G 8k")
	c.runOnVolume("log", "read -P 5 0 4k", "read -P 0 4k 1020k")
	c.runOnVolume("away", "read -P 6 0 4k", "read -P 8 4k 4k", "read -P 0 8k 1016k")
	c.runOnVolume("recreated", "read -P 9 0 1M")
	c.runOnReadOnlyExport(c.getSnapshotURI("data", "first"),
		"read -P 1 0 512", "read -P 2 512 1k", "read -P 1 1536 64000", "read -P 0 64k 64k", "read -P 1 128k 128k", "read -P 0 256k 768k")
	if version <= 3 { // These releases accepted the snapshot's name without its ID.
		plainURI, _, _ := strings.Cut(c.getSnapshotURI("data", "first"), "@")
		c.runOnReadOnlyExport(plainURI, "read -P 2 512 1k")
	}
	c.verifyVolumes()
	if version >= 2 {
		c.checkVersion2Records()
	}

	if report := c.getFailover("away"); report.State != "complete" || report.LastSurvivingSequence != 1 || report.LostWriteCount == nil || *report.LostWriteCount != 0 {
		t.Errorf("the report of away is %v, expected a complete one at sequence 1 without lost writes", report)
	}
	exportDirectory := filepath.Join(t.TempDir(), "lost")
	c.runCommand("failover", "export", "data", "--dir", exportDirectory)
	if data, err := os.ReadFile(filepath.Join(exportDirectory, "data.bin")); err != nil || !slices.Equal(data, slices.Repeat([]byte{7}, 4096)) {
		t.Errorf("the lost write has %d bytes (err=%v), expected 4096 bytes of 7", len(data), err)
	}
}
