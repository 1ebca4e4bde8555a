package simulation

import (
	"fmt"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/replication"
	"github.com/epochvol/epochvol/internal/wire"
)

// restartFullWitness gives c.group, a new synchronous one, a witness whose node is at fill and
// misses writes to the volumes of selectMissed. The last third of the volumes had no data before that.
func (c *scenario) restartFullWitness(fill capacity.Percent, selectMissed func([]*wire.VolumeRecord) []*wire.VolumeRecord) {
	c.callFaultPercent, c.faults.allowsFullDisk = 0, true
	c.group = c.createGroup(&epochvolv1.CreateVolumesRequest{
		Group: "large", Names: c.listVolumeNames("large", 30), Mode: "sync",
		Region: regionNames[east], StandbyRegion: regionNames[north],
	})
	volumes := c.group.record.Volumes
	c.applyToVolumes(c.group, nbd.CommandWrite, volumes[:len(volumes)*2/3])
	c.waitUntilRepaired()
	c.fillNodeExactly(c.witness, fill)
	c.task.SleepFor(2 * lossWindow)
	c.blockSessions(func(from *endpoint) bool { return from.node == c.witness || from.remote.node == c.witness })
	c.task.SleepFor(2 * lossWindow) // The growth limit of the node ends with its lease.
	c.applyToVolumes(c.group, nbd.CommandWrite, selectMissed(volumes))
	c.task.SleepFor(2 * lossWindow)
	c.restartNode(c.witness)
	c.waitUntilTrue("the witness runs", func() bool { return c.witness.instance != nil && c.witness.instance.hasServed })
	c.blockSessions(nil)
	if c.getRanges(c.witness)[0].End == 0 {
		c.reportFailure("the scenario needs a witness that restarts with its copy")
	}
}

func selectOverwrites(volumes []*wire.VolumeRecord) []*wire.VolumeRecord {
	return volumes[:len(volumes)/2]
}

func TestRestartedWitnessOnFullNodeCatchesUpInPlace(t *testing.T) {
	t.Parallel()
	for _, fill := range []capacity.Percent{capacity.CopyLimit + 1, capacity.FollowerLimit} {
		t.Run(fmt.Sprint(fill), func(t *testing.T) {
			runScenario(t, 1, untilEnd, func(c *scenario) {
				c.restartFullWitness(fill, selectOverwrites)
				c.task.SleepFor(40 * time.Second)
				c.waitUntilTrue("the witness has the whole log", func() bool { return c.hasWholeLog(c.witness) })
				c.requireWitnessCopy()
				c.witness.instance.store.DeleteReplica(fillerGroup)
			})
		})
	}
}

func TestRestartedWitnessGivesUpACopyWhoseCatchUpDoesNotFit(t *testing.T) {
	runScenario(t, 1, untilEnd, func(c *scenario) {
		c.restartFullWitness(capacity.CopyLimit+1, func(volumes []*wire.VolumeRecord) []*wire.VolumeRecord {
			return volumes[len(volumes)*2/3:]
		})
		c.waitUntilTrue("the copy is evicted", func() bool { return c.getRanges(c.witness)[0].End == 0 })
		c.witness.instance.store.DeleteReplica(fillerGroup)
	})
}

func TestFailoverWhileAWitnessCatchesUpInPlace(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.restartFullWitness(capacity.CopyLimit+1, selectOverwrites)
		isUnpinned := func() bool { return c.witness.instance.store.HasUnpinnedRanges(c.group.id) }
		c.blockSessions(func(from *endpoint) bool { return from.lane == replication.LaneBulk && isUnpinned() })
		c.waitUntilTrue("the witness has unpinned its ranges", isUnpinned)
		c.cutRegionPower(east, untilEnd)
		c.blockSessions(nil)
		c.waitUntilEpoch(2)
		c.requireLostWriteCount(1, 0)
		c.witness.instance.store.DeleteReplica(fillerGroup)
	})
}
