package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/replication"
	"github.com/epochvol/epochvol/internal/wire"
)

// promisedHungDiskTime is the documented pause of a takeover that must detect a hung disk.
const promisedHungDiskTime = 8 * time.Second

// checkTakeoverTime cuts the owner's power, and stalls the disk of the follower with role at the first seal.
// It expects the next epoch within worstPromotionTime.
func (c *scenario) checkTakeoverTime(role wire.Role, stallTime time.Duration) error {
	c.callFaultPercent = 0
	c.waitUntilMirrorComplete()
	stalled, isStalled := c.findFollower(role), false
	c.network.isCallLost = func(_ *node, request *wire.NodeRequest) bool {
		if isSealCall(request) && !isStalled {
			isStalled = true
			c.incrementFor(&stalled.instance.diskStallCount, stallTime)
		}
		return false
	}
	c.writeBlocks(2)
	c.owner.cutPower()
	c.beginOutage(c.owner, untilEnd)
	startTime := c.now
	c.waitUntilEpoch(c.group.record.Epoch + 1)
	if elapsed := c.now - startTime; elapsed > worstPromotionTime {
		return fmt.Errorf("the takeover took %s, expected at most %s", elapsed, worstPromotionTime)
	}
	return nil
}

func TestTakeoverIsTimelyAfterAShortStallOfAFollower(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		c.requireSuccess(c.checkTakeoverTime(wire.Role_ROLE_MIRROR, 100*time.Millisecond))
	})
}

func TestTakeoverDoesNotWaitForAStalledFollower(t *testing.T) {
	t.Parallel()
	for _, role := range []wire.Role{wire.Role_ROLE_STANDBY, wire.Role_ROLE_WITNESS} {
		t.Run(role.String(), func(t *testing.T) {
			runScenario(t, 2, time.Minute, func(c *scenario) {
				c.requireSuccess(c.checkTakeoverTime(role, 15*time.Second))
				c.requireSuccess(c.checkWritableWithin(2 * time.Second))
			})
		})
	}
}

func TestTakeoverDoesNotWaitForAStalledMirror(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		c.requireSuccess(c.checkTakeoverTime(wire.Role_ROLE_MIRROR, 15*time.Second))
		c.requireSuccess(c.checkWritableWithin(2 * time.Second))
		c.requireSameGeneration()
	})
}

// The mirror's disk stalls at each phase of the takeover. The last write is only in the mirror's memory and on the owner's disk.
func TestTakeoverIsTimelyWheneverTheMirrorStalls(t *testing.T) {
	t.Parallel()
	for delay := time.Duration(0); delay <= 3*time.Second; delay += 500 * time.Millisecond {
		t.Run(delay.String(), func(t *testing.T) {
			runScenario(t, 3, defaultRegionTimeout, func(c *scenario) {
				c.callFaultPercent = 0
				mirror, epoch := c.waitUntilMirrorComplete(), c.group.record.Epoch
				c.writeOnlyWithinRegion()
				c.stopNode(c.owner)
				c.task.SleepFor(delay)
				c.incrementFor(&mirror.instance.diskStallCount, untilEnd)
				c.requireSuccess(c.checkWritableWithin(promisedHungDiskTime - delay))
				c.requireLostWriteCount(epoch, 0)
				c.requireSameGeneration()
			})
		})
	}
}

// Each stall ends before node_timeout and region_timeout, and no remote copy may take over meanwhile.
func TestStalledMirrorKeepsTheVolumeInItsRegion(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(*scenario){
		"all disks of the region stall": func(c *scenario) { c.incrementFor(&c.owner.instance.diskStallCount, 8*time.Second) },
		"the mirror reports only a backlog": func(c *scenario) {
			c.network.editResponse = func(_ *node, response *wire.NodeResponse) {
				for _, result := range response.Seals {
					result.IsDiskWriteOverdue = false
				}
			}
			c.stopNode(c.owner)
		},
		"the standby is down": func(c *scenario) {
			c.stopNode(c.standby)
			c.task.SleepFor(settlingTime)
			c.stopNode(c.owner)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 2, time.Minute, func(c *scenario) {
				c.callFaultPercent = 0
				mirror := c.waitUntilMirrorComplete()
				injectFault(c)
				c.incrementFor(&mirror.instance.diskStallCount, 8*time.Second)
				c.task.SleepFor(8 * time.Second)
				c.requireSuccess(c.checkWritableWithin(promisedTakeoverTime))
				if region := c.group.record.Owner.Region; region != regionNames[east] {
					c.reportFailure("the volume has moved to %s", region)
				}
			})
		})
	}
}

// writeOnlyWithinRegion acknowledges a write that reaches no remote follower until a recovery fetches it.
func (c *scenario) writeOnlyWithinRegion() {
	c.blockSessions(func(from *endpoint) bool {
		return c.isOwnerSession(from) && from.node.region != from.remote.node.region
	})
	c.network.areTailOffersLost = true
	c.writeBlocks(2)
}

// The last write is only on the owner's disk and in the mirror's memory. A third node keeps the region alive.
func TestStandbyTakesOverWithTheTailOfAStalledMirror(t *testing.T) {
	runScenario(t, 3, defaultRegionTimeout, func(c *scenario) {
		c.callFaultPercent = 0
		mirror, epoch := c.waitUntilMirrorComplete(), c.group.record.Epoch
		c.incrementFor(&mirror.instance.diskStallCount, untilEnd)
		c.writeOnlyWithinRegion()
		c.stopNode(c.owner)
		c.requireSuccess(c.checkWritableWithin(promisedHungDiskTime))
		c.requireLostWriteCount(epoch, 0)
		c.requireSameGeneration()
	})
}

