package simulation

import (
	"slices"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/wire"
)

// createFormat3Groups returns written synchronous groups that have the witness of the scenario's group,
// and no remote_copies, in a cluster that has just been converted from format version 3.
func (c *scenario) createFormat3Groups(names ...string) (groups []*groupModel) {
	c.callFaultPercent = 0
	c.startUpgradeFrom(wire.MinLiveFormatVersion)
	c.waitUntilWarning("1, including old-controller")
	for _, name := range names {
		g := c.createGroup(&epochvolv1.CreateVolumesRequest{
			Names: []string{name}, Mode: "sync", Region: regionNames[east], StandbyRegion: regionNames[north],
			RemoteCopies: 1,
		})
		c.task.SleepFor(5 * time.Second)
		c.rewriteRecord(g, func(record *wire.GroupRecord) { record.RemoteCopies = 0 })
		c.applyToVolumes(g, nbd.CommandWrite, g.record.Volumes)
		groups = append(groups, g)
	}
	return groups
}

func countTwoCopyGroups(groups []*groupModel) int {
	return len(slices.DeleteFunc(slices.Clone(groups), func(g *groupModel) bool { return !g.record.NeedsWitnessCopy() }))
}

func (c *scenario) waitUntilWitnessHolds(groups []*groupModel) {
	c.waitUntilTrue("the witness has each group's copy", func() bool {
		return !slices.ContainsFunc(groups, func(g *groupModel) bool {
			ranges := c.witness.instance.getReplica(g).Ranges
			return g.record.FindFullWitness() == nil || len(ranges) != 1 || ranges[0].End == 0
		})
	})
}

func TestUpgradeAddsOneSecondRemoteCopyAtATime(t *testing.T) {
	runScenario(t, 1, untilEnd, func(c *scenario) {
		groups := c.createFormat3Groups("declined", "orders", "payments", "stock")
		declined, groups := groups[0], groups[1:]
		if c.task.SleepFor(10 * time.Second); countTwoCopyGroups(groups) != 0 {
			c.reportFailure("a second remote copy has begun before the last process was upgraded")
		}
		update := &epochvolv1.UpdateVolumeRequest{Name: "declined", RemoteCopies: 1}
		requireCommand(c, (*coordinator.Coordinator).UpdateVolume, update)
		c.blockBackfills()
		c.quorum.outdatedControllers = nil
		if c.task.SleepFor(30 * time.Second); countTwoCopyGroups(groups) != 1 {
			c.reportFailure("%d groups have begun a second remote copy, expected 1", countTwoCopyGroups(groups))
		}
		c.blockSessions(nil)
		c.waitUntilWitnessHolds(groups)
		c.task.SleepFor(10 * time.Second)
		c.requireRemoteCopies(declined, 1)
		c.requireRemoteCopies(c.group, 1)
	})
}

func TestUpgradeAddsSecondRemoteCopyOnlyFromFreeSpace(t *testing.T) {
	runScenario(t, 1, untilEnd, func(c *scenario) {
		groups := c.createFormat3Groups("orders")
		c.fillNodeExactly(c.witness, capacity.FurtherCopyLimit)
		c.task.SleepFor(2 * time.Second) // The controller learns of the filler from a status.
		c.quorum.outdatedControllers = nil
		c.task.SleepFor(30 * time.Second)
		c.requireRemoteCopies(groups[0], 1)
		c.trimFillerBelow(c.witness, 0, capacity.PlacementLimit)
		c.waitUntilWitnessHolds(groups)
	})
}
