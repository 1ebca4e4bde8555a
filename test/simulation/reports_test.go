package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/vfs"
	"github.com/epochvol/epochvol/internal/wire"
)

// These scenarios read failover reports through the API, as an operator does.

// getFailover returns the latest report of a volume.
func (c *scenario) getFailover(name string) *epochvolv1.Failover {
	var response *epochvolv1.ListFailoversResponse
	c.waitUntil(c.task, recoveryTimeout, func() (err error) {
		request := &epochvolv1.ListFailoversRequest{Name: name}
		response, err = callAdmin(c.simulation, c.task, (*coordinator.Coordinator).ListFailovers, request)
		if err == nil && len(response.Failovers) == 0 {
			return fmt.Errorf("volume %s has no report", name)
		}
		return err
	})
	return response.Failovers[len(response.Failovers)-1]
}

// requireListedSequences requires the first page of the volume's report, and returns it.
func (c *scenario) requireListedSequences(expected ...uint64) []*epochvolv1.LostWrite {
	request := &epochvolv1.ListLostWritesRequest{Name: "first", NewEpoch: 2}
	response, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).ListLostWrites, request)
	c.requireSuccess(err)
	var actual []uint64
	for _, lost := range response.LostWrites {
		actual = append(actual, lost.Sequence)
	}
	if !slices.Equal(actual, expected) {
		c.requireSuccess(fmt.Errorf("the report lists sequences %v, expected %v", actual, expected))
	}
	return response.LostWrites
}

func (c *scenario) failHomeRegion() {
	c.cutRegionPower(east, untilEnd)
	c.waitUntilEpoch(2)
}

func (c *scenario) repairCluster() {
	c.endAllFaults()
	c.waitUntilRepaired()
}

// loseTwoWrites loses sequences 3 and 4 with the home region.
func (c *scenario) loseTwoWrites() {
	c.blockRemoteLog()
	c.writeBlocks(2, 3)
	c.failHomeRegion()
	c.requireLostWriteCount(1, 2)
}

// selectNewGroup creates volumes in east, and connects to the first.
func (c *scenario) selectNewGroup(group string, names ...string) {
	_, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).CreateVolumes, &epochvolv1.CreateVolumesRequest{
		Names: names, Group: group, SizeBytes: 8 * store.BlockSizeBytes, Region: regionNames[east],
	})
	c.requireSuccess(err)
	c.group = c.groups[len(c.groups)-1]
	c.waitUntilRepaired()
	c.connectToOwner()
}

func (c *scenario) requireOpenReportWithNote() {
	report := c.getFailover("first")
	if report.State != "open" || report.LostWriteCount != nil || report.ItemizationNote == "" {
		c.reportFailure("the report is {%v}, expected an open one with a note and no count", report)
	}
}

func TestOpenReportHasNoCount(t *testing.T) {
	runScenarioInBothModes(t, 1, 3*time.Second, func(c *scenario) {
		c.loseTwoWrites()
		report := c.getFailover("first")
		if report.State != "open" || report.LostWriteCount != nil || report.LostBytes != nil {
			c.reportFailure("the report is {%v}, expected an open one without counts", report)
		}
		if report.AreFlushedWritesPreserved != (c.mode == "sync") {
			c.reportFailure("are_flushed_writes_preserved=%t in mode %s", report.AreFlushedWritesPreserved, c.mode)
		}
	})
}

func TestReportCountsEachVolumeOfGroup(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.selectNewGroup("database", "data", "log", "idle")
		c.blockRemoteLog()
		c.writeBlocks(0, 1)
		c.connection = c.openVolume(c.owner, c.group, c.group.record.Volumes[1])
		c.requireSuccess(c.awaitConnection(c.task, c.connection))
		c.writeBlocks(0)
		c.failHomeRegion()
		c.repairCluster()
		for index, expected := range []uint64{2, 1, 0} {
			report := c.getFailover(c.group.record.Volumes[index].Name)
			if report.LostWriteCount == nil || *report.LostWriteCount != expected ||
				report.GetLostBytes() != expected*store.BlockSizeBytes {
				c.reportFailure("the report is {%v}, expected %d lost blocks", report, expected)
			}
		}
	})
}

