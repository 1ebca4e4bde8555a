package simulation

import (
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/vfs"
)

// loseInheritedWrites loses sequences 3 and 4 in epoch 3, and returns the mirror that inherited them in epoch 2.
func (c *scenario) loseInheritedWrites() *node {
	mirror := c.waitForMirrorCopy()
	c.blockRemoteLog()
	c.writeBlocks(2, 3)
	c.failOwnerThenRegion()
	return mirror
}

func (c *scenario) failOwnerThenRegion() {
	c.owner.killProcess()
	c.beginOutage(c.owner, untilEnd)
	c.waitUntilEpoch(2)
	c.task.SleepFor(time.Second)
	c.cutRegionPower(east, untilEnd)
	c.waitUntilEpoch(3)
}

func TestFirstOwnerListsWritesThatPromotedMirrorLost(t *testing.T) {
	for name, nodesPerRegion := range map[string]int{"without a new mirror": 2, "with an empty new mirror": 3} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, nodesPerRegion, 10*time.Second, func(c *scenario) {
				c.restoreBackup(c.loseInheritedWrites(), vfs.NewMemory())
				c.repairCluster()
				c.waitUntilTrue("the first owner's list has a second copy", func() bool {
					return c.group.record.FindReport(3).ArchiveBackup != nil
				})
				response, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).ListLostWrites,
					&epochvolv1.ListLostWritesRequest{Name: "first", NewEpoch: 3, IncludeData: true})
				c.requireSuccess(err)
				if writes := response.LostWrites; len(writes) != 2 || writes[0].Sequence != 3 || len(writes[1].Data) == 0 {
					c.reportFailure("the report lists %v, expected sequences 3 and 4 with their data", writes)
				}
			})
		})
	}
}

func TestFirstOwnerFreesWritesThatPromotedMirrorLists(t *testing.T) {
	runScenario(t, 3, 10*time.Second, func(c *scenario) {
		c.loseInheritedWrites()
		c.repairCluster()
		c.waitUntilTrue("the report is complete", func() bool { return c.group.record.FindReport(3).IsComplete })
		c.waitUntilTrue("the first owner has freed its lost writes", func() bool {
			return len(c.owner.instance.getReplica(c.group).Archives) == 0
		})
	})
}
