package simulation

import (
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/vfs"
	"github.com/epochvol/epochvol/internal/wire"
)

// runTwoCopyScenario gives the scenario's synchronous volume a second remote copy in west.
func runTwoCopyScenario(t *testing.T, nodesPerRegion int, regionTimeout time.Duration, script func(*scenario)) {
	runScenarioInMode(t, "sync", nodesPerRegion, regionTimeout, func(c *scenario) {
		c.callFaultPercent = 0
		c.updateVolume(&epochvolv1.UpdateVolumeRequest{RemoteCopies: 2})
		c.waitUntilRepaired()
		c.requireWitnessCopy()
		script(c)
	})
}

func (c *scenario) requireWitnessCopy() {
	if n := c.findFollower(wire.Role_ROLE_WITNESS); !c.hasWholeLog(n) || !c.getListedVolume().GetIsWitnessComplete() {
		c.reportFailure("witness %s has the ranges %v, expected a listed full copy", n.name, n.instance.getReplica(c.group).Ranges)
	}
}

func (c *scenario) requireFailoverTo(expected *node) {
	epoch := c.group.record.Epoch
	c.cutRegionPower(east, untilEnd)
	c.waitUntilEpoch(epoch + 1)
	if actual := c.group.record.Owner.Node; actual != expected.name {
		c.reportFailure("node %s owns the volume, expected %s", actual, expected.name)
	}
	c.requireSuccess(c.flushAtOwner())
}

func (c *scenario) requireRemoteCopies(g *groupModel, expected uint32) {
	if actual := g.record.CountRemoteCopies(); actual != expected {
		c.reportFailure("%s has remote_copies=%d, expected %d", g.name, actual, expected)
	}
}

func TestSynchronousVolumesDefaultToTwoRemoteCopies(t *testing.T) {
	runScenario(t, 1, untilEnd, func(c *scenario) {
		c.callFaultPercent = 0
		createVolume := func(name, mode string) *groupModel {
			return c.createGroup(&epochvolv1.CreateVolumesRequest{Names: []string{name}, Region: regionNames[east], Mode: mode})
		}
		c.requireRemoteCopies(createVolume("sync", "sync"), 2)
		g := createVolume("async", "async")
		c.requireRemoteCopies(g, 1)
		requireCommand(c, (*coordinator.Coordinator).UpdateVolume, &epochvolv1.UpdateVolumeRequest{Name: "async", Mode: "sync"})
		c.requireRemoteCopies(g, 2)
		c.updateVolume(&epochvolv1.UpdateVolumeRequest{Mode: "sync"})
		c.requireRemoteCopies(c.group, 1) // Its creation has chosen that.
		invalid := &epochvolv1.UpdateVolumeRequest{Name: "first", RemoteCopies: 3}
		c.requireCode(retryCommand(c, (*coordinator.Coordinator).UpdateVolume, invalid), connect.CodeInvalidArgument)
	})
}

func TestLostRemoteDiskHoldsNoFlushWithTwoCopies(t *testing.T) {
	for _, role := range []wire.Role{wire.Role_ROLE_STANDBY, wire.Role_ROLE_WITNESS} {
		t.Run(role.String(), func(t *testing.T) {
			runTwoCopyScenario(t, 1, 10*time.Second, func(c *scenario) {
				lost, survivor := c.standby, c.witness
				if role == wire.Role_ROLE_WITNESS {
					lost, survivor = survivor, lost
				}
				c.task.SleepFor(2 * lossWindow)
				c.blockBackfills()
				c.restoreBackup(lost, vfs.NewMemory())
				for endTime := c.now + 15*time.Second; c.now < endTime; c.task.SleepFor(200 * time.Millisecond) {
					c.writeAndFlush()
				}
				c.requireProtection("degraded")
				snapshot := &epochvolv1.CreateSnapshotRequest{RequestId: 1, Target: "first", Name: "nightly"}
				requireCommand(c, (*coordinator.Coordinator).CreateSnapshot, snapshot)
				c.waitUntilTrue("the snapshot is ready", func() bool {
					return c.group.record.Snapshots[0].Sequence != 0 && !c.group.record.Snapshots[0].IsExposed
				})
				c.requireFailoverTo(survivor)
			})
		})
	}
}

