package simulation

import (
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/replication"
	"github.com/epochvol/epochvol/internal/wire"
	"github.com/epochvol/epochvol/test/knownissue"
)

// In these scenarios a rebuild misses a change that only the absent region stores.

func isInRegion(from *endpoint, region int) bool {
	return from.node.region == region || from.remote.node.region == region
}

// forgetLastEpoch makes previous the model's record again. The returned epoch remains known, and precedes the others.
func (c *scenario) forgetLastEpoch(previous *wire.GroupRecord) *epochModel {
	g, forgotten := c.group, c.group.getCurrentEpoch()
	g.epochs = append([]*epochModel{forgotten}, g.epochs[:len(g.epochs)-1]...)
	g.record, forgotten.previous.next, forgotten.previous.report = previous, nil, nil
	return forgotten
}

// failOverUnseen commits a failover from east that only the standby's region receives, and loses the quorum.
// That region is then absent. It returns the new epoch, and the record's spare, which stores nothing of the group.
func (c *scenario) failOverUnseen() (forgotten *epochModel, spare *node) {
	c.callFaultPercent = 0
	c.waitUntilMirrorComplete()
	previous, region := c.group.record, c.standby.region
	c.network.isCallLost = func(to *node, request *wire.NodeRequest) bool {
		isLater := func(record *wire.GroupRecord) bool { return record.Epoch > previous.Epoch }
		return to.region == east || to.region != region && slices.ContainsFunc(request.GetSynchronize().GetAssignment().GetGroups(), isLater)
	}
	c.blockSessions(func(from *endpoint) bool { return isInRegion(from, east) || from.lane == replication.LaneLog })
	c.waitUntilTrue("the standby has an epoch with a spare", func() bool {
		return c.standby.instance.getReplica(c.group).Record.FindCountedFollower(wire.Role_ROLE_SPARE) != nil
	})
	spare = c.findFollower(wire.Role_ROLE_SPARE)
	c.loseQuorum()
	c.markRegionImpaired(region, untilEnd)
	c.network.isCallLost = func(to *node, _ *wire.NodeRequest) bool { return to.region == region }
	c.blockSessions(func(from *endpoint) bool { return isInRegion(from, region) })
	return c.forgetLastEpoch(previous), spare
}

// requireNoForkConfirmation lets the owner of forgotten reach only spare for 10 s.
func (c *scenario) requireNoForkConfirmation(forgotten *epochModel, spare *node) {
	c.blockSessions(func(from *endpoint) bool {
		return isInRegion(from, c.standby.region) && from.node != spare && from.remote.node != spare
	})
	c.task.SleepFor(10 * time.Second)
	if forgotten.isForkConfirmed || len(forgotten.followers) > 0 {
		c.reportFailure("node %s has confirmed %s, which the rebuilt quorum lacks", spare.name, forgotten)
	}
}

func TestForgottenEpochGetsNoFollowerAfterRebuild(t *testing.T) {
	runScenario(t, 2, 5*time.Second, func(c *scenario) {
		forgotten, spare := c.failOverUnseen()
		c.rebuildQuorum(c.task)
		c.waitUntilTrue("the owner has the next epoch", func() bool { return c.owner.instance.getReplica(c.group).Record.Epoch > forgotten.number })
		c.loseQuorum() // A running quorum would give the group to the spare.
		c.requireNoForkConfirmation(forgotten, spare)
		c.endAllFaults()
		c.rebuildQuorum(c.task)
	})
}

// The spare gets no assignment of the rebuilt quorum, but a late one of the lost quorum.
func TestForgottenEpochGetsNoFollowerThatRebuildHasRead(t *testing.T) {
	runScenario(t, 2, 5*time.Second, func(c *scenario) {
		forgotten, spare := c.failOverUnseen()
		var request *wire.NodeRequest
		c.network.isCallLost = func(to *node, sent *wire.NodeRequest) bool {
			if to == spare && sent.GetSynchronize() != nil {
				request = proto.CloneOf(sent)
			}
			return to.region == c.standby.region || to == spare && sent.GetDump() == nil
		}
		c.rebuildQuorum(c.task)
		c.waitUntilEpoch(forgotten.number + 1)
		i, record := spare.instance, c.standby.instance.getReplica(c.group).Record
		identity := i.getIdentity()
		request.GetSynchronize().Assignment = &wire.Assignment{
			QuorumId: identity.QuorumId, BaseRevision: identity.QuorumRevision, Revision: record.Revision, Groups: []*wire.GroupRecord{record},
		}
		i.PostCallback(func() { i.engine.HandleRequest(request, func(*wire.NodeResponse) {}) })
		c.requireNoForkConfirmation(forgotten, spare)
		if replica := i.getReplica(c.group); replica.Record.GetEpoch() == forgotten.number {
			c.reportFailure("node %s has adopted %s after the rebuild read it", spare.name, forgotten)
		}
	})
}

