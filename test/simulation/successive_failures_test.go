package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/replication"
	"github.com/epochvol/epochvol/internal/wire"
)

const (
	loadedGroupCount = 18
	writeInterval    = 400 * time.Millisecond
	nodeOutageTime   = 10 * time.Second
	// worstPromotionTime is the promised bound for every volume.
	worstPromotionTime = 6 * time.Second
)

// startLoadedGroups creates groups up to loadedGroupCount, each with a writer that follows its owner.
func (c *scenario) startLoadedGroups() (stopWriters func()) {
	c.callFaultPercent = 0 // A lost call adds its timeout to the promotion time.
	c.backfillRate, c.scrubRate, c.capacityBytes = 256<<20, 0, 64<<20
	for _, n := range c.nodes {
		c.restartNode(n)
	}
	c.waitUntilRepaired()
	for index := 1; index < loadedGroupCount; index++ {
		c.waitUntil(c.task, recoveryTimeout, func() error { return c.createVolume(fmt.Sprint("volume-", index)) })
	}
	c.waitUntilRepaired()
	isStopped := false
	for _, g := range c.groups {
		c.tasks.SpawnTask(func(task *eventloop.Task) {
			for ; !isStopped; task.SleepFor(writeInterval) {
				epoch := g.record.Epoch
				writing := c.openVolume(c.findNode(g.record.Owner.Node), g, g.record.Volumes[0])
				err := c.awaitConnection(task, writing)
				for ; err == nil && !isStopped && writing.isUsable() && g.record.Epoch == epoch; task.SleepFor(writeInterval) {
					err = c.awaitOperation(task, c.submitWrite(writing, c.random.Uint64N(8)))
				}
			}
		})
	}
	c.task.SleepFor(5 * time.Second)
	return func() { isStopped = true }
}

// requireLocalPromotions cuts the power of n for nodeOutageTime. Each of its groups must get
// another owner in the region, with the same generation.
func (c *scenario) requireLocalPromotions(n *node) {
	n.cutPower()
	c.markRegionImpaired(east, nodeOutageTime)
	c.beginOutage(n, nodeOutageTime)
	c.task.SleepFor(worstPromotionTime)
	for _, g := range c.groups {
		if g.record.Owner.Node == n.name || !isOwnedByEast(g) || g.record.Volumes[0].Generation != 1 {
			c.requireSuccess(fmt.Errorf("%s is not promoted within its region %s after the failure of %s: %v",
				g.name, worstPromotionTime, n.name, describeRecord(g.record)))
		}
	}
	c.task.SleepFor(nodeOutageTime - worstPromotionTime)
}

// recordPredicate recognizes a change of a group's record.
type recordPredicate func(previous, next *wire.GroupRecord) bool

// waitForChange returns the owner of the first group whose record changes as isExpected requires.
func (c *scenario) waitForChange(isExpected recordPredicate) (owner *node) {
	previous := map[*groupModel]*wire.GroupRecord{}
	c.waitUntilTrue("a record has the expected change", func() bool {
		return slices.ContainsFunc(c.groups, func(g *groupModel) bool {
			isFound := previous[g] != nil && isExpected(previous[g], g.record)
			previous[g], owner = g.record, c.findNode(g.record.Owner.Node)
			return isFound
		})
	})
	return owner
}

func isLearnerAdded(previous, next *wire.GroupRecord) bool {
	return previous.FindLearner(wire.Role_ROLE_MIRROR) == nil && next.FindLearner(wire.Role_ROLE_MIRROR) != nil
}

func isLearnerSwapped(previous, next *wire.GroupRecord) bool {
	learner := previous.FindLearner(wire.Role_ROLE_MIRROR)
	return learner != nil && learner.Number == next.FindCountedFollower(wire.Role_ROLE_MIRROR).GetNumber()
}

func isOwnerChanged(previous, next *wire.GroupRecord) bool {
	return previous.Owner.Node != next.Owner.Node
}

// The owner fails when the quorum has committed a planned change, and before it has read that record.
func TestOwnerFailureDuringPlannedChange(t *testing.T) {
	t.Parallel()
	for name, isExpected := range map[string]recordPredicate{
		"learner": isLearnerAdded, "swap": isLearnerSwapped, "handover": isOwnerChanged,
	} {
		t.Run(name+" after a return", func(t *testing.T) {
			runScenario(t, 3, time.Minute, func(c *scenario) {
				c.cluster.Timeouts.NodeTimeout = 15 * time.Second
				defer c.startLoadedGroups()()
				c.requireLocalPromotions(c.owner)
				for range 2 {
					c.requireLocalPromotions(c.waitForChange(isExpected))
				}
			})
		})
		t.Run(name+" in a drain", func(t *testing.T) {
			runScenario(t, 3, time.Minute, func(c *scenario) {
				defer c.startLoadedGroups()()
				c.drainNode(c.owner)
				c.requireLocalPromotions(c.waitForChange(isExpected))
			})
		})
	}
}

