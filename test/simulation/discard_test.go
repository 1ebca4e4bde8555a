package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/quorum"
	"github.com/epochvol/epochvol/internal/vfs"
	"github.com/epochvol/epochvol/internal/wire"
)

// requireCopy requires that n, which runs, holds the group from its first write.
func (c *scenario) requireCopy(n *node) {
	if ranges := n.instance.getReplica(c.group).Ranges; ranges[0].End == 0 {
		c.reportFailure("node %s holds the ranges %v, expected a copy: %s", n.name, ranges, describeRecord(c.group.record))
	}
}

// The owner's region fails, and the owner's disk with it. The former mirror then has the only copy
// outside the new owner's region, until a backfill has finished.
func TestFormerMirrorKeepsTheLastRemoteCopy(t *testing.T) {
	for name, test := range map[string]struct {
		isAwayFromHome bool
		// change runs during the region's outage.
		change func(c *scenario, mirror *node)
	}{
		"away from home": {true, func(*scenario, *node) {}},
		"new home": {false, func(c *scenario, _ *node) {
			c.updateVolume(&epochvolv1.UpdateVolumeRequest{HomeRegion: c.group.record.Owner.Region})
		}},
		"drain": {false, (*scenario).drainNode},
		"one local copy": {false, func(c *scenario, _ *node) {
			c.updateVolume(&epochvolv1.UpdateVolumeRequest{LocalCopies: 1})
		}},
		"full node": {false, func(c *scenario, mirror *node) {
			c.faults.allowsFullDisk = true
			c.addFiller(mirror, untilEnd, 90, 10*time.Millisecond)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 2, 3*time.Second, func(c *scenario) {
				if test.isAwayFromHome {
					c.requireSuccess(c.moveVolumes(c.task, &epochvolv1.MoveVolumesRequest{Names: []string{"first"}, TargetRegion: regionNames[north]}))
					c.waitUntilEpoch(2)
					c.waitUntilRepaired()
				}
				mirror := c.waitUntilMirrorComplete()
				owner, epoch := c.findNode(c.group.record.Owner.Node), c.group.record.Epoch
				c.blockBackfills()
				c.isolateRegion(owner.region, 20*time.Second)
				c.faults.maxDiskLossCount = 1
				c.loseDisk(owner, vfs.NewMemory(), 20*time.Second)
				c.waitUntilEpoch(epoch + 1)
				test.change(c, mirror)
				c.task.SleepFor(40 * time.Second)
				c.requireCopy(mirror)
			})
		})
	}
}

// The node may not evict a copy outside the owner's region, and exceeds its limit only with that copy.
func TestFullNodeGivesUpAFormerMirrorThatTheStandbyReplaces(t *testing.T) {
	runScenario(t, 2, 3*time.Second, func(c *scenario) {
		volumes := c.useLargeGroup(10)
		c.applyToVolumes(c.group, nbd.CommandWrite, volumes)
		mirror := c.waitUntilMirrorComplete()
		c.cutRegionPower(east, 10*time.Second)
		c.task.SleepFor(15 * time.Second)
		c.waitUntilRepaired()
		c.requireCopy(mirror)
		c.fillNodeExactly(mirror, capacity.EvictionLimit+2)
		c.waitUntilTrue("the copy is freed", func() bool { return getReplicaEnd(mirror.instance.getReplica(c.group).ReplicaState) == 0 })
	})
}

// The old owner has all that the former mirror has, and may need the space of such copies to catch up.
func TestFullNodeGivesUpAFormerMirrorBeforeTheStandbyHasCaughtUp(t *testing.T) {
	runScenario(t, 2, 3*time.Second, func(c *scenario) {
		mirror := c.waitUntilMirrorComplete()
		c.addStandbyToNode(mirror)
		c.cutRegionPower(east, 20*time.Second)
		c.waitUntilEpoch(2)
		c.task.SleepFor(2 * time.Second)
		c.connectToOwner()
		c.writeBlocks(2, 3)
		c.restartNode(c.findNode(c.group.record.Owner.Node)) // A later fork exceeds the old owner's copy.
		c.waitUntilEpoch(3)
		c.blockBackfills()
		c.waitUntilRegionState(east, wire.RegionState_REGION_STATE_RESYNCING)
		c.task.SleepFor(5 * time.Second)
		c.requireCopy(mirror)
		c.fillNodeExactly(mirror, capacity.EvictionLimit+2)
		c.waitUntilTrue("the copy is freed", func() bool { return getReplicaEnd(mirror.instance.getReplica(c.group).ReplicaState) == 0 })
		if c.hasWholeLog(c.owner) {
			c.reportFailure("the standby %s has caught up, and the scenario needs an incomplete one", c.owner.name)
		}
	})
}

