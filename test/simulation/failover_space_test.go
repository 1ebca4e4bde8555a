package simulation

import (
	"errors"
	"slices"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/replication"
	"github.com/epochvol/epochvol/internal/wire"
	"github.com/epochvol/epochvol/test/knownissue"
)

func (n *node) getFillPercent() capacity.Percent {
	usage := n.instance.store.GetUsage()
	return capacity.Percent(usage.LiveBytes * 100 / usage.UsableBytes)
}

// loseRegionBesideSmallWitness cuts off the owner's region while only the witness has the overwrites of
// overwrittenCount volumes. The witness has no space for the whole group.
func (c *scenario) loseRegionBesideSmallWitness(standbyPercent capacity.Percent, command nbd.Command, overwrittenCount int) {
	c.loseRegionAfterMissedWrites(standbyPercent, 55, func(volumes []*wire.VolumeRecord) {
		c.applyToVolumes(c.group, command, volumes[:overwrittenCount])
	})
	c.blockSessions(nil)
}

// loseRegionAfterMissedWrites returns once the standby is sealed, while it cannot read from the witness.
func (c *scenario) loseRegionAfterMissedWrites(standbyPercent, witnessPercent capacity.Percent, writeVolumes func([]*wire.VolumeRecord)) {
	c.faults.allowsFullDisk = true
	volumes := c.group.record.Volumes
	c.applyToVolumes(c.group, nbd.CommandWrite, volumes)
	c.fillNodeExactly(c.standby, standbyPercent)
	c.fillNodeExactly(c.witness, witnessPercent)
	c.blockSessions(func(from *endpoint) bool { return c.isStandbyOwnerSession(from) || c.isRelayRequest(from) })
	writeVolumes(volumes)
	c.task.SleepFor(lossWindow)
	c.isolateRegion(east, untilEnd)
	c.waitUntilTrue("the standby is sealed", func() bool { return c.standby.instance.getReplica(c.group).SealedEpoch > 0 })
}

func (c *scenario) useGroupBesideWitnessNeighbor() {
	// The controller must know the group that fills the witness's node. The owner's node stores both groups.
	names := c.listVolumeNames("other", 57)
	c.capacityBytes *= 2
	c.restartNode(c.owner)
	c.task.SleepFor(lossWindow)
	other := c.createGroup(&epochvolv1.CreateVolumesRequest{
		Group: "other", Names: names, Region: regionNames[west], StandbyRegion: regionNames[east],
	})
	c.applyToVolumes(other, nbd.CommandWrite, other.record.Volumes)
	c.useLargeGroup(25)
}

// The full standby has missed trims, and overwrites that alone would exceed its node.
func TestFailoverFreesAFullStandbyThatMissedTrims(t *testing.T) {
	t.Parallel()
	for name, leaderRegion := range map[string]int{"surviving leader": west, "new leader": east} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 1, 3*time.Second, func(c *scenario) {
				for c.quorum.leader.host.region != leaderRegion {
					c.electLeader(0)
				}
				c.waitUntilRepaired()
				c.useGroupBesideWitnessNeighbor()
				c.loseRegionAfterMissedWrites(97, 55, func(volumes []*wire.VolumeRecord) {
					c.applyToVolumes(c.group, nbd.CommandWrite, volumes[:3])
					c.applyToVolumes(c.group, nbd.CommandTrim, volumes[3:])
				})
				c.blockSessions(nil)
				if standbyPercent, _ := c.watchFollowerFills(20 * time.Second); standbyPercent >= 100 || c.group.record.Epoch == 1 {
					c.reportFailure("epoch=%d after the standby's fill reached %d%%", c.group.record.Epoch, standbyPercent)
				}
				c.task.SleepFor(lossWindow)
				for _, g := range c.groups[1:] {
					c.applyToVolumes(g, nbd.CommandWrite, g.record.Volumes[:1])
				}
			})
		})
	}
}

func TestFailoverUsesTheStandbysReserveIfTheWitnessIsTooSmall(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.useGroupBesideWitnessNeighbor()
		c.loseRegionBesideSmallWitness(capacity.FollowerLimit, nbd.CommandWrite, 1)
		c.waitUntilTrue("the failover has ended", func() bool {
			if actual := c.witness.getFillPercent(); actual > 70 {
				c.reportFailure("the witness is %d%% full, expected no fetch there", actual)
			}
			return c.group.record.Epoch == 2
		})
	})
}

func TestWitnessFreesAnAbandonedFetch(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.useLargeGroup(55)
		c.loseRegionAfterMissedWrites(107, 20, func(volumes []*wire.VolumeRecord) {
			c.applyToVolumes(c.group, nbd.CommandWrite, volumes[:1])
		})
		confirmedRanges := c.getRanges(c.witness)
		witnessStore := c.witness.instance.store
		hasFetched := func() bool { return witnessStore.GetClaimedBytes() > witnessStore.GetUsableBytes()/100*25 }
		c.blockSessions(func(from *endpoint) bool {
			return from.lane == replication.LaneBulk && hasFetched() && !c.isRelayRequest(from) && !c.isRelayRequest(from.remote)
		})
		c.waitUntilTrue("the witness has fetched a part of the group", hasFetched)
		c.standby.instance.store.DeleteReplica(fillerGroup)
		c.waitUntilTrue("the standby is the owner", func() bool { return c.isOwnedBy(c.standby) })
		c.blockSessions(nil)
		c.task.SleepFor(lossWindow)
		if actual := c.witness.getFillPercent(); actual > 25 {
			c.reportFailure("the witness is %d%% full, expected at most 25%%", actual)
		}
		if actual := c.getRanges(c.witness); !slices.Equal(actual, confirmedRanges) {
			c.reportFailure("the witness has ranges=%v, expected %v", actual, confirmedRanges)
		}
		c.applyToVolumes(c.group, nbd.CommandWrite, c.group.record.Volumes[:1])
	})
}

