package simulation

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/replication"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/vfs"
	"github.com/epochvol/epochvol/internal/wire"
)

// Scenarios of rebalancing, planned moves and the return of a region.

// Arguments of fillNode that exceed a threshold by one point.
const (
	mirrorEvictionPercent = uint64(capacity.EvictionLimit) + 1
	urgentFillPercent     = uint64(capacity.EvictionLimit) + 1
)

// fillNode begins to fill percent of the node's store, slowly enough that it overshoots by one append at most.
func (c *scenario) fillNode(n *node, percent uint64) {
	c.addFiller(n, untilEnd, percent, 100*time.Millisecond)
}

// waitUntilVacated waits until the group is repaired without n, and n has freed its replica. The record must then stay as it is.
func (c *scenario) waitUntilVacated(n *node) {
	c.waitUntilTrue("the group has left node "+n.name, func() bool {
		entry := c.group.record.FindFollower(n.name)
		return c.group.record.Owner.Node != n.name && (entry == nil || entry.Role == wire.Role_ROLE_MIRROR) &&
			slices.Equal(n.instance.getReplica(c.group).Ranges, []store.Range{{}})
	})
	c.waitUntilRepaired()
	c.requireStableRecord()
}

func (c *scenario) hasMirrorCopy() bool {
	return c.group.record.FindCountedFollower(wire.Role_ROLE_MIRROR).GetHoldsCopy()
}

// requireStableRecord permits only that the mirror gets its copy once, and loses it once.
// The record must then stay unchanged for a whole period.
func (c *scenario) requireStableRecord() {
	version, hadMirrorCopy := c.group.record.Version, c.hasMirrorCopy()
	var copyChangeCount uint64
	for deadline := c.now + 20*time.Second; c.now < deadline; {
		if c.task.SleepFor(10 * time.Millisecond); c.hasMirrorCopy() != hadMirrorCopy {
			hadMirrorCopy = !hadMirrorCopy
			copyChangeCount++
		}
	}
	if copyChangeCount > 0 {
		c.task.SleepFor(20 * time.Second)
	}
	if c.group.record.Version != version+min(copyChangeCount, 2) {
		c.reportFailure("the record changed after version %d: %s", version, describeRecord(c.group.record))
	}
}

func (c *scenario) waitUntilRegionState(region int, state wire.RegionState) {
	c.waitUntilTrue("region "+regionNames[region]+" is "+state.String(), func() bool { return c.quorum.regions[region].state == state })
}

// blockBackfills keeps every new standby incomplete.
func (c *scenario) blockBackfills() {
	c.blockSessions(func(from *endpoint) bool { return from.lane == replication.LaneBulk })
}

func TestStandbyLeavesNodeBeforeItIsFull(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		c.fillNode(c.standby, 77)
		c.waitUntilVacated(c.standby)
		c.writeBlocks(2)
	})
}

// Otherwise the other nodes of the region would take all its copies, with or without room.
func TestStandbyWithAnEmptyDiskIsRefilled(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		c.faults.maxDiskLossCount = 1
		c.loseDisk(c.standby, vfs.NewMemory(), 0)
		c.task.SleepFor(10 * time.Second)
		if c.waitUntilRepaired(); c.findFollower(wire.Role_ROLE_STANDBY) != c.standby {
			c.reportFailure("the record is %s, expected the standby %s", describeRecord(c.group.record), c.standby.name)
		}
	})
}

func TestWitnessLeavesNearlyFullNode(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		c.fillNode(c.witness, urgentFillPercent)
		c.waitUntilVacated(c.witness)
		c.writeBlocks(2)
	})
}

func TestOwnerLeavesOnlyNearlyFullNode(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		c.fillNode(c.owner, 77)
		c.requireStableRecord()
		c.fillNode(c.owner, urgentFillPercent)
		c.waitUntilVacated(c.owner)
		if record := c.group.record; record.Owner.Region != regionNames[east] || len(record.Reports) > 0 {
			c.reportFailure("the group is not in its region again without a failover: %s", describeRecord(record))
		}
	})
}