// The counted mirror holds only the tail, and the copy is on a node that has just returned.
func TestUncountedCopyIsPromotedWithTheMirrorsTail(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"retired", "learner", "learner beside a rebuild"} {
		isLearner := name != "retired"
		t.Run(name, func(t *testing.T) {
			runReuseScenario(t, 3, func(c *reuseScenario) {
				c.callFaultPercent = 0
				powerOn := c.powerOffNode(c.mirror)
				c.changeBlocks()
				c.task.SleepFor(time.Second)
				isBackfill := func(from *endpoint) bool { return from.lane == replication.LaneBulk && c.isOwnerSession(from) }
				c.blockSessions(isBackfill)
				if name == "learner beside a rebuild" {
					c.cluster.Timeouts.RebuildDelay = shortRebuildDelay
					c.waitUntilTrue("the temporary mirror is to hold a copy", c.hasMirrorCopy)
				}
				if isLearner {
					powerOn()
					c.waitForChange(isLearnerAdded)
					c.task.SleepFor(2 * time.Second)
				}
				c.blockSessions(func(from *endpoint) bool {
					isRemoteLog := from.lane == replication.LaneLog && from.remote.node.region != east
					return isBackfill(from) || isRemoteLog && from.node == c.owner
				})
				c.writeBlocks(6)
				c.stopNode(c.owner)
				if !isLearner {
					powerOn()
				}
				c.requireWritableOn(c.mirror, worstPromotionTime)
			})
		})
	}
}

// The swap keeps the learner synchronized, so it must hold each write that no other region has.
func TestOwnerWaitsForMirrorLearner(t *testing.T) {
	runScenario(t, 3, time.Minute, func(c *scenario) {
		mirror := c.waitUntilMirrorComplete()
		c.blockBackfills()
		c.drainNode(mirror)
		findLearner := func() *wire.Follower {
			return c.owner.instance.getReplica(c.group).Record.FindLearner(wire.Role_ROLE_MIRROR)
		}
		c.waitUntilTrue("the owner has a mirror learner", func() bool { return findLearner() != nil })
		c.blockSessions(func(from *endpoint) bool {
			return from.lane != replication.LaneLease && from.node == c.owner && from.remote.node != mirror
		})
		o := c.submitWrite(c.connection, 2)
		if c.task.SleepFor(500 * time.Millisecond); o.isAcknowledged {
			c.reportFailure("a write was acknowledged before the learner or a remote follower held it")
		}
	})
}

// The former owner confirms a write of the next epoch from memory, and restarts with its old record.
func TestRestartedFormerOwnerIsNotSynchronized(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		c.callFaultPercent = 0
		mirror := c.waitUntilMirrorComplete()
		c.tasks.SpawnTask(func(task *eventloop.Task) { _ = c.handOverVolume(task, "first", false) })
		c.waitUntilEpoch(2)
		c.incrementFor(&c.owner.instance.diskStallCount, untilEnd)
		c.requireWritableOn(mirror, time.Second)
		c.blockRemoteLog()
		c.writeBlocks(2)
		c.stopNode(mirror)
		c.owner.cutPower()
		c.beginOutage(c.owner, 0)
		c.requireEpochAfter(10*time.Second, 2)
		c.requireNoSeal()
	})
}

// After each handover, the new owner reports before it has heard from the drained node's copy.
func TestDrainKeepsEveryMirrorCopy(t *testing.T) {
	runScenario(t, 3, time.Minute, func(c *scenario) {
		defer c.startLoadedGroups()()
		c.addDelayFor(&c.owner.instance.sendDelay, 150*time.Millisecond, 4*time.Second)
		c.drainNode(c.owner)
		c.waitUntilTrue("the drained node has no role", func() bool {
			hasRole := false
			for _, g := range c.groups {
				if !g.record.FindCountedFollower(wire.Role_ROLE_MIRROR).GetHoldsCopy() {
					c.reportFailure("%s has no mirror copy: %s", g.name, describeRecord(g.record))
				}
				hasRole = hasRole || slices.Contains(g.record.ListNodes(), c.owner.name)
			}
			return !hasRole
		})
	})
}
