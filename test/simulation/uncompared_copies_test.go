package simulation

import (
	"errors"
	"slices"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/vfs"
	"github.com/epochvol/epochvol/internal/wire"
	"github.com/epochvol/epochvol/test/knownissue"
)

func (c *scenario) blockComparisons() {
	c.network.isCallLost = func(_ *node, request *wire.NodeRequest) bool { return request.GetVerify() != nil }
}

// failBackWithDivergentMirror ends in epoch 3, with a complete mirror whose comparison is blocked.
func (c *scenario) failBackWithDivergentMirror() (mirror *node) {
	mirror = c.waitUntilMirrorComplete()
	c.task.SleepFor(time.Second)
	c.cutRegionPower(east, 15*time.Second)
	c.waitUntilEpoch(2)
	c.waitUntilRepaired()
	c.eraseData(mirror)
	c.blockComparisons()
	c.pauseProcess(mirror.instance.process, 6*time.Second) // The move would wait for an available mirror's comparison.
	c.task.SleepFor(time.Second)
	c.requireSuccess(c.moveVolumes(c.task, &epochvolv1.MoveVolumesRequest{Names: []string{"first"}, TargetRegion: regionNames[east]}))
	c.waitUntilEpoch(3)
	c.waitUntilTrue("the former mirror has its role again", func() bool {
		return c.group.record.FindCountedFollower(wire.Role_ROLE_MIRROR).GetMember().GetNode() == mirror.name
	})
	if !slices.Contains(c.group.record.UnverifiedNodes, mirror.name) {
		c.reportFailure("the scenario needs an uncompared mirror: %s", describeRecord(c.group.record))
	}
	return mirror
}

func TestFailbackRepairsADivergentMirrorBeforeTheMove(t *testing.T) {
	runScenario(t, 2, 3*time.Second, func(c *scenario) {
		mirror := c.waitUntilMirrorComplete()
		c.task.SleepFor(time.Second)
		c.cutRegionPower(east, 15*time.Second)
		c.waitUntilEpoch(2)
		c.waitUntilRepaired()
		c.eraseData(mirror)
		c.callFaultPercent = 0
		c.requestFailback()
		c.waitUntilEpoch(3)
		if count := c.standby.instance.engine.GetMetrics().DigestMismatchCount; count != 1 {
			c.reportFailure("digestMismatchCount=%d before the move, expected 1", count)
		}
		c.task.SleepFor(500 * time.Millisecond)
		c.requireSuccess(c.checkOwnerCrash(promisedTakeoverTime))
		c.connectToOwner()
		c.requireAnswer(c.connection)
	})
}

// requireCorrectCopies reads the volume, and compares its copies once the cluster is repaired.
func (c *scenario) requireCorrectCopies() {
	c.waitUntilRepaired()
	c.waitUntilTrue("the standby is compared", func() bool {
		c.task.SleepFor(time.Second)
		return c.checkProtected(c.task) == nil && c.group.record.ReferenceCopy == nil &&
			!slices.Contains(c.group.record.UnverifiedNodes, c.findFollower(wire.Role_ROLE_STANDBY).name)
	})
	c.connectToOwner()
	c.requireAnswer(c.connection)
	c.requireIdenticalCopies()
}

func TestNodeFailureDoesNotPromoteUncomparedMirror(t *testing.T) {
	runScenario(t, 2, 3*time.Second, func(c *scenario) {
		mirror := c.failBackWithDivergentMirror()
		c.task.SleepFor(10 * time.Second)
		c.owner.killProcess()
		c.beginOutage(c.owner, untilEnd)
		if c.waitUntilEpoch(4); c.group.record.Owner.Node == mirror.name {
			c.reportFailure("the uncompared mirror %s was promoted", mirror.name)
		}
		c.requireLostWriteCount(3, 0)
		c.endAllFaults()
		c.waitUntilEpoch(5)
		c.waitUntilMirrorCompleteIs(true)
	})
}