// requireNoReadReply submits a read to the first owner.
func (c *scenario) requireNoReadReply() {
	read := c.submitRequest(c.connection, nbd.Request{Command: nbd.CommandRead, Length: sectorBytes})
	c.task.SleepFor(15 * time.Second)
	if read.isAcknowledged {
		c.reportFailure("the old owner has answered a read in the new epoch")
	}
}

// failOverBesideForgottenWitness gives the owner a new witness that only it knows, so the failover after the rebuild does not seal that node.
func (c *scenario) failOverBesideForgottenWitness(isAssigned bool) {
	c.callFaultPercent = 0
	c.waitUntilMirrorComplete()
	previous := c.group.record
	c.network.isCallLost = func(to *node, request *wire.NodeRequest) bool {
		return to.region != east && len(request.GetSynchronize().GetAssignment().GetGroups()) > 0
	}
	c.blockSessions(func(from *endpoint) bool { return from.lane == replication.LaneLog })
	c.stopNode(c.witness)
	var forgotten *node
	c.waitUntilTrue("the owner has another witness", func() bool {
		forgotten = c.findNode(c.owner.instance.getReplica(c.group).Record.FindCountedFollower(wire.Role_ROLE_WITNESS).GetMember().GetNode())
		return forgotten != nil && forgotten != c.witness
	})
	c.loseQuorum()
	c.group.record = previous
	c.endAllFaults()
	c.network.isCallLost = func(to *node, request *wire.NodeRequest) bool {
		return to.region == east || to == forgotten && !isAssigned && request.GetDump() == nil
	}
	c.blockSessions(func(from *endpoint) bool {
		return isInRegion(from, east) && (from.lane != replication.LaneLease || from.node != forgotten && from.remote.node != forgotten)
	})
	c.rebuildQuorum(c.task)
	if isAssigned {
		c.restartNode(forgotten)
	}
	c.waitUntil(c.task, recoveryTimeout, func() error { return c.promoteGroup(c.task, c.group, false) })
	c.waitUntilEpoch(previous.Epoch + 1)
}

func TestAbsentOwnerTakesNoLeaseFromForgottenFollower(t *testing.T) {
	t.Parallel()
	for name, isAssigned := range map[string]bool{"assigned": true, "only read": false} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 2, 5*time.Second, func(c *scenario) {
				c.failOverBesideForgottenWitness(isAssigned)
				c.requireNoReadReply()
			})
		})
	}
}

// The owner gets each grant without the fields of the rebuilt quorum, which 77829a80 ignores.
func TestAbsentOwnerOfEarlierReleaseTakesNoLeaseFromForgottenFollower(t *testing.T) {
	t.Parallel()
	err := runScenarioSeed(0, "async", 2, 5*time.Second, func(c *scenario) {
		c.network.editGrant = func(_ *node, grant *wire.LeaseGrant) { grant.QuorumId, grant.QuorumGeneration = 0, 0 }
		c.failOverBesideForgottenWitness(true)
		c.requireNoReadReply()
	})
	knownissue.ExpectFailure(t, "A rebuild does not fence the nodes of 77829a80", err, `answered read .* was fenced`)
}

// No running node remembers that the standby has answered a seal from memory.
func TestOldOwnerTakesNoLeaseAfterRebuildHasForgottenVolatileSeal(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		connectStandby := c.isolateOwnerBesideStalledStandby()
		c.waitUntilEpoch(c.group.record.Epoch + 1)
		c.requirePath("seal answered from memory")
		c.task.SleepFor(2 * time.Second)
		c.loseQuorum()
		c.standby.cutPower()
		for _, n := range c.nodes {
			if n != c.owner {
				c.restartNode(n)
			}
		}
		c.rebuildQuorum(c.task)
		connectStandby()
		c.requireNoReadReply()
	})
}

