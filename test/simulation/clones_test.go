package simulation

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
	"github.com/epochvol/epochvol/test/knownissue"
)

// prepareSlowFills writes the whole volume, and makes a node need 30 s for the copy of its clone.
func (c *scenario) prepareSlowFills() {
	c.writeBlocks(0, 1, 2, 3, 4, 5, 6, 7)
	c.waitUntilRepaired()
	c.backfillRate = 1 << 10
	for _, n := range c.nodes {
		c.restartNode(n)
		c.task.SleepFor(2 * time.Second)
		c.waitUntilRepaired()
	}
	c.owner, c.standby, c.witness = c.findNode(
		c.group.record.Owner.Node,
	), c.findFollower(
		wire.Role_ROLE_STANDBY,
	), c.findFollower(
		wire.Role_ROLE_WITNESS,
	)
	c.connectToOwner()
}

func (c *scenario) newCloneRequest(names ...string) *epochvolv1.CreateVolumesRequest {
	return &epochvolv1.CreateVolumesRequest{
		RequestId: c.random.Uint64(),
		Clone:     &epochvolv1.Clone{Names: names, Source: "first"},
	}
}

// startClone returns once the quorum has the last clone of request.
func (c *scenario) startClone(request *epochvolv1.CreateVolumesRequest) *groupModel {
	requireCommand(c, (*coordinator.Coordinator).CreateVolumes, request)
	return c.groups[len(c.groups)-1]
}

func (c *scenario) createClone(request *epochvolv1.CreateVolumesRequest) *groupModel {
	clone := c.startClone(request)
	c.waitUntilTrue("the clone is complete", func() bool { return clone.record.PendingClone == nil })
	return clone
}

func (c *scenario) requireBase(n *node, clone *groupModel) {
	if !n.instance.store.HasBase(clone.id) {
		c.reportFailure("node %s has no base of %s", n.name, clone.name)
	}
}

// requireUsable writes and reads each volume of g. The model checks the data.
func (c *scenario) requireUsable(g *groupModel) {
	c.waitUntil(c.task, recoveryTimeout, func() error { return c.checkWritable(c.task, g) })
}

func TestCloneIsProtectedWithoutACopy(t *testing.T) {
	for _, mode := range []string{"async", "sync"} {
		t.Run(mode, func(t *testing.T) {
			runScenarioInMode(t, mode, 2, time.Minute, func(c *scenario) {
				if mode == "sync" {
					c.updateVolume(&epochvolv1.UpdateVolumeRequest{RemoteCopies: 2})
				}
				c.prepareSlowFills()
				startTime := c.now
				clone := c.createClone(c.newCloneRequest("copy"))
				c.requireUsable(clone)
				response, err := callAdmin(
					c.simulation,
					c.task,
					(*coordinator.Coordinator).ListVolumes,
					&epochvolv1.ListVolumesRequest{Names: []string{"copy"}},
				)
				c.requireSuccess(err)
				listed := response.Volumes[0]
				if c.now-startTime > 5*time.Second || listed.Protection != "protected" || !listed.IsMirrorComplete ||
					listed.BackfilledBytes != 0 ||
					listed.Mode != mode {
					c.reportFailure("after %s the clone is %v", c.now-startTime, listed)
				}
				for _, follower := range clone.record.Followers {
					if follower.Role != wire.Role_ROLE_WITNESS || mode == "sync" {
						c.requireBase(c.findNode(follower.Member.Node), clone)
					}
				}
				c.requireSuccess(c.verifyVolume(c.task, "copy"))
			})
		})
	}
}

func TestCloneSurvivesItsSourceAndItsRegion(t *testing.T) {
	runScenario(t, 2, 2*time.Second, func(c *scenario) {
		c.prepareSlowFills()
		clone := c.createClone(c.newCloneRequest("copy"))
		c.writeBlocks(1, 2)
		c.deleteVolume("first")
		c.task.SleepFor(time.Second)
		c.cutRegionPower(east, untilEnd)
		c.waitUntilTrue("the clone has failed over", func() bool { return clone.record.Owner.Node == c.standby.name })
		c.requireUsable(clone)
		c.requireBase(c.standby, clone)
	})
}

