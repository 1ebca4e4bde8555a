package e2e_test

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/epochvol/epochvol/internal/nbd"
)

// volumeSettings holds the fields of `volume show --json` that an update changes.
type volumeSettings struct {
	Region            string `json:"region"`
	HomeRegion        string `json:"home_region"`
	Tenant            string `json:"tenant"`
	MaxIOPS           uint64 `json:"max_iops"`
	MaxBandwidthBytes uint64 `json:"max_bandwidth_bytes"`
	IsMirrorComplete  bool   `json:"is_mirror_complete"`
}

func (c *testCluster) tryCommandLine(line string) commandResult {
	return c.tryCommand(strings.Fields(line)...)
}

// runCommandLine returns the standard error of a command that must succeed.
func (c *testCluster) runCommandLine(line string) string {
	c.t.Helper()
	result := c.tryCommandLine(line)
	result.requireOutput(c.t)
	return result.stderr
}

func (c *testCluster) expectLimits(name string, maxIOPS, maxBandwidthBytes uint64) {
	c.t.Helper()
	actual := runJSON[volumeSettings](c, "volume", "show", name)
	if actual.MaxIOPS != maxIOPS || actual.MaxBandwidthBytes != maxBandwidthBytes {
		c.t.Errorf("volume %s is %+v, expected the limits %d and %d", name, actual, maxIOPS, maxBandwidthBytes)
	}
}

func TestTenantQuotaAndWarnings(t *testing.T) {
	c := startCluster(t, "--nodes-per-region", "1", "--capacity", "4GiB")
	c.runCommandLine("tenant create acme --quota 4GiB")
	c.runCommandLine("tenant create globex")
	var creations sync.WaitGroup
	for index := range 12 {
		creations.Go(func() {
			result := c.tryCommandLine(fmt.Sprintf("volume create v%d --size 1GiB --region east --tenant acme", index))
			if result.err != nil {
				result.expectError(t, "exceed its quota of 4GiB")
			} else if strings.Contains(result.stderr, "Warning") {
				t.Errorf("unexpected warning from %s", result)
			}
		})
	}
	creations.Wait()
	volumes := c.listVolumes()
	if len(volumes) != 4 {
		t.Fatalf("%d volumes were created, expected 4", len(volumes))
	}
	warnings := c.runCommandLine("volume create typo --size 60TiB --region east --tenant acmee")
	if !strings.Contains(warnings, `the nearest name is "acme"`) || !strings.Contains(warnings, "times its capacity") {
		t.Errorf("standard error is %q, expected warnings about the tenant and the capacity", warnings)
	}
	c.runCommandLine("tenant update acme --quota 6GiB")
	c.runCommandLine("volume create pair --count 2 --group orders --size 1GiB --region east")
	for line, expectedText := range map[string]string{
		"volume create many --count 3 --size 1GiB --region east --tenant acme":      "exceed its quota",
		"volume create many --count 8000 --size 512KiB --region east --tenant acme": "exceed its quota",

		"volume resize --size 4GiB " + volumes[0].Name: "exceed its quota",
		"volume update typo --tenant acme":             "exceed its quota",
		"volume update pair-1 --tenant globex":         "--whole-group",
		"volume update typo":                           "at least one of the flags",
		"volume update typo --mode fast":               "expected async or sync",
		"volume update typo --home moon":               "unknown region",
		"volume update typo --tenant a/b":              "invalid tenant",
		"volume update typo --max-iops -1":             "non-negative integer",
		"volume update typo --max-bandwidth 100":       "from 4KiB",
		"volume update absent --mode sync":             "no volume or group",
		"tenant create acme":                           "already exists",
		"tenant create other --quota lots":             "invalid size",
		"tenant update globx --quota none":             `the nearest name is "globex"`,
		"tenant delete acme --yes":                     "still has volumes",
		"tenant delete globex":                         "not confirmed",
	} {
		c.tryCommandLine(line).expectError(t, expectedText)
	}
	c.runCommandLine("volume update orders --tenant acme")
	c.runCommandLine("tenant delete globex --yes")
	type tenantEntry struct {
		Name             string
		ProvisionedBytes uint64 `json:"provisioned_bytes"`
		IsImplicit       bool   `json:"is_implicit"`
	}
	expected := []tenantEntry{{"acme", 6 << 30, false}, {"acmee", 60 << 40, true}}
	if actual := runJSON[[]tenantEntry](c, "tenant", "list"); !slices.Equal(actual, expected) {
		t.Errorf("the tenants are %v, expected %v", actual, expected)
	}
}

