package e2e_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/epochvol/epochvol/internal/loadgen"
)

// runWithTemporaryCluster runs a command that starts its own cluster, and checks that it leaves no file.
func runWithTemporaryCluster(t *testing.T, arguments ...string) string {
	t.Helper()
	acquireClusterSlot(t)
	directory := t.TempDir()
	output := executeProgram([]string{"TMPDIR=" + directory}, binaryPath, arguments...).requireOutput(t)
	if entries, err := os.ReadDir(directory); err != nil || len(entries) != 0 {
		t.Errorf("the temporary directory holds %v (error: %v), expected nothing", entries, err)
	}
	t.Log("\n" + output)
	return output
}

func TestDemoPassesAndCleansUp(t *testing.T) {
	output := runWithTemporaryCluster(t, "demo")
	for _, expectedText := range []string{"LAST SURVIVING SEQUENCE", "The reports are complete", "Every promise held"} {
		if !strings.Contains(output, expectedText) {
			t.Errorf("the output lacks %q", expectedText)
		}
	}
}

func TestBenchStartsItsOwnCluster(t *testing.T) {
	output := runWithTemporaryCluster(t, "bench", "--volumes", "6", "--rate", "500", "--duration", "3s")
	for _, key := range []string{"blocks_per_second", "commit_p50_ms", "commit_p99_ms", "commit_p999_ms", "lag_max_ms", "server_cpu_us_per_block"} {
		if !strings.Contains(output, "\n"+key+" ") {
			t.Errorf("the output lacks the key %s", key)
		}
	}
}

func TestBenchRecordsAHistoryThatPassesTheCheck(t *testing.T) {
	c := startCluster(t)
	historyPath := filepath.Join(t.TempDir(), "bench.history")
	result := runJSON[loadgen.Result](c, "bench", "--volumes", selectSize("20", "200", "4000"), "--rate", selectSize("300", "1000", "10000"),
		"--duration", "6s", "--burst-factor", "3", "--burst-start", "2s", "--burst-duration", "2s", "--history", historyPath)
	t.Logf("volumes=%d blocks_per_second=%.0f commit=%+v lag=%+v server=%+v", result.VolumeCount, result.BlocksPerSecond, result.Commit, result.Lag, result.Server)
	if result.ErrorCount != 0 || result.Server.AnsweredCount != len(c.config.Nodes)+len(c.config.Controllers) {
		t.Errorf("errorCount=%d answeredCount=%d, expected no error and an answer from every process", result.ErrorCount, result.Server.AnsweredCount)
	}
	if min(result.BlocksPerSecond, result.Commit.P50, result.Server.CPUMicrosecondsPerBlock, result.Server.DiskBytesPerBlock, result.Server.WANBytesPerBlock) <= 0 {
		t.Error("a figure is 0, expected each to be measured")
	}
	c.runCommand("check", historyPath)
	if volumes := c.listVolumes(); len(volumes) != 0 {
		t.Errorf("%d volumes remain, expected 0", len(volumes))
	}
}

func TestBenchDoesNotOverwriteAnotherProgramsVolume(t *testing.T) {
	requirePrograms(t, "qemu-io")
	c := startCluster(t, "--nodes-per-region", "1")
	bench := []string{"bench", "--prefix", "db", "--volumes", "1", "--working-set", "2MiB", "--rate", "200", "--warmup", "0s", "--duration", "1s"}
	c.createVolume("db-1", "200GiB", "east")
	c.runOnVolume("db-1", "write -P 0 0 128k", "write -P 7 100G 4k")
	c.tryCommand(bench...).expectError(t, "volume db-1 holds data that no benchmark wrote")
	c.runOnVolume("db-1", "read -P 7 100G 4k", "write -z 100G 4k")
	for range 2 { // The volume is empty, and then has the first run's data.
		c.runCommand(bench...)
	}
}