// addStandbyToNode creates groups until one has its standby on n.
func (c *scenario) addStandbyToNode(n *node) {
	for index := range 4 {
		name := fmt.Sprint("other-", index)
		g := c.createGroup(&epochvolv1.CreateVolumesRequest{
			Group: name, Names: []string{name + "-0"},
			Region: regionNames[(n.region+1)%len(regionNames)], StandbyRegion: regionNames[n.region],
		})
		if g.record.FindCountedFollower(wire.Role_ROLE_STANDBY).Member.Node == n.name {
			return
		}
	}
	c.reportFailure("node %s got no standby", n.name)
}

// Away from home no target retains the former mirror, which may have the only good version of a block.
func TestFormerMirrorStaysUntilTheStandbyIsCompared(t *testing.T) {
	for name, isFull := range map[string]bool{"node with a standby and free space": false, "full node without a standby": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 2, 3*time.Second, func(c *scenario) {
				c.requireSuccess(c.moveVolumes(c.task, &epochvolv1.MoveVolumesRequest{Names: []string{"first"}, TargetRegion: regionNames[north]}))
				c.waitUntilEpoch(2)
				c.waitUntilRepaired()
				mirror := c.waitUntilMirrorComplete()
				c.task.SleepFor(2 * time.Second)
				if !isFull {
					c.addStandbyToNode(mirror)
				}
				c.cutRegionPower(north, 20*time.Second)
				c.waitUntilEpoch(3)
				c.task.SleepFor(2 * time.Second)
				c.connectToOwner()
				c.writeBlocks(2, 3)
				c.blockBackfills()
				c.waitUntilRegionState(north, wire.RegionState_REGION_STATE_RESYNCING)
				c.task.SleepFor(5 * time.Second)
				if isFull {
					c.fillNodeExactly(mirror, capacity.EvictionLimit+2)
				}
				c.task.SleepFor(10 * time.Second)
				c.requireCopy(mirror)
				c.blockSessions(nil)
				c.waitUntilTrue("the mirror is removed", func() bool {
					return c.group.record.FindFollower(mirror.name).GetState() != wire.FollowerState_FOLLOWER_STATE_RETIRED
				})
			})
		})
	}
}

// rebuildAfterColdStart loses the quorum and restarts every node that runs, so that no process
// remembers the stores of the others.
func (s *simulation) rebuildAfterColdStart(task *eventloop.Task) {
	s.loseQuorum()
	for _, n := range s.nodes {
		if n.instance != nil {
			n.killProcess()
			s.beginOutage(n, 0)
		}
	}
	s.rebuildQuorum(task)
}

func (c *scenario) waitUntilRetired(n *node) {
	c.waitUntilTrue("node "+n.name+" is retired", func() bool {
		return c.group.record.FindFollower(n.name).GetState() == wire.FollowerState_FOLLOWER_STATE_RETIRED
	})
	c.task.SleepFor(2 * time.Second) // The other nodes store that record.
}

func TestRebuildKeepsTheCopyOfAnAbsentFollower(t *testing.T) {
	for name, role := range map[string]wire.Role{"standby": wire.Role_ROLE_STANDBY, "mirror": wire.Role_ROLE_MIRROR} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 2, time.Minute, func(c *scenario) {
				c.waitUntilMirrorComplete()
				absent := c.findFollower(role)
				absent.killProcess()
				c.beginOutage(absent, 100*time.Second)
				c.waitUntilRetired(absent)
				c.blockBackfills()
				c.rebuildAfterColdStart(c.task)
				c.task.SleepFor(10 * time.Second)
				if protection := c.fetchProtection(); protection == "exposed" {
					c.reportFailure("the volume is %s: %s", protection, describeRecord(c.group.record))
				}
				c.waitUntilTrue("the node has returned", func() bool { return absent.instance != nil })
				c.task.SleepFor(5 * time.Second)
				c.requireCopy(absent)
			})
		})
	}
}