func TestAbsentStandbyDoesNotBlockFailoverToFullWitness(t *testing.T) {
	runTwoCopyScenario(t, 2, 10*time.Second, func(c *scenario) {
		c.stopNode(c.standby)
		c.task.SleepFor(8 * time.Second)
		c.writeAndFlush()
		if volume := c.getListedVolume(); volume.GetProtection() != "degraded" || volume.GetEstimatedRecoverySeconds() != 10 {
			c.reportFailure("the volume is {%v}, expected degraded with an estimate of 10 s", volume)
		}
		c.requireFailoverTo(c.witness)
		c.endAllFaults()
		c.waitUntilRepaired()
		failback := &epochvolv1.MoveVolumesRequest{Names: []string{"first"}, TargetRegion: regionNames[east]}
		c.requireSuccess(c.moveVolumes(c.task, failback))
		c.waitUntilTrue("the volume is at home", func() bool { return c.group.record.Owner.Region == regionNames[east] })
	})
}

func TestFailoverPrefersStandbyThatLacksOnlyTheTail(t *testing.T) {
	runTwoCopyScenario(t, 1, 10*time.Second, func(c *scenario) {
		c.blockSessions(func(from *endpoint) bool { return c.isStandbyDataSession(from) && c.isOwnerSession(from) })
		c.writeAndFlush()
		c.requireFailoverTo(c.standby)
		c.task.SleepFor(2 * lossWindow)
		c.requireWitnessCopy()
	})
}

// Without an owner, a suspended standby that has returned cannot get its role back before the failover.
func TestFailoverPrefersSuspendedStandbyThatHasReturned(t *testing.T) {
	for _, state := range []wire.FollowerState{
		wire.FollowerState_FOLLOWER_STATE_REMOVING, wire.FollowerState_FOLLOWER_STATE_RETIRED,
	} {
		t.Run(state.String(), func(t *testing.T) {
			runTwoCopyScenario(t, 1, 10*time.Second, func(c *scenario) {
				powerOn := (&reuseScenario{scenario: c}).powerOffNode(c.standby)
				c.writeAndFlush()
				c.waitUntilTrue("the standby is "+state.String(), func() bool {
					return c.group.record.FindFollower(c.standby.name).GetState() == state
				})
				powerOn()
				c.requireFailoverTo(c.standby)
			})
		})
	}
}

// With the backfills blocked, the former standby is complete only if it was never released.
func TestMoveToFullWitnessCopiesNothing(t *testing.T) {
	runTwoCopyScenario(t, 1, untilEnd, func(c *scenario) {
		c.task.SleepFor(2 * lossWindow)
		c.blockBackfills()
		c.moveToWitness()
		c.waitUntilEpoch(2)
		c.task.SleepFor(2 * lossWindow)
		c.requireWitnessCopy()
		c.requireProtection("protected")
	})
}

func TestRebootedFullWitnessKeepsItsCopy(t *testing.T) {
	runTwoCopyScenario(t, 2, untilEnd, func(c *scenario) {
		c.stopNode(c.witness)
		c.task.SleepFor(30 * time.Second)
		c.writeAndFlush()
		c.requireProtection("degraded")
		substitute := c.findFollower(wire.Role_ROLE_WITNESS)
		if substitute == c.witness || substitute.instance.getReplica(c.group).Ranges[0].End > 0 {
			c.reportFailure("the record is %s, expected another witness without a copy", describeRecord(c.group.record))
		}
		c.endAllFaults()
		if c.waitUntilRepaired(); c.findFollower(wire.Role_ROLE_WITNESS) != c.witness {
			c.reportFailure("the record is %s, expected the witness %s", describeRecord(c.group.record), c.witness.name)
		}
	})
}

func TestDrainKeepsWitnessCopyUntilItsSuccessorIsComplete(t *testing.T) {
	runTwoCopyScenario(t, 2, untilEnd, func(c *scenario) {
		c.task.SleepFor(2 * lossWindow)
		c.blockBackfills()
		c.drainNode(c.witness)
		if c.task.SleepFor(20 * time.Second); !c.hasWholeLog(c.witness) {
			c.reportFailure("the draining witness has dropped its copy: %s", describeRecord(c.group.record))
		}
		c.blockSessions(nil)
		c.waitUntilRepaired()
		c.requireWitnessCopy()
	})
}