func TestSettingsSurviveRegionLoss(t *testing.T) {
	c := startCluster(t, "--nodes-per-region", "1")
	c.runCommandLine("tenant create acme --max-iops 5000 --max-bandwidth 100MB")
	c.runCommandLine("volume create db --count 200 --size 1MiB --region east --tenant acme")
	connection := c.dialExport(c.createVolume("own", "1GiB", "east", "--tenant", "acme", "--max-iops", "900"))
	c.runCommandLine("volume update db-1 --max-iops none --max-bandwidth 1MB")
	c.runCommandLine("tenant update acme --max-iops 6000")
	c.expectLimits("db-1", 0, 1e6)
	c.runCommandLine("volume update db-1 --max-iops default")

	requireSuccess(t, connection.WriteData(t.Context(), buildExtent(1), 0))
	c.runCommandLine("volume update own --mode sync")
	requireSuccess(t, connection.WriteData(t.Context(), buildExtent(2), 0))
	requireSuccess(t, connection.FlushWrites(t.Context()))
	c.runLocal("kill", "east")
	waitUntil(t, "the failover", func() error { return c.tryCommandLine("failover show own").err })
	if report := c.runCommand("failover", "show", "own", "--json"); !strings.Contains(report, `"are_flushed_writes_preserved": true`) {
		t.Errorf("the report does not guarantee flushed writes: %s", report)
	}
	actual := buildExtent(0)
	requireSuccess(t, c.dialExport(c.getURI("own")).ReadData(t.Context(), actual, 0))
	if !slices.Equal(actual, buildExtent(2)) {
		t.Error("the write that was flushed after the update is lost")
	}
	c.expectLimits("own", 900, 100e6)
	c.expectLimits("db-1", 6000, 1e6)
	c.expectLimits("db-200", 6000, 100e6)
}

func TestUpdateMovesHomeAndCopiesUnderLoad(t *testing.T) {
	c := startCluster(t, "--nodes-per-region", "2")
	attached := c.createAttachment("--local-copies", "1")
	writer := attached.startWriter()
	writer.waitForProgress()
	for _, localCopies := range []int{2, 1, 2} {
		c.runCommandLine(fmt.Sprint("volume update attached --home north --local-copies ", localCopies))
		expected := volumeSettings{Region: "north", HomeRegion: "north", IsMirrorComplete: localCopies == 2}
		if actual := runJSON[volumeSettings](c, "volume", "show", "attached"); actual != expected {
			t.Errorf("the volume is %+v, expected %+v", actual, expected)
		}
		writer.waitForProgress()
	}
	writer.stopAndCheckLossless(attached.uri)
}

func TestFormerTenantLosesAccess(t *testing.T) {
	c := startCluster(t, "--tls", "--nodes-per-region", "1")
	oldDirectory, newDirectory := c.createTenant("acme"), c.createTenant("globex")
	c.runCommandLine("snapshot create acme-db nightly")
	uri := c.getURI("acme-db")
	dialAs := func(directory, uri string) (*nbd.Client, error) {
		connection, err := nbd.DialExport(t.Context(), uri, nbd.DialOptions{TLSConfig: loadClientTLSConfig(t, directory)})
		if err == nil {
			t.Cleanup(func() { connection.Close() })
			err = connection.ReadData(t.Context(), make([]byte, 4096), 0)
		}
		return connection, err
	}
	volumeReader, err := dialAs(oldDirectory, uri)
	requireSuccess(t, err)
	snapshotReader, err := dialAs(oldDirectory, strings.TrimSpace(c.runCommand("snapshot", "uri", "acme-db", "nightly")))
	requireSuccess(t, err)

	c.runCommandLine("volume update acme-db --tenant globex")
	expectNoRead(t, "the volume", volumeReader)
	expectNoRead(t, "the snapshot", snapshotReader)
	if _, err := dialAs(oldDirectory, uri); err == nil {
		t.Error("the former tenant opened the volume")
	}
	_, err = dialAs(newDirectory, uri)
	requireSuccess(t, err)
	executeProgram([]string{"EPOCHVOL_IDENTITY=tenant:acme"}, c.getBinaryPath(),
		"volume", "show", "acme-db", "--config", c.configPath).expectError(t, "not found among the volumes")
}
