package simulation

import (
	"slices"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/replication"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/vfs"
	"github.com/epochvol/epochvol/internal/wire"
)

func TestSlowOwnerStopsBeforeFastFollowersFenceIt(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.owner.instance.setClockRate(0.9)
		c.standby.instance.setClockRate(1.1)
		c.witness.instance.setClockRate(1.1)
		c.loseOwnerCalls()
		c.startReads()
		c.blockSessions(c.isOwnerSession)
		c.waitUntilPromoted()
		c.task.SleepFor(time.Second)
	})
}

func TestRestartedFollowersWaitForTheirEarlierGrants(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.loseOwnerCalls()
		c.startReads()
		c.blockSessions(c.isOwnerSession)
		c.restartNode(c.standby)
		c.restartNode(c.witness)
		c.waitUntilPromoted()
		c.task.SleepFor(time.Second)
	})
}

func TestGrantThatWaitedThroughPauseGivesNoLease(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.loseOwnerCalls()
		c.startReads()
		c.waitUntilTrue("a lease request is in flight", func() bool {
			return slices.ContainsFunc(c.owner.instance.endpoints, func(e *endpoint) bool { return e.lane == replication.LaneLease && e.isOpener && len(e.inFlight) > 0 })
		})
		c.pauseProcess(c.owner.instance.process, 6*time.Second)
		c.task.SleepFor(500 * time.Millisecond)
		c.blockSessions(c.isOwnerSession)
		c.waitUntilPromoted()
		c.task.SleepFor(4 * time.Second)
	})
}

func TestSealOfUnknownGroupHolds(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.blockSessions(c.isOwnerSession)
		c.network.isCallLost = func(to *node, request *wire.NodeRequest) bool {
			if to == c.owner {
				return request.GetSeal() != nil || len(c.groups) > 1 && c.groups[1].record.Epoch > 1
			}
			if synchronize := request.GetSynchronize(); synchronize != nil {
				synchronize.Assignment = nil // The followers answer, and learn nothing.
			}
			return false
		}
		c.requireSuccess(c.createVolume("second"))
		c.group = c.groups[1]
		c.waitUntilPromoted()
		c.blockSessions(nil)
		c.task.SleepFor(4 * time.Second)
	})
}

func TestSealOutlivesDeletedReplica(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.loseOwnerCalls()
		c.startReads()
		c.blockSessions(c.isOwnerSession)
		c.waitUntilPromoted()
		_, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).DeleteVolumes, &epochvolv1.DeleteVolumesRequest{Names: []string{"first"}})
		c.requireSuccess(err)
		c.task.SleepFor(time.Second)
		c.blockSessions(nil)
		c.waitUntilTrue("the old owner disconnects its client", c.connection.isEnded)
	})
}

// A client of the deleted volume may still be reconnecting.
func TestRebuiltQuorumReusesNoExportName(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		_, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).DeleteVolumes, &epochvolv1.DeleteVolumesRequest{Names: []string{"first"}})
		c.requireSuccess(err)
		c.task.SleepFor(time.Second)
		c.loseQuorum()
		c.rebuildQuorum(c.task)
		c.waitUntil(c.task, recoveryTimeout, func() error { return c.createVolume("first") })
		if name := c.groups[1].record.Volumes[0].GetExportName(); name == c.connection.name {
			c.reportFailure("the new volume has export name %s, like the deleted one", name)
		}
	})
}

// No seal arrives, so the owner serves from the rebuilt record when it has to start the witness's stream.
func TestOwnerShipsToWitnessBetweenRebuildAndNextEpoch(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.network.isCallLost = func(_ *node, request *wire.NodeRequest) bool { return request.GetSeal() != nil }
		c.loseQuorum()
		c.rebuildQuorum(c.task)
		c.waitUntilTrue("the owner has the rebuilt record", func() bool { return c.owner.instance.getReplica(c.group).Record.MinNextEpoch != 0 })
		c.standby.cutPower()
		c.beginOutage(c.standby, untilEnd)
		c.writeBlocks(2)
		c.requireEpochAfter(lossWindow, 1)
		if end := getReplicaEnd(c.witness.instance.getReplica(c.group).ReplicaState); end != 3 {
			c.reportFailure("the witness's log ends at sequence %d, expected 3", end)
		}
	})
}

func TestMirrorThatLostItsTailDoesNotHideLoss(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		c.blockSessions(func(from *endpoint) bool { return from.lane == replication.LaneLog && from.remote.node.region != east })
		// Otherwise the mirror can store the write before the owner acknowledges it.
		c.incrementFor(&c.findFollower(wire.Role_ROLE_MIRROR).instance.diskStallCount, untilEnd)
		c.writeBlocks(2)
		c.faults.maxDiskLossCount = 1
		c.loseDisk(c.owner, vfs.NewMemory(), time.Second)
		c.restartNode(c.findFollower(wire.Role_ROLE_MIRROR))
		c.waitUntilEpoch(2)
		c.requireLostWriteCount(1, 1)
	})
}

