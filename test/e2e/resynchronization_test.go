package e2e_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochvol/epochvol/internal/config"
	"github.com/epochvol/epochvol/internal/history"
)

// writeRandomData writes incompressible requests of requestBytes at the given indexes of volume db,
// and waits until they are confirmed.
func (c *testCluster) writeRandomData(requestBytes int, indexes []int) {
	c.t.Helper()
	const name = "db"
	connection := c.dialExport(c.waitForVolume(name, "is_serving", (*volume).GetIsServing).GetUri())
	var workers errgroup.Group
	workers.SetLimit(16)
	for _, index := range indexes {
		workers.Go(func() error {
			var data []byte
			for len(data) < requestBytes {
				data = append(data, buildExtent(rand.Uint64()|1)...)
			}
			return connection.WriteData(c.t.Context(), data[:requestBytes], uint64(index*requestBytes))
		})
	}
	requireSuccess(c.t, workers.Wait())
	c.waitForVolume(name, "every write confirmed", func(v *volume) bool { return v.LagSeconds != nil && v.GetConfirmedSequence() == v.GetLastSequence() })
}

func TestResynchronizationTransfersOnlyWhatChanged(t *testing.T) {
	const sizeFactor, maxTransferFactor = 20, 1.2
	c := startCluster(t, "--capacity", "2GiB")
	changedBytes := selectSize(10, 10, 50) * mebibyte
	// East is only the witness of this load, so it receives none of its data.
	load := c.startLoad(setOneRemoteCopy(buildVolumeSets("north", "west", 4, 200))...)
	c.createVolume("db", "200GiB", "east", "--standby", "west")
	c.writeRandomData(mebibyte, rand.Perm(sizeFactor*changedBytes/mebibyte))
	c.runLocal("kill", "east")
	c.waitForVolume("db", "an owner in west", func(v *volume) bool { return v.GetRegion() == "west" })
	// Each block changes twice, so that a replay of the log would exceed the limit.
	changedBlocks := rand.Perm(sizeFactor * changedBytes / blockBytes)[:changedBytes/blockBytes]
	for range 2 {
		c.writeRandomData(blockBytes, changedBlocks)
	}
	load.runPastLossWindow()

	c.runLocal("start", "east")
	c.waitUntilActive("east")
	// The nodes' counters start at 0, and include headers, leases and the verification.
	transferFactor := c.sumMetric("east", "epochvol_wan_received_bytes_total") / float64(changedBytes)
	t.Logf("east received %.3f times the %d MiB that changed, of %d MiB", transferFactor, changedBytes/mebibyte, sizeFactor*changedBytes/mebibyte)
	if transferFactor < 1 || transferFactor > maxTransferFactor {
		t.Errorf("east received %.3f times the changed bytes, expected 1 to %g", transferFactor, maxTransferFactor)
	}
	load.stopAndCheck()
	c.verifyVolumes()
}

func TestResynchronizationSurvivesAKillAtEveryStep(t *testing.T) {
	const changedBytes = 96 * mebibyte
	// The backfill must outlast the restarts, which take longer on a small machine.
	backfillRate := selectSize[config.ByteSize](2, 3, 3) * config.MiB
	c := startCluster(t)
	load := c.startLoad(buildVolumeSets("east", "west", 4, selectSize(200.0, 400, 2000))...)
	c.createVolume("db", "200GiB", "east", "--standby", "west")
	load.runPastLossWindow()
	// The partition leaves a tail in east, which it has to save and cut.
	load.injectFault("east", "partition", "east")
	load.waitForFailover("east")
	c.runLocal("kill", "east")
	c.runLocal("heal")
	c.writeRandomData(mebibyte, rand.Perm(changedBytes/mebibyte))
	load.runPastLossWindow()
	c.config.Replication.BackfillRate = backfillRate
	requireSuccess(t, c.config.SaveFile(c.configPath))
	restartProcesses := func(targets ...string) {
		c.runLocal("kill", targets...)
		c.runLocal("start", targets...)
	}

	// These kills fall on the recovery of the store, the registration, the cut and the itemization.
	startTime := time.Now()
	c.runLocal("start", "east")
	for delay := 25 * time.Millisecond; delay < 2*time.Second; delay = delay * 3 / 2 {
		time.Sleep(delay)
		restartProcesses("east")
	}
	// waitForBackfill waits for byteCount more than the standby's process has received so far.
	waitForBackfill := func(byteCount uint64) {
		c.waitUntilNodesAreUp()
		initialBytes := c.waitForVolume("db", "a backfill", func(v *volume) bool { return v.GetBackfill() != nil }).GetBackfilledBytes()
		c.waitForVolume("db", "a backfill with progress and an estimate", func(v *volume) bool {
			return v.GetBackfilledBytes() >= initialBytes+byteCount && v.GetBackfill().GetEstimatedRemainingSeconds() > 0
		})
	}
	waitForBackfill(changedBytes / 8)
	if region := c.getRegion("east"); region.GetState() != "resyncing" || region.GetOwnedVolumeCount() != 0 || region.GetPendingReplicaCount() == 0 {
		t.Errorf("region is {%v}, expected it to be resyncing, with pending replicas and no volume", region)
	}
	c.tryCommand("volume", "create", "new", "--size", "1GiB", "--region", "east").expectError(t, "resyncing")
	c.tryCommand("region", "failback", "east", "--no-wait").expectError(t, "resyncing")
	restartProcesses(c.getVolume("db").GetNode())
	waitForBackfill(changedBytes / 8)
	restartProcesses(c.getStatus().GetActiveController())
	waitForBackfill(changedBytes / 8)
	restartProcesses("east")
	c.waitUntilNodesAreUp()

	// The last kill falls on the verification, or just after it.
	resumedBytes := c.waitForVolume("db", "a finished backfill", func(v *volume) bool { return hasCompleteStandby(v) && v.GetBackfilledBytes() > 0 }).GetBackfilledBytes()
	restartProcesses("east")
	elapsed := time.Since(startTime)
	t.Logf("the backfill of %d MiB took %.1f s at a limit of %s/s, and its last process received %d MiB", changedBytes/mebibyte, elapsed.Seconds(), backfillRate, resumedBytes/mebibyte)
	if resumedBytes > changedBytes*3/4 {
		t.Errorf("the last process received %d of %d bytes, expected it to resume after the three eighths of its predecessors", resumedBytes, changedBytes)
	}
	if rate := changedBytes / elapsed.Seconds(); rate > float64(backfillRate) {
		t.Errorf("the backfill ran at %.0f B/s, expected at most %d", rate, backfillRate)
	}
	c.waitUntilActive("east")
	c.runCommand("region", "failback", "east")
	if result, _ := load.stopAndCheck(append(failoverPromises, history.PromiseResynchronization)...); result.OpenReportCount != 0 {
		t.Errorf("%d reports are not itemized, expected 0", result.OpenReportCount)
	}
	c.verifyVolumes()
}
