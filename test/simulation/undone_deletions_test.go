package simulation

import (
	"slices"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/quorum"
	"github.com/epochvol/epochvol/internal/vfs"
	"github.com/epochvol/epochvol/internal/wire"
)

func TestNewStoreRemembersDeletionThatStandbyMissed(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.standby.killProcess()
		c.deleteVolume("first")
		c.task.SleepFor(2 * time.Second)
		c.restoreBackup(c.witness, vfs.NewMemory())
		c.task.SleepFor(5 * time.Second)
		c.beginOutage(c.standby, 0)
		c.rebuildWithoutHomeRegion()
		if c.quorum.values[quorum.GetGroupKey(uint64(c.group.id))].Revision != 0 {
			c.reportFailure("the rebuilt quorum has the deleted %s", c.group.name)
		}
	})
}

// forceRebuildFrom starts the other nodes only after the rebuild.
func (c *scenario) forceRebuildFrom(answering *node) {
	c.task.SleepFor(2 * time.Second)
	others := slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return n == answering })
	for _, n := range others {
		n.killProcess()
	}
	c.loseQuorum()
	c.beginOutage(answering, 0)
	c.task.SleepFor(2 * time.Second)
	requireCommand(c, (*coordinator.Coordinator).RebuildQuorum, &epochvolv1.RebuildQuorumRequest{Force: true})
	for _, n := range others {
		c.beginOutage(n, 0)
	}
}

// Only the standby, which has missed both deletions, answers the rebuild. The owner has freed the data.
func TestRecoveryRepeatsDeletionsThatForcedRebuildUndid(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.selectNewGroup("orders", "data", "log")
		c.writeBlocks(0)
		requireCommand(c, (*coordinator.Coordinator).CreateSnapshot, &epochvolv1.CreateSnapshotRequest{Target: "orders", Name: "monday"})
		c.waitUntilRepaired()
		c.writeBlocks(0)
		c.task.SleepFor(time.Second)
		c.standby.killProcess()
		c.deleteVolume("log")
		requireCommand(c, (*coordinator.Coordinator).DeleteSnapshot, &epochvolv1.DeleteSnapshotRequest{Target: "orders", Name: "monday"})
		c.forceRebuildFrom(c.standby)
		countEntries := func(record *wire.GroupRecord) int { return len(record.Volumes) + len(record.Snapshots) }
		if countEntries(c.group.record) != 3 {
			c.reportFailure("the rebuilt record is {%v}, expected two volumes and a snapshot", c.group.record)
		}
		c.waitUntilTrue("only volume data remains", func() bool { return countEntries(c.group.record) == 1 })
	})
}

// The witness holds no data, so the empty replicas of the owner and the standby look like those of an unwritten volume.
func TestRestoredGroupWithoutDataIsDeletedAgain(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.selectNewGroup("orders", "data") // It has no write, whose loss the model would not permit.
		c.witness.killProcess()
		c.deleteVolume("data")
		c.forceRebuildFrom(c.witness)
		isListed := func() bool { return c.quorum.values[quorum.GetGroupKey(uint64(c.group.id))].Revision != 0 }
		if !isListed() {
			c.reportFailure("the forced rebuild has not restored %s", c.group.name)
		}
		c.waitUntilTrue("the group is deleted again", func() bool { return !isListed() })
	})
}
