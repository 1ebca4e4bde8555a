package simulation

import (
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/quorum"
	"github.com/epochvol/epochvol/internal/replication"
	"github.com/epochvol/epochvol/internal/vfs"
	"github.com/epochvol/epochvol/internal/wire"
)

// Scenarios in which a standby is promoted before its comparison, after a node's failure. Such a failover
// has a lossless fork, so only the comparison can show that the volume's content has changed.

// returnStandbyUncompared leaves the standby complete and current, with its comparison blocked.
func (c *scenario) returnStandbyUncompared() {
	c.blockComparisons()
	c.isolateRegion(north, 8*time.Second)
	c.waitUntilRegionState(north, wire.RegionState_REGION_STATE_RESYNCING)
	c.task.SleepFor(10 * time.Second)
}

// promoteUncomparedStandby runs the command that ends the wait for the failed owner's node.
func (c *scenario) promoteUncomparedStandby() {
	c.waitUntilBlockedReason("has not been compared")
	c.waitUntilPromoted()
}

// failOverWithoutComparison ends in epoch 2, with the former owner down and comparisons blocked.
func (c *scenario) failOverWithoutComparison() {
	c.callFaultPercent = 0
	c.commitLocalCopies(1)
	c.returnStandbyUncompared()
	c.stopNode(c.owner)
	c.promoteUncomparedStandby()
	c.requireVolumeGeneration(1)
	c.requireUncomparedReport(2)
}

func (c *scenario) fetchReport(newEpoch uint64) *epochvolv1.Failover {
	var response *epochvolv1.ListFailoversResponse
	c.waitUntil(c.task, recoveryTimeout, func() (err error) {
		request := &epochvolv1.ListFailoversRequest{Name: "first"}
		response, err = callAdmin(c.simulation, c.task, (*coordinator.Coordinator).ListFailovers, request)
		return err
	})
	for _, report := range response.GetFailovers() {
		if report.NewEpoch == newEpoch {
			return report
		}
	}
	c.reportFailure("epoch %d has no report", newEpoch)
	return &epochvolv1.Failover{}
}

func (c *scenario) requireVolumeGeneration(expected uint64) {
	if record := c.group.record; record.Volumes[0].Generation != expected {
		c.reportFailure("epoch %d has generation %d, expected %d", record.Epoch, record.Volumes[0].Generation, expected)
	}
}

func (c *scenario) requireUncomparedReport(newEpoch uint64) {
	report := c.fetchReport(newEpoch)
	if report.State != "open" || !report.IsStandbyUncompared || report.AreFlushedWritesPreserved {
		c.reportFailure("the report is {%v}, expected an open, uncompared one without preserved flushes", report)
	}
}

func (c *scenario) requireMismatchReport(newEpoch uint64) {
	report := c.fetchReport(newEpoch)
	hasNote := strings.Contains(report.ItemizationNote, "copies have differed")
	if report.State != "open" || !report.IsLossPossible || report.AreFlushedWritesPreserved || !hasNote {
		c.reportFailure("the report is {%v}, expected an open one of a mismatch", report)
	}
}

func (c *scenario) forceDrain(n *node) {
	c.waitUntil(c.task, recoveryTimeout, func() error {
		request := &epochvolv1.DrainNodeRequest{Name: n.name, Force: true}
		_, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).DrainNode, request)
		return err
	})
}

func TestUncomparedStandbyIsDegraded(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.callFaultPercent = 0
		c.returnStandbyUncompared()
		c.requireProtection("degraded")
		c.network.isCallLost = nil
		c.waitUntilTrue("the volume is protected", func() bool { return c.fetchProtection() == "protected" })
	})
}

func TestComparedStandbyIsProtectedBeforeItsRegionIsActive(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.callFaultPercent = 0
		c.createGroup(&epochvolv1.CreateVolumesRequest{
			Names: []string{"second"}, Region: regionNames[west], StandbyRegion: regionNames[north],
		})
		c.network.isCallLost = func(to *node, request *wire.NodeRequest) bool {
			return to != c.owner && request.GetVerify() != nil
		}
		c.isolateRegion(north, 8*time.Second)
		c.waitUntilRegionState(north, wire.RegionState_REGION_STATE_RESYNCING)
		c.requireResyncingAfter(10 * time.Second)
		c.requireProtection("protected")
		c.network.isCallLost = nil
	})
}