func TestCloneOfUnfilledCloneSurvivesBothSources(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		c.prepareSlowFills()
		c.requireUsable(c.createClone(c.newCloneRequest("middle")))
		request := c.newCloneRequest("last")
		request.Clone.Source = "middle"
		last := c.createClone(request)
		c.deleteVolume("first")
		c.deleteVolume("middle")
		c.restartNode(c.owner)
		c.requireUsable(last)
		c.requireBase(c.standby, last)
	})
}

func TestMirrorOfCloneOutlivesTheSourcesMirrorCopy(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		c.prepareSlowFills()
		mirror, clone := c.findFollower(wire.Role_ROLE_MIRROR), c.createClone(c.newCloneRequest("copy"))
		c.updateVolume(&epochvolv1.UpdateVolumeRequest{LocalCopies: 1})
		c.waitUntilTrue(
			"the source's mirror has no copy",
			func() bool { return mirror.instance.getReplica(c.group).Ranges[0].End == 0 },
		)
		c.owner.cutPower()
		c.beginOutage(c.owner, untilEnd)
		c.waitUntilTrue("the mirror owns the clone", func() bool { return clone.record.Owner.Node == mirror.name })
		c.requireUsable(clone)
		c.requireBase(mirror, clone)
	})
}

// The witness confirms the snapshot, so the standby lacks it when it gets the clone's record.
func TestLaggingStandbyAttachesBaseLater(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.prepareSlowFills()
		c.blockSessions(func(from *endpoint) bool { return from.node == c.standby || from.remote.node == c.standby })
		clone := c.startClone(c.newCloneRequest("copy"))
		c.task.SleepFor(time.Second)
		if clone.record.PendingClone == nil || c.standby.instance.store.HasBase(clone.id) {
			c.reportFailure("the clone is complete before its standby has the snapshot")
		}
		c.openVolume(c.owner, clone, clone.record.Volumes[0]) // The model fails if the node accepts it too early.
		c.task.SleepFor(time.Second)
		c.blockSessions(nil)
		c.waitUntilTrue("the clone is complete", func() bool { return clone.record.PendingClone == nil })
		c.requireBase(c.standby, clone)
	})
}

func TestCloneInAnotherRegionIsCopied(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		request := c.newCloneRequest("copy")
		request.Region, request.StandbyRegion = regionNames[west], regionNames[north]
		clone := c.createClone(request)
		c.deleteVolume("first")
		c.waitUntilTrue("the clone has its regions", func() bool {
			standby := clone.record.FindCountedFollower(wire.Role_ROLE_STANDBY)
			return clone.record.Owner.Region == request.Region &&
				standby.GetMember().GetRegion() == request.StandbyRegion
		})
	})
}

func TestCloneWithoutItsDataIsDeleted(t *testing.T) {
	runScenario(t, 1, 2*time.Second, func(c *scenario) {
		c.prepareSlowFills()
		request := c.newCloneRequest("copy")
		request.StandbyRegion = regionNames[west]
		clone := c.startClone(request)
		c.task.SleepFor(time.Second)
		c.cutRegionPower(east, untilEnd)
		c.waitUntilTrue("the clone is deleted", func() bool {
			_ = c.promoteGroup(c.task, clone, true) // It must be refused.
			return clone.isDeleted
		})
		if len(clone.epochs) > 1 {
			c.reportFailure("the clone was promoted without its data")
		}
	})
}

func TestCloneIsNotServedBeforeItsOwnersBaseIsDurable(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.requireSuccess(c.createSnapshot(c.task, c.group, "first"))
		c.waitUntilRepaired()
		request := c.newCloneRequest("copy")
		request.Clone.Snapshot = c.group.record.Snapshots[0].Name
		c.markRegionImpaired(east, 2*time.Second)
		c.incrementFor(&c.owner.instance.diskStallCount, 1800*time.Millisecond)
		clone := c.startClone(request)
		c.waitUntilTrue("the clone is complete", func() bool {
			c.fetchProtection() // A listing refreshes the owner's status.
			return clone.record.PendingClone == nil
		})
	})
}