// watchFollowerFills returns the highest fills until the failover's end, or for duration.
func (c *scenario) watchFollowerFills(duration time.Duration) (standbyPercent, witnessPercent capacity.Percent) {
	for deadline := c.now + duration; c.now < deadline && c.group.record.Epoch == 1; c.task.SleepFor(5 * time.Millisecond) {
		standbyPercent, witnessPercent = max(standbyPercent, c.standby.getFillPercent()), max(witnessPercent, c.witness.getFillPercent())
	}
	return standbyPercent, witnessPercent
}

// The standby has space for the result of the fetch, but not for both versions of each block.
func TestFailoverOntoAStandbyThatMissedManyOverwrites(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.useLargeGroup(55)
		c.loseRegionBesideSmallWitness(85, nbd.CommandWrite, len(c.listVolumeNames("large", 30)))
		standbyPercent, witnessPercent := c.watchFollowerFills(20 * time.Second)
		if !c.isOwnedBy(c.standby) || standbyPercent >= capacity.OwnerLimit || witnessPercent >= capacity.GrowthLimit {
			c.reportFailure("the owner is %s, after fills of %d%% and %d%%", c.group.record.Owner.Node, standbyPercent, witnessPercent)
		}
	})
}

// A snapshot retains the overwritten blocks, so the result fits on neither follower.
func TestFailoverThatCannotFitFillsNoFollower(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.useLargeGroup(55)
		c.loseRegionAfterMissedWrites(85, 55, func(volumes []*wire.VolumeRecord) {
			c.snapshotLargeGroup()
			c.applyToVolumes(c.group, nbd.CommandWrite, volumes[:len(volumes)/2])
		})
		c.blockSessions(nil)
		standbyPercent, witnessPercent := c.watchFollowerFills(time.Minute)
		if max(standbyPercent, witnessPercent) > 87 {
			c.reportFailure("the fills reached %d%% and %d%%, expected no fetch", standbyPercent, witnessPercent)
		}
		var err error
		if c.group.record.Epoch == 1 {
			err = errors.New("the group has no owner")
		}
		knownissue.ExpectFailure(t, "A failover waits if the volume fits on neither follower", err)
		c.witness.instance.store.DeleteReplica(fillerGroup)
		c.waitUntilTrue("the witness is the owner", func() bool { return c.isOwnedBy(c.witness) })
	})
}

// The standby learns of the snapshot from the witness. The replica checks compare its state.
func TestFailoverInPlaceKeepsSnapshotsThroughARestart(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.useLargeGroup(55)
		c.loseRegionAfterMissedWrites(80, 50, func(volumes []*wire.VolumeRecord) {
			c.applyToVolumes(c.group, nbd.CommandWrite, volumes[:len(volumes)/2])
			c.applyToVolumes(c.group, nbd.CommandTrim, volumes[len(volumes)-2:])
			c.snapshotLargeGroup()
			c.applyToVolumes(c.group, nbd.CommandWrite, volumes[len(volumes)/2-1:][:2])
			c.applyToVolumes(c.group, nbd.CommandTrim, volumes[len(volumes)-3:])
		})
		c.blockSessions(nil)
		c.waitUntilTrue("the standby has unpinned", func() bool { return c.standby.instance.store.HasUnpinnedRanges(c.group.id) })
		c.task.SleepFor(c.chooseDuration(0, 500*time.Millisecond))
		c.restartNode(c.standby)
		c.waitUntilTrue("the standby is the owner", func() bool { return c.isOwnedBy(c.standby) })
		c.task.SleepFor(lossWindow)
		c.standby.instance.checkReplica(c.group)
	})
}

// Both versions of either group would fit on the standby, but not those of both.
func TestConcurrentFetchesShareTheFreeSpace(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		other := c.createGroup(&epochvolv1.CreateVolumesRequest{
			Group: "other", Names: c.listVolumeNames("other", 25), Region: regionNames[east], StandbyRegion: regionNames[north],
		})
		c.applyToVolumes(other, nbd.CommandWrite, other.record.Volumes)
		c.useLargeGroup(25)
		c.loseRegionAfterMissedWrites(62, 20, func(volumes []*wire.VolumeRecord) {
			c.applyToVolumes(c.group, nbd.CommandWrite, volumes)
			c.applyToVolumes(other, nbd.CommandWrite, other.record.Volumes)
		})
		c.blockSessions(nil)
		c.waitUntilTrue("both groups have failed over", func() bool {
			if actual := c.standby.getFillPercent(); actual >= capacity.OwnerLimit {
				c.reportFailure("the standby is %d%% full", actual)
			}
			return c.group.record.Epoch > 1 && other.record.Epoch > 1
		})
	})
}

func TestForcedPromotionBelowConfirmedWritesTellsTheStandby(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.overfillStandby()
		c.forcePromotionOfStandby()
		if actual := c.standby.instance.getReplica(c.group).ForcedEpoch; actual != 1 {
			c.reportFailure("ForcedEpoch=%d, expected 1", actual)
		}
	})
}
