package simulation

import (
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/wire"
)

func TestRegionDoesNotFailWhileABrokenAssignmentIsRepeated(t *testing.T) {
	runScenario(t, 1, 10*time.Second, func(c *scenario) {
		c.callFaultPercent, c.network.assignmentTime = 0, 20*time.Second
		assignmentCount := 0
		c.network.isCallLost = func(to *node, request *wire.NodeRequest) bool {
			if to != c.owner || c.getTransferTime(request) == 0 {
				return false
			}
			assignmentCount++
			return assignmentCount == 1
		}
		c.restartNode(c.owner)
		c.waitUntilEpoch(2)
		if owner := c.group.record.Owner.Node; owner != c.owner.name {
			c.reportFailure("the owner is %s, expected %s", owner, c.owner.name)
		}
		c.network.assignmentTime, c.network.isCallLost = 0, nil
	})
}

func TestRegionFailsInTimeIfEveryAssignmentBreaks(t *testing.T) {
	runScenario(t, 1, 10*time.Second, func(c *scenario) {
		c.callFaultPercent, c.network.assignmentTime = 0, 5*time.Second
		c.network.isCallLost = func(to *node, request *wire.NodeRequest) bool { return to == c.owner && c.getTransferTime(request) > 0 }
		c.restartNode(c.owner)
		c.requireOwnerRegionAfter(promisedRecoveryTime*3/4, north)
		c.network.assignmentTime, c.network.isCallLost = 0, nil
	})
}

func TestRegionThatIsLostDuringAnAssignmentFailsWithoutTheWholeMinute(t *testing.T) {
	runScenario(t, 1, 10*time.Second, func(c *scenario) {
		c.callFaultPercent, c.network.assignmentTime = 0, 8*time.Second
		c.restartNode(c.owner)
		c.task.SleepFor(5 * time.Second)
		c.network.assignmentTime = 0
		c.owner.cutPower()
		c.beginOutage(c.owner, untilEnd)
		c.requireOwnerRegionAfter(25*time.Second, north)
	})
}

func TestElectionDuringAnAssignmentFailsNoRegion(t *testing.T) {
	runScenario(t, 1, 10*time.Second, func(c *scenario) {
		c.callFaultPercent, c.network.assignmentTime = 0, 20*time.Second
		c.restartNode(c.owner)
		c.task.SleepFor(15 * time.Second)
		c.electLeader(0)
		if c.waitUntilEpoch(2); !c.isOwnedBy(c.owner) {
			c.reportFailure("the owner is %s, expected %s", c.group.record.Owner.Node, c.owner.name)
		}
		c.network.assignmentTime = 0
	})
}
