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
func (c *scenario) loseRegionBesideSmallWitness(standbyPercent capacity.Percent, overwrittenCount int) {
	c.loseRegionAfterMissedWrites(standbyPercent, 55, func(volumes []*wire.VolumeRecord) {
		c.applyToVolumes(c.group, nbd.CommandWrite, volumes[:overwrittenCount])
	})
	c.blockSessions(nil)
}

// loseRegionAfterMissedWrites returns once the standby is sealed, while it cannot read from the witness.
func (c *scenario) loseRegionAfterMissedWrites(standbyPercent, witnessPercent capacity.Percent, writeVolumes func([]*wire.VolumeRecord)) {
	c.loseRegionAfterPartialFill(c.group.record.Volumes, standbyPercent, witnessPercent, writeVolumes)
}

// loseRegionAfterPartialFill is loseRegionAfterMissedWrites for a standby that has data only in filledVolumes.
func (c *scenario) loseRegionAfterPartialFill(
	filledVolumes []*wire.VolumeRecord, standbyPercent, witnessPercent capacity.Percent, writeVolumes func([]*wire.VolumeRecord),
) {
	c.faults.allowsFullDisk = true
	volumes := c.group.record.Volumes
	c.applyToVolumes(c.group, nbd.CommandWrite, filledVolumes)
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

// checkFailoverAfterMissedTrims lets a full standby miss overwrites of overwrittenCount volumes, and trims of the others.
func checkFailoverAfterMissedTrims(t *testing.T, overwrittenCount int, checkOutcome func(*scenario)) {
	t.Helper()
	for name, leaderRegion := range map[string]int{"surviving leader": west, "new leader": east} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 1, 3*time.Second, func(c *scenario) {
				for c.quorum.leader.host.region != leaderRegion {
					c.electLeader(0)
				}
				c.waitUntilRepaired()
				c.useGroupBesideWitnessNeighbor()
				c.loseRegionAfterMissedWrites(97, 55, func(volumes []*wire.VolumeRecord) {
					c.applyToVolumes(c.group, nbd.CommandWrite, volumes[:overwrittenCount])
					c.applyToVolumes(c.group, nbd.CommandTrim, volumes[overwrittenCount:len(volumes)-1])
				})
				c.blockSessions(nil)
				if standbyPercent, _ := c.watchFollowerFills(20 * time.Second); standbyPercent > 97 || c.group.record.Epoch == 1 {
					c.reportFailure("epoch=%d after the standby's fill reached %d%%", c.group.record.Epoch, standbyPercent)
				}
				c.task.SleepFor(lossWindow)
				checkOutcome(c)
			})
		})
	}
}

func TestFailoverFreesAFullStandbyThatMissedTrims(t *testing.T) {
	t.Parallel()
	checkFailoverAfterMissedTrims(t, 0, func(c *scenario) {
		for _, g := range c.groups[1:] {
			c.applyToVolumes(g, nbd.CommandWrite, g.record.Volumes[:1])
		}
	})
}

func TestFailoverUsesAWitnessThatHoldsTheTrimmedGroup(t *testing.T) {
	t.Parallel()
	checkFailoverAfterMissedTrims(t, 3, func(c *scenario) {
		if !c.isOwnedBy(c.witness) {
			c.reportFailure("the owner is %s, expected the witness", c.group.record.Owner.Node)
		}
	})
}

func TestFailoverUsesTheStandbysReserveIfTheWitnessIsTooSmall(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.useGroupBesideWitnessNeighbor()
		c.loseRegionBesideSmallWitness(capacity.FollowerLimit, 1)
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

// A controller of an earlier release sets no limit, so the fetch fills the witness.
func TestFullWitnessFreesAnAbandonedFetch(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.useLargeGroup(55)
		c.network.isCallLost = func(to *node, request *wire.NodeRequest) bool {
			for _, fetch := range request.GetFetch().GetGroups() {
				if to == c.witness {
					fetch.MaxFillPercent = 0
				}
			}
			return false
		}
		c.loseRegionBesideSmallWitness(107, 1)
		c.waitUntilTrue("the fetch has filled the witness", func() bool { return c.witness.getFillPercent() >= 97 })
		c.standby.instance.store.DeleteReplica(fillerGroup)
		c.waitUntilTrue("the standby is the owner", func() bool { return c.isOwnedBy(c.standby) })
		c.task.SleepFor(lossWindow)
		if actual := c.witness.getFillPercent(); actual > 70 {
			c.reportFailure("the witness is %d%% full, expected at most 70%%", actual)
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
		c.loseRegionBesideSmallWitness(85, len(c.listVolumeNames("large", 30)))
		standbyPercent, witnessPercent := c.watchFollowerFills(20 * time.Second)
		if standbyPercent >= capacity.OwnerLimit || witnessPercent >= capacity.GrowthLimit {
			c.reportFailure("the fills reached %d%% and %d%%, expected no fetch", standbyPercent, witnessPercent)
		}
		var err error
		if c.group.record.Epoch == 1 {
			err = errors.New("the group has no owner")
		}
		knownissue.ExpectFailure(t, "A failover waits if neither follower has space for what it lacks", err,
			"the group has no owner")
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
		knownissue.ExpectFailure(t, "A failover waits if neither follower has space for what it lacks", err,
			"the group has no owner")
		c.witness.instance.store.DeleteReplica(fillerGroup)
		c.waitUntilTrue("the witness is the owner", func() bool { return c.isOwnedBy(c.witness) })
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