func TestShutdownWaitsForComparisonOfReturnedMirror(t *testing.T) {
	runScenario(t, 2, 3*time.Second, func(c *scenario) {
		c.failBackWithDivergentMirror()
		c.task.SleepFor(10 * time.Second)
		c.terminateNode(c.owner, 2*time.Second)
		c.requireEpochAfter(3*time.Second, 3)
		c.network.isCallLost = nil
		c.waitUntilEpoch(4)
	})
}

// failOverToDivergentStandby calls failOwner while the returned standby is complete and not compared.
func (c *scenario) failOverToDivergentStandby(failOwner func()) {
	c.eraseData(c.standby)
	c.blockComparisons()
	c.isolateRegion(north, 8*time.Second)
	c.waitUntilRegionState(north, wire.RegionState_REGION_STATE_RESYNCING)
	c.task.SleepFor(10 * time.Second)
	failOwner()
	c.waitUntilEpoch(2)
	c.electLeader(0)
	c.network.isCallLost = nil
}

// promoteDivergentStandby is failOverToDivergentStandby, after which the former owner returns.
func (c *scenario) promoteDivergentStandby(failOwner func()) {
	c.failOverToDivergentStandby(failOwner)
	c.endAllFaults()
	c.requireReferenceCopyKept()
}

func (c *scenario) requireReferenceCopyKept() {
	c.waitUntilWarning("the copies of volume first differ")
	c.task.SleepFor(5 * time.Second)
	digest, err := c.owner.instance.store.ComputeDigestAfter(c.group.id, 0, 2, store.Cursor{Volume: 1}, true)
	if c.requireSuccess(err); digest.BlockCount != 2 {
		c.reportFailure("the former owner has %d blocks, expected 2", digest.BlockCount)
	}
}

func TestFormerOwnerRepairsUncomparedStandbyAfterNodeFailure(t *testing.T) {
	runScenario(t, 2, 3*time.Second, func(c *scenario) {
		c.commitLocalCopies(1)
		c.promoteDivergentStandby(func() {
			c.owner.killProcess()
			c.beginOutage(c.owner, untilEnd)
			c.promoteUncomparedStandby()
		})
		c.waitUntilEpoch(3)
		c.requireCorrectCopies()
	})
}

func TestUncomparedOwnerDiscardsNoCopyAfterSecondRegionFailure(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.promoteDivergentStandby(func() { c.cutRegionPower(east, untilEnd) })
		c.waitUntilRegionState(east, wire.RegionState_REGION_STATE_RESYNCING)
		var err error
		if c.isOwnedBy(c.divergentNode) {
			err = errors.New("the divergent copy serves the volume")
		}
		knownissue.ExpectFailure(t, "A second failure can promote a standby before its comparison", err,
			"the divergent copy serves the volume")
		c.requireSuccess(c.promoteGroup(c.task, c.group, true))
		c.requireCorrectCopies()
	})
}

func TestEmptiedReferenceCopyEndsTheMismatch(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.promoteDivergentStandby(func() { c.cutRegionPower(east, untilEnd) })
		c.connectToOwner()
		c.writeBlocks(0, 1) // The owner's copy now agrees with the model.
		c.restoreBackup(c.owner, vfs.NewMemory())
		c.requireCorrectCopies()
	})
}

// The comparison of the first leader ends after the election, and the second leader's is held back.
func TestElectionDuringComparisonOfDivergentStandby(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.eraseData(c.standby)
		requestCount := 0
		c.network.isCallLost = func(_ *node, request *wire.NodeRequest) bool {
			if request.GetVerify() == nil {
				return false
			}
			requestCount++
			return requestCount > 1
		}
		c.isolateRegion(north, 8*time.Second)
		c.waitUntilTrue("a comparison has started", func() bool { return requestCount > 0 })
		c.electLeader(0)
		c.task.SleepFor(20 * time.Second)
		c.requireOneMismatch()
		if state := c.quorum.regions[north].state; state != wire.RegionState_REGION_STATE_RESYNCING {
			c.reportFailure("the region is %s without a comparison that has matched", state)
		}
		c.network.isCallLost = nil
		c.waitUntilRegionState(north, wire.RegionState_REGION_STATE_ACTIVE)
		c.requireIdenticalCopies()
	})
}

