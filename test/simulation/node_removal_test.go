package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/config"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/vfs"
)

func (c *scenario) drainAndRemoveNode(n *node) {
	c.drainNode(n)
	c.waitUntil(c.task, recoveryTimeout, func() error {
		_, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).RemoveNode, &epochvolv1.RemoveNodeRequest{Name: n.name})
		return err
	})
	c.task.SleepFor(2 * time.Second) // The other nodes apply the removal.
}

// bootstrapQuorumWithout loses the quorum, and bootstraps one from a configuration that lacks omitted.
func (c *scenario) bootstrapQuorumWithout(omitted ...*node) {
	complete := c.cluster.Nodes
	c.cluster.Nodes = slices.DeleteFunc(slices.Clone(complete), func(settings config.Node) bool {
		return slices.Contains(omitted, c.findNode(settings.Name))
	})
	c.loseQuorum()
	c.waitUntilTrue("the quorum is initialized", func() bool { return len(c.quorum.values) > 0 })
	c.cluster.Nodes = complete
}

func TestRunningNodeServesAfterRemovalAndAddition(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		c.drainAndRemoveNode(c.witness)
		c.addRemovedNode(c.task, c.witness)
		c.waitUntilTrue("the node is up", func() bool { return c.fetchNodeStatus(c.witness).GetState() == "up" })
	})
}

// fetchNodeStatus returns nil if the call fails.
func (c *scenario) fetchNodeStatus(n *node) *epochvolv1.Node {
	status, _ := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).GetStatus, &epochvolv1.GetStatusRequest{})
	for _, described := range status.GetNodes() {
		if described.Name == n.name {
			return described
		}
	}
	return nil
}

// The rebuilt quorum has forgotten the removed node's incarnation, and the other nodes have not.
func TestNodeWithReusedNameServesAfterRebuild(t *testing.T) {
	runScenario(t, 2, 3*time.Second, func(c *scenario) {
		reused, other := c.findNode("north-1"), c.findNode("north-2")
		c.restartNode(reused)
		c.waitUntilRepaired()
		c.drainAndRemoveNode(reused)
		c.restoreBackup(reused, vfs.NewMemory())
		c.bootstrapQuorumWithout(reused)
		c.rebuildQuorum(c.task)
		c.addRemovedNode(c.task, reused)
		c.drainNode(other)
		c.waitUntilRepaired()
		c.cutRegionPower(east, untilEnd)
		c.waitUntilTrue("the node is the owner", func() bool { return c.group.record.Owner.Node == reused.name })
		c.waitUntil(c.task, recoveryTimeout, func() error { return c.checkWritable(c.task, c.group) })
	})
}

func TestRemovalOfOldOwnerBeforeItemizationIsRefused(t *testing.T) {
	runScenario(t, 2, 3*time.Second, func(c *scenario) {
		c.loseTwoWrites()
		c.endAllFaults()
		c.owner.cutPower()
		c.beginOutage(c.owner, untilEnd)
		c.drainNode(c.owner)
		c.task.SleepFor(3 * c.timeouts.NodeTimeout) // The timeout starts again when the region becomes active.
		err := c.removeOldOwner(false)
		if connect.CodeOf(err) != connect.CodeFailedPrecondition || !strings.Contains(err.Error(), "--abandon-lost-writes") {
			c.reportFailure("the removal returned %v, expected a refusal that names its flag", err)
		}
		c.repairCluster()
		c.requireListedSequences(3, 4)
	})
}

func TestOwnerAddedAfterForcedRebuildHasItsRole(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		for _, n := range []*node{c.owner, c.witness} {
			n.killProcess()
			c.beginOutage(n, untilEnd)
		}
		c.bootstrapQuorumWithout(c.owner)
		requireCommand(c, (*coordinator.Coordinator).RebuildQuorum, &epochvolv1.RebuildQuorumRequest{Force: true})
		c.addRemovedNode(c.task, c.owner)
		if count := c.fetchNodeStatus(c.owner).GetOwnerCount(); count != 1 {
			c.reportFailure("owner_count=%d, expected 1", count)
		}
		c.requireCode(c.removeOldOwner(false), connect.CodeFailedPrecondition)
	})
}

// The simulation fails the run if the old owner answers one of the reads after its fence.
func TestRemovedOwnerStaysFenced(t *testing.T) {
	t.Parallel()
	for name, listNode := range map[string]func(*scenario){
		"added again": func(c *scenario) { c.addRemovedNode(c.task, c.owner) },
		"listed by a rebuild": func(c *scenario) {
			c.loseQuorum()
			c.rebuildQuorum(c.task)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 2, time.Minute, func(c *scenario) {
				c.waitUntilMirrorComplete()
				c.startReads()
				c.blockSessions(c.isOwnerSession)
				c.loseOwnerCalls()
				c.waitUntilEpoch(2)
				c.drainAndRemoveNode(c.owner)
				c.restartNode(c.standby)
				listNode(c)
				c.blockSessions(nil)
				c.task.SleepFor(20 * time.Second)
			})
		})
	}
}

// The configuration still lists a removed node in each of two regions. Every member answers.
func TestRebuildIgnoresRemovedNodesOfConfiguration(t *testing.T) {
	runScenario(t, 2, defaultRegionTimeout, func(c *scenario) {
		removed := []*node{c.findOtherNodeInRegion(c.standby), c.findOtherNodeInRegion(c.witness)}
		for _, n := range removed {
			c.drainAndRemoveNode(n)
			c.stopNode(n)
		}
		c.loseQuorum()
		err := c.pollCheck(30*time.Second, func() error {
			request := &epochvolv1.RebuildQuorumRequest{RequestId: 1}
			_, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).RebuildQuorum, request)
			return err
		})
		c.requireSuccess(err)
	})
}