// Only the owner has the record that completes the clone.
func TestRebuildDoesNotAbandonServedClone(t *testing.T) {
	runScenario(t, 1, 2*time.Second, func(c *scenario) {
		clone := c.startClone(c.newCloneRequest("copy"))
		c.waitUntilTrue("the standby has the base", func() bool { return c.standby.instance.store.HasBase(clone.id) })
		c.network.isCallLost = func(to *node, _ *wire.NodeRequest) bool { return to != c.owner }
		c.requireUsable(clone)
		c.loseQuorum()
		c.cutRegionPower(east, untilEnd)
		c.network.isCallLost = nil
		c.rebuildQuorum(c.task)
		c.waitUntilTrue(
			"the clone has failed over",
			func() bool { return clone.isDeleted || clone.record.Owner.Node == c.standby.name },
		)
		if clone.isDeleted {
			c.reportFailure("the served clone was deleted")
		}
	})
}

func TestRefusedCloneChangesNothing(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.createTenant(1)
		c.updateVolume(&epochvolv1.UpdateVolumeRequest{Tenant: new("acme")})
		c.waitUntilRepaired()
		manyNames := make([]string, 3000)
		for index := range manyNames {
			manyNames[index] = fmt.Sprint("copy-", index)
		}
		for _, refusal := range []struct {
			editRequest func(*epochvolv1.CreateVolumesRequest)
			code        connect.Code
		}{
			{func(*epochvolv1.CreateVolumesRequest) {}, connect.CodeResourceExhausted},
			{func(r *epochvolv1.CreateVolumesRequest) { r.Tenant, r.Clone.Names = "other", manyNames }, connect.CodeResourceExhausted},
			{func(r *epochvolv1.CreateVolumesRequest) { r.Clone.Source = "absent" }, connect.CodeNotFound},
			{func(r *epochvolv1.CreateVolumesRequest) { r.Clone.Snapshot = "absent" }, connect.CodeNotFound},
			{func(r *epochvolv1.CreateVolumesRequest) { r.Clone.SourceGenerations = map[string]uint64{"other": 1} }, connect.CodeNotFound},
			{func(r *epochvolv1.CreateVolumesRequest) { r.Clone.Origin = "a b" }, connect.CodeInvalidArgument},
			{func(r *epochvolv1.CreateVolumesRequest) { r.Clone.Names = []string{"first"} }, connect.CodeAlreadyExists},
			{func(r *epochvolv1.CreateVolumesRequest) { r.SizeBytes = store.BlockSizeBytes }, connect.CodeInvalidArgument},
			{func(r *epochvolv1.CreateVolumesRequest) { r.StandbyRegion = regionNames[east] }, connect.CodeInvalidArgument},
			{func(r *epochvolv1.CreateVolumesRequest) { r.Region = "absent" }, connect.CodeInvalidArgument},
			{func(r *epochvolv1.CreateVolumesRequest) { r.Names = []string{"second"} }, connect.CodeInvalidArgument},
		} {
			request := c.newCloneRequest("copy")
			refusal.editRequest(request)
			c.requireCode(retryCommand(c, (*coordinator.Coordinator).CreateVolumes, request), refusal.code)
		}
		if len(c.groups) != 1 || c.group.record.LastSnapshotId != 0 {
			c.reportFailure("there are %d groups, and the source is %s", len(c.groups), describeRecord(c.group.record))
		}
	})
}

func TestCloneOfLostWritesIsRefused(t *testing.T) {
	runScenario(t, 1, 2*time.Second, func(c *scenario) {
		listed, request := c.getListedVolume(), c.newCloneRequest("copy")
		request.Clone.SourceGenerations = map[string]uint64{listed.Id: listed.Generation}
		c.blockRemoteLog()
		c.writeBlocks(2)
		c.cutRegionPower(east, untilEnd)
		c.blockSessions(nil)
		c.requireCode(retryCommand(c, (*coordinator.Coordinator).CreateVolumes, request), connect.CodeFailedPrecondition)
		if len(c.groups) != 1 {
			c.reportFailure("the refused request has created %s", c.groups[1].name)
		}
	})
}

