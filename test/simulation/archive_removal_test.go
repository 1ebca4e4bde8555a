package simulation

import (
	"strings"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/wire"
)

// drainDeadFirstOwner returns the region without the owner of epoch 1.
func (c *scenario) drainDeadFirstOwner() {
	c.endAllFaults()
	c.owner.killProcess()
	c.beginOutage(c.owner, untilEnd)
	c.drainNode(c.owner)
	c.task.SleepFor(3 * c.timeouts.NodeTimeout)
}

func TestRemovalRefusesMirrorWithOnlyIntactLostWrite(t *testing.T) {
	for name, abandonsLostWrites := range map[string]bool{"returned": false, "abandoned": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 3, 10*time.Second, func(c *scenario) {
				promoted, data := c.loseInheritedVictim()
				c.restartWithCorruptData(promoted, data)
				for _, n := range c.nodes {
					n.hasFlippedBit = n != c.owner // Each copy has its source's damage.
				}
				c.drainDeadFirstOwner()
				if err := c.removeOldOwner(false); err == nil || !strings.Contains(err.Error(), "only intact copy") {
					c.reportFailure("the removal returned %v, expected a refusal for the only intact copy", err)
				}
				if abandonsLostWrites {
					c.requireSuccess(c.removeOldOwner(true))
					c.addRemovedNode(c.task, c.owner)
					return
				}
				c.endAllFaults()
				c.waitUntil(c.task, recoveryTimeout, func() error { return c.removeOldOwner(false) })
				c.requireInheritedVictim(data)
			})
		})
	}
}

func TestRemovalAcceptsDeadMirrorIfLostWritesAreIntact(t *testing.T) {
	runScenario(t, 3, 10*time.Second, func(c *scenario) {
		_, data := c.loseInheritedVictim()
		c.drainDeadFirstOwner()
		c.requireSuccess(c.removeOldOwner(false))
		c.requireInheritedVictim(data)
		c.addRemovedNode(c.task, c.owner)
	})
}

func TestRemovalDoesNotCallTheUnreachableHolderThatItRemoves(t *testing.T) {
	runScenario(t, 3, 10*time.Second, func(c *scenario) {
		c.blockRemoteLog()
		data := c.writeVictim()
		c.failHomeRegion()
		c.repairCluster()
		c.waitUntilTrue("the mirror is released", func() bool { return !c.group.record.FindReport(2).RetainsMirrorArchive })
		c.restartWithCorruptData(c.findNode(c.group.record.FindReport(2).ArchiveBackup.Node), data)
		c.requireRefusalWithoutCalling(c.owner)
	})
}

func TestRemovalDoesNotCallAnotherUnreachableHolder(t *testing.T) {
	runScenario(t, 3, 10*time.Second, func(c *scenario) {
		c.copyCorruptVictimWithoutFirstOwner()
		c.requireRefusalWithoutCalling(c.findNode(c.group.record.FindReport(3).ArchiveBackup.Node))
	})
}

// requireRefusalWithoutCalling stops holder, and requires that the dead first owner is not removed.
func (c *scenario) requireRefusalWithoutCalling(holder *node) {
	c.drainDeadFirstOwner()
	if holder != c.owner {
		holder.killProcess()
		c.beginOutage(holder, untilEnd)
		c.task.SleepFor(5 * time.Second)
	}
	c.network.isCallLost = func(n *node, request *wire.NodeRequest) bool {
		if n == holder && request.GetArchive() != nil {
			c.reportFailure("the removal has called node %s, which would block it if that node were paused", n.name)
		}
		return false
	}
	if err := c.removeOldOwner(false); err == nil || !strings.Contains(err.Error(), "only intact copy") {
		c.reportFailure("the removal returned %v, expected a refusal for the only intact copy", err)
	}
	c.network.isCallLost = nil
}
