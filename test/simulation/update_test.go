package simulation

import (
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/node/exports"
	"github.com/epochvol/epochvol/internal/replication"
	"github.com/epochvol/epochvol/internal/wire"
)

func isLogSession(from *endpoint) bool { return from.lane != replication.LaneLease }

func (c *scenario) updateVolume(request *epochvolv1.UpdateVolumeRequest) {
	request.RequestId, request.Name = c.random.Uint64(), "first"
	requireCommand(c, (*coordinator.Coordinator).UpdateVolume, request)
}

func (c *scenario) writeAndFlush() {
	c.writeBlocks(2)
	flush := c.submitRequest(c.connection, nbd.Request{Command: nbd.CommandFlush})
	c.requireSuccess(c.awaitOperation(c.task, flush))
}

func (c *scenario) requestSynchronousMode(task *eventloop.Task) {
	request := &epochvolv1.UpdateVolumeRequest{Name: "first", Mode: "sync"}
	_, _ = callAdmin(c.simulation, task, (*coordinator.Coordinator).UpdateVolume, request)
}

// startSynchronousMode returns once the owner has the new record.
func (c *scenario) startSynchronousMode() {
	c.tasks.SpawnTask(c.requestSynchronousMode)
	c.waitUntilTrue("the owner has the update", func() bool {
		return c.owner.instance.getReplica(c.group).Record.Volumes[0].IsSynchronous
	})
}

func (c *scenario) requireFlushClaimAfterRegionLoss(expected bool) {
	c.cutRegionPower(east, untilEnd)
	c.waitUntilEpoch(2)
	if isClaimed := len(c.group.record.Reports[0].FlushPreservingVolumeIds) > 0; isClaimed != expected {
		c.reportFailure("the report guarantees flushed writes: %t, expected %t", isClaimed, expected)
	}
}

func TestUpdateMakesOpenConnectionSynchronous(t *testing.T) {
	runScenario(t, 2, 5*time.Second, func(c *scenario) {
		c.updateVolume(&epochvolv1.UpdateVolumeRequest{Mode: "sync"})
		c.writeAndFlush()
		c.requirePath("synchronous reply after an update")
		c.requireFlushClaimAfterRegionLoss(true)
	})
}

func TestUpdateReachesOwnerThatHearsNoController(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.loseOwnerCalls()
		c.updateVolume(&epochvolv1.UpdateVolumeRequest{Mode: "sync"})
		c.writeAndFlush()
		c.connectToOwner()
		c.writeAndFlush()
		c.requirePath("synchronous reply after an update")
	})
}

// The owner receives the flush without a lease, and learns of the update only with the next one.
func TestFlushThatWaitsForLeaseBecomesSynchronous(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.loseOwnerCalls()
		c.blockSessions(c.isOwnerSession)
		c.writeBlocks(2)
		c.updateVolume(&epochvolv1.UpdateVolumeRequest{Mode: "sync"})
		flush := c.submitRequest(c.connection, nbd.Request{Command: nbd.CommandFlush})
		c.blockSessions(isLogSession)
		c.task.SleepFor(5 * time.Second)
		c.blockSessions(nil)
		c.requireSuccess(c.awaitOperation(c.task, flush))
		c.requirePath("synchronous reply after an update")
	})
}

// The lease that brings the mode also revokes the flush's connection. checkSynchronousReply checks the reply.
func TestFlushOfRevokedConnectionBecomesSynchronous(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.updateVolume(&epochvolv1.UpdateVolumeRequest{Tenant: new("acme")})
		volume := c.group.record.Volumes[0]
		c.connection.closeConnection()
		c.connection = c.openExportAs(exports.Client{IsRestricted: true, Tenant: "acme"}, c.owner, c.group, volume, volume.GetExportName(), func(*connection) {})
		c.requireSuccess(c.awaitConnection(c.task, c.connection))
		c.loseOwnerCalls()
		c.blockSessions(c.isOwnerSession)
		c.writeBlocks(2)
		c.updateVolume(&epochvolv1.UpdateVolumeRequest{Mode: "sync", Tenant: new("other")})
		c.submitRequest(c.connection, nbd.Request{Command: nbd.CommandFlush})
		c.blockSessions(isLogSession)
		c.task.SleepFor(5 * time.Second)
		c.waitUntilTrue("the connection is revoked", c.connection.isEnded)
		c.blockSessions(nil)
	})
}

