package simulation

import (
	"errors"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/test/knownissue"
)

func (n *node) getFillPercent() capacity.Percent {
	usage := n.instance.store.GetUsage()
	return capacity.Percent(usage.LiveBytes * 100 / usage.UsableBytes)
}

// loseRegionBesideSmallWitness cuts off the owner's region while only the witness has the overwrites of
// overwrittenCount volumes. The witness has no space for the whole group.
func (c *scenario) loseRegionBesideSmallWitness(standbyPercent capacity.Percent, command nbd.Command, overwrittenCount int) {
	c.faults.allowsFullDisk = true
	volumes := c.group.record.Volumes
	c.applyToVolumes(c.group, nbd.CommandWrite, volumes)
	c.fillNodeExactly(c.standby, standbyPercent)
	c.fillNodeExactly(c.witness, 55)
	c.blockSessions(func(from *endpoint) bool { return c.isStandbyOwnerSession(from) || c.isRelayRequest(from) })
	c.applyToVolumes(c.group, command, volumes[:overwrittenCount])
	c.task.SleepFor(lossWindow)
	c.isolateRegion(east, untilEnd)
	c.waitUntilTrue("the standby is sealed", func() bool { return c.standby.instance.getReplica(c.group).SealedEpoch > 0 })
	c.blockSessions(nil)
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

// checkWitnessTakesTrimmedGroup lets a full standby miss trims, so that its own size overstates the group's.
func (c *scenario) checkWitnessTakesTrimmedGroup(leaderRegion int) error {
	for c.quorum.leader.host.region != leaderRegion {
		c.electLeader(0)
	}
	c.waitUntilRepaired()
	c.useGroupBesideWitnessNeighbor()
	c.loseRegionBesideSmallWitness(97, nbd.CommandTrim, len(c.group.record.Volumes)-1)
	c.waitUntilTrue("the failover has ended", func() bool { return c.group.record.Epoch > 1 })
	if !c.isOwnedBy(c.witness) {
		return errors.New("the full standby has fetched, although the witness had space")
	}
	return nil
}

func TestFailoverUsesAWitnessThatHoldsTheTrimmedGroup(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) { c.requireSuccess(c.checkWitnessTakesTrimmedGroup(west)) })
}

func TestNewLeaderUsesAWitnessThatHoldsTheTrimmedGroup(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		knownissue.ExpectFailure(t, "A failover can fill a full standby that missed trims", c.checkWitnessTakesTrimmedGroup(east))
	})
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
		c.loseRegionBesideSmallWitness(107, nbd.CommandWrite, 1)
		c.waitUntilTrue("the fetch has filled the witness", func() bool { return c.witness.getFillPercent() >= 97 })
		c.standby.instance.store.DeleteReplica(fillerGroup)
		c.waitUntilTrue("the standby is the owner", func() bool { return c.group.record.Owner.Node == c.standby.name })
		c.task.SleepFor(lossWindow)
		if actual := c.witness.getFillPercent(); actual > 70 {
			c.reportFailure("the witness is %d%% full, expected at most 70%%", actual)
		}
		c.applyToVolumes(c.group, nbd.CommandWrite, c.group.record.Volumes[:1])
	})
}

// The standby has space for the result of the fetch, but not for both versions of each block.
func TestFailoverOntoAStandbyThatMissedManyOverwrites(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.useLargeGroup(55)
		c.loseRegionBesideSmallWitness(85, nbd.CommandWrite, len(c.listVolumeNames("large", 30)))
		c.task.SleepFor(20 * time.Second)
		var err error
		if c.group.record.Epoch == 1 {
			err = errors.New("the group has no owner")
		}
		knownissue.ExpectFailure(t, "A failover waits if neither follower has space for what it lacks", err)
	})
}
