package simulation

import (
	"slices"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/coordinator/placement"
	"github.com/epochvol/epochvol/internal/vfs"
	"github.com/epochvol/epochvol/internal/wire"
)

// Scenarios of drains, of nodes that stop, and of volumes that return.

const maxPlannedPause = 500 * time.Millisecond

func (c *scenario) isOwnedBy(n *node) bool { return c.group.record.Owner.Node == n.name }

// writeUntil writes through each change of the owner until isDone, and requires that no two
// acknowledgements are more than maxPlannedPause apart.
func (c *scenario) writeUntil(description string, isDone func() bool) {
	lastTime := c.now
	c.waitUntilTrue(description, func() bool {
		wasDone := isDone()
		if !c.connection.isUsable() {
			c.connection = c.openVolume(c.findNode(c.group.record.Owner.Node), c.group, c.group.record.Volumes[0])
		}
		if c.awaitConnection(c.task, c.connection) != nil ||
			c.awaitOperation(c.task, c.submitWrite(c.connection, 2)) != nil {
			return false
		}
		if pause := c.now - lastTime; pause > maxPlannedPause {
			c.reportFailure("writes paused for %s, expected at most %s", pause, maxPlannedPause)
		}
		c.task.SleepFor(20 * time.Millisecond)
		lastTime = c.now
		return wasDone
	})
}

// requireOnlyHandovers requires that the group had epochCount epochs, all in east and without a failover.
func (c *scenario) requireOnlyHandovers(epochCount int) {
	isUnexpected := func(e *epochModel) bool { return e.record.Owner.Region != regionNames[east] || e.report != nil }
	if len(c.group.epochs) != epochCount || slices.ContainsFunc(c.group.epochs, isUnexpected) {
		c.reportFailure("expected %d planned epochs in east: %s", epochCount, describeRecord(c.group.record))
	}
}

func TestOwnerLeavesItsNodeThroughTheMirror(t *testing.T) {
	t.Parallel()
	for name, startMove := range map[string]func(*scenario){
		"drain": func(c *scenario) { c.drainNode(c.owner) },
		"space": func(c *scenario) { c.fillNode(c.owner, urgentFillPercent) },
		"drain with one local copy": func(c *scenario) {
			c.commitLocalCopies(1)
			c.waitUntilMirrorCompleteIs(false)
			c.drainNode(c.owner)
		},
		"drain in a region too full for mirror copies": func(c *scenario) {
			for _, n := range c.nodes[:c.nodesPerRegion] {
				c.fillNodeExactly(n, placement.MirrorCopyLimit)
			}
			c.commitLocalCopies(1) // At this fill an existing copy would stay, but no new one starts.
			c.task.SleepFor(15 * time.Second)
			for _, n := range c.nodes[:c.nodesPerRegion] {
				c.fillNodeExactly(n, placement.MirrorCopyLimit) // The store has freed that copy and some of its index.
			}
			c.commitLocalCopies(2)
			c.task.SleepFor(5 * time.Second)
			c.waitUntilMirrorCompleteIs(false)
			c.drainNode(c.owner)
		},
		"drain in a region that has evicted its mirror copies": func(c *scenario) {
			// The owner would leave a node that reached the limit long before the others.
			const limit = capacity.EvictionLimit
			for _, percent := range []capacity.Percent{limit - 1, limit} {
				for _, n := range c.nodes[:c.nodesPerRegion] {
					c.fillNodeExactly(n, percent)
				}
				c.task.SleepFor(5 * time.Second)
			}
			c.task.SleepFor(10 * time.Second)
			c.waitUntilMirrorCompleteIs(false)
			c.requireOnlyHandovers(1)
			c.drainNode(c.owner)
		},
		"drain with room only on a third node": func(c *scenario) {
			c.fillNodeExactly(c.findFollower(wire.Role_ROLE_MIRROR), capacity.LastResortLimit)
			c.waitUntilMirrorCompleteIs(false)
			c.drainNode(c.owner)
		},
		"drain with a mirror that has no room": func(c *scenario) {
			c.leaveRoomOnlyForSuccessor()
			c.drainNode(c.owner)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 3, time.Minute, func(c *scenario) {
				c.waitForMirrorCopy()
				startMove(c)
				c.writeUntil("the group has another owner", func() bool { return !c.isOwnedBy(c.owner) })
				c.waitUntilRepaired()
				c.requireOnlyHandovers(2)
				if !c.group.record.NeedsMirrorCopy() && c.hasMirrorCopy() {
					c.reportFailure("the second copy outlasts the move: %s", describeRecord(c.group.record))
				}
			})
		})
	}
}

