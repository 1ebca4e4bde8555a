package e2e_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/epochvol/epochvol/test/knownissue"
)

// A low bandwidth limit makes a write wait about 50 ms for the backup's reads, which exceeds the noise.
// scripts/measure-backup measures a volume without a limit.
func TestKnownIssueBackupDelaysCommits(t *testing.T) {
	const writeCount, maxNoise = 7, 25 * time.Millisecond
	c := startCluster(t, "--nodes-per-region", "1", "--rtt", "2ms,2ms,2ms")
	c.createVolume("db", "32MiB", "east")
	c.writeRandomBytes("db", make([]byte, 32<<20), 0, 16<<20)
	c.runCommand("volume", "update", "db", "--max-bandwidth", "128KiB")
	device, err := c.openClient().OpenDevice(t.Context(), "db")
	requireSuccess(t, err)
	defer device.Close()
	measureSortedLatencies := func() []time.Duration {
		latencies := make([]time.Duration, writeCount)
		for index := range latencies {
			startTime := time.Now()
			_, err := device.WriteAt([]byte{1}, 0)
			requireSuccess(t, err)
			latencies[index] = time.Since(startTime)
		}
		slices.Sort(latencies)
		return latencies
	}
	idleLatency := measureSortedLatencies()[0]

	target := createDirectoryTarget(t)
	running := c.startBackgroundCommand(target.buildArguments("create", "db")...)
	defer running.stopWithSignal(syscall.SIGKILL)
	pattern := filepath.Join(strings.TrimPrefix(target.url, "file://"), "layers/*/*/*/*/*")
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
		if paths, _ := filepath.Glob(pattern); len(paths) > 0 { // The pattern is valid.
			break
		} else if time.Now().After(deadline) {
			t.Fatal("the backup has begun no layer")
		}
	}
	var checkError error
	if latency := measureSortedLatencies()[writeCount/2]; latency > max(2*idleLatency, maxNoise) {
		checkError = fmt.Errorf("the median write takes %s during the backup, and the fastest %s without it",
			latency, idleLatency)
	}
	knownissue.ExpectFailure(t, "A backup can more than double its volume's commit p99", checkError, "during the backup")
}
