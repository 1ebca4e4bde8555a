package simulation

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/replication"
	"github.com/epochvol/epochvol/internal/vfs"
	"github.com/epochvol/epochvol/internal/wire"
)

// These scenarios restore a disk to a state that is not older than the quorum's record of it, so that only peers know better.

// leaseRoundTime covers one lease request to every peer.
const leaseRoundTime = 300 * time.Millisecond

func runScenarioInBothModes(t *testing.T, nodesPerRegion int, regionTimeout time.Duration, script func(*scenario)) {
	t.Parallel()
	for _, mode := range []string{"async", "sync"} {
		t.Run(mode, func(t *testing.T) { runScenarioInMode(t, mode, nodesPerRegion, regionTimeout, script) })
	}
}

// stopQuorum ends every coordinator, with all that it has not committed.
func (c *scenario) stopQuorum() {
	c.quorum.outageCount++
	for _, t := range c.quorum.terms {
		t.stopTerm()
	}
}

func (c *scenario) resumeQuorum() { c.quorum.outageCount-- }

// writeAfterBackup stops the quorum, copies the disk of n, and then writes and flushes two blocks.
func (c *scenario) writeAfterBackup(n *node) (backup *vfs.Memory) {
	c.stopQuorum()
	backup = n.disk.Clone()
	c.writeBlocks(2, 3)
	c.requireSuccess(c.awaitOperation(c.task, c.submitRequest(c.connection, nbd.Request{Command: nbd.CommandFlush})))
	c.task.SleepFor(leaseRoundTime)
	return backup
}

func (c *scenario) restoreBackup(n *node, backup *vfs.Memory) {
	c.faults.maxDiskLossCount++
	c.loseDisk(n, backup, 0)
}

// restartWithoutPeerPositions restarts nodes as if they had crashed before they saved what they heard.
func (c *scenario) restartWithoutPeerPositions(nodes ...*node) {
	for _, n := range nodes {
		identity := proto.CloneOf(n.instance.getIdentity())
		identity.OwnerPositions = nil
		n.instance.store.SetMetadata(0, wire.MarshalMessage(identity))
		_, err := n.instance.store.CommitMutations()
		c.requireSuccess(err)
		c.restartNode(n)
	}
}

// blockRemoteLog keeps unconfirmed writes in their region, also after their owner has stopped.
func (c *scenario) blockRemoteLog() {
	c.blockSessions(func(from *endpoint) bool {
		return from.lane == replication.LaneLog && from.remote.node.region != from.node.region
	})
	c.network.areTailOffersLost = true
}

func (c *scenario) requireEpochAfter(delay time.Duration, expected uint64) {
	if c.task.SleepFor(delay); c.group.record.Epoch != expected {
		c.reportFailure("the group is in epoch %d, expected epoch %d", c.group.record.Epoch, expected)
	}
}

// requireIncompleteItemization requires that the last report says that its list lacks writes.
func (c *scenario) requireIncompleteItemization() {
	c.endAllFaults()
	c.waitUntilRepaired()
	if report := c.group.record.FindReport(2); report.GetItemizationNote() == "" {
		c.reportFailure("the report does not say that its list of lost writes is incomplete: %v", report)
	}
}

func TestRestoredOwnerReportsUnshippedWrites(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.blockRemoteLog()
		c.restoreBackup(c.owner, c.writeAfterBackup(c.owner))
		c.resumeQuorum()
		c.waitUntilEpoch(2)
		c.requireLostWriteCount(1, 2)
	})
}

// A node with a stalled disk saves no position, so the witness has the owner's last one only in memory.
func TestUnsavedPeerPositionShowsRestoreOfOwner(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.markRegionImpaired(west, untilEnd)
		c.witness.instance.diskStallCount++
		c.writeBlocks(0)
		c.task.SleepFor(10 * time.Second)
		c.blockRemoteLog()
		c.restoreBackup(c.owner, c.writeAfterBackup(c.owner))
		c.restartWithoutPeerPositions(c.standby)
		c.task.SleepFor(time.Second) // The last messages of the old process arrive during the stall.
		c.witness.instance.diskStallCount--
		c.resumeQuorum()
		c.pauseProcess(c.witness.instance.process, time.Second) // The owner answers the new controller first.
		c.waitUntilEpoch(2)
		c.requireLostWriteCount(1, 2)
	})
}

// Clients compare their acknowledged writes with it, in case that no peer has seen the restore.
func TestListingGivesForkOfRestart(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.restartNode(c.owner)
		c.waitUntilEpoch(2)
		c.waitUntilRepaired()
		response, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).ListVolumes, &epochvolv1.ListVolumesRequest{})
		c.requireSuccess(err)
		if forks := response.Volumes[0].Forks; len(forks) != 1 || forks[0].Epoch != 2 || forks[0].Sequence != 2 {
			c.reportFailure("the forks are %v, expected sequence 2 for epoch 2", forks)
		}
	})
}

func TestRestoredOwnerLosesNothingThatItsMirrorHolds(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		c.blockRemoteLog()
		c.restoreBackup(c.owner, c.writeAfterBackup(c.owner))
		c.resumeQuorum()
		c.waitUntilEpoch(2)
		c.requireLostWriteCount(1, 0)
	})
}