func TestCancelledDrainDropsItsCopy(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		c.commitLocalCopies(1)
		c.task.SleepFor(3 * time.Second)
		c.blockBackfills()
		c.drainNode(c.owner)
		c.waitUntilTrue("the mirror is to hold a copy", c.hasMirrorCopy)
		request := &epochvolv1.DrainNodeRequest{Name: c.owner.name, IsCancelled: true}
		_, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).DrainNode, request)
		c.requireSuccess(err)
		c.waitUntilTrue("the mirror holds only the tail", func() bool { return !c.hasMirrorCopy() })
		c.requireOnlyHandovers(1)
	})
}

// displaceVolume replaces the owner's disk while the mirror has no copy.
func (c *scenario) displaceVolume() {
	c.commitLocalCopies(1)
	c.task.SleepFor(3 * time.Second)
	c.faults.maxDiskLossCount = 1
	c.loseDisk(c.owner, vfs.NewMemory(), 0)
	c.waitUntilTrue("the standby is the owner", func() bool { return c.isOwnedBy(c.standby) })
}

func (c *scenario) requireDisplacedCount(expected uint32) {
	status, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).GetStatus, &epochvolv1.GetStatusRequest{})
	if c.requireSuccess(err); status.DisplacedVolumeCount != expected {
		c.reportFailure("displaced_volume_count is %d, expected %d", status.DisplacedVolumeCount, expected)
	}
}

func TestVolumeReturnsAfterNodeFailure(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		c.displaceVolume()
		c.waitUntilWarning("outside their region")
		c.requireDisplacedCount(1)
		c.waitUntilTrue("the volume is in east", func() bool { return c.group.record.Owner.Region == regionNames[east] })
		c.requireDisplacedCount(0)
	})
}

func TestVolumeStaysAwayForTheOperator(t *testing.T) {
	t.Parallel()
	moveAfterFailure := func(request func() *epochvolv1.MoveVolumesRequest) func(*scenario) {
		return func(c *scenario) {
			c.displaceVolume()
			c.requireSuccess(c.moveVolumes(c.task, request()))
		}
	}
	loseEast := func(c *scenario) {
		c.cutRegionPower(east, 20*time.Second)
		c.waitUntilRegionState(east, wire.RegionState_REGION_STATE_FAILED)
		c.waitUntilRegionState(east, wire.RegionState_REGION_STATE_ACTIVE)
	}
	for name, leaveEast := range map[string]func(*scenario){
		"region loss": loseEast,
		"region loss after a node failure": func(c *scenario) {
			c.displaceVolume()
			loseEast(c)
		},
		"switchover after a node failure": moveAfterFailure(func() *epochvolv1.MoveVolumesRequest {
			return &epochvolv1.MoveVolumesRequest{Names: []string{"first"}, TargetRegion: regionNames[north]}
		}),
		"evacuation after a node failure": moveAfterFailure(func() *epochvolv1.MoveVolumesRequest {
			return &epochvolv1.MoveVolumesRequest{EvacuateRegion: regionNames[east]}
		}),
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 2, 5*time.Second, func(c *scenario) {
				leaveEast(c)
				c.task.SleepFor(c.timeouts.NodeTimeout + 10*time.Second)
				if c.requireDisplacedCount(0); !c.isOwnedBy(c.standby) {
					c.reportFailure("the volume moved by itself: %s", describeRecord(c.group.record))
				}
			})
		})
	}
}

// The fetch would add a round trip to the pause. The mirror's disk lacks the last write at the seal.
func TestHandoverStoresTheTailWithoutAFetch(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		mirror := c.waitForMirrorCopy()
		c.blockRemoteLog()
		c.incrementFor(&mirror.instance.diskStallCount, 600*time.Millisecond)
		c.writeBlocks(2, 3)
		c.requireSuccess(c.handOver(false))
		if count := c.pathCounts["fetch"]; count != 0 {
			c.reportFailure("the handover made %d fetches, expected none", count)
		}
		c.stopNode(c.owner)
		mirror.cutPower()
		c.beginOutage(mirror, 0)
		c.blockSessions(nil)
		c.waitUntilEpoch(3)
		c.requireLostWriteCount(2, 0)
	})
}