func TestCloneRefusesLaterSnapshotOfSameName(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.requireSuccess(c.createSnapshot(c.task, c.group, "first"))
		snapshot, request := c.group.record.Snapshots[0], c.newCloneRequest("copy")
		request.Clone.Snapshot, request.Clone.SnapshotId = snapshot.Name, snapshot.RequestId+1
		c.requireCode(retryCommand(c, (*coordinator.Coordinator).CreateVolumes, request), connect.CodeNotFound)
	})
}

func TestDelayedCloneRequestDoesNotRestoreDeletedClone(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		repeatCommandAfter(c, (*coordinator.Coordinator).CreateVolumes, c.newCloneRequest("copy-1", "copy-2"), func() {
			c.waitUntilRepaired()
			c.deleteVolume("copy-1")
		})
		if len(c.groups) != 3 || c.group.record.LastSnapshotId != 1 {
			c.reportFailure("there are %d groups, and the source is %s", len(c.groups), describeRecord(c.group.record))
		}
	})
}

// Each request needs half of a node, so only one fits.
func TestCloneRequestsShareTheFreeSpace(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.writeBlocks(2, 3, 4, 5, 6, 7)
		c.restartWithCapacity(smallCapacityBytes)
		c.task.SleepFor(2 * time.Second)
		c.waitUntilRepaired()
		cloneCount := int(c.owner.instance.store.GetUsableBytes() / 2 / (8 * store.BlockSizeBytes))
		c.requestSnapshot("first")
		c.task.SleepFor(10 * time.Second)
		refusalCount := 0
		requestClones := func(task *eventloop.Task, requestIndex int) {
			request := c.newCloneRequest()
			request.Clone.Snapshot = "nightly"
			for index := range cloneCount {
				request.Clone.Names = append(request.Clone.Names, fmt.Sprint("copy-", requestIndex, "-", index))
			}
			_, err := callAdmin(c.simulation, task, (*coordinator.Coordinator).CreateVolumes, request)
			if connect.CodeOf(err) == connect.CodeResourceExhausted {
				refusalCount++
			}
		}
		c.task.RunParallel(2, 2, requestClones)
		requestClones(c.task, 2)
		if refusalCount != 2 || len(c.groups) != 1+cloneCount {
			c.reportFailure("%d requests were refused and %d groups exist, expected 2 and %d",
				refusalCount, len(c.groups), 1+cloneCount)
		}
	})
}

func TestCloneReplacesItsDeadStandby(t *testing.T) {
	runScenario(t, 2, time.Hour, func(c *scenario) {
		c.requestSnapshot("first")
		c.waitUntilRepaired()
		c.standby.killProcess()
		c.beginOutage(c.standby, untilEnd)
		request, startTime := c.newCloneRequest("copy"), c.now
		request.Clone.Snapshot = "nightly"
		clone := c.createClone(request)
		if first := clone.epochs[0].record.Followers[0].Member.Node; first != c.standby.name || c.now-startTime > 15*time.Second {
			c.reportFailure("the clone began with %s and took %s, expected %s and 15s", first, c.now-startTime, c.standby.name)
		}
		c.requireUsable(clone)
	})
}

func TestCloneDoesNotAwaitUnreachableWitness(t *testing.T) {
	runScenarioInMode(t, "sync", 1, time.Hour, func(c *scenario) {
		c.updateVolume(&epochvolv1.UpdateVolumeRequest{RemoteCopies: 2})
		c.waitUntilRepaired()
		c.blockSessions(func(from *endpoint) bool {
			isBetween := func(a, b *node) bool { return from.node == a && from.remote.node == b }
			return isBetween(c.owner, c.witness) || isBetween(c.witness, c.owner)
		})
		c.task.SleepFor(10 * time.Second)
		c.requireUsable(c.createClone(c.newCloneRequest("copy")))
	})
}