func TestMirrorSealedAloneEndsTheEpoch(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		mirror := c.findFollower(wire.Role_ROLE_MIRROR)
		c.network.isCallLost = func(to *node, request *wire.NodeRequest) bool { return to != mirror && request.GetSeal() != nil }
		if c.promoteGroup(c.task, c.group, false) == nil {
			c.reportFailure("a promotion succeeded with only the mirror sealed")
		}
		c.network.isCallLost = nil
		c.waitUntilEpoch(2)
	})
}

func TestReportListsWritesOfEarlierEpoch(t *testing.T) {
	runScenario(t, 1, 5*time.Second, func(c *scenario) {
		c.blockRemoteLog()
		c.writeBlocks(2, 3)
		c.restartNode(c.owner)
		c.waitUntilEpoch(2)
		c.isolateRegion(east, untilEnd)
		c.waitUntilEpoch(3)
		c.requireLostWriteCount(2, 2)
		c.requirePath("fork decreased")
	})
}

// scanHoleWithoutLog leaves the standby with a hole that it has scanned after block was overwritten, and without that write.
// The standby is down, and has missed writes.
func (c *scenario) scanHoleWithoutLog(block uint64) {
	isLogToStandby := func(from *endpoint) bool { return from.lane == replication.LaneLog && from.remote.node == c.standby }
	c.blockSessions(func(from *endpoint) bool { return from.lane == replication.LaneBulk })
	c.waitUntilTrue("the standby has a hole", func() bool {
		return c.standby.instance != nil && len(c.standby.instance.getReplica(c.group).Ranges) > 1
	})
	c.blockSessions(func(from *endpoint) bool { return from.lane == replication.LaneBulk || isLogToStandby(from) })
	c.writeBlocks(block)
	c.task.SleepFor(1500 * time.Millisecond)
	c.blockSessions(isLogToStandby)
	c.task.SleepFor(1500 * time.Millisecond)
}

func TestHoleStaysOpenUntilOverwritesArrive(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.standby.killProcess()
		c.beginOutage(c.standby, 7*time.Second)
		c.writeBlocks(2, 3)
		c.scanHoleWithoutLog(2)
		c.standby.instance.checkReplica(c.group)
	})
}

// A power loss closes no session, and the idle owner sends nothing that would show it.
func TestBackfillOfIdleGroupResumesAfterPowerLoss(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.standby.killProcess()
		c.beginOutage(c.standby, 7*time.Second)
		c.writeBlocks(2, 3)
		c.blockSessions(func(from *endpoint) bool { return from.lane == replication.LaneBulk })
		c.task.SleepFor(10 * time.Second)
		c.standby.cutPower()
		c.beginOutage(c.standby, 0)
		// The relay must not fill the hole instead.
		c.blockSessions(func(from *endpoint) bool { return c.isRelayRequest(from) && from.remote.node == c.witness })
		c.waitUntilTrue("the standby is complete", func() bool {
			return c.standby.instance != nil && c.standby.instance.getReplica(c.group).Ranges[0].End == 4
		})
	})
}

func TestOwnerStopsAcknowledgingWhileOnlyLeasesPass(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.blockSessions(func(from *endpoint) bool { return from.lane == replication.LaneLog })
		// The margin to the loss window covers the clock's rate and the time that a write takes to reach a follower.
		deadline := c.now + lossWindow - time.Second
		for c.now < deadline+2*lossWindow {
			o := c.submitWrite(c.connection, 2)
			if c.task.SleepFor(200 * time.Millisecond); o.isAcknowledged && o.acknowledgeTime > deadline {
				c.reportFailure("sequence %d was acknowledged although nothing has been confirmed for %s", o.sequence, c.now-deadline+lossWindow-time.Second)
			}
		}
	})
}

