package simulation

import (
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/replication"
	"github.com/epochvol/epochvol/internal/wire"
	"github.com/epochvol/epochvol/test/knownissue"
)

func (c *scenario) isStandbyUnpinned() bool {
	return c.standby.instance != nil && c.standby.instance.store != nil && c.standby.instance.store.HasUnpinnedRanges(c.group.id)
}

func TestFailoverKeepsTheStandbysState(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		standbyPercent, witnessPercent capacity.Percent
		overwrittenPercent             uint64
	}{
		"both versions fit":    {85, 55, 12},
		"the witness has room": {85, 20, 30},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 1, 3*time.Second, func(c *scenario) {
				c.useLargeGroup(55)
				c.loseRegionAfterMissedWrites(test.standbyPercent, test.witnessPercent, func(volumes []*wire.VolumeRecord) {
					c.applyToVolumes(c.group, nbd.CommandWrite, volumes[:len(c.listVolumeNames("large", test.overwrittenPercent))])
				})
				c.blockSessions(nil)
				c.waitUntilTrue("the failover has ended", func() bool {
					if c.isStandbyUnpinned() {
						c.reportFailure("the standby has unpinned its ranges")
					}
					return c.group.record.Epoch == 2
				})
			})
		})
	}
}

func TestForcedPromotionDuringAWaitingFailoverServesTheStandbysState(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.useLargeGroup(55)
		c.loseRegionBesideSmallWitness(85, len(c.listVolumeNames("large", 30)))
		expected := uint64(c.getRanges(c.standby)[0].End)
		c.blockSessions(func(from *endpoint) bool { return from.lane == replication.LaneBulk && c.isStandbyUnpinned() })
		c.task.SleepFor(3 * lossWindow)
		if fork := c.forcePromotionOfStandby(); fork != expected {
			c.reportFailure("the fork is %d, expected the end %d of the standby's first range", fork, expected)
		}
		c.blockSessions(nil)
	})
}

func TestForcedPromotionDuringACatchUpInPlaceServesTheLastSnapshot(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		volumes := c.useLargeGroup(50)
		c.fillNodeUntil(c.standby, 60)
		c.applyToVolumes(c.group, nbd.CommandWrite, volumes[:3])
		c.snapshotLargeGroup()
		c.applyToVolumes(c.group, nbd.CommandWrite, volumes[2:])
		c.task.SleepFor(2 * lossWindow)
		expected := c.group.record.Snapshots[0].Sequence
		c.blockSessions(func(from *endpoint) bool { return from.lane == replication.LaneBulk && c.isStandbyUnpinned() })
		c.applyToVolumes(c.group, nbd.CommandTrim, volumes[1:len(volumes)-1])
		c.waitUntilTrue("the standby has unpinned", c.isStandbyUnpinned)
		if fork := c.forcePromotionOfStandby(); fork != expected {
			c.reportFailure("the fork is %d, expected the snapshot's sequence %d", fork, expected)
		}
		c.blockSessions(nil)
		c.task.SleepFor(lossWindow)
		if !c.hasWholeLog(c.standby) {
			c.reportFailure("the new owner has ranges=%v, expected one through %d", c.getRanges(c.standby), expected)
		}
		c.standby.instance.checkReplica(c.group)
	})
}

// writeFirstVolumes writes the first volumeCount volumes of g whole, and returns the first error.
func (c *scenario) writeFirstVolumes(g *groupModel, volumeCount int) (err error) {
	for _, volume := range g.record.Volumes[:volumeCount] {
		connection := c.requireAnswer(c.openVolume(c.findNode(g.record.Owner.Node), g, volume))
		request := c.submitRequest(connection, nbd.Request{Command: nbd.CommandWrite, Length: maxVolumeBytes})
		if err = c.awaitOperation(c.task, request); err != nil {
			break
		}
		c.task.SleepFor(300 * time.Millisecond)
	}
	return err
}

func TestPromotedWitnessAcceptsOverwritesBesideANearlyFullStandby(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.useLargeGroup(55)
		c.loseRegionAfterMissedWrites(85, 20, func(volumes []*wire.VolumeRecord) {
			c.applyToVolumes(c.group, nbd.CommandWrite, volumes[:len(volumes)/2])
		})
		c.blockSessions(nil)
		c.waitUntilEpoch(2)
		c.task.SleepFor(lossWindow)
		knownissue.ExpectFailure(t, "An outdated copy can fill the only follower after a failover", c.writeFirstVolumes(c.group, 15),
			"no space left")
	})
}

// The large group's result does not fit on the standby, which is the only surviving follower of the other group.
func TestRelayThatCannotFitLeavesSpaceForOtherGroups(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.faults.allowsFullDisk = true
		other := c.createGroup(&epochvolv1.CreateVolumesRequest{
			Group: "other", Names: c.listVolumeNames("other", 5), Region: regionNames[west], StandbyRegion: regionNames[north],
		})
		volumes := c.useLargeGroup(40)
		c.applyToVolumes(c.group, nbd.CommandWrite, volumes[:1])
		c.fillNodeExactly(c.standby, 80)
		c.blockSessions(c.isStandbyOwnerSession)
		c.applyToVolumes(c.group, nbd.CommandWrite, volumes)
		c.task.SleepFor(lossWindow)
		c.isolateRegion(east, untilEnd)
		c.waitUntilEpoch(2)
		c.task.SleepFor(lossWindow)
		knownissue.ExpectFailure(t, "An outdated copy can fill the only follower after a failover",
			c.writeFirstVolumes(other, len(other.record.Volumes)), "no space left")
		c.blockSessions(nil)
	})
}
