package simulation

import (
	"fmt"
	"testing"
	"time"

	"connectrpc.com/connect"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// In these scenarios only the home region receives a change, and is then lost with the quorum.

func (c *scenario) loseRemoteCalls() {
	c.network.isCallLost = func(to *node, _ *wire.NodeRequest) bool { return to.region != east }
}

func (c *scenario) rebuildWithoutHomeRegion() {
	c.cutRegionPower(east, untilEnd)
	c.loseQuorum()
	c.network.isCallLost = nil
	c.rebuildQuorum(c.task)
}

func (c *scenario) addMember(name string) {
	requireCommand(c, (*coordinator.Coordinator).CreateVolumes, &epochvolv1.CreateVolumesRequest{
		Names: []string{name}, Group: c.group.record.Name, SizeBytes: 8 * store.BlockSizeBytes, Region: regionNames[east], Mode: "sync",
	})
}

// The final checks read the volume and the snapshot, and compare the returned owner's copy.
func TestDeletionWaitsForSecondRegion(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.selectNewGroup("orders", "log", "data")
		c.writeBlocks(0)
		requireCommand(c, (*coordinator.Coordinator).CreateSnapshot, &epochvolv1.CreateSnapshotRequest{Target: "orders", Name: "monday"})
		c.waitUntilRepaired()
		c.writeBlocks(0)
		c.task.SleepFor(time.Second)
		c.loseRemoteCalls()
		_, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).DeleteVolumes, &epochvolv1.DeleteVolumesRequest{Names: []string{"log"}})
		c.requireCode(err, connect.CodeUnavailable)
		request := &epochvolv1.DeleteSnapshotRequest{Target: "orders", Name: "monday"}
		_, err = callAdmin(c.simulation, c.task, (*coordinator.Coordinator).DeleteSnapshot, request)
		c.requireCode(err, connect.CodeUnavailable)
		c.rebuildWithoutHomeRegion()
		c.waitUntilEpoch(2)
	})
}

func TestRebuildKeepsMemberWithSynchronousFlush(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.selectNewGroup("orders", "data")
		c.loseRemoteCalls()
		c.addMember("added")
		c.task.SleepFor(time.Second) // The owner applies the record.
		c.connection = c.openVolume(c.owner, c.group, c.group.record.FindVolume("added"))
		c.requireSuccess(c.awaitConnection(c.task, c.connection))
		c.writeBlocks(0)
		c.requireSuccess(c.awaitOperation(c.task, c.submitRequest(c.connection, nbd.Request{Command: nbd.CommandFlush})))
		c.rebuildWithoutHomeRegion()
		if c.group.record.FindVolume("added") == nil {
			c.reportFailure("the rebuilt record lacks the volume: %v", c.group.record)
		}
	})
}

// The replicas can hold the pin or the blocks of a forgotten ID.
func TestRebuiltQuorumReusesNoSnapshotOrVolumeID(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.selectNewGroup("orders", "data")
		c.loseRemoteCalls()
		requireCommand(c, (*coordinator.Coordinator).CreateSnapshot, &epochvolv1.CreateSnapshotRequest{Target: "orders", Name: "monday"})
		c.task.SleepFor(time.Second)
		c.blockRemoteLog()
		c.addMember("forgotten")
		forgotten := c.group.record
		c.rebuildWithoutHomeRegion()
		if rebuilt := c.group.record; rebuilt.LastSnapshotId < forgotten.LastSnapshotId || rebuilt.LastVolumeId < forgotten.LastVolumeId {
			c.requireSuccess(fmt.Errorf("the rebuilt record {%v} has lower last IDs than {%v}", rebuilt, forgotten))
		}
	})
}

// Only the standby, which has missed the deletion, answers the first rebuild.
func TestSecondRebuildKeepsGroupThatForcedRebuildRestored(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.standby.killProcess()
		c.deleteVolume("first")
		c.task.SleepFor(2 * time.Second)
		c.network.isCallLost = func(to *node, _ *wire.NodeRequest) bool { return to != c.standby }
		c.loseQuorum()
		c.beginOutage(c.standby, 0)
		requireCommand(c, (*coordinator.Coordinator).RebuildQuorum, &epochvolv1.RebuildQuorumRequest{Force: true})
		// The model has no new epoch of a deleted group.
		c.network.isCallLost = func(_ *node, request *wire.NodeRequest) bool { return request.GetSeal() != nil }
		c.task.SleepFor(10 * time.Second)
		c.loseQuorum()
		c.rebuildQuorum(c.task)
		c.deleteVolume("first") // It fails if the volume does not exist.
	})
}

func TestDeletionFinishesOnceLostFollowersAreReplaced(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		for _, n := range []*node{c.standby, c.witness} {
			n.cutPower()
			c.beginOutage(n, untilEnd)
		}
		c.deleteVolume("first")
	})
}
