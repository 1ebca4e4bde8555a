package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/replication"
	"github.com/epochvol/epochvol/internal/wire"
)

// hasLeftRegion reports whether another region has stored the write o, or a recovery has given it up.
func (s *simulation) hasLeftRegion(o *operation) bool {
	first, home := o.connection.epoch, o.connection.instance.node.region
	for e := first; e != nil; e = e.next {
		isCut := e != first && e.getFork() < o.sequence
		if isCut || o.sequence <= max(e.getRemoteEnd(), e.storedTailEnd) {
			return true
		}
	}
	return slices.ContainsFunc(s.nodes, func(n *node) bool {
		if n.region == home || n.instance == nil {
			return false
		}
		replica := n.instance.getReplica(first.group)
		return replica.Record.GetEpoch() >= first.number && getReplicaEnd(replica.ReplicaState) >= o.sequence
	})
}

// observeTailReply requires that each tail of reply, which may be nil, is durable.
func (i *instance) observeTailReply(reply *wire.TailList) {
	s := i.simulation
	for _, tail := range reply.GetTails() {
		e := s.findEpoch(s.findGroup(tail.GroupId), tail.Epoch)
		s.countPath("offered tail stored")
		s.writeTrace("%s has stored the tail of %s through sequence %d", i.name, e, tail.End)
		e.storedTailEnd = max(e.storedTailEnd, tail.End)
		i.checkDurability(e, tail.End, "reported as stored")
	}
}

func (s *simulation) isLostTailOffer(data []byte) bool {
	isLost := s.network.areTailOffersLost && s.network.isSessionBlocked != nil
	return isLost && s.decodeHeader(data).GetTailOffer() != nil
}

func isSealCall(request *wire.NodeRequest) bool {
	return request.GetSeal() != nil && !request.GetSeal().IsPreview
}

var ownerChanges = map[string]func(*scenario, *eventloop.Task) error{
	"promotion": func(c *scenario, task *eventloop.Task) error { return c.promoteGroup(task, c.group, false) },
	"handover":  func(c *scenario, task *eventloop.Task) error { return c.handOverVolume(task, "first", false) },
	"takeover":  func(c *scenario, task *eventloop.Task) error { return c.handOverVolume(task, "first", true) },
	"switchover": func(c *scenario, task *eventloop.Task) error {
		return c.moveVolumes(task, &epochvolv1.MoveVolumesRequest{Names: []string{"first"}})
	},
}

// recoveryStalls select the controller's calls that are lost from the first seal on.
var recoveryStalls = map[string]func(to *node, request *wire.NodeRequest) bool{
	"no call is lost": func(*node, *wire.NodeRequest) bool { return false },
	"only seals arrive": func(_ *node, request *wire.NodeRequest) bool {
		return !isSealCall(request)
	},
	"only the home region is sealed": func(to *node, request *wire.NodeRequest) bool {
		return !isSealCall(request) || to.region != east
	},
	"only the other regions are sealed": func(to *node, request *wire.NodeRequest) bool {
		return !isSealCall(request) || to.region == east
	},
	"the home region gets no record": func(to *node, request *wire.NodeRequest) bool {
		return request.GetSynchronize().GetAssignment() != nil && to.region == east
	},
}

// writeUnconfirmed returns an acknowledged write that the owner's streams keep in its region.
// No session at all passes between the home region and unreachable, which may be nil.
func (c *scenario) writeUnconfirmed(unreachable *node) *operation {
	c.blockSessions(func(from *endpoint) bool {
		isLeaving := from.node.region == east && from.remote.node.region != east
		return isLeaving && (from.lane == replication.LaneLog && from.node == c.owner || from.remote.node == unreachable)
	})
	write := c.submitWrite(c.connection, 2)
	c.requireSuccess(c.awaitOperation(c.task, write))
	return write
}

func (c *scenario) requireWriteSurvives(write *operation) {
	c.requireSuccess(c.checkWriteSurvives(write))
}

// checkWriteSurvives loses the home region lossWindow after the acknowledgement of write.
func (c *scenario) checkWriteSurvives(write *operation) error {
	c.task.SleepFor(write.acknowledgeTime + lossWindow - c.now)
	c.cutRegionPower(east, untilEnd)
	c.network.isCallLost = nil
	c.waitUntilTrue("the failover", func() bool { return !isOwnedByEast(c.group) })
	if fork := c.group.record.GetFork(); fork < write.sequence {
		return fmt.Errorf("the fork is %d, expected at least sequence %d", fork, write.sequence)
	}
	return nil
}