func TestMatchCompletesTheReportAndPermitsTheReturn(t *testing.T) {
	runScenario(t, 2, 3*time.Second, func(c *scenario) {
		c.failOverWithoutComparison()
		c.endAllFaults()
		c.blockComparisons()
		c.requireEpochAfter(3*c.timeouts.NodeTimeout, 2)
		c.network.isCallLost = nil
		c.waitUntilEpoch(3)
		c.requireVolumeGeneration(1)
		report := c.fetchReport(2)
		if report.State != "complete" || report.IsStandbyUncompared || !report.AreFlushedWritesPreserved {
			c.reportFailure("the report is {%v}, expected a complete and lossless one", report)
		}
	})
}

func TestEachChangeOfDivergentContentBeginsAGeneration(t *testing.T) {
	runScenario(t, 2, 3*time.Second, func(c *scenario) {
		c.eraseData(c.standby)
		c.failOverWithoutComparison()
		c.endAllFaults()
		c.network.isCallLost = nil
		c.waitUntilEpoch(3)
		c.requireVolumeGeneration(2)
		c.blockComparisons()
		c.electLeader(0)
		c.waitUntilWarning("the copies of volume first differ")
		c.requireMismatchReport(2)
		c.requireMismatchReport(3)

		if c.waitUntilEpoch(4); !c.isOwnedBy(c.owner) {
			c.reportFailure("epoch 4 is on node %s, expected the former owner", c.group.record.Owner.Node)
		}
		c.requireVolumeGeneration(3)
		c.requireMismatchReport(4)
		c.network.isCallLost = nil
		c.requireCorrectCopies()
	})
}

func TestFailoverToUnmatchedReferenceBeginsAGeneration(t *testing.T) {
	runScenario(t, 2, 3*time.Second, func(c *scenario) {
		c.eraseData(c.standby)
		c.failOverWithoutComparison()
		c.endAllFaults()
		c.blockComparisons()
		c.task.SleepFor(20 * time.Second)
		c.stopNode(c.standby)
		if c.waitUntilEpoch(3); !c.isOwnedBy(c.owner) {
			c.reportFailure("epoch 3 is on node %s, expected the former owner", c.group.record.Owner.Node)
		}
		c.requireVolumeGeneration(2)
		c.requireUncomparedReport(2)
		c.endAllFaults()
		c.network.isCallLost = nil
		c.requireCorrectCopies()
	})
}

func TestReportStaysOpenWithoutItsReference(t *testing.T) {
	t.Parallel()
	for name, removeReference := range map[string]func(*scenario){
		"lost disk": func(c *scenario) {
			c.restoreBackup(c.owner, vfs.NewMemory())
			c.endAllFaults()
		},
		"drain": func(c *scenario) {
			request := &epochvolv1.DrainNodeRequest{Name: c.owner.name}
			_, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).DrainNode, request)
			if connect.CodeOf(err) != connect.CodeFailedPrecondition || !strings.Contains(err.Error(), "--force") {
				c.reportFailure("DrainNode returned %v, expected a refusal that names --force", err)
			}
			c.forceDrain(c.owner)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 2, 3*time.Second, func(c *scenario) {
				c.failOverWithoutComparison()
				removeReference(c)
				c.waitUntilTrue("the reference is removed", func() bool { return c.group.record.ReferenceCopy == nil })
				if c.requireUncomparedReport(2); c.fetchReport(2).ItemizationNote == "" {
					c.reportFailure("the report has no note, although it can never be complete")
				}
				if c.waitUntilEpoch(3); c.findEpoch(c.group, 3).record.Owner.Node != c.standby.name {
					c.reportFailure("epoch 3 is a move, expected a restart of the uncompared owner")
				}
				c.requireUncomparedReport(3)
				if report := c.fetchReport(3); report.Reason != "copy_uncompared" || !report.IsLossPossible {
					c.reportFailure("the report is {%v}, expected copy_uncompared with a possible loss", report)
				}
				c.electLeader(0)
				c.task.SleepFor(time.Minute)
				c.requireVolumeGeneration(2)
				c.network.isCallLost = nil
			})
		})
	}
}

func TestEarlierDrainKeepsTheReferenceCopy(t *testing.T) {
	runScenario(t, 2, 3*time.Second, func(c *scenario) {
		c.callFaultPercent = 0
		c.commitLocalCopies(1)
		c.returnStandbyUncompared()
		c.stopNode(c.owner)
		c.drainNode(c.owner)
		c.promoteUncomparedStandby()
		c.network.isCallLost = nil
		c.waitUntilBlockedReason("node drain " + c.owner.name + " --force")
		if c.task.SleepFor(time.Minute); c.group.record.ReferenceCopy == nil {
			c.reportFailure("a drain without force has removed the reference")
		}
		c.forceDrain(c.owner)
	})
}

