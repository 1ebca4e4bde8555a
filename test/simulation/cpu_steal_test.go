package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochvol/epochvol/test/knownissue"
)

// addSteal gives n the measurements of a machine with heavy CPU steal, until the faults end.
func (c *scenario) addSteal(n *node) {
	c.limitCPU(n.instance.process, 12*time.Millisecond, 20*time.Millisecond, untilEnd)
	c.addDelayFor(&n.instance.diskDelay, 50*time.Millisecond, untilEnd)
	c.addDelayFor(&n.instance.sendDelay, 45*time.Millisecond, untilEnd)
}

// requireSameOwnerFor commits for duration, and requires that the group stays in its epoch.
func (c *scenario) requireSameOwnerFor(duration time.Duration) {
	epoch := c.group.record.Epoch
	if c.measureCommits(duration); c.group.record.Epoch != epoch {
		c.reportFailure("the group moved to epoch %d, expected epoch %d", c.group.record.Epoch, epoch)
	}
}

func TestNodeWithStealKeepsItsGroupsInAnOverloadedRegion(t *testing.T) {
	runScenario(t, 3, 5*time.Second, func(c *scenario) {
		c.waitUntilMirrorComplete()
		for _, n := range c.listNodesOfRegion(east) {
			if n == c.owner {
				c.addSteal(n)
			} else {
				c.limitCPU(n.instance.process, 18*time.Millisecond, 20*time.Millisecond, untilEnd)
			}
		}
		c.requireSameOwnerFor(time.Minute)
	})
}

// The standby's region is busy, so the standby gets no verdict.
func TestStandbyWithStealDelaysNoSynchronousCommit(t *testing.T) {
	runScenarioInMode(t, "sync", 3, 5*time.Second, func(c *scenario) {
		c.preemptionPercent = 0
		for _, n := range c.listNodesOfRegion(north) {
			if n != c.standby {
				c.limitCPU(n.instance.process, 18*time.Millisecond, 20*time.Millisecond, untilEnd)
			}
		}
		usual := c.measureCommits(5 * time.Second)
		c.addSteal(c.standby)
		c.measureCommits(maxSlowNodeTime)
		var err error
		if actual := c.measureCommits(5 * time.Second); actual > usual*3/2 {
			err = fmt.Errorf("a commit took %s, expected about %s", actual, usual)
		}
		knownissue.ExpectFailure(t, "A follower with heavy CPU steal delays its owners' volumes", err, "a commit took")
	})
}

// The first node is idle without its group, so its verdict ends and no longer limits further ones.
func TestStealEmptiesOnlyOneNodeOfARegion(t *testing.T) {
	runScenario(t, 4, 5*time.Second, func(c *scenario) {
		c.cluster.Timeouts.RebuildDelay = 2 * time.Minute // The final check requires the return.
		c.stallOwnersDiskOnce(20 * time.Second)           // The next probation lasts for a minute.
		c.connectToOwner()
		c.addSteal(c.owner)
		if c.measureCommits(maxSlowNodeTime); c.isOwnedBy(c.owner) {
			c.reportFailure("node %s has steal and idle peers, and still owns its group", c.owner.name)
		}
		c.endAllFaults()
		c.measureCommits(25 * time.Second)
		c.requireSuccess(c.owner.instance.engine.CheckReadiness())
		c.addSteal(c.findNode(c.group.record.Owner.Node))
		c.requireSameOwnerFor(30 * time.Second)
		c.endAllFaults()
		c.measureCommits(c.cluster.Timeouts.RebuildDelay)
	})
}