// Another group's outdated record can make the rebuild infer an earlier store of the standby's node.
func TestRebuildKeepsACopyWhoseStoreAnotherRecordContradicts(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		c.waitUntilMirrorComplete()
		c.standby.killProcess()
		c.beginOutage(c.standby, 100*time.Second)
		c.waitUntilRetired(c.standby)
		c.blockBackfills()
		c.rebuildAfterColdStart(c.task)
		inferred := proto.CloneOf(c.quorum.nodes[c.standby.name])
		inferred.StoreId++
		change := quorum.Change{Key: quorum.TableNodes.GetKey(c.standby.name), Value: wire.MarshalMessage(inferred)}
		c.standby.needsNewStoreID = true // The model sees the ID change twice.
		c.applyTransaction(c.quorum.leader, quorum.Transaction{Changes: []quorum.Change{change}})
		c.waitUntilTrue("the node has returned", func() bool { return c.standby.instance != nil })
		c.task.SleepFor(5 * time.Second)
		c.requireCopy(c.standby)
	})
}

// The mirror is no follower any more, and has the only list of the lost writes.
func TestRebuildKeepsTheLostWritesOfAnAbsentMirror(t *testing.T) {
	runScenario(t, 2, 3*time.Second, func(c *scenario) {
		mirror := c.waitForMirrorCopy()
		c.blockRemoteLog()
		c.writeBlocks(2, 3)
		c.task.SleepFor(200 * time.Millisecond) // The mirror commits the writes.
		c.cutRegionPower(east, untilEnd)
		c.faults.maxDiskLossCount = 1
		c.loseDisk(c.owner, vfs.NewMemory(), untilEnd)
		c.waitUntilEpoch(2)
		c.requireLostWriteCount(1, 2)
		c.blockSessions(nil)
		c.task.SleepFor(5 * time.Second)
		c.rebuildAfterColdStart(c.task)
		c.task.SleepFor(20 * time.Second)
		c.repairCluster()
		c.waitUntilTrue("the report lists the writes of "+mirror.name, func() bool {
			return c.group.record.FindReport(2).LostWriteCount == 2
		})
	})
}

func TestRebuildKeepsACloneWithoutARemoteCopyPending(t *testing.T) {
	for name, isOwnerAbsent := range map[string]bool{"answering owner": false, "absent owner": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 1, time.Minute, func(c *scenario) {
				c.blockBackfills()
				request := c.newCloneRequest("copy")
				request.StandbyRegion = regionNames[west]
				clone := c.startClone(request)
				c.task.SleepFor(3 * time.Second)
				// The marker of a deleted snapshot stays in the log, and is no sign of a client.
				requireCommand(c, (*coordinator.Coordinator).CreateSnapshot, &epochvolv1.CreateSnapshotRequest{RequestId: 7, Target: "copy", Name: "s"})
				c.task.SleepFor(time.Second)
				requireCommand(c, (*coordinator.Coordinator).DeleteSnapshot, &epochvolv1.DeleteSnapshotRequest{RequestId: 8, Target: "copy", Name: "s"})
				c.task.SleepFor(3 * time.Second)
				c.loseQuorum()
				if isOwnerAbsent {
					c.owner.killProcess()
					c.beginOutage(c.owner, 20*time.Second)
				}
				c.rebuildQuorum(c.task)
				c.task.SleepFor(30 * time.Second)
				if clone.record.PendingClone == nil || clone.isDeleted {
					c.reportFailure("the clone is not pending: isDeleted=%t %s", clone.isDeleted, describeRecord(clone.record))
				}
				c.blockSessions(nil)
				c.requireUsable(clone)
			})
		})
	}
}

// Each seed begins in a state in which a copy may be the last one, and then runs random faults.
func TestRandomFaultsAroundDiscards(t *testing.T) {
	t.Parallel()
	runSeedSubset(t, func(s *simulation) error {
		s.nodesPerRegion, s.hasMirror, s.capacityBytes = chooseItem(s, 2, 2, 3), true, smallCapacityBytes
		return s.runScript(func(task *eventloop.Task) {
			s.startWorkload(task, chooseItem(s, 1, 2, 3))
			task.SleepFor(s.chooseDuration(time.Second, 4*time.Second))
			s.waitUntil(task, recoveryTimeout, func() error { return s.checkRepaired(task) })
			chooseItem(s, s.failOverAwayFromHome, s.rebuildWithAbsentNode, s.restartFullNode)(task, chooseItem(s, s.groups...))
			s.runFaults(task, chooseItem(s, 6*time.Second, 12*time.Second, 24*time.Second))
			s.checkLiveness(task)
		})
	}, "discard checked")
}