func TestUpdateToOneRemoteCopyReleasesWitness(t *testing.T) {
	runTwoCopyScenario(t, 1, untilEnd, func(c *scenario) {
		c.updateVolume(&epochvolv1.UpdateVolumeRequest{RemoteCopies: 1})
		c.waitUntilTrue("the witness is empty", func() bool { return c.witness.instance.getReplica(c.group).Ranges[0].End == 0 })
		c.requireProtection("protected")
		c.requirePath("is_full_witness becomes false")
		c.writeAndFlush()
	})
}

func TestVerificationCoversFullWitness(t *testing.T) {
	runTwoCopyScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.task.SleepFor(2 * lossWindow)
		c.eraseData(c.witness)
		response := c.verifyFirstVolume()
		isOfWitness := func(difference *epochvolv1.CopyDifference) bool { return difference.Node == c.witness.name }
		if response.IsIdentical || response.WitnessNode != c.witness.name || !slices.ContainsFunc(response.Differences, isOfWitness) {
			c.reportFailure("the verification gave {%v}, expected a difference on %s", response, c.witness.name)
		}
		c.isolateRegion(west, 8*time.Second)
		c.waitUntilRegionState(west, wire.RegionState_REGION_STATE_FAILED)
		c.waitUntilRepaired()
		c.requireIdenticalCopies()
	})
}

func TestFullNodeEvictsWitnessCopy(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.callFaultPercent = 0
		volumes := c.useLargeGroup(30)
		update := &epochvolv1.UpdateVolumeRequest{Name: "large", RemoteCopies: 2}
		requireCommand(c, (*coordinator.Coordinator).UpdateVolume, update)
		c.waitUntilRepaired()
		c.fillNodeUntil(c.witness, 80)
		c.applyToVolumes(c.group, nbd.CommandWrite, volumes)
		c.waitUntilTrue("the witness is empty", func() bool { return c.witness.instance.getReplica(c.group).Ranges[0].End == 0 })
		c.waitUntilWarning("the second remote copy waits, because no available node of region west has room")
		c.applyToVolumes(c.group, nbd.CommandTrim, volumes)
	})
}

// The writes need about 1 MB/s, and the witness's link carries slowBytesPerSecond.
func TestSlowLinkToFullWitnessSlowsNoWriter(t *testing.T) {
	runTwoCopyScenario(t, 1, untilEnd, func(c *scenario) {
		const writeBytes, writeCount = 8 * store.BlockSizeBytes, 300
		measureWrites := func() time.Duration {
			startTime := c.now
			for range writeCount {
				write := c.submitRequest(c.connection, nbd.Request{Command: nbd.CommandWrite, Length: writeBytes})
				c.task.SleepFor(30 * time.Millisecond)
				c.requireSuccess(c.awaitOperation(c.task, write))
			}
			return c.now - startTime
		}
		expected := measureWrites()
		c.network.slowHost = &c.witness.host
		if actual := measureWrites(); actual > expected*3/2 {
			c.reportFailure("the writes took %s, expected about %s", actual, expected)
		}
		c.network.slowHost = nil
	})
}

func TestWitnessCopyIsEvictedBeforeItsNodeRefusesWrites(t *testing.T) {
	runTwoCopyScenario(t, 1, untilEnd, func(c *scenario) {
		volumes := c.useLargeGroup(15)
		update := &epochvolv1.UpdateVolumeRequest{Name: "large", RemoteCopies: 2}
		requireCommand(c, (*coordinator.Coordinator).UpdateVolume, update)
		c.waitUntilRepaired()
		c.fillNodeUntil(c.witness, 80)
		for index := range volumes {
			usage := c.witness.instance.store.GetUsage()
			if usage.LiveBytes > capacity.LastResortLimit.GetBytes(usage.UsableBytes) {
				break
			}
			c.applyToVolumes(c.group, nbd.CommandWrite, volumes[index:index+1])
		}
		c.waitUntilTrue("a copy is evicted", func() bool { return c.pathCounts["is_full_witness becomes false"] > 0 })
		c.applyToVolumes(c.group, nbd.CommandTrim, volumes)
	})
}

func TestVolumeIsDegradedAfterFailoverToFullWitness(t *testing.T) {
	runTwoCopyScenario(t, 2, 10*time.Second, func(c *scenario) {
		c.task.SleepFor(2 * lossWindow)
		c.stopNode(c.standby)
		c.task.SleepFor(8 * time.Second)
		c.blockBackfills()
		c.requireFailoverTo(c.witness)
		c.task.SleepFor(lossWindow)
		c.requireProtection("degraded")
	})
}
