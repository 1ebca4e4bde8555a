package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/wire"
)

// The node's last status counts the group as an owner's data, which no eviction could free.
func TestFullOwnerKeepsItsCopyAfterTakeover(t *testing.T) {
	runScenario(t, 3, time.Minute, func(c *scenario) {
		c.callFaultPercent = 0
		c.applyToVolumes(c.group, nbd.CommandWrite, c.useLargeGroup(20))
		mirror, owner := c.waitUntilMirrorComplete(), c.findNode(c.group.record.Owner.Node)
		c.task.SleepFor(lossWindow)
		c.fillNodeExactly(owner, capacity.EvictionLimit)
		c.task.SleepFor(1500 * time.Millisecond)
		c.stopNode(owner)
		c.waitUntilTrue("the mirror is the owner", func() bool { return c.group.record.Owner.Node == mirror.name })
		c.task.SleepFor(lossWindow)
		if !c.group.record.FindFollower(owner.name).GetHoldsCopy() {
			c.reportFailure("the former owner %s has lost its copy: followers=%v", owner.name, c.group.record.Followers)
		}
	})
}

// The standby's region has a node without room for the mirror's copy, and a drained one that is empty.
func TestFreeNodeGetsMirrorCopyDuringRegionOutage(t *testing.T) {
	runScenario(t, 3, defaultRegionTimeout, func(c *scenario) {
		c.backfillRate, c.capacityBytes = 256<<20, smallCapacityBytes
		for _, n := range c.nodes {
			c.restartNode(n)
		}
		c.waitUntilRepaired()
		volumes := c.useLargeGroup(30)
		c.applyToVolumes(c.group, nbd.CommandWrite, volumes)
		standby := c.findFollower(wire.Role_ROLE_STANDBY)
		others := slices.DeleteFunc(c.listNodesOfRegion(north), func(n *node) bool { return n == standby })
		full, free := others[0], others[1]
		c.fillNodeUntil(full, 62)
		c.drainNode(free)
		c.waitUntilRepaired()
		cancelDrain := func() {
			requireCommand(c, (*coordinator.Coordinator).DrainNode, &epochvolv1.DrainNodeRequest{Name: free.name, IsCancelled: true})
		}
		c.failOverFromOwnerRegion()
		c.task.SleepFor(15 * time.Second)
		cancelDrain()
		c.requireSuccess(c.pollCheck(2*c.timeouts.NodeTimeout, func() error {
			if volume := c.getListedVolume(); !volume.GetIsMirrorComplete() {
				return fmt.Errorf("the mirror %s has no full copy, and %s is %d%% full", volume.GetMirrorNode(), free.name, free.getFillPercent())
			}
			return nil
		}))
	})
}