func TestFillWaitsForItsSpace(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.capacityBytes = smallCapacityBytes
		c.prepareSlowFills()
		clone := c.createClone(c.newCloneRequest("copy"))
		c.faults.allowsFullDisk = true
		c.markRegionImpaired(north, untilEnd)
		c.addFiller(c.standby, untilEnd, 92, 10*time.Millisecond)
		c.task.SleepFor(time.Minute)
		c.requireBase(c.standby, clone)
		c.requireSuccess(c.owner.instance.checkBaseReleased(clone))
		c.requireUsable(clone)
	})
}

// cloneLargeGroup writes a group of percent of a node, and clones it. A fill copies 1% in about 1.3 s.
func (c *scenario) cloneLargeGroup(percent uint64, names ...string) *groupModel {
	c.backfillRate, c.faults.allowsFullDisk = 32<<10, true
	c.restartWithCapacity(smallCapacityBytes)
	c.task.SleepFor(2 * time.Second)
	c.waitUntilRepaired()
	volumes := c.useLargeGroup(percent)
	c.applyToVolumes(c.group, nbd.CommandWrite, volumes)
	c.task.SleepFor(5 * time.Second)
	request := c.newCloneRequest(names...)
	request.Clone.Source = "large"
	return c.createClone(request)
}

// requireCompletedFill also deletes the clone.
func (c *scenario) requireCompletedFill(clone *groupModel) {
	c.task.SleepFor(2 * time.Minute)
	c.requireSuccess(c.owner.instance.checkBaseReleased(clone))
	c.requireSuccess(c.standby.instance.checkBaseReleased(clone))
	c.requireUsable(clone)
	for _, volume := range clone.record.Volumes {
		c.deleteVolume(volume.Name)
	}
}

func TestFillEndsAlthoughItsSourceIsOverwritten(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		clone := c.cloneLargeGroup(38, "copy")
		c.applyToVolumes(c.group, nbd.CommandWrite, c.group.record.Volumes)
		c.requireCompletedFill(clone)
	})
}

func TestFillEndsAlthoughSourceAndCloneAreOverwritten(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		clone := c.cloneLargeGroup(38, "copy")
		for index := range slices.Backward(clone.record.Volumes) {
			c.applyToVolumes(c.group, nbd.CommandWrite, c.group.record.Volumes[index:index+1])
			c.applyToVolumes(clone, nbd.CommandWrite, clone.record.Volumes[index:index+1])
		}
		c.requireCompletedFill(clone)
	})
}

func TestFillEndsAlthoughItsSourceIsReplaced(t *testing.T) {
	for _, overwritesClone := range []bool{false, true} {
		t.Run(fmt.Sprintf("overwritesClone=%t", overwritesClone), func(t *testing.T) {
			runScenario(t, 1, time.Minute, func(c *scenario) {
				clone := c.cloneLargeGroup(38, "copy")
				for _, volume := range slices.Clone(c.group.record.Volumes) {
					c.deleteVolume(volume.Name)
				}
				c.group = c.createGroup(&epochvolv1.CreateVolumesRequest{
					Group: "successor", Names: c.listVolumeNames("successor", 38),
					Region: regionNames[east], StandbyRegion: regionNames[north],
				})
				c.applyToVolumes(c.group, nbd.CommandWrite, c.group.record.Volumes)
				for index := len(clone.record.Volumes) - 1; index >= 0 && overwritesClone; index-- {
					c.applyToVolumes(clone, nbd.CommandWrite, clone.record.Volumes[index:index+1])
				}
				c.requireCompletedFill(clone)
			})
		})
	}
}