func TestReportKeepsFirstDetection(t *testing.T) {
	t.Parallel()
	for name, changesLeader := range map[string]bool{"same leader": false, "new leader": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 1, 3*time.Second, func(c *scenario) {
				c.network.isCallLost = func(to *node, request *wire.NodeRequest) bool {
					return to == c.witness && request.GetSeal() != nil
				}
				c.cutRegionPower(east, untilEnd)
				c.waitUntilTrue("east has failed", func() bool {
					return c.quorum.regions[east].state == wire.RegionState_REGION_STATE_FAILED
				})
				expected := c.quorum.leader.GetWallTime()
				c.requireEpochAfter(20*time.Second, 1)
				if changesLeader {
					c.electLeader(0)
				}
				c.network.isCallLost = nil
				c.waitUntilEpoch(2)
				c.requireTimeBetween("detected_time", c.getFailover("first").DetectedTime.AsTime(), expected, -time.Second, time.Second)
			})
		})
	}
}

// The volume changes during the first seal, when only the coordinator's cache holds the detection.
func TestVolumeChangeKeepsFirstDetection(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.network.isCallLost = func(_ *node, request *wire.NodeRequest) bool { return request.GetSeal() != nil }
		c.cutRegionPower(east, untilEnd)
		c.waitUntilRegionState(east, wire.RegionState_REGION_STATE_FAILED)
		expected := c.quorum.leader.GetWallTime()
		c.task.SleepFor(500 * time.Millisecond)
		c.tasks.SpawnTask(c.requestSynchronousMode)
		c.waitUntilTrue("the volume has changed", func() bool { return c.group.record.Volumes[0].IsSynchronous })
		if detection := c.group.record.Detection; detection != nil {
			c.reportFailure("the record has the detection {%v}, and the scenario needs none", detection)
		}
		c.requireEpochAfter(10*time.Second, 1)
		c.network.isCallLost = nil
		c.waitUntilEpoch(2)
		actual := c.getFailover("first").DetectedTime.AsTime()
		c.requireTimeBetween("detected_time", actual, expected, -time.Second, 500*time.Millisecond)
	})
}

func (c *scenario) requireTimeBetween(name string, actual, reference time.Time, low, high time.Duration) {
	if difference := actual.Sub(reference); difference < low || difference > high {
		c.reportFailure("%s is %s after its reference, expected %s to %s", name, difference, low, high)
	}
}

// getLeaderTime returns the present leader's wall clock at trueTime.
func (c *scenario) getLeaderTime(trueTime time.Duration) time.Time {
	return c.quorum.leader.GetWallTime().Add(trueTime - c.now)
}

func TestReportTimesIgnoreOldOwnersClock(t *testing.T) {
	runScenario(t, 1, 10*time.Second, func(c *scenario) {
		c.owner.instance.wallOffset = time.Hour
		c.writeBlocks(0)
		survivingTime := c.now
		c.task.SleepFor(2 * time.Second)
		lostTime := c.now
		c.loseTwoWrites()
		actual := c.getFailover("first").LastSurvivingWriteTime.AsTime()
		c.requireTimeBetween("last_surviving_write_time", actual, c.getLeaderTime(survivingTime), -time.Second, 0)
		expected := c.getLeaderTime(lostTime)
		c.repairCluster()
		actual = c.requireListedSequences(4, 5)[0].Time.AsTime()
		c.requireTimeBetween("the lost write's time", actual, expected, -time.Second, 100*time.Millisecond)
	})
}

// The idle volume shares its owner with one whose log has been blocked for 2 s.
func TestTimeBoundsAreTightForEachVolume(t *testing.T) {
	runScenario(t, 1, 10*time.Second, func(c *scenario) {
		c.selectNewGroup("", "busy")
		c.blockRemoteLog()
		c.writeBlocks(0)
		lostTime := c.now
		c.task.SleepFor(2 * time.Second)
		failureTime := c.now
		c.failHomeRegion()
		idle, busy, failure := c.getFailover("first"), c.getFailover("busy"), c.getLeaderTime(failureTime)
		const tolerance = 1500 * time.Millisecond
		c.requireTimeBetween("survived_before_time of the idle volume", idle.SurvivedBeforeTime.AsTime(), failure, -tolerance, 0)
		c.requireTimeBetween("survived_before_time of the busy volume", busy.SurvivedBeforeTime.AsTime(), c.getLeaderTime(lostTime), -tolerance, 0)
		c.requireTimeBetween("acknowledged_until_time", idle.AcknowledgedUntilTime.AsTime(), failure, 0, lossWindow)
	})
}

