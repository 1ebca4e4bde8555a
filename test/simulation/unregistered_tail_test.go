package simulation

import (
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/wire"
)

func (c *scenario) dropControllerCalls() {
	c.network.isCallLost = func(*node, *wire.NodeRequest) bool { return true }
}

// A restored store holds a prefix of its epoch's log, so its tail is valid.
func TestRestoredOwnerSuppliesItsPrefixWithoutAController(t *testing.T) {
	runScenario(t, 1, 10*time.Second, func(c *scenario) {
		c.dropControllerCalls()
		write := c.writeUnconfirmed(nil)
		backup := c.owner.disk.Clone()
		c.writeBlocks(3)
		c.task.SleepFor(leaseRoundTime) // No rule recognizes a restore before another node has heard a later state.
		c.restoreBackup(c.owner, backup)
		c.requireWriteSurvives(write)
		if fork := c.group.record.GetFork(); fork != write.sequence {
			c.reportFailure("the fork is %d, expected the backup's end %d", fork, write.sequence)
		}
	})
}

// The followers buffer a tail that the restored store offers. The later write is lost nevertheless.
func TestOfferOfARestoredOwnerDoesNotHideTheRestore(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.dropControllerCalls()
		generation := c.group.record.Volumes[0].Generation
		c.writeUnconfirmed(nil)
		backup := c.owner.disk.Clone()
		c.writeBlocks(3)
		c.task.SleepFor(time.Second) // Lease requests carry the store's position to the followers.
		c.restoreBackup(c.owner, backup)
		c.task.SleepFor(3 * time.Second)
		c.blockSessions(nil)
		c.network.isCallLost = nil
		c.waitUntilEpoch(2)
		if c.group.record.Volumes[0].Generation == generation {
			c.reportFailure("the generation is still %d after the loss of an acknowledged write", generation)
		}
	})
}

// The old owner's store still names it as the owner, and the new epoch reuses its sequences.
func TestFollowersIgnoreTheTailOfAFencedUnregisteredOwner(t *testing.T) {
	runScenario(t, 1, 10*time.Second, func(c *scenario) {
		c.writeUnconfirmed(nil)
		c.writeBlocks(3, 4, 5)
		lostEnd := getReplicaEnd(c.owner.instance.getReplica(c.group).ReplicaState)
		const outageDuration = 30 * time.Second
		returnTime := c.now + outageDuration
		c.cutRegionPower(east, outageDuration)
		c.waitUntilEpoch(2)
		c.task.SleepFor(returnTime - time.Second - c.now)
		c.dropControllerCalls()
		c.waitUntilTrue("the old owner has started", func() bool { return c.owner.instance != nil })
		c.task.SleepFor(3 * time.Second)
		if !c.owner.instance.engine.HasUnregisteredTails() {
			c.reportFailure("the old owner offers no tail")
		}
		c.restartNode(c.standby) // The next recovery seals the witness, which would store a buffered tail.
		c.network.isCallLost = func(to *node, _ *wire.NodeRequest) bool { return to == c.owner }
		c.waitUntilEpoch(3)
		if fork := c.group.record.GetFork(); fork != lostEnd-4 {
			c.reportFailure("the fork is %d, expected %d", fork, lostEnd-4)
		}
	})
}

func TestRestartedMirrorSuppliesTheTailOfAnAbsentOwner(t *testing.T) {
	t.Parallel()
	for name, isCallLost := range map[string]func(*node, *wire.NodeRequest) bool{
		"unregistered": func(*node, *wire.NodeRequest) bool { return true },
		"registered":   func(_ *node, request *wire.NodeRequest) bool { return isSealCall(request) },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 2, 10*time.Second, func(c *scenario) {
				mirror := c.waitUntilMirrorComplete()
				c.network.isCallLost = isCallLost
				write := c.writeUnconfirmed(nil)
				c.task.SleepFor(200 * time.Millisecond) // The mirror commits the write.
				c.owner.killProcess()
				c.beginOutage(c.owner, untilEnd)
				c.restartNode(mirror)
				if name == "registered" {
					isLogBlocked := c.network.isSessionBlocked
					c.blockSessions(func(from *endpoint) bool { return isLogBlocked(from) || from.node == mirror })
					c.waitUntilTrue("the mirror's registration", func() bool {
						return mirror.instance != nil && mirror.instance.engine.IsReady()
					})
					c.blockSessions(isLogBlocked)
					c.task.SleepFor(2 * time.Second)
				}
				c.requireWriteSurvives(write)
			})
		})
	}
}
