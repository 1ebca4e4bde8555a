package simulation

import (
	"strings"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/wire"
)

// Scenarios of a node's failure while a region is down.

const maxFollowerStall = time.Second

// failRegionAndSettle returns the two remote followers that the group then has, log receiver first.
func (c *scenario) failRegionAndSettle(region int) (followers []*node) {
	c.waitUntilMirrorComplete()
	if region == east {
		c.failOverAndWrite()
	} else {
		c.cutRegionPower(region, untilEnd)
	}
	c.task.SleepFor(15 * time.Second)
	c.waitUntilMirrorComplete()
	for _, role := range []wire.Role{wire.Role_ROLE_STANDBY, wire.Role_ROLE_WITNESS, wire.Role_ROLE_SPARE} {
		if c.group.record.FindCountedFollower(role) != nil && c.findFollower(role).region != region {
			followers = append(followers, c.findFollower(role))
		}
	}
	if len(followers) != 2 {
		c.reportFailure("expected two reachable remote followers: %s", describeRecord(c.group.record))
		c.task.SleepFor(untilEnd)
	}
	return followers
}

// requireWritesWithoutStall writes for longer than a lease lasts.
func (c *scenario) requireWritesWithoutStall() {
	for endTime := c.now + 8*time.Second; c.now < endTime; c.task.SleepFor(50 * time.Millisecond) {
		startTime := c.now
		c.writeBlocks(3)
		if elapsed := c.now - startTime; elapsed > maxFollowerStall {
			c.reportFailure("a write took %s, expected at most %s", elapsed, maxFollowerStall)
		}
	}
}

func runWithEachRegionDown(t *testing.T, script func(c *scenario, region int, followers []*node)) {
	t.Parallel()
	for region, name := range regionNames {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 2, 3*time.Second, func(c *scenario) { script(c, region, c.failRegionAndSettle(region)) })
		})
	}
}

func TestFollowerAndThenOwnerFailWhileRegionIsDown(t *testing.T) {
	t.Parallel()
	for index, name := range []string{"receiving follower", "idle follower"} {
		t.Run(name, func(t *testing.T) {
			runWithEachRegionDown(t, func(c *scenario, _ int, followers []*node) {
				c.stopNode(followers[index])
				c.requireWritesWithoutStall()
				mirror := c.findFollower(wire.Role_ROLE_MIRROR)
				c.stopNode(c.findNode(c.group.record.Owner.Node))
				c.requireWritableOn(mirror, maxPromotionTime)
			})
		})
	}
}

func TestOwnerChangesFollowerWithoutController(t *testing.T) {
	runWithEachRegionDown(t, func(c *scenario, _ int, followers []*node) {
		c.network.isCallLost = func(*node, *wire.NodeRequest) bool { return true }
		c.stopNode(followers[0])
		c.requireWritesWithoutStall()
	})
}

func TestReturnedRegionHasFollowerBeforeItIsActive(t *testing.T) {
	runWithEachRegionDown(t, func(c *scenario, region int, _ []*node) {
		c.endAllFaults()
		c.waitUntilRegionState(region, wire.RegionState_REGION_STATE_ACTIVE)
		if c.findFollower(wire.Role_ROLE_STANDBY).region != region && c.findFollower(wire.Role_ROLE_WITNESS).region != region {
			c.reportFailure("expected a follower in %s: %s", regionNames[region], describeRecord(c.group.record))
		}
	})
}

// The owner serves on the spare's lease alone, so no recovery may omit that seal.
func TestRecoveryWaitsForSealOfSpare(t *testing.T) {
	runScenario(t, 2, 30*time.Second, func(c *scenario) {
		c.cutRegionPower(north, untilEnd)
		c.waitUntilTrue("the group has a spare", func() bool {
			return c.group.record.FindCountedFollower(wire.Role_ROLE_SPARE) != nil
		})
		c.task.SleepFor(5 * time.Second)
		spare := c.findFollower(wire.Role_ROLE_SPARE)
		c.network.isCallLost = func(to *node, _ *wire.NodeRequest) bool { return to == c.owner || to == spare }
		c.blockSessions(func(from *endpoint) bool {
			return c.isOwnerSession(from) && (from.node == c.witness || from.remote.node == c.witness)
		})
		c.requireWritesWithoutStall()
		if err := c.promoteGroup(c.task, c.group, false); err == nil || c.group.record.Epoch != 1 {
			c.reportFailure("the promotion returned %v at epoch %d, expected a refusal", err, c.group.record.Epoch)
		}
	})
}

func TestBlockedReasonWarnsThatNoFullCopyIsReachable(t *testing.T) {
	runScenario(t, 3, 3*time.Second, func(c *scenario) {
		c.failRegionAndSettle(north)
		c.writeBlocks(3)
		c.stopNode(c.findFollower(wire.Role_ROLE_MIRROR))
		c.stopNode(c.owner)
		c.task.SleepFor(c.timeouts.NodeTimeout + 10*time.Second)
		if reason := c.getListedVolume().BlockedReason; !strings.Contains(reason, "would serve an empty volume") {
			c.reportFailure("the blocked reason is %q, expected a warning of an empty volume", reason)
		}
	})
}

func TestSpareReplacesFullWitness(t *testing.T) {
	runScenario(t, 2, 3*time.Second, func(c *scenario) {
		c.faults.allowsFullDisk = true
		witness := c.failRegionAndSettle(north)[0]
		c.writeBlocks(2)
		c.fillNodeExactly(witness, 97)
		c.task.SleepFor(lossWindow)
		c.requireWritesWithoutStall()
		witness.instance.store.DeleteReplica(fillerGroup)
	})
}
