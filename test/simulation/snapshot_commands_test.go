package simulation

import (
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/vfs"
)

func (c *scenario) requestSnapshot(target string) {
	requireCommand(c, (*coordinator.Coordinator).CreateSnapshot,
		&epochvolv1.CreateSnapshotRequest{RequestId: c.random.Uint64(), Target: target, Name: "nightly"})
}

func (c *scenario) requireSnapshotCounts(expectedCount, expectedReadyCount int) {
	response, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).ListSnapshots, &epochvolv1.ListSnapshotsRequest{})
	c.requireSuccess(err)
	readyCount := 0
	for _, snapshot := range response.Snapshots {
		if snapshot.IsReady {
			readyCount++
		}
	}
	if len(response.Snapshots) != expectedCount || readyCount != expectedReadyCount {
		c.reportFailure("the snapshots are %v, expected %d of which %d are ready", response.Snapshots, expectedCount, expectedReadyCount)
	}
}

func TestLossyFailoverRemovesPendingSnapshot(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.blockRemoteLog()
		c.writeBlocks(2, 3)
		c.requestSnapshot("first")
		c.failHomeRegion()
		c.requireLostWriteCount(1, 2)
		c.repairCluster()
		c.requireSnapshotCounts(0, 0)
	})
}

func TestSnapshotIsNotReadyWhileStandbyLacksEarlierData(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.blockBackfills()
		c.faults.maxDiskLossCount = 1
		c.loseDisk(c.standby, vfs.NewMemory(), 0)
		c.task.SleepFor(10 * time.Second)
		c.requireProtection("exposed")
		c.requestSnapshot("first")
		c.waitUntilTrue("the marker is confirmed", func() bool { return c.group.record.Snapshots[0].Sequence != 0 })
		c.requireSnapshotCounts(1, 0)
		c.repairCluster()
		c.task.SleepFor(2 * time.Second)
		c.requireSnapshotCounts(1, 1)
	})
}

func TestLaterResizeDoesNotChangePendingSnapshot(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		volume := c.group.record.Volumes[0]
		c.blockRemoteLog()
		c.requestSnapshot("first")
		c.scheduleEvent(3*time.Second, func() { c.blockSessions(nil) })
		c.task.SleepFor(time.Second)
		requireCommand(c, (*coordinator.Coordinator).ResizeVolume,
			&epochvolv1.ResizeVolumeRequest{Name: "first", SizeBytes: 2 * volume.SizeBytes})
		c.waitUntilRepaired()
		if actual := c.group.record.Snapshots[0].SizeBytesByVolume[volume.Id]; actual != volume.SizeBytes {
			c.reportFailure("the snapshot has %d bytes, expected %d", actual, volume.SizeBytes)
		}
	})
}

func TestSnapshotEndsWithItsLastVolume(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.selectNewGroup("pair", "old")
		c.requestSnapshot("pair")
		requireCommand(c, (*coordinator.Coordinator).CreateVolumes, &epochvolv1.CreateVolumesRequest{
			Names: []string{"restored"}, Group: "pair", SizeBytes: 8 * store.BlockSizeBytes, Region: regionNames[east],
		})
		c.deleteVolume("old")
		c.requestSnapshot("pair")
		c.waitUntilRepaired()
		c.requireSnapshotCounts(1, 1)
	})
}

// The new owner has not heard from the standby, and no remote copy exists.
func TestSnapshotIsNotReadyWhileIncompleteStandbyIsDown(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.blockBackfills()
		c.faults.maxDiskLossCount = 1
		c.loseDisk(c.standby, vfs.NewMemory(), 0)
		c.task.SleepFor(10 * time.Second)
		c.stopNode(c.standby)
		c.restartNode(c.owner)
		c.requestSnapshot("first")
		c.task.SleepFor(20 * time.Second)
		c.requireProtection("exposed")
		c.requireSnapshotCounts(1, 0)
	})
}

func TestSnapshotIsReadyWhileTheOldOwnersRegionIsFailed(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.failHomeRegion()
		c.task.SleepFor(5 * time.Second)
		c.requestSnapshot("first")
		c.task.SleepFor(5 * time.Second)
		c.requireSnapshotCounts(1, 1)
	})
}