// failOverAwayFromHome moves g, and then loses its new region, perhaps with the owner's disk.
func (s *simulation) failOverAwayFromHome(task *eventloop.Task, g *groupModel) {
	region := s.chooseOtherRegion(slices.Index(regionNames, g.record.HomeRegion))
	_ = s.moveVolumes(task, &epochvolv1.MoveVolumesRequest{Names: []string{g.record.Volumes[0].Name}, TargetRegion: regionNames[region]})
	s.waitUntil(task, recoveryTimeout, func() error { return s.checkRepaired(task) })
	task.SleepFor(s.chooseDuration(0, 3*time.Second))
	owner, duration := s.findNode(g.record.Owner.Node), s.timeouts.RegionTimeout+s.chooseDuration(5*time.Second, 10*time.Second)
	s.cutRegionPower(owner.region, duration)
	s.faults.maxDiskLossCount = chooseItem(s, 0, 1, 1)
	s.loseDisk(owner, vfs.NewMemory(), duration)
	task.SleepFor(s.chooseDuration(duration/2, duration))
}

// rebuildWithAbsentNode rebuilds the quorum after a cold start, while a node of g stays down.
func (s *simulation) rebuildWithAbsentNode(task *eventloop.Task, g *groupModel) {
	absent, delay := s.findNode(chooseItem(s, g.record.ListNodes()...)), s.chooseDuration(time.Second, 3*s.timeouts.NodeTimeout)
	absent.killProcess()
	s.beginOutage(absent, delay+s.chooseDuration(5*time.Second, 20*time.Second))
	task.SleepFor(delay)
	// A rebuild may forget an epoch that has never served, which the model cannot represent.
	for slices.ContainsFunc(s.groups, func(g *groupModel) bool { return !g.getCurrentEpoch().isForkConfirmed }) {
		task.SleepFor(100 * time.Millisecond)
	}
	s.rebuildAfterColdStart(task)
	task.SleepFor(s.chooseDuration(0, 10*time.Second))
}

// restartFullNode fills a node of g, and restarts it while another node of g is down.
func (s *simulation) restartFullNode(task *eventloop.Task, g *groupModel) {
	full, absent := s.findNode(chooseItem(s, g.record.ListNodes()...)), s.findNode(chooseItem(s, g.record.ListNodes()...))
	s.faults.allowsFullDisk = true
	absent.killProcess()
	s.beginOutage(absent, s.chooseDuration(5*time.Second, 25*time.Second))
	task.SleepFor(s.chooseDuration(0, 8*time.Second))
	s.addFiller(full, s.chooseDuration(10*time.Second, 30*time.Second), chooseItem[uint64](s, 88, 91, 96), 10*time.Millisecond)
	task.SleepFor(s.chooseDuration(0, 4*time.Second))
	full.killProcess()
	s.beginOutage(full, s.chooseDuration(0, 3*time.Second))
}

// A mirror without holds_copy keeps its former copy for as long as the group has two local copies.
func TestUpdateToOneLocalCopyKeepsAFormerCopyUntilTheOwnerReports(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		mirror := c.waitUntilMirrorComplete()
		c.tasks.SpawnTask(func(task *eventloop.Task) {
			_, _ = callAdmin(c.simulation, task, (*coordinator.Coordinator).DrainNode, &epochvolv1.DrainNodeRequest{Name: mirror.name})
		})
		c.waitUntilTrue("the mirror gets only the log", func() bool { return !c.group.record.FindFollower(mirror.name).GetHoldsCopy() })
		c.stopNode(c.owner)
		c.stopNode(c.standby)
		c.task.SleepFor(2 * maxProofAge)
		c.tasks.SpawnTask(func(task *eventloop.Task) {
			request := &epochvolv1.UpdateVolumeRequest{RequestId: 1, Name: "first", LocalCopies: 1}
			_, _ = callAdmin(c.simulation, task, (*coordinator.Coordinator).UpdateVolume, request)
		})
		c.waitUntilTrue("the group has one local copy", func() bool { return !c.group.record.NeedsMirrorCopy() })
		c.task.SleepFor(maxProofAge)
		c.requireCopy(mirror)
		c.endAllFaults()
		c.waitUntilTrue("the copy is freed", func() bool { return getReplicaEnd(mirror.instance.getReplica(c.group).ReplicaState) == 0 })
	})
}
