package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/quorum"
	"github.com/epochvol/epochvol/internal/wire"
)

func (c *scenario) requireReplicasKept() {
	for _, n := range []*node{c.owner, c.standby} {
		actual, expected := n.instance.getReplica(c.group).Ranges[0].End, len(c.group.getCurrentEpoch().log)
		if int(actual) != expected {
			c.requireSuccess(fmt.Errorf("the replica on node %s ends at sequence %d, expected %d", n.name, actual, expected))
		}
	}
}

// A corrupt page of the leader's database hides the record. The final checks read the volume's data.
func TestGroupWithoutRecordIsKeptAndNotServed(t *testing.T) {
	t.Parallel()
	for name, isRebuilt := range map[string]bool{"another leader has the record": false, "the quorum is rebuilt": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 2, time.Minute, func(c *scenario) {
				key := quorum.GetGroupKey(uint64(c.group.id))
				hidden := c.quorum.values[key]
				delete(c.quorum.values, key)
				c.electLeader(0)
				c.waitUntilTrue("the owner disconnects its client", c.connection.isEnded)
				c.restartNode(c.standby)
				c.task.SleepFor(10 * time.Second)
				c.requireReplicasKept()
				c.waitUntilWarning("node " + c.standby.name + " keeps and does not serve groups")
				if isRebuilt {
					c.loseQuorum()
					c.rebuildQuorum(c.task)
				} else {
					c.quorum.values[key] = hidden
					c.electLeader(0)
				}
				c.waitUntilRepaired()
				c.requireLostWriteCount(1, 0)
			})
		})
	}
}

// Only the stored list of nodes shows the omission, since the other nodes have no group and have restarted.
func TestRebuildWithoutTheNodesOfGroupLosesNothing(t *testing.T) {
	runScenario(t, 3, time.Minute, func(c *scenario) {
		var omitted []*node
		for _, name := range c.group.record.ListNodes() {
			omitted = append(omitted, c.findNode(name))
		}
		c.bootstrapQuorumWithout(omitted...)
		for _, n := range c.nodes {
			c.restartNode(n)
		}
		c.task.SleepFor(2 * time.Second)
		err := retryCommand(c, (*coordinator.Coordinator).RebuildQuorum, &epochvolv1.RebuildQuorumRequest{})
		if connect.CodeOf(err) != connect.CodeFailedPrecondition || !strings.Contains(err.Error(), c.owner.name) {
			c.requireSuccess(fmt.Errorf("the rebuild returned %w, expected a refusal that names %s", err, c.owner.name))
		}

		requireCommand(c, (*coordinator.Coordinator).RebuildQuorum, &epochvolv1.RebuildQuorumRequest{Force: true})
		for _, n := range omitted {
			c.addRemovedNode(c.task, n)
		}
		c.waitUntilWarning("including volume first")
		c.task.SleepFor(5 * time.Second)
		c.requireReplicasKept()
		c.loseQuorum()
		c.rebuildQuorum(c.task)
	})
}

// The owner and the standby learn of the deletion from their first assignment, and the witness misses it.
func TestGroupDeletedDuringRestartStaysDeleted(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.witness.cutPower()
		c.beginOutage(c.witness, untilEnd)
		c.network.isCallLost = func(_ *node, request *wire.NodeRequest) bool {
			return slices.Contains(request.GetSynchronize().GetAssignment().GetRemovedGroupIds(), uint64(c.group.id))
		}
		c.deleteVolume("first")
		c.restartNode(c.owner)
		c.restartNode(c.standby)
		c.network.isCallLost = nil
		c.task.SleepFor(10 * time.Second)
		c.loseQuorum()
		c.endAllFaults()
		c.task.SleepFor(5 * time.Second)
		c.rebuildQuorum(c.task)
		if c.quorum.values[quorum.GetGroupKey(uint64(c.group.id))].Revision != 0 {
			c.reportFailure("the rebuilt quorum has the deleted %s", c.group.name)
		}
	})
}

// The final checks require that the standby has removed its replica.
func TestRebuiltQuorumDeliversTombstoneToAbsentNode(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.standby.cutPower()
		c.beginOutage(c.standby, untilEnd)
		c.deleteVolume("first")
		c.task.SleepFor(2 * time.Second)
		c.loseQuorum()
		c.rebuildQuorum(c.task)
	})
}