func TestSealsKeepNoWriteFromAReachableRegion(t *testing.T) {
	t.Parallel()
	for changeName, changeOwner := range ownerChanges {
		for stallName, isCallLost := range recoveryStalls {
			t.Run(changeName+", "+stallName, func(t *testing.T) {
				runScenario(t, 2, 10*time.Second, func(c *scenario) {
					c.waitUntilMirrorComplete()
					isSealing := false
					c.network.isCallLost = func(to *node, request *wire.NodeRequest) bool {
						isSealing = isSealing || isSealCall(request)
						return isSealing && isCallLost(to, request)
					}
					write := c.writeUnconfirmed(c.standby)
					c.tasks.SpawnTask(func(task *eventloop.Task) { _ = changeOwner(c, task) })
					c.waitUntilTrue("the first seal", func() bool { return isSealing })
					c.requireWriteSurvives(write)
				})
			})
		}
	}
}

func TestSealedMirrorSuppliesTheTailOfAPausedOwner(t *testing.T) {
	runScenario(t, 2, 10*time.Second, func(c *scenario) {
		c.waitUntilMirrorComplete()
		c.network.isCallLost = func(_ *node, request *wire.NodeRequest) bool { return request.GetFetch() != nil }
		write := c.writeUnconfirmed(nil)
		c.pauseProcess(c.owner.instance.process, untilEnd)
		c.tasks.SpawnTask(func(task *eventloop.Task) { _ = ownerChanges["takeover"](c, task) })
		c.requireWriteSurvives(write)
		c.task.SleepFor(lossWindow)
		if count := c.standby.instance.getIdentity().LagBreachCount; count != 0 {
			c.reportFailure("the new owner counts %d breaches, expected 0", count)
		}
	})
}

func TestTailThatArrivesLateCountsAsABreach(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.network.isCallLost = func(_ *node, request *wire.NodeRequest) bool { return isSealCall(request) }
		c.blockRemoteLog()
		c.writeBlocks(2)
		c.restartNode(c.owner)
		c.task.SleepFor(2 * lossWindow)
		c.blockSessions(nil)
		c.waitUntilTrue("a follower has stored the tail", func() bool { return c.group.epochs[0].storedTailEnd > 0 })
		c.network.isCallLost = nil
		c.waitUntilBreachIsListed()
	})
}

// The mirror may hold a write that the owner's disk lacks, which an unsealed follower would confirm.
func TestUnsealedFollowerRefusesTheTailOfAMirror(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		mirror := c.waitUntilMirrorComplete()
		c.network.isCallLost = func(to *node, request *wire.NodeRequest) bool {
			return isSealCall(request) && to != mirror
		}
		write := c.writeUnconfirmed(nil)
		c.pauseProcess(c.owner.instance.process, untilEnd)
		c.tasks.SpawnTask(func(task *eventloop.Task) { _ = ownerChanges["takeover"](c, task) })
		c.waitUntilTrue("the mirror is sealed", func() bool { return len(c.group.epochs[0].sealedStores) > 0 })
		if c.task.SleepFor(2 * time.Second); c.hasLeftRegion(write) {
			c.reportFailure("an unsealed follower has stored sequence %d from the mirror", write.sequence)
		}
	})
}

func TestRestartedOwnerSuppliesItsTailWithoutARecovery(t *testing.T) {
	runScenario(t, 1, 10*time.Second, func(c *scenario) {
		c.network.isCallLost = func(_ *node, request *wire.NodeRequest) bool { return isSealCall(request) }
		write := c.writeUnconfirmed(c.standby)
		c.restartNode(c.owner)
		c.requireWriteSurvives(write)
	})
}

func (c *scenario) restartOwnerWithoutController() (unconfirmedWrite *operation) {
	c.dropControllerCalls()
	unconfirmedWrite = c.writeUnconfirmed(c.standby)
	c.restartNode(c.owner)
	return unconfirmedWrite
}

func TestMirrorSuppliesTheTailOfAnOwnerThatRestartsWithoutAController(t *testing.T) {
	runScenario(t, 2, 10*time.Second, func(c *scenario) {
		c.waitUntilMirrorComplete()
		c.requireWriteSurvives(c.restartOwnerWithoutController())
	})
}

func TestOwnerWithoutMirrorSuppliesItsTailWithoutAController(t *testing.T) {
	runScenario(t, 1, 10*time.Second, func(c *scenario) {
		c.requireWriteSurvives(c.restartOwnerWithoutController())
	})
}

// The unregistered store may be a copy, while the original still serves the epoch.
func TestUnsealedFollowerOnlyBuffersTheTailOfAnUnregisteredOwner(t *testing.T) {
	runScenario(t, 1, 10*time.Second, func(c *scenario) {
		write := c.restartOwnerWithoutController()
		if c.task.SleepFor(3 * time.Second); c.hasLeftRegion(write) {
			c.reportFailure("a follower has stored sequence %d before a controller's seal", write.sequence)
		}
		c.requireWriteSurvives(write)
	})
}