func TestNothingMovesInRegionWithoutRoom(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		for _, n := range c.nodes {
			// urgentFillPercent exceeds CopyLimit, above which no copy can start at all.
			c.fillNode(n, uint64(capacity.EvictionLimit))
		}
		c.requireStableRecord()
	})
}

func TestRegionWithFullStandbyNodeBecomesActive(t *testing.T) {
	runScenario(t, 2, 3*time.Second, func(c *scenario) {
		c.isolateRegion(north, 15*time.Second)
		c.fillNode(c.standby, 100)
		c.waitUntilRegionState(north, wire.RegionState_REGION_STATE_FAILED)
		c.writeBlocks(2, 3, 4)
		c.waitUntilRegionState(north, wire.RegionState_REGION_STATE_ACTIVE)
		c.waitUntilVacated(c.standby)
	})
}

// Only the owner and the mirror hold the last write when the mirror is told to leave.
func TestLeavingMirrorStaysUntilItsWritesAreConfirmed(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		mirror := c.findFollower(wire.Role_ROLE_MIRROR)
		c.blockSessions(func(from *endpoint) bool { return from.lane == replication.LaneLog && from.remote.node.region != east })
		c.writeBlocks(2)
		c.drainNode(mirror)
		c.task.SleepFor(1500 * time.Millisecond)
		c.faults.maxDiskLossCount = 1
		c.loseDisk(c.owner, vfs.NewMemory(), 0)
		c.waitUntilEpoch(2)
		c.requireLostWriteCount(1, 0)
	})
}

// The standby has the most data, but no space for the writes that only the witness holds.
func TestFailoverAvoidsFullStandbyThatLacksWrites(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.fillNode(c.standby, 100)
		c.waitUntilTrue("the standby is full", func() bool { return c.standby.instance.store.GetSpaceState() == store.SpaceFull })
		c.writeBlocks(2, 3)
		c.task.SleepFor(3 * time.Second)
		c.cutRegionPower(east, untilEnd)
		c.waitUntilEpoch(2)
		c.requireLostWriteCount(1, 0)
		c.connectToOwner()
		c.requireSuccess(c.awaitOperation(c.task, c.submitFullRead(c.connection)))
	})
}

// The move has made the witness in west the standby, and the old standby still has the only complete remote copy.
func TestMoveToFailedRegionIsAbandoned(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.blockBackfills()
		c.moveToWitness()
		c.waitUntilTrue("the witness is the standby", func() bool { return c.findFollower(wire.Role_ROLE_STANDBY) == c.witness })
		c.writeBlocks(2)
		c.cutRegionPower(west, untilEnd)
		c.waitUntilRegionState(west, wire.RegionState_REGION_STATE_FAILED)
		c.waitUntil(c.task, 5*time.Second, func() error { return c.checkProtected(c.task) })
		if record := c.group.record; record.TargetRegion != "" || record.Epoch != 1 || c.findFollower(wire.Role_ROLE_STANDBY) != c.standby {
			c.reportFailure("the move is not undone: %s", describeRecord(record))
		}
		c.writeBlocks(3)
	})
}

