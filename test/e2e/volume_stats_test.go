package e2e_test

import (
	"fmt"
	"regexp"
	"strings"
	"sync"
	"testing"

	"github.com/epochvol/epochvol/client"
)

func (c *testCluster) waitForVolumeMetrics(nodeName string, expectedLines ...string) {
	c.t.Helper()
	waitUntil(c.t, "the volumes have their metrics", func() error {
		_, body, err := c.fetchPath(nodeName, "/metrics/volumes")
		for _, line := range expectedLines {
			if !strings.Contains(body, "\nepochvol_volume_"+line+"\n") {
				return fmt.Errorf("expected epochvol_volume_%s (error: %w) in:\n%s", line, err, body)
			}
		}
		return nil
	})
}

func TestVolumeStatsShowEachCauseOfDelay(t *testing.T) {
	requirePrograms(t, "qemu-io")
	c := startCluster(t, "--nodes-per-region", "1")
	c.runCommand("volume", "create", "db", "--count", "2", "--group", "database", "--size", "1GiB",
		"--region", "east", "--standby", "west", "--tenant", "shop")
	c.runOnVolume("db-1", "write 0 8k", "write 0 4k", "discard 0 4k", "read 0 16k")
	c.waitForVolumeMetrics("east-1",
		`bytes_total{operation="write",tenant="shop",volume="db-1"} 12288`,
		`bytes_total{operation="read",tenant="shop",volume="db-1"} 16384`,
		`request_seconds_count{operation="write",tenant="shop",volume="db-1"} 3`,
		`lag_seconds{tenant="shop",volume="db-2"} 0`)
	if _, body, _ := c.fetchPath("east-1", "/metrics"); strings.Contains(body, "epochvol_volume_") {
		t.Error("/metrics has series by volume")
	}

	connection := c.dialExport(c.getURI("db-1"))
	var writer sync.WaitGroup
	writer.Go(func() {
		data := buildRandomChunk(0)[:16*blockBytes] // Zeros would fit in the slow links.
		for err := error(nil); err == nil; {
			err = connection.WriteData(t.Context(), data, 0)
		}
	})
	defer writer.Wait()
	defer connection.Close()
	waitForStats := func(description string, isExpected func(client.VolumeStats) bool) {
		t.Helper()
		waitUntil(t, description, func() error {
			if stats := runJSON[client.VolumeStats](c, "volume", "stats", "db-1"); !isExpected(stats) {
				return fmt.Errorf("the stats are %+v", stats)
			}
			return nil
		})
	}
	waitForStats("the writes have a rate, a latency and a lag", func(stats client.VolumeStats) bool {
		write := stats.Write
		isSizeRight := int(write.BytesPerSecond/write.RequestsPerSecond+0.5) == 16*blockBytes
		return isSizeRight && *write.P50Seconds <= *write.P99Seconds && stats.Read.P50Seconds == nil && stats.LagSeconds > 0
	})
	if output := c.runCommand("volume", "stats", "db-2"); !regexp.MustCompile(`\nwrite +0 +0 B/s +- +-\n`).MatchString(output) {
		t.Errorf("the idle volume of the group has:\n%s", output)
	}
	c.runLocal("link", "east", "west", "--bandwidth", "1MB")
	c.runLocal("link", "east", "north", "--bandwidth", "1MB")
	waitForStats("replication delays the writes", func(stats client.VolumeStats) bool {
		return stats.ReplicationThrottledSeconds > 0 && stats.LimitThrottledSeconds == 0
	})
	c.runCommand("volume", "update", "db-1", "--max-iops", "2")
	waitForStats("the limit delays the writes", func(stats client.VolumeStats) bool {
		return stats.LimitThrottledSeconds > 0
	})
}

func TestTenantMeasuresOnlyItsOwnVolumes(t *testing.T) {
	c := startCluster(t, "--tls", "--nodes-per-region", "1")
	c.createTenant("acme")
	c.createTenant("globex")
	c.runCommand("certificate", "issue", "monitor", "dashboard")
	measureAs := func(identity, name string) commandResult {
		environment := []string{"EPOCHVOL_CONFIG=" + c.configPath, "EPOCHVOL_IDENTITY=" + identity}
		return executeProgram(environment, binaryPath, "volume", "stats", name, "--interval", "100ms")
	}
	measureAs("tenant:acme", "acme-db").requireOutput(t)
	measureAs("monitor:dashboard", "globex-db").requireOutput(t)
	for _, name := range []string{"globex-db", "unknown"} {
		measureAs("tenant:acme", name).expectError(t, fmt.Sprintf("volume %q does not exist", name))
	}
	c.runCommand("volume", "switchover", "acme-db", "--to", "west")
	if output := measureAs("tenant:acme", "acme-db").requireOutput(t); !strings.HasPrefix(output, "acme-db on west-1") {
		t.Errorf("expected the new owner in:\n%s", output)
	}
}
