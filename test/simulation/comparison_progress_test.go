package simulation

import (
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/wire"
)

// A comparison that started again at each deletion would never end beside a rotation of snapshots.
func TestDeletionOfSnapshotDoesNotRestartComparison(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.connectToNewSnapshot()
		verificationCount := 0
		c.network.isCallLost = func(_ *node, request *wire.NodeRequest) bool {
			if request.GetVerify() != nil {
				if verificationCount++; verificationCount == 1 {
					c.blockBackfills() // The digests use the same lane.
				}
			}
			return false
		}
		c.isolateRegion(north, 8*time.Second)
		c.waitUntilTrue("the comparison has begun", func() bool { return verificationCount > 0 })
		c.task.SleepFor(500 * time.Millisecond)
		c.deleteSnapshot("nightly")
		c.blockSessions(nil)
		c.waitUntilRegionState(north, wire.RegionState_REGION_STATE_ACTIVE)
		if c.network.isCallLost = nil; verificationCount != 1 {
			c.reportFailure("the region needed %d comparisons, expected 1", verificationCount)
		}
	})
}

func TestReturnedMirrorIsComparedWithoutTheStandby(t *testing.T) {
	checkDrainToReturnedMirror(t, func(c *scenario) { c.stopNode(c.findFollower(wire.Role_ROLE_STANDBY)) })
}

func TestReturnedMirrorIsComparedWhileTheStandbysRegionIsFailed(t *testing.T) {
	checkDrainToReturnedMirror(t, func(c *scenario) { c.cutRegionPower(north, untilEnd) })
}

func checkDrainToReturnedMirror(t *testing.T, stopStandby func(*scenario)) {
	runScenario(t, 2, 3*time.Second, func(c *scenario) {
		mirror := c.waitUntilMirrorComplete()
		c.cutRegionPower(east, 15*time.Second)
		c.waitUntilEpoch(2)
		c.waitUntilRepaired()
		c.network.isCallLost = func(_ *node, request *wire.NodeRequest) bool { return request.GetVerify() != nil }
		c.pauseProcess(mirror.instance.process, 6*time.Second) // The move would wait for an available mirror's comparison.
		c.task.SleepFor(time.Second)
		c.switchOverToRegion(east)
		c.waitUntilMirrorComplete()
		stopStandby(c)
		c.task.SleepFor(10 * time.Second)
		c.electLeader(0)
		c.network.isCallLost = nil
		c.drainNode(c.owner)
		if c.task.SleepFor(30 * time.Second); !c.isOwnedBy(mirror) {
			c.reportFailure("expected the owner %s: %s", mirror.name, describeRecord(c.group.record))
		}
	})
}