// Only the standby's end shows that the owner's disk was restored. The recovery then needs the standby's region
// to be active, and that region cannot verify its standby without an owner.
func TestRegionDoesNotWaitForGroupWhoseRecoveryWaitsForIt(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.network.isCallLost = func(_ *node, request *wire.NodeRequest) bool { return request.GetVerify() != nil }
		c.isolateRegion(north, 8*time.Second)
		c.waitUntilRegionState(north, wire.RegionState_REGION_STATE_RESYNCING)
		c.network.isCallLost = func(*node, *wire.NodeRequest) bool { return true }
		c.task.SleepFor(500 * time.Millisecond)
		backup := c.owner.disk.Clone()
		c.writeBlocks(2)
		c.task.SleepFor(time.Second)
		c.faults.maxDiskLossCount = 1
		c.loseDisk(c.owner, backup, 0)
		c.restartWithoutPeerPositions(c.standby, c.witness)
		c.network.isCallLost = nil
		c.waitUntilEpoch(2)
		if record := c.group.record; record.Owner.Node != c.standby.name || c.quorum.nodes[c.owner.name].StoreId != record.Reports[0].OldOwner.StoreId {
			c.reportFailure("the scenario needs a failover from an owner that kept its store ID: %s", describeRecord(record))
		}
		c.requireLostWriteCount(1, 0)
	})
}

type fillerSettings struct {
	percents    []uint64
	maxDuration time.Duration
}

// runFillerScript is the random faults in a cluster in which one node after another is nearly full.
func (s *simulation) runFillerScript(task *eventloop.Task, fillers fillerSettings) {
	s.startWorkload(task, chooseItem(s, 2, 3, 5))
	s.faults.allowsFullDisk = true
	s.tasks.SpawnTask(func(task *eventloop.Task) {
		for task.SleepFor(time.Second); s.faults.isActive; task.SleepFor(s.chooseDuration(0, 4*time.Second)) {
			n, duration := chooseItem(s, s.nodes...), s.chooseDuration(time.Second, fillers.maxDuration)
			s.addFiller(n, duration, chooseItem(s, fillers.percents...), 20*time.Millisecond)
		}
	})
	s.runFaults(task, chooseItem(s, 12*time.Second, 24*time.Second))
	s.checkLiveness(task)
}

func TestRandomFaultsDuringRebalancing(t *testing.T) {
	t.Parallel()
	runSeedsWithFillers(t, 2, fillerSettings{[]uint64{76, 86}, 8 * time.Second}, "group vacates a node")
}

func runSeedsWithFillers(t *testing.T, nodesPerRegion int, fillers fillerSettings, requiredPaths ...string) {
	runSeedSubset(t, func(s *simulation) error {
		s.nodesPerRegion, s.capacityBytes = nodesPerRegion, smallCapacityBytes
		return s.runScript(func(task *eventloop.Task) { s.runFillerScript(task, fillers) })
	}, requiredPaths...)
}

// runSeedSubset runs a tenth as many seeds as TestSeeds, and requires them to reach requiredPaths.
func runSeedSubset(t *testing.T, runSimulation func(*simulation) error, requiredPaths ...string) {
	pathCounts := make([]atomic.Int64, len(requiredPaths))
	t.Cleanup(func() {
		for index, path := range requiredPaths {
			if !t.Failed() && pathCounts[index].Load() == 0 {
				t.Errorf("no seed reached the path %q", path)
			}
		}
	})
	for seed := *firstSeed; seed < *firstSeed+max(1, *seedCount/10); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newSimulation(seed, getTraceWriter())
			if err := runSimulation(s); err != nil {
				t.Error(err)
			}
			for index, path := range requiredPaths {
				pathCounts[index].Add(int64(s.pathCounts[path]))
			}
		})
	}
}

// Each change of the record would make the move that is under way lose its commit, and start again.
func TestRepeatedMoveRequestLeavesTheRecordUnchanged(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		requestMove := func() uint64 {
			c.requireSuccess(c.moveVolumes(c.task, &epochvolv1.MoveVolumesRequest{Names: []string{"first"}, TargetRegion: regionNames[north]}))
			return c.group.record.MoveRequestId
		}
		c.blockBackfills()
		if firstID, secondID := requestMove(), requestMove(); secondID != firstID {
			c.reportFailure("the second request replaced request %d: %s", firstID, describeRecord(c.group.record))
		}
		c.blockSessions(nil)
		c.waitUntilTrue("the volume is in the target region", func() bool { return c.group.record.Owner.Region == regionNames[north] })
	})
}