// failOverWithoutFormerOwner promotes the divergent standby. East returns once canReturn is true,
// but the former owner stays down until another node is a complete standby.
func (c *scenario) failOverWithoutFormerOwner(canReturn func() bool) {
	c.divergentCopyNodes = append(c.divergentCopyNodes, c.findOtherNodeInRegion(c.standby)) // The next mirror.
	c.failOverToDivergentStandby(func() { c.cutRegionPower(east, untilEnd) })
	c.waitUntilTrue("east can return", canReturn)
	c.endAllFaults()
	c.owner.cutPower()
	c.beginOutage(c.owner, untilEnd)
	c.task.SleepFor(3 * c.timeouts.NodeTimeout)
	if c.findFollower(wire.Role_ROLE_STANDBY) == c.owner {
		c.reportFailure("the scenario needs another standby than the former owner")
	}
}

func TestLateFormerOwnerKeepsTheReferenceCopy(t *testing.T) {
	t.Parallel()
	for _, replacement := range []string{"former mirror", "empty node", "third region"} {
		t.Run(replacement, func(t *testing.T) {
			runScenario(t, 2, 3*time.Second, func(c *scenario) {
				if c.waitUntilMirrorComplete(); replacement != "former mirror" {
					c.prepareRebuildFromDivergentOwner()
				}
				c.failOverWithoutFormerOwner(func() bool {
					standby := c.group.record.FindCountedFollower(wire.Role_ROLE_STANDBY)
					return replacement != "third region" || standby.GetMember().GetRegion() == regionNames[west]
				})
				c.endAllFaults()
				c.task.SleepFor(20 * time.Second)
				c.requireReferenceCopyKept()
				c.requireSuccess(c.promoteGroup(c.task, c.group, true))
				c.requireCorrectCopies()
			})
		})
	}
}

func TestPromotedFormerMirrorRepairsUncomparedOwner(t *testing.T) {
	runScenario(t, 2, 3*time.Second, func(c *scenario) {
		c.waitUntilMirrorComplete()
		c.failOverWithoutFormerOwner(func() bool { return true })
		c.waitUntilWarning("the copies of volume first differ")
		c.requireSuccess(c.promoteGroup(c.task, c.group, true))
		c.endAllFaults()
		c.requireCorrectCopies()
	})
}

func TestFailbackKeepsTheReferenceCopyOfAnAbsentNode(t *testing.T) {
	runScenario(t, 2, 3*time.Second, func(c *scenario) {
		c.requestFailbackWithoutFormerOwner()
		c.endAllFaults()
		c.task.SleepFor(20 * time.Second)
		c.requireReferenceCopyKept()
		c.requireSuccess(c.promoteGroup(c.task, c.group, true))
		c.requireCorrectCopies()
	})
}

func TestDrainOfAbsentReferenceNodeUnblocksFailback(t *testing.T) {
	runScenario(t, 2, 3*time.Second, func(c *scenario) {
		c.requestFailbackWithoutFormerOwner()
		c.connectToOwner()
		c.writeBlocks(0, 1) // The owner's copy now agrees with the model.
		c.forceDrain(c.owner)
		c.waitUntilEpoch(3)
	})
}

func (c *scenario) requestFailbackWithoutFormerOwner() {
	c.prepareRebuildFromDivergentOwner()
	c.failOverWithoutFormerOwner(func() bool { return true })
	c.requireSuccess(c.moveVolumes(c.task, &epochvolv1.MoveVolumesRequest{Names: []string{"first"}, TargetRegion: regionNames[east]}))
	c.requireEpochAfter(20*time.Second, 2)
	c.waitUntilBlockedReason("the move waits for node " + c.owner.name)
}