// A late copy of the rebuild's second read must not end the rebuilt quorum.
func TestLateRebuildFenceIsIgnored(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		var request *wire.NodeRequest
		c.network.isCallLost = func(to *node, sent *wire.NodeRequest) bool {
			if to == c.owner && sent.GetDump().GetFence() != nil {
				request = proto.CloneOf(sent)
			}
			return false
		}
		c.loseQuorum()
		c.rebuildQuorum(c.task)
		c.waitUntilEpoch(2)
		i := c.owner.instance
		i.PostCallback(func() { i.engine.HandleRequest(request, func(*wire.NodeResponse) {}) })
		c.task.SleepFor(time.Second)
		c.requireSuccess(c.createVolume("second"))
		c.waitUntilRepaired()
	})
}

// Only the witness answers the rebuild, and only it gives the owner a lease.
func TestRefusedRebuildStopsNoOwner(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.loseQuorum()
		c.network.isCallLost = func(to *node, _ *wire.NodeRequest) bool { return to != c.witness }
		c.blockSessions(func(from *endpoint) bool { return isInRegion(from, c.standby.region) })
		c.task.SleepFor(10 * time.Second)
		_, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).RebuildQuorum, &epochvolv1.RebuildQuorumRequest{RequestId: 2})
		c.requireCode(err, connect.CodeFailedPrecondition)
		c.task.SleepFor(5 * time.Second)
		c.writeBlocks(2)
		c.endAllFaults()
		c.rebuildQuorum(c.task)
	})
}

// An owner that gets no generation names no quorum in its streams, like one of 77829a80. They precede the followers' records.
func TestStreamWithoutQuorumStartsAfterFollowersAssignment(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.loseQuorum()
		c.rebuildQuorum(c.task)
		c.waitUntilEpoch(2)
		c.waitUntilRepaired()
		assignmentTime := c.now + time.Second
		c.network.isCallLost = func(to *node, request *wire.NodeRequest) bool {
			assignment := request.GetSynchronize().GetAssignment()
			if assignment != nil && to == c.owner {
				assignment.QuorumGeneration = 0
			}
			return assignment != nil && to != c.owner && c.now < assignmentTime
		}
		c.requireSuccess(c.createVolume("second"))
		c.waitUntilTrue("a follower confirms the fork", func() bool { return c.groups[1].getCurrentEpoch().isForkConfirmed })
		if delay := c.now - assignmentTime; delay < 0 || delay > 4*time.Second {
			c.reportFailure("the fork is confirmed %s after the followers' assignments resume, expected 0 to 4s", delay)
		}
	})
}

// The standby belongs to the first rebuilt quorum, so it refuses the epoch of the second. It still grants leases.
func TestWitnessConfirmsForkThatStandbyRefusesAfterSecondRebuild(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		c.callFaultPercent = 0
		c.loseQuorum()
		c.rebuildQuorum(c.task)
		c.waitUntilEpoch(2)
		c.waitUntilRepaired()
		c.task.SleepFor(5 * time.Second)
		previousEpoch := c.group.record.Epoch
		c.loseQuorum()
		c.network.isCallLost = func(to *node, _ *wire.NodeRequest) bool { return to == c.standby }
		c.rebuildQuorum(c.task)
		c.waitUntilEpoch(previousEpoch + 1)
		c.task.SleepFor(3 * time.Second)
		if epoch := c.standby.instance.getReplica(c.group).Record.Epoch; epoch != previousEpoch {
			c.reportFailure("the standby has epoch %d, expected %d", epoch, previousEpoch)
		}
		if epoch := c.group.getCurrentEpoch(); !epoch.isForkConfirmed {
			c.reportFailure("no follower has confirmed the fork of %s within 3s", epoch)
		}
		c.connectToOwner()
		c.writeBlocks(2)
		c.endAllFaults()
		c.waitUntilRepaired()
	})
}