func TestRestoredDiskIsDetectedAfterManyStarts(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		// The backup holds a temporary pin, as it does during a verification.
		ownerStore, id := c.owner.instance.store, store.GroupID(c.group.record.Id)
		ownerStore.SetPins(id, []store.Sequence{ownerStore.GetReplica(id).Ranges[0].End})
		backupPosition, err := ownerStore.CommitMutations()
		c.requireSuccess(err)
		backup := c.owner.disk.Clone()
		ownerStore.SetPins(id, nil)
		c.writeBlocks(2)
		c.task.SleepFor(3 * time.Second)
		c.blockSessions(func(from *endpoint) bool { return from.lane == replication.LaneLog })
		c.writeBlocks(3)
		c.faults.maxDiskLossCount = 1
		c.network.isCallLost = func(to *node, _ *wire.NodeRequest) bool { return to == c.owner }
		c.loseDisk(c.owner, backup, 0)
		positions := map[store.Position]bool{}
		for range 20 {
			if c.task.SleepFor(100 * time.Millisecond); c.owner.instance != nil {
				positions[c.owner.instance.store.GetPosition()] = true
			}
			c.shutDownNode(c.owner, 0)
		}
		if len(positions) != 1 || !positions[backupPosition] {
			c.reportFailure("the starts found the positions %v, expected only %d", positions, backupPosition)
		}
		c.network.isCallLost = nil
		c.waitUntilEpoch(2)
		c.requireLostWriteCount(1, 1)
	})
}

func TestConcurrentDrainsLeaveOneNode(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		errs := make([]error, 2)
		c.task.RunParallel(2, 2, func(task *eventloop.Task, index int) {
			_, errs[index] = callAdmin(c.simulation, task, (*coordinator.Coordinator).DrainNode, &epochvolv1.DrainNodeRequest{Name: c.nodes[index].name})
		})
		if (errs[0] == nil) == (errs[1] == nil) {
			c.reportFailure("the drains of a region's two nodes returned %v, expected one refusal", errs)
		}
	})
}

// reinstallWithDisk drains and removes n, and adds it again with disk.
func (c *scenario) reinstallWithDisk(n *node, disk *vfs.Memory) {
	c.drainNode(n)
	c.waitUntil(c.task, recoveryTimeout, func() error {
		_, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).RemoveNode, &epochvolv1.RemoveNodeRequest{Name: n.name})
		return err
	})
	c.restoreBackup(n, disk)
	c.addRemovedNode(c.task, n)
}

// The other nodes refuse any incarnation below the highest that they have seen of a name.
func TestRemovedNodeReturnsWithAnEmptyDisk(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		returning := c.standby
		c.restartNode(returning)
		c.task.SleepFor(3 * time.Second)
		c.reinstallWithDisk(returning, vfs.NewMemory())
		c.drainNode(c.findFollower(wire.Role_ROLE_STANDBY))
		c.waitUntilTrue("the returning node has been backfilled", func() bool {
			return returning.instance != nil && returning.instance.getReplica(c.group).Ranges[0].End >= 2
		})
	})
}

func TestIntactOwnerRecoversWithoutAnyFollowerStore(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.faults.maxDiskLossCount = 2
		c.loseDisk(c.standby, vfs.NewMemory(), 0)
		c.loseDisk(c.witness, vfs.NewMemory(), 0)
		c.restartNode(c.owner)
		c.waitUntilRepaired()
		c.requireLostWriteCount(1, 0)
	})
}

func TestOldOwnerIsCutToEveryLaterFork(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.isolateRegion(east, untilEnd)
		c.writeBlocks(2, 3)
		c.waitUntilEpoch(2)
		c.connectToOwner()
		c.writeBlocks(4, 5, 6)
		c.restartNode(c.standby)
		c.waitUntilEpoch(3)
		c.requireLostWriteCount(1, 2)
	})
}

func TestOwnerWithWitnessLeaseIsNotReplaced(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.startReads()
		c.blockSessions(func(from *endpoint) bool {
			return c.isOwnerSession(from) && (from.node == c.standby || from.remote.node == c.standby)
		})
		c.network.isCallLost = func(to *node, _ *wire.NodeRequest) bool { return to != c.standby }
		c.task.SleepFor(4 * time.Second)
		err := c.promoteGroup(c.task, c.group, false)
		if c.task.SleepFor(time.Second); err == nil {
			c.reportFailure("a promotion succeeded although neither the owner nor the witness was sealed")
		}
	})
}

// The standby's backfill has brought a later version of block 2 than the one that the forced fork needs.
func TestForcedFetchIntoHoleGivesPrefix(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.standby.killProcess()
		c.beginOutage(c.standby, 9*time.Second)
		c.writeBlocks(2)
		backup := c.owner.disk.Clone()
		c.writeBlocks(2, 2)
		c.scanHoleWithoutLog(3)
		c.faults.maxDiskLossCount = 2
		c.loseDisk(c.owner, backup, 0)
		c.loseDisk(c.witness, vfs.NewMemory(), 0)
		c.task.SleepFor(4 * time.Second)
		c.waitUntil(c.task, recoveryTimeout, func() error { return c.promoteGroup(c.task, c.group, true) })
	})
}