func TestFillsOfOneStateEndAlthoughAllAreOverwritten(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.cloneLargeGroup(29, "left", "right")
		clones := slices.Clone(c.groups[len(c.groups)-2:])
		c.applyToVolumes(c.group, nbd.CommandWrite, c.group.record.Volumes)
		for _, clone := range clones {
			c.applyToVolumes(clone, nbd.CommandWrite, clone.record.Volumes[len(clone.record.Volumes)/2+1:])
		}
		c.task.SleepFor(3 * time.Minute)
		knownissue.ExpectFailure(t, "The fills of several clones of one state can wait for each other's space",
			c.owner.instance.checkBaseReleased(clones[0]), "still has the base of")
		for _, clone := range clones {
			for _, volume := range clone.record.Volumes {
				c.deleteVolume(volume.Name)
			}
		}
	})
}

func TestFullWitnessesOfClonesStay(t *testing.T) {
	runScenarioInMode(t, "sync", 2, time.Minute, func(c *scenario) {
		c.updateVolume(&epochvolv1.UpdateVolumeRequest{RemoteCopies: 2})
		c.waitUntilRepaired()
		witness := c.group.record.FindFullWitness().Member.Node
		c.startClone(c.newCloneRequest(strings.Split("abcdefghijkl", "")...))
		c.waitUntilRepaired()
		for _, g := range c.groups {
			if g.record.FindFullWitness().GetMember().GetNode() != witness {
				c.reportFailure("the copy has left %s: %s", witness, describeRecord(g.record))
			}
		}
	})
}

// With three nodes, the mirror's learner takes the only destination, and its copy is slow.
func TestMirrorsOfClonesMoveToTheThirdNode(t *testing.T) {
	runScenario(t, 3, time.Minute, func(c *scenario) {
		c.prepareSlowFills()
		mirror := c.findFollower(wire.Role_ROLE_MIRROR)
		c.startClone(c.newCloneRequest("a", "b", "c", "d", "e", "f"))
		isVacating := func(g *groupModel) bool { return g.record.VacatedNode == mirror.name }
		c.waitUntilTrue("a mirror is moving", func() bool { return slices.ContainsFunc(c.groups, isVacating) })
		clone := c.groups[slices.IndexFunc(c.groups, isVacating)]
		c.waitUntil(c.task, 10*time.Minute, func() error {
			if isVacating(clone) {
				return fmt.Errorf("%s is leaving %s", clone.name, mirror.name)
			}
			return nil
		})
		if clone.record.FindCountedFollower(wire.Role_ROLE_MIRROR).GetMember().GetNode() == mirror.name {
			c.reportFailure("the move was abandoned: %s", describeRecord(clone.record))
		}
		for _, name := range []string{"a", "b", "c", "d", "e", "f"} {
			c.deleteVolume(name)
		}
	})
}

func TestHundredClonesSpreadOverTheNodes(t *testing.T) {
	for _, nodeCount := range []int{3, 4} {
		t.Run(fmt.Sprint(nodeCount), func(t *testing.T) { checkSpreadOfClones(t, nodeCount) })
	}
}

func checkSpreadOfClones(t *testing.T, nodeCount int) {
	const cloneCount = 100
	runScenario(t, nodeCount, time.Minute, func(c *scenario) {
		c.backfillRate = 0
		for _, n := range c.nodes {
			c.restartNode(n)
		}
		c.waitUntilRepaired()
		names := make([]string, cloneCount)
		for index := range names {
			names[index] = fmt.Sprint("copy-", index)
		}
		c.startClone(c.newCloneRequest(names...))
		c.waitUntil(c.task, 10*time.Minute, func() error { return c.checkRepaired(c.task) })
		counts := map[string]int{}
		for _, g := range c.groups {
			counts["owner "+g.record.Owner.Node]++
			for _, role := range []wire.Role{wire.Role_ROLE_STANDBY, wire.Role_ROLE_MIRROR} {
				counts[role.String()+" "+g.record.FindCountedFollower(role).Member.Node]++
			}
		}
		if len(counts) != 3*nodeCount || slices.Max(slices.Collect(maps.Values(counts))) > 3*cloneCount/(2*nodeCount) {
			c.reportFailure("the roles are %v", counts)
		}
	})
}
