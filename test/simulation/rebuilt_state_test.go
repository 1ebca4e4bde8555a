package simulation

import (
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/wire"
)

// Only the mirror knows that the owner's disk is older than its last write, and it returns last.
func TestRebuildDoesNotHideARestoredOwner(t *testing.T) {
	for name, ownerDelay := range map[string]time.Duration{"restart": 0, "failover": 90 * time.Second} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 2, 3*time.Second, func(c *scenario) {
				mirror := c.waitUntilMirrorComplete()
				c.faults.hasHiddenOwnerRestore = true
				c.isolateRegion(east, 2*time.Second)
				c.writeBlocks(1)
				backup := c.owner.disk.Clone()
				c.writeBlocks(2)
				c.task.SleepFor(500 * time.Millisecond)
				c.loseQuorum()
				c.beginOutage(mirror, ownerDelay+20*time.Second)
				c.beginOutage(c.owner, ownerDelay)
				for _, n := range c.nodes {
					n.cutPower()
					c.beginOutage(n, 0)
				}
				c.restoreBackup(c.owner, backup)
				c.rebuildQuorum(c.task)
				c.task.SleepFor(ownerDelay + 30*time.Second)
				reports := c.group.record.Reports
				if len(reports) == 0 || !reports[0].IsLossPossible || reports[0].ItemizationNote == "" {
					c.reportFailure("the reports are %v, expected one that cannot list its lost writes", reports)
				}
			})
		})
	}
}

func TestFailoverDirectlyAfterARebuildBoundsItsLoss(t *testing.T) {
	runScenario(t, 1, 2*time.Second, func(c *scenario) {
		c.loseQuorum()
		c.cutRegionPower(east, untilEnd)
		c.rebuildQuorum(c.task)
		c.waitUntilEpoch(2)
		if report := c.group.record.Reports[0]; report.SurvivedBeforeUnixNanoseconds == 0 {
			c.reportFailure("the report {%v} has no survived_before_unix_nanoseconds", report)
		}
	})
}

func (c *scenario) requireRegionState(region int, expected wire.RegionState) {
	if actual := c.quorum.regions[region].state; actual != expected {
		c.reportFailure("region %s is %s, expected %s", regionNames[region], actual, expected)
	}
}

// No report names the standby's region.
func TestRebuildKeepsTheStateOfARegion(t *testing.T) {
	runScenario(t, 1, 2*time.Second, func(c *scenario) {
		c.cutRegionPower(north, 30*time.Second)
		c.writeBlocks(2, 3)
		c.task.SleepFor(8 * time.Second)
		c.blockBackfills()
		c.rebuildAfterColdStart(c.task)
		c.task.SleepFor(5 * time.Second)
		c.requireRegionState(north, wire.RegionState_REGION_STATE_FAILED)

		c.task.SleepFor(25 * time.Second)
		c.requireRegionState(north, wire.RegionState_REGION_STATE_RESYNCING)
		c.rebuildAfterColdStart(c.task)
		c.task.SleepFor(5 * time.Second)
		c.requireRegionState(north, wire.RegionState_REGION_STATE_RESYNCING)
	})
}

func TestRebuildKeepsADrain(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		c.drainNode(c.witness)
		c.task.SleepFor(5 * time.Second)
		c.rebuildAfterColdStart(c.task)
		for _, n := range c.nodes {
			if actual := c.quorum.nodes[n.name].IsDraining; actual != (n == c.witness) {
				c.reportFailure("node %s has is_draining=%t, expected that only %s drains", n.name, actual, c.witness.name)
			}
		}
	})
}
