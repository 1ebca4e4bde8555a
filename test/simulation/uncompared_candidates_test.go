package simulation

import (
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/vfs"
	"github.com/epochvol/epochvol/internal/wire"
)

// Scenarios in which a recovery has a better choice than a returned standby that is not compared yet.

func TestNodeFailureWaitsForTheOwnerOfAnUncomparedStandby(t *testing.T) {
	t.Parallel()
	const outageTime = 4 * time.Minute
	for name, failOwner := range map[string]func(*scenario){
		"crash":     func(c *scenario) { c.stopNode(c.owner) },
		"partition": func(c *scenario) { c.blockSessions(c.isOwnerSession) }, // The controller still reaches it.
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 2, 3*time.Second, func(c *scenario) {
				c.callFaultPercent = 0
				c.commitLocalCopies(1)
				c.eraseData(c.standby)
				c.returnStandbyUncompared()
				failOwner(c)
				for deadline := c.now + outageTime; c.now < deadline; c.task.SleepFor(time.Second) {
					if !c.isOwnedBy(c.owner) {
						c.reportFailure("node %s has replaced the owner: %s", c.group.record.Owner.Node, describeRecord(c.group.record))
					}
				}
				if warningCount := c.pathCounts["log: groups could not recover"]; warningCount > 5 {
					c.reportFailure("the reason of the wait has changed %d times", warningCount)
				}
				c.endAllFaults()
				c.network.isCallLost = nil
				c.requireCorrectCopies()
				c.requireVolumeGeneration(1)
			})
		})
	}
}

// The mirror has every write, so only the missing comparison changes the export name.
func TestDiskLossPromotesUncomparedStandbyInANewGeneration(t *testing.T) {
	runScenario(t, 2, 3*time.Second, func(c *scenario) {
		c.callFaultPercent = 0
		c.commitLocalCopies(1)
		c.returnStandbyUncompared()
		c.restoreBackup(c.owner, vfs.NewMemory())
		c.waitUntilEpoch(2)
		c.requireVolumeGeneration(2)
		c.requireEpochAfter(20*time.Second, 2)
		c.network.isCallLost = nil
	})
}

// The witness has the copy that was rebuilt during the standby's outage.
func TestRegionFailoverPrefersRebuiltCopyToUncomparedStandby(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.callFaultPercent = 0
		c.cluster.Timeouts.RebuildDelay = 10 * time.Second
		c.eraseData(c.standby)
		c.blockComparisons()
		c.isolateRegion(north, 40*time.Second)
		c.waitUntilStandbyIs(c.witness)
		c.waitUntilStandbyIs(c.standby)
		c.task.SleepFor(10 * time.Second)
		for range 300 { // A failover fetches at most 256 sequences or 5 s of writes for that preference.
			c.writeBlocks(2)
			c.task.SleepFor(30 * time.Millisecond)
		}
		c.task.SleepFor(time.Second)
		c.requireFailoverTo(c.witness)
		if reference := c.group.record.ReferenceCopy; reference != nil {
			c.reportFailure("the compared copy has the reference %v", reference)
		}
		c.endAllFaults()
		c.network.isCallLost = nil
		c.requireCorrectCopies()
	})
}

// The full witness was filled from the divergent owner.
func TestForcedPromotionPrefersTheReferenceToAFullWitness(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.callFaultPercent = 0
		c.divergentCopyNodes = append(c.divergentCopyNodes, c.witness)
		c.failOverToDivergentStandby(func() { c.cutRegionPower(east, untilEnd) })
		c.updateVolume(&epochvolv1.UpdateVolumeRequest{RemoteCopies: 2})
		c.waitUntilTrue("the witness has a copy", func() bool { return c.hasWholeLog(c.witness) })
		c.endAllFaults()
		c.requireReferenceCopyKept()
		if c.findFollower(wire.Role_ROLE_STANDBY) != c.owner {
			c.reportFailure("the scenario needs the reference as the standby: %s", describeRecord(c.group.record))
		}
		if c.requireSuccess(c.promoteGroup(c.task, c.group, true)); !c.isOwnedBy(c.owner) {
			c.reportFailure("node %s was promoted, expected the reference", c.group.record.Owner.Node)
		}
		c.requireCorrectCopies()
	})
}
