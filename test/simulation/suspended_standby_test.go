package simulation

import (
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/wire"
)

// suspendStandby stops every node of the standby's region, so that no other one can take the role.
func (c *scenario) suspendStandby() {
	c.waitUntilMirrorComplete()
	for _, n := range c.nodes {
		if n.region == north {
			c.stopNode(n)
		}
	}
	c.waitUntilTrue("the standby is suspended", func() bool { return c.group.record.FindCountedFollower(wire.Role_ROLE_STANDBY) == nil })
	c.writeBlocks(2)
	c.task.SleepFor(10 * time.Second)
}

func TestCopyOfSuspendedStandbyCountsInTheNextEpoch(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		c.suspendStandby()
		c.requireProtection("degraded")
		c.restartNode(c.owner)
		c.waitUntilEpoch(2)
		c.task.SleepFor(10 * time.Second)
		c.requireProtection("degraded")
		c.requestSnapshot("first")
		c.task.SleepFor(5 * time.Second)
		c.requireSnapshotCounts(1, 1)
	})
}

func TestCopyOfSuspendedStandbyCountsDuringItsDrain(t *testing.T) {
	runScenario(t, 2, time.Hour, func(c *scenario) {
		c.suspendStandby()
		c.drainNode(c.standby)
		c.task.SleepFor(5 * time.Second)
		c.requireProtection("degraded")
	})
}

func TestEvacuationAcceptsGroupWithoutStandby(t *testing.T) {
	runScenario(t, 2, time.Hour, func(c *scenario) {
		c.suspendStandby()
		c.drainNode(c.standby)
		c.requireSuccess(c.moveVolumes(c.task, &epochvolv1.MoveVolumesRequest{EvacuateRegion: regionNames[east]}))
		c.endAllFaults()
		c.requireOwnerRegionAfter(time.Minute, north)
	})
}