func TestPendingFUAWriteBecomesSynchronous(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.incrementFor(&c.owner.instance.diskStallCount, 700*time.Millisecond)
		write := c.submitRequest(c.connection, nbd.Request{Command: nbd.CommandWrite, Length: 4096, IsFUA: true})
		c.startSynchronousMode()
		c.requireSuccess(c.awaitOperation(c.task, write))
		c.checkSynchronousReply(write, write.sequence)
	})
}

func TestReportDoesNotGuaranteeAsynchronousFlushes(t *testing.T) {
	runScenario(t, 1, 5*time.Second, func(c *scenario) {
		c.blockSessions(func(from *endpoint) bool { return c.isOwnerSession(from) && isLogSession(from) })
		c.writeAndFlush()
		c.updateVolume(&epochvolv1.UpdateVolumeRequest{Mode: "sync"})
		c.requireFlushClaimAfterRegionLoss(false)
		c.requireLostWriteCount(1, 1)
	})
}

// checkFlushClaims checks the report.
func TestReportDoesNotGuaranteeAsynchronousFlushesOfEarlierEpoch(t *testing.T) {
	runScenario(t, 1, 5*time.Second, func(c *scenario) {
		c.blockSessions(func(from *endpoint) bool { return c.isOwnerSession(from) && isLogSession(from) })
		c.writeAndFlush()
		c.updateVolume(&epochvolv1.UpdateVolumeRequest{Mode: "sync"})
		c.restartNode(c.owner)
		c.waitUntilEpoch(2)
		c.cutRegionPower(east, untilEnd)
		c.waitUntilEpoch(3)
		c.requireLostWriteCount(2, 1)
	})
}

func TestChangeOfTenantFencesItsConnections(t *testing.T) {
	t.Parallel()
	for _, role := range []string{"none", "owner", "standby"} {
		t.Run("unreachable "+role, func(t *testing.T) {
			runScenario(t, 1, time.Minute, func(c *scenario) {
				administrator := c.connection
				c.updateVolume(&epochvolv1.UpdateVolumeRequest{Tenant: new("acme")})
				c.connectToOwner()
				readers := []*connection{c.connection, c.connectToNewSnapshot(), c.connectToNewDrill()}
				unreachable := map[string]*node{"owner": c.owner, "standby": c.standby}[role]
				c.network.isCallLost = func(to *node, _ *wire.NodeRequest) bool { return to == unreachable }
				c.updateVolume(&epochvolv1.UpdateVolumeRequest{Tenant: new("globex")})
				for _, reader := range readers {
					c.requireNoAnswer(reader)
				}
				volume := c.group.record.Volumes[0]
				reopened := c.openExportAs(newTenantClient("acme"), c.owner, c.group, volume, "first", func(*connection) {})
				if c.awaitConnection(c.task, reopened) == nil {
					c.reportFailure("the owner accepted a connection of the former tenant")
				}
				c.requireAnswer(administrator)
				c.connectToOwner()
			})
		})
	}
}

func TestHomeRegionChangesOnArrival(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		c.updateVolume(&epochvolv1.UpdateVolumeRequest{HomeRegion: regionNames[west]})
		c.electLeader(0)
		c.waitUntilTrue("the home has changed", func() bool { return c.group.record.HomeRegion == regionNames[west] })
		if record := c.group.record; record.Owner.Region != record.HomeRegion || len(record.Reports) > 0 {
			c.reportFailure("expected a move without a report: %s", describeRecord(record))
		}
	})
}

// A rebuilt quorum cannot know the mode of earlier writes, so their loss ends the guarantee.
func TestReportGuaranteesFlushesOnlyIfWritesBeforeRebuildSurvive(t *testing.T) {
	t.Parallel()
	for name, isShipped := range map[string]bool{"shipped": true, "lost": false} {
		t.Run(name, func(t *testing.T) {
			runScenarioInMode(t, "sync", 1, 3*time.Second, func(c *scenario) {
				c.loseQuorum()
				if !isShipped {
					c.blockSessions(isLogSession)
				}
				c.writeBlocks(2)
				c.task.SleepFor(time.Second)
				c.rebuildQuorum(c.task)
				c.waitUntilEpoch(2)
				epoch := c.group.record.Epoch
				c.cutRegionPower(east, untilEnd)
				c.blockSessions(c.isOwnerSession)
				c.waitUntilEpoch(epoch + 1)
				c.blockSessions(nil)
				claimedIDs := c.findEpoch(c.group, epoch).report.FlushPreservingVolumeIds
				if isClaimed := len(claimedIDs) > 0; isClaimed != isShipped {
					c.reportFailure("isClaimed=%t, expected %t", isClaimed, isShipped)
				}
			})
		})
	}
}