func TestStandbyTakeoverKeepsTheReferenceCopyOfAnAbsentNode(t *testing.T) {
	t.Parallel()
	for name, startEpoch := range map[string]uint64{"start before the return": 3, "start after the return": 4} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 2, 3*time.Second, func(c *scenario) {
				c.prepareRebuildFromDivergentOwner()
				c.failOverWithoutFormerOwner(func() bool { return true })
				c.standby.killProcess()
				c.beginOutage(c.standby, 3*c.timeouts.NodeTimeout)
				c.waitUntilEpoch(startEpoch)
				c.endAllFaults()
				c.waitUntilEpoch(4)
				c.task.SleepFor(20 * time.Second)
				c.requireReferenceCopyKept()
				c.requireSuccess(c.promoteGroup(c.task, c.group, true))
				c.requireCorrectCopies()
			})
		})
	}
}

// The mirror was filled from the divergent owner, so its match with that owner proves nothing.
func TestMirrorOfUncomparedOwnerKeepsTheReferenceCopyAfterItsPromotion(t *testing.T) {
	runScenario(t, 2, 3*time.Second, func(c *scenario) {
		c.divergentCopyNodes = slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return n == c.owner })
		c.failOverToDivergentStandby(func() { c.cutRegionPower(east, untilEnd) })
		mirror := c.waitUntilMirrorComplete()
		c.stopNode(c.standby)
		if c.waitUntilEpoch(3); !c.isOwnedBy(mirror) {
			c.reportFailure("expected %s as the owner: %s", mirror.name, describeRecord(c.group.record))
		}
		c.requireRepairFromReferenceCopy()
	})
}

func TestRegionFailoverKeepsTheReferenceCopyOfAnAbsentNode(t *testing.T) {
	runScenario(t, 2, 3*time.Second, func(c *scenario) {
		c.prepareRebuildFromDivergentOwner()
		c.failOverWithoutFormerOwner(func() bool { return true })
		c.cutRegionPower(north, untilEnd)
		c.waitUntilEpoch(3)
		c.requireRepairFromReferenceCopy()
	})
}

// The reference's region is then the witness's.
func TestMoveToTheThirdRegionKeepsTheReferenceCopyOfAnAbsentNode(t *testing.T) {
	runScenario(t, 2, 3*time.Second, func(c *scenario) {
		c.prepareRebuildFromDivergentOwner()
		c.failOverWithoutFormerOwner(func() bool { return true })
		c.moveToWitness()
		c.waitUntilEpoch(3)
		c.requireRepairFromReferenceCopy()
	})
}

// During the move, the reference is the witness beside a complete standby.
func TestReferenceCopyIsNotReleasedAsAWitness(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.prepareRebuildFromDivergentOwner()
		c.promoteDivergentStandby(func() { c.cutRegionPower(east, untilEnd) })
		c.moveToWitness()
		c.waitUntilEpoch(3)
		c.requireRepairFromReferenceCopy()
	})
}

func (c *scenario) requireRepairFromReferenceCopy() {
	c.task.SleepFor(20 * time.Second)
	c.endAllFaults()
	c.task.SleepFor(20 * time.Second)
	c.requireReferenceCopyKept()
	version := c.group.record.Version
	if c.task.SleepFor(20 * time.Second); c.group.record.Version != version {
		c.reportFailure("the record still changes: %s", describeRecord(c.group.record))
	}
	c.requireSuccess(c.promoteGroup(c.task, c.group, true))
	c.requireCorrectCopies()
}

// prepareRebuildFromDivergentOwner makes a new copy the only replacement of the absent former owner.
func (c *scenario) prepareRebuildFromDivergentOwner() {
	c.cluster.Timeouts.RebuildDelay = 40 * time.Second
	c.commitLocalCopies(1)
	c.divergentCopyNodes = slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return n == c.owner })
}