func TestRestoredOwnerWaitsForItsAbsentStandby(t *testing.T) {
	runScenarioInBothModes(t, 2, time.Minute, func(c *scenario) {
		backup := c.writeAfterBackup(c.owner)
		c.standby.cutPower()
		c.beginOutage(c.standby, 15*time.Second)
		c.restoreBackup(c.owner, backup)
		c.resumeQuorum()
		c.waitUntilEpoch(2)
		c.requireLostWriteCount(1, 0)
	})
}

func TestRestoredOwnerOfLostRegionDoesNotCompleteReport(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.blockRemoteLog()
		backup := c.writeAfterBackup(c.owner)
		c.cutRegionPower(east, untilEnd)
		c.resumeQuorum()
		c.waitUntilEpoch(2)
		c.requireLostWriteCount(1, 2)
		// Afterwards only the quorum can remember what the followers heard.
		c.stopQuorum()
		c.restartWithoutPeerPositions(c.standby, c.witness)
		c.restoreBackup(c.owner, backup)
		c.resumeQuorum()
		c.requireIncompleteItemization()
	})
}

// Every process restarts, so that only the standby's log shows the restore.
func TestOwnerBehindItsStandbyDoesNotCompleteReport(t *testing.T) {
	runScenarioInBothModes(t, 1, time.Minute, func(c *scenario) {
		backup := c.writeAfterBackup(c.owner)
		c.blockRemoteLog()
		c.writeBlocks(4)
		c.restoreBackup(c.owner, backup)
		c.restartWithoutPeerPositions(c.standby, c.witness)
		c.resumeQuorum()
		c.waitUntilEpoch(2)
		c.requireLostWriteCount(1, 1)
		c.requireIncompleteItemization()
	})
}

func TestRestoredStandbyCatchesUpBeforeRegionLoss(t *testing.T) {
	runScenarioInBothModes(t, 1, 3*time.Second, func(c *scenario) {
		c.restoreBackup(c.standby, c.writeAfterBackup(c.standby))
		c.resumeQuorum()
		c.task.SleepFor(5 * time.Second)
		c.waitUntilRepaired()
		c.cutRegionPower(east, untilEnd)
		c.waitUntilEpoch(2)
		c.requireLostWriteCount(1, 0)
	})
}

func TestRestoredStandbyIsNotPromoted(t *testing.T) {
	runScenarioInBothModes(t, 1, 3*time.Second, func(c *scenario) {
		backup := c.writeAfterBackup(c.standby)
		c.cutRegionPower(east, untilEnd)
		c.restoreBackup(c.standby, backup)
		c.resumeQuorum()
		c.requireEpochAfter(90*time.Second, 1)
		c.endAllFaults()
		c.waitUntilRepaired()
		c.requireLostWriteCount(1, 0)
	})
}

// The witness has not heard the standby's progress, so that only the old owner's disk shows the restore.
func TestReportShowsConfirmedWritesThatRestoredStandbyLost(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.witness.killProcess()
		backup := c.writeAfterBackup(c.standby)
		c.faults.hasHiddenRestore = true
		c.cutRegionPower(east, untilEnd)
		c.restoreBackup(c.standby, backup)
		c.restartNode(c.witness)
		c.resumeQuorum()
		c.waitUntilEpoch(2)
		c.requireLostWriteCount(1, 2)
		c.requireIncompleteItemization()
	})
}

func TestRestoredMirrorDoesNotHideLoss(t *testing.T) {
	runScenario(t, 2, 3*time.Second, func(c *scenario) {
		mirror := c.findFollower(wire.Role_ROLE_MIRROR)
		c.blockRemoteLog()
		c.restoreBackup(mirror, c.writeAfterBackup(mirror))
		c.restoreBackup(c.owner, vfs.NewMemory())
		c.resumeQuorum()
		c.waitUntilEpoch(2)
		c.requireLostWriteCount(1, 2)
	})
}

// The old owner hears no controller, and would get leases from a witness that has forgotten its seal.
func TestWitnessRestoredToBeforeItsSealGrantsNoLease(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.loseOwnerCalls()
		c.startReads()
		c.blockSessions(func(*endpoint) bool { return true })
		c.task.SleepFor(5 * time.Second)
		backup := c.witness.disk.Clone()
		c.network.isCallLost = func(to *node, request *wire.NodeRequest) bool {
			return to == c.owner || to == c.witness && request.GetSynchronize() != nil
		}
		c.waitUntilPromoted()
		c.restoreBackup(c.witness, backup)
		c.blockSessions(func(from *endpoint) bool { return from.node == c.standby || from.remote.node == c.standby })
		c.loseOwnerCalls()
		c.task.SleepFor(4 * time.Second)
	})
}

func TestRemovedNodeReturnsWithRestoredDisk(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		storeID := c.standby.instance.getIdentity().StoreId
		c.reinstallWithDisk(c.standby, c.standby.disk.Clone())
		c.waitUntilRepaired()
		if c.standby.instance.getIdentity().StoreId == storeID {
			c.reportFailure("the restored disk kept store ID %x", storeID)
		}
	})
}

