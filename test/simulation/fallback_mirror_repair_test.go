package simulation

import (
	"bytes"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/vfs"
	"github.com/epochvol/epochvol/internal/wire"
)

func (c *scenario) requireInheritedVictim(expected []byte) {
	request := &epochvolv1.ListLostWritesRequest{Name: "first", NewEpoch: 3, IncludeData: true}
	response, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).ListLostWrites, request)
	c.requireSuccess(err)
	if writes := response.LostWrites; len(writes) != 2 || !bytes.Equal(writes[0].Data, expected) {
		c.reportFailure("the report lists %d writes, expected 2 with the data of the first", len(writes))
	}
}

// loseInheritedVictim is loseInheritedWrites with the writes of writeVictim.
func (c *scenario) loseInheritedVictim() (promoted *node, data []byte) {
	promoted = c.waitForMirrorCopy()
	c.blockRemoteLog()
	data = c.writeVictim()
	c.task.SleepFor(100 * time.Millisecond)
	c.failOwnerThenRegion()
	return promoted, data
}

func TestFirstOwnerRepairsPromotedMirrorsLostWrite(t *testing.T) {
	for name, nodesPerRegion := range map[string]int{"without a new mirror": 2, "with an empty new mirror": 3} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, nodesPerRegion, 10*time.Second, func(c *scenario) {
				promoted, data := c.loseInheritedVictim()
				c.restartWithCorruptData(promoted, data)
				c.repairCluster()
				c.waitUntilTrue("the list has a second copy", func() bool { return c.group.record.FindReport(3).ArchiveBackup != nil })
				c.requireInheritedVictim(data)
			})
		})
	}
}

func TestAbsentFirstOwnerKeepsLostWrites(t *testing.T) {
	for name, wipesHolders := range map[string]bool{"intact holders": false, "wiped holders": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 3, 10*time.Second, func(c *scenario) {
				c.cluster.Timeouts.RebuildDelay = 90 * time.Second
				promoted, data := c.loseInheritedVictim()
				c.restartWithCorruptData(promoted, data)
				c.endAllFaults()
				c.owner.killProcess()
				c.beginOutage(c.owner, untilEnd)
				c.task.SleepFor(c.cluster.Timeouts.RebuildDelay)
				c.waitUntilTrue("the mirrors are released", func() bool { return !c.group.record.FindReport(3).RetainsMirrorArchive })
				c.findNode(c.group.record.FindReport(3).ArchiveBackup.Node).hasFlippedBit = true // The copy has its source's damage.
				c.task.SleepFor(30 * time.Second)
				if wipesHolders {
					c.blockArchiveCopies()
					for _, holder := range c.group.record.FindReport(3).ListArchiveHolders() {
						c.restoreBackup(c.findNode(holder.Node), vfs.NewMemory())
						c.task.SleepFor(time.Minute)
					}
				}
				c.repairCluster()
				c.waitUntilTrue("no holder is absent", func() bool { return len(c.group.record.FindReport(3).AbsentHolders) == 0 })
				c.requireInheritedVictim(data)
				c.waitUntilTrue("the first owner keeps its list only as a holder", func() bool {
					return (len(c.owner.instance.getReplica(c.group).Archives) > 0) == wipesHolders
				})
			})
		})
	}
}

func (c *scenario) copyCorruptVictimWithoutFirstOwner() (*node, []byte) {
	c.cluster.Timeouts.RebuildDelay = time.Hour
	promoted, data := c.loseInheritedVictim()
	c.restartWithCorruptData(promoted, data)
	c.endAllFaults()
	c.owner.killProcess()
	c.beginOutage(c.owner, untilEnd)
	c.waitUntilTrue("the list has a second copy", func() bool { return c.group.record.FindReport(3).ArchiveBackup != nil })
	for _, n := range c.nodes {
		n.hasFlippedBit = n.hasFlippedBit || n != c.owner // Each copy has its source's damage.
	}
	return promoted, data
}

func TestSecondCopyDoesNotWaitForUnreachableFirstOwner(t *testing.T) {
	runScenario(t, 3, 10*time.Second, func(c *scenario) {
		promoted, data := c.copyCorruptVictimWithoutFirstOwner()
		c.restoreBackup(promoted, vfs.NewMemory())
		c.task.SleepFor(30 * time.Second)
		c.repairCluster()
		c.waitUntilTrue("no holder is absent", func() bool { return len(c.group.record.FindReport(3).AbsentHolders) == 0 })
		c.requireInheritedVictim(data)
	})
}

func TestAbsentFirstOwnerIsKeptUntilBothHoldersAreRepaired(t *testing.T) {
	runScenario(t, 3, 10*time.Second, func(c *scenario) {
		promoted, data := c.copyCorruptVictimWithoutFirstOwner()
		backup := c.findNode(c.group.record.FindReport(3).ArchiveBackup.Node)
		c.endAllFaults()
		backup.killProcess()
		c.beginOutage(backup, untilEnd)
		c.task.SleepFor(20 * time.Second)
		c.repairCluster()
		c.waitUntilTrue("no holder is absent", func() bool { return len(c.group.record.FindReport(3).AbsentHolders) == 0 })
		c.restoreBackup(promoted, vfs.NewMemory())
		c.repairCluster()
		c.requireInheritedVictim(data)
	})
}

func TestDrainingFirstOwnerRepairsHoldersThatReturnInTurn(t *testing.T) {
	runScenario(t, 3, 10*time.Second, func(c *scenario) {
		promoted, data := c.copyCorruptVictimWithoutFirstOwner()
		for _, holder := range []*node{c.findNode(c.group.record.FindReport(3).ArchiveBackup.Node), promoted} {
			c.drainNode(c.owner)
			c.endAllFaults()
			holder.killProcess()
			c.beginOutage(holder, untilEnd)
			c.task.SleepFor(20 * time.Second)
		}
		c.requireInheritedVictim(data)
	})
}

func TestDrainOfFirstOwnerEndsWhileHoldersRegionIsFailed(t *testing.T) {
	runScenario(t, 3, 10*time.Second, func(c *scenario) {
		_, data := c.copyCorruptVictimWithoutFirstOwner()
		backup := c.findNode(c.group.record.FindReport(3).ArchiveBackup.Node)
		c.waitUntilRegionState(east, wire.RegionState_REGION_STATE_ACTIVE)
		c.drainNode(c.owner)
		c.endAllFaults()
		c.cutRegionPower(backup.region, untilEnd)
		c.waitUntilRegionState(backup.region, wire.RegionState_REGION_STATE_FAILED)
		c.cluster.Timeouts.RebuildDelay = 30 * time.Second
		c.task.SleepFor(2 * c.cluster.Timeouts.RebuildDelay)
		c.requireInheritedVictim(data)
		if status := c.fetchNodeStatus(c.owner); status.LostWriteListCount > 0 {
			c.reportFailure("the first owner's status is {%v}, expected no list of lost writes", status)
		}
		for _, holder := range c.group.record.FindReport(3).ListArchiveHolders() {
			if holder.Node == backup.name {
				c.reportFailure("node %s still counts as a holder, expected a new copy outside its region", backup.name)
			}
		}
	})
}