func (c *scenario) requireSameGeneration() {
	if generation := c.group.record.Volumes[0].Generation; generation != 1 {
		c.reportFailure("the volume has generation %d, expected 1", generation)
	}
}

// isolateOwnerBesideStalledStandby cuts the owner off from the controllers and all nodes, until the returned function
// connects it to the standby alone. The standby's disk has stalled before, so it stores no seal.
func (c *scenario) isolateOwnerBesideStalledStandby() (connectStandby func()) {
	c.callFaultPercent = 0
	c.waitUntilMirrorComplete()
	c.incrementFor(&c.standby.instance.diskStallCount, untilEnd)
	c.task.SleepFor(time.Second)
	c.network.isCallLost = func(to *node, _ *wire.NodeRequest) bool { return to == c.owner }
	c.blockSessions(c.isOwnerSession)
	return func() {
		c.blockSessions(func(from *endpoint) bool {
			return c.isOwnerSession(from) && from.node != c.standby && from.remote.node != c.standby
		})
	}
}

// The standby restarts without its seal. Its leases must not let the old owner answer.
func TestOldOwnerTakesNoLeaseFromAFollowerThatLostItsSeal(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		connectStandby := c.isolateOwnerBesideStalledStandby()
		c.waitUntilEpoch(c.group.record.Epoch + 1)
		c.requirePath("seal answered from memory")
		c.standby.cutPower()
		c.beginOutage(c.standby, 0)
		connectStandby()
		read := c.submitRequest(c.connection, nbd.Request{Command: nbd.CommandRead, Length: sectorBytes})
		c.task.SleepFor(15 * time.Second)
		if read.isAcknowledged {
			c.reportFailure("the old owner has answered a read in the new epoch")
		}
	})
}

// The standby restarts between its answer and the commit, and the owner learns of its new process.
// The owner then serves on its lease, so the takeover must not commit.
func TestTakeoverDoesNotCommitAfterAFollowerHasLostItsSeal(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		connectStandby := c.isolateOwnerBesideStalledStandby()
		mirror, epoch := c.findFollower(wire.Role_ROLE_MIRROR), c.group.record.Epoch
		hasRestarted := false
		c.network.isCallLost = func(to *node, request *wire.NodeRequest) bool {
			if to == mirror && request.GetFetch() != nil && !hasRestarted {
				hasRestarted = true
				c.incrementFor(&mirror.instance.diskStallCount, 1900*time.Millisecond)
				c.standby.cutPower()
				c.beginOutage(c.standby, 0)
				connectStandby()
			}
			return to == c.owner && (!hasRestarted || request.GetSynchronize() == nil)
		}
		c.waitUntilTrue("the standby restarts", func() bool { return hasRestarted })
		c.task.SleepFor(3 * time.Second)
		isSealed := slices.Contains(c.findEpoch(c.group, epoch).sealedStores, c.standby.instance.getIdentity().StoreId)
		if c.group.record.Epoch > epoch && !isSealed {
			c.reportFailure("the epoch has ended without a seal of the standby's present process")
		}
	})
}

// The witness alone has confirmed the last write, and cannot supply it while its disk stalls.
func TestFailoverWaitsForTheWritesOfAStalledWitness(t *testing.T) {
	runScenarioInMode(t, "sync", 2, defaultRegionTimeout, func(c *scenario) {
		c.callFaultPercent = 0
		c.blockSessions(func(from *endpoint) bool { return from.node == c.standby || from.remote.node == c.standby })
		c.network.isCallLost = func(to *node, _ *wire.NodeRequest) bool { return to == c.owner } // It reports no floor.
		c.writeBlocks(2)
		c.requireSuccess(c.awaitOperation(c.task, c.submitRequest(c.connection, nbd.Request{Command: nbd.CommandFlush})))
		c.incrementFor(&c.witness.instance.diskStallCount, untilEnd)
		c.cutRegionPower(east, untilEnd)
		c.blockSessions(func(from *endpoint) bool { return from.lane == replication.LaneBulk || c.isOwnerSession(from) })
		c.task.SleepFor(3 * defaultRegionTimeout)
		if c.group.record.Epoch > 1 {
			c.reportFailure("the failover has not waited for the witness")
		}
	})
}

// The former owner stays down, so the volume returns through the mirror's copy. The longer stall outlasts
// node_timeout, so the region's third node has become an interim standby.
func TestVolumeReturnsAfterTheStallOfItsMirror(t *testing.T) {
	t.Parallel()
	for _, stallTime := range []time.Duration{8 * time.Second, 80 * time.Second} {
		t.Run(stallTime.String(), func(t *testing.T) {
			runScenario(t, 3, defaultRegionTimeout, func(c *scenario) {
				c.callFaultPercent = 0
				mirror := c.waitUntilMirrorComplete()
				c.incrementFor(&mirror.instance.diskStallCount, stallTime)
				c.requireSuccess(c.checkOwnerCrash(promisedHungDiskTime))
				c.connectToOwner()
				for deadline := c.now + stallTime; c.now < deadline; c.task.SleepFor(time.Second) {
					c.requireSuccess(c.awaitOperation(c.task, c.submitRequest(c.connection, nbd.Request{Command: nbd.CommandWrite, Length: 32 << 10})))
				}
				c.task.SleepFor(2 * c.timeouts.NodeTimeout)
				if c.group.record.Owner.Region != regionNames[east] {
					c.reportFailure("the volume has not returned: %s", describeRecord(c.group.record))
				}
			})
		})
	}
}