// The restored quorum reaches the nodes only after its revision has passed theirs. It must not delete the volume that it has forgotten.
func TestRestoredQuorumIsDetectedAfterItsRevisionCatchesUp(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		values, changes := maps.Clone(c.quorum.values), slices.Clone(c.quorum.changes)
		c.requireSuccess(c.createVolume("second"))
		c.group = c.groups[1]
		c.waitUntilRepaired()
		c.connectToOwner()
		c.writeBlocks(0)
		c.task.SleepFor(time.Second)

		lostRevision := c.quorum.getRevision()
		c.stopQuorum()
		c.quorum.values, c.quorum.changes = values, changes
		c.network.isCallLost = func(*node, *wire.NodeRequest) bool { return true }
		c.resumeQuorum()
		c.waitUntil(c.task, recoveryTimeout, func() error {
			for isCancelled := false; c.quorum.getRevision() <= lostRevision; isCancelled = !isCancelled {
				request := &epochvolv1.DrainNodeRequest{Name: c.witness.name, IsCancelled: isCancelled}
				if _, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).DrainNode, request); err != nil {
					return err
				}
			}
			return nil
		})
		c.electLeader(0)
		c.network.isCallLost = nil
		c.task.SleepFor(5 * time.Second)
		c.requireSuccess(c.checkWritable(c.task, c.group))
		if err := c.createVolume("third"); err == nil || !strings.Contains(err.Error(), "quorum rebuild") {
			c.reportFailure("the restored quorum answered a command with error %v, expected the advice to rebuild it", err)
		}
		c.loseQuorum()
		c.rebuildQuorum(c.task)
	})
}

// Only the quorum and the new coordinator know the owner's last position. The old one has a stale cache, and answers first.
func TestStaleCoordinatorCannotRegisterRestoredDisk(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		stale := c.quorum.leader
		c.blockSessions(c.isOwnerSession)
		stale.watchStallCount++
		c.pauseProcess(stale.process, 1900*time.Millisecond)
		c.electLeader(time.Minute)
		c.task.SleepFor(100 * time.Millisecond)
		backup, position := c.owner.disk.Clone(), c.owner.instance.store.GetPosition()
		c.writeBlocks(2)
		c.waitUntilTrue("the quorum has the position", func() bool { return c.quorum.floors[c.owner.name].StorePosition > uint64(position) })
		c.pauseProcess(c.quorum.leader.process, 10*time.Second)
		c.quorum.leader.lastQuorumTime = c.now + 10*time.Second
		c.faults.maxDiskLossCount = 1
		c.loseDisk(c.owner, backup, 0)
		c.task.SleepFor(9 * time.Second)
		stale.watchStallCount--
		c.blockSessions(func(from *endpoint) bool { return from.lane == replication.LaneLog })
		c.waitUntilEpoch(2)
		c.requireLostWriteCount(1, 1)
	})
}

// The first coordinator hears no peer, lets the restored disk keep its store ID, and stops. The next one hears the peers late.
func TestIdentityFromEarlierCoordinatorWaitsForPeers(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.blockRemoteLog()
		c.restoreBackup(c.owner, c.writeAfterBackup(c.owner))
		isIssued := false
		c.network.isCallLost = func(to *node, request *wire.NodeRequest) bool {
			isIssued = isIssued || request.GetSynchronize().GetRegistration() != nil
			return to != c.owner
		}
		c.resumeQuorum()
		c.waitUntilTrue("the first coordinator issues an identity", func() bool { return isIssued })
		first := c.quorum.leader
		first.stopTerm()
		c.waitUntilTrue("the next coordinator is elected", func() bool { return c.quorum.leader != first })
		c.task.SleepFor(time.Second)
		c.network.isCallLost = nil
		c.waitUntilEpoch(2)
		c.requireLostWriteCount(1, 2)
	})
}

// The backup is two writes old, and three coordinators in turn issue an identity and stop before the peers have reported.
func TestUncommittedRegistrationsDoNotHideRestore(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		oldStoreID := c.group.record.Owner.StoreId
		c.blockRemoteLog()
		c.restoreBackup(c.owner, c.writeAfterBackup(c.owner))
		c.network.isCallLost = func(to *node, _ *wire.NodeRequest) bool { return to != c.owner }
		for incarnation := uint64(2); incarnation <= 4; incarnation++ {
			c.resumeQuorum()
			c.waitUntilTrue("the owner has saved an identity", func() bool {
				return c.owner.instance != nil && c.owner.instance.getIdentity().Incarnation >= incarnation
			})
			c.stopQuorum()
			c.task.SleepFor(5 * c.maxDiskLatency)
			c.restartNode(c.owner)
		}
		c.network.isCallLost = nil
		c.resumeQuorum()
		c.waitUntilEpoch(2)
		c.requireLostWriteCount(1, 2)
		if c.owner.instance.getIdentity().StoreId == oldStoreID {
			c.reportFailure("the restored store keeps storeID=%x, expected a new one", oldStoreID)
		}
	})
}