// restoreOwnerBehindPartition loses sequences 3 and 4, and restores the owner's disk to sequence 3.
// No other region hears of either.
func (c *scenario) restoreOwnerBehindPartition() {
	c.isolateRegion(east, untilEnd)
	// A controller in east could still record the owner's later position, and so recognize the restore.
	c.network.isCallLost = func(to *node, _ *wire.NodeRequest) bool { return to.region == east }
	c.writeBlocks(2)
	backup := c.owner.disk.Clone()
	c.writeBlocks(3)
	c.task.SleepFor(time.Second)
	c.failHomeRegion()
	c.network.isCallLost = nil
	c.requireLostWriteCount(1, 2)
	c.restoreBackup(c.owner, backup)
	for _, n := range c.nodes[c.nodesPerRegion:] {
		c.restartNode(n) // Otherwise the partition's end would deliver the old owner's last messages.
	}
}

// The mirror loses power with the owner.
func TestOwnerRestoredBehindPartitionDoesNotCompleteReport(t *testing.T) {
	t.Parallel()
	for name, mirrorDelay := range map[string]time.Duration{"with its mirror": 0, "before its mirror": 20 * time.Second} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 2, 3*time.Second, func(c *scenario) {
				mirror := c.findFollower(wire.Role_ROLE_MIRROR)
				c.restoreOwnerBehindPartition()
				c.endAllFaults()
				mirror.cutPower()
				c.beginOutage(mirror, mirrorDelay)
				c.waitUntilRepaired()
				c.requireOpenReportWithNote()
			})
		})
	}
}

func (c *scenario) checkOwnerRestoredToBeforeFork(restartFollower func(*node)) {
	backup := c.writeAfterBackup(c.owner)
	c.blockRemoteLog()
	c.writeBlocks(4)
	c.cutRegionPower(east, untilEnd)
	restartFollower(c.standby)
	restartFollower(c.witness)
	c.resumeQuorum()
	c.waitUntilEpoch(2)
	c.requireLostWriteCount(1, 1)
	c.restoreBackup(c.owner, backup)
	c.repairCluster()
	c.requireOpenReportWithNote()
}

// Every process that heard the owner's position restarts before a controller asks it.
func TestOwnerRestoredToBeforeForkDoesNotCompleteReport(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.checkOwnerRestoredToBeforeFork(c.restartNode)
	})
}

// No follower has saved the owner's position, so only the end of the followers' logs shows the restore.
func TestOldOwnerThatLacksConfirmedWritesDoesNotCompleteReport(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.checkOwnerRestoredToBeforeFork(func(n *node) { c.restartWithoutPeerPositions(n) })
	})
}

func (c *scenario) removeOldOwner(abandonsLostWrites bool) error {
	request := &epochvolv1.RemoveNodeRequest{Name: c.owner.name, AbandonLostWrites: abandonsLostWrites}
	_, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).RemoveNode, request)
	return err
}

func TestLostWritesSurviveRemovalOfEachNodeThatKeepsThem(t *testing.T) {
	runScenario(t, 2, 3*time.Second, func(c *scenario) {
		c.loseTwoWrites()
		c.repairCluster()
		holder := c.owner
		for range 2 {
			c.reinstallWithDisk(holder, vfs.NewMemory())
			c.waitUntilRepaired()
			c.requireListedSequences(3, 4)
			holder = c.findNode(c.group.record.FindReport(2).ArchiveHolder.Node)
			holder.cutPower()
			c.beginOutage(holder, 0)
			c.waitUntilRepaired()
		}
	})
}

func TestRemovalOfStoppedNodeWithLostWritesIsRefused(t *testing.T) {
	runScenario(t, 2, 3*time.Second, func(c *scenario) {
		c.itemizeWithoutBackup()
		c.owner.cutPower()
		c.beginOutage(c.owner, untilEnd)
		c.drainNode(c.owner)
		c.task.SleepFor(c.timeouts.NodeTimeout + 20*time.Second)
		err := c.removeOldOwner(false)
		if connect.CodeOf(err) != connect.CodeFailedPrecondition || !strings.Contains(err.Error(), "--abandon-lost-writes") {
			c.reportFailure("the removal returned %v, expected a refusal that names its flag", err)
		}
		c.requireSuccess(c.removeOldOwner(true))
		c.addRemovedNode(c.task, c.owner)
	})
}