func TestEarlierDrainContinuesOnceTheReferenceHasMatched(t *testing.T) {
	runScenario(t, 2, 3*time.Second, func(c *scenario) {
		c.callFaultPercent = 0
		c.commitLocalCopies(1)
		c.returnStandbyUncompared()
		c.stopNode(c.owner)
		c.drainNode(c.owner)
		c.promoteUncomparedStandby()
		c.task.SleepFor(20 * time.Second)
		c.endAllFaults()
		c.network.isCallLost = nil
		c.waitUntilTrue("the drained node has no role", func() bool { return c.group.record.FindFollower(c.owner.name) == nil })
		if report := c.fetchReport(2); report.State != "complete" {
			c.reportFailure("the report is {%v}, expected a complete one", report)
		}
	})
}

func TestFullWitnessIsNotReportedAsUncomparedForAbsentStandby(t *testing.T) {
	runTwoCopyScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.returnStandbyUncompared()
		c.writeAndFlush()
		c.requireFailoverTo(c.witness)
		if report := c.fetchReport(c.group.record.Epoch); report.IsStandbyUncompared {
			c.reportFailure("the report is {%v}, expected is_standby_uncompared=false", report)
		}
	})
}

func TestWitnessFilledFromUncomparedStandbyIsReportedAfterElection(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.callFaultPercent = 0
		c.useLargeGroup(55)
		c.loseRegionAfterMissedWrites(107, 20, func(volumes []*wire.VolumeRecord) {
			c.applyToVolumes(c.group, nbd.CommandWrite, volumes[:1])
		})
		next := proto.CloneOf(c.group.record)
		next.Version, next.Revision = next.Version+1, 0
		next.RemoteCopies, next.UnverifiedNodes = 2, []string{c.standby.name}
		change := quorum.Change{Key: quorum.GetGroupKey(next.Id), Value: wire.MarshalMessage(next)}
		c.applyTransaction(c.quorum.leader, quorum.Transaction{Changes: []quorum.Change{change}})

		// Only the first fetch reaches the witness, and the next controller finds that done.
		isFetching := false
		c.network.isCallLost = func(to *node, request *wire.NodeRequest) bool {
			isLost := request.GetVerify() != nil || isFetching && request.GetSeal() != nil
			isFetching = isFetching || to == c.witness && request.GetFetch() != nil
			return isLost
		}
		c.blockSessions(func(from *endpoint) bool { return isFetching && from.lane == replication.LaneBulk })
		c.waitUntilTrue("the witness fetches", func() bool { return isFetching })
		c.task.SleepFor(200 * time.Millisecond)
		c.electLeader(0)
		c.blockSessions(nil)
		c.task.SleepFor(10 * time.Second)
		c.blockComparisons()
		c.waitUntilTrue("the failover has ended", func() bool { return c.group.record.Epoch == 2 })
		comparison := c.group.record.FindReport(2).CopyComparison
		if !c.isOwnedBy(c.witness) || comparison != wire.CopyComparison_COPY_COMPARISON_PENDING {
			c.reportFailure("owner=%s comparison=%s, expected the witness and a pending one", c.group.record.Owner.Node, comparison)
		}
	})
}

// The mirror's seal proves the fork, so no write is lost and the report has no time bound. The
// generation changes only because the copy that the standby should have matched is lost.
func TestUncomparedStandbyReplacesALostDiskInAFailedRegion(t *testing.T) {
	runScenario(t, 2, 3*time.Second, func(c *scenario) {
		c.callFaultPercent = 0
		c.commitLocalCopies(1)
		c.writeBlocks(0)
		c.returnStandbyUncompared()
		isRegionFailed := false
		c.network.isCallLost = func(_ *node, request *wire.NodeRequest) bool {
			return request.GetVerify() != nil || request.GetSeal() != nil && !isRegionFailed
		}
		c.loseOwnerDisk()
		c.waitUntilTrue("the owner has a new store", func() bool {
			return c.quorum.leader.coordinator.FindStore(c.group.record.Owner) == nil
		})
		c.blockSessions(func(from *endpoint) bool {
			return (from.node.region == east) != (from.remote.node.region == east)
		})
		c.waitUntilRegionState(east, wire.RegionState_REGION_STATE_FAILED)
		isRegionFailed = true
		c.waitUntilEpoch(2)
		c.requireVolumeGeneration(2)
		report := c.fetchReport(2)
		if report.Reason != "region_loss" || report.AcknowledgedUntilTime != nil {
			c.reportFailure("the report is {%v}, expected region_loss without acknowledged_until_time", report)
		}
		c.requireUncomparedReport(2)
		c.blockSessions(nil)
	})
}
