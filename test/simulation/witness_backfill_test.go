package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/replication"
	"github.com/epochvol/epochvol/internal/vfs"
	"github.com/epochvol/epochvol/test/knownissue"
)

// exposeNearlyFullStandby leaves the standby unreachable. It has room for the result of its catch-up, but not for
// both versions of each block, and the witness has lost the overwrites.
func (c *scenario) exposeNearlyFullStandby() {
	volumes := c.useLargeGroup(40)
	c.applyToVolumes(c.group, nbd.CommandWrite, volumes)
	c.fillNodeExactly(c.standby, 80)
	c.blockSessions(func(from *endpoint) bool { return from.remote.node == c.standby })
	c.applyToVolumes(c.group, nbd.CommandWrite, volumes)
	c.task.SleepFor(2 * lossWindow)
	c.faults.maxDiskLossCount = 1
	c.loseDisk(c.witness, vfs.NewMemory(), 0)
	c.task.SleepFor(2 * lossWindow)
}

func TestExposedGroupRegainsProtectionOnANearlyFullStandby(t *testing.T) {
	t.Parallel()
	for name, interruptBackfill := range map[string]func(*scenario){
		"no fault":        func(*scenario) {},
		"witness restart": func(c *scenario) { c.restartNode(c.witness) },
		"owner restart":   func(c *scenario) { c.restartNode(c.owner) },
		"overwrite and snapshot": func(c *scenario) {
			c.applyToVolumes(c.group, nbd.CommandWrite, c.group.record.Volumes[len(c.group.record.Volumes)-1:])
			c.snapshotLargeGroup()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 1, 10*time.Minute, func(c *scenario) {
				c.exposeNearlyFullStandby()
				c.blockSessions(nil)
				c.waitUntilTrue("the witness has begun its backfill", func() bool { return c.witness.getFillPercent() > 3 })
				interruptBackfill(c)
				c.waitUntilTrue("the standby is complete", func() bool { return c.hasWholeLog(c.standby) })
				c.waitUntilTrue("the witness is empty", func() bool { return c.witness.getFillPercent() < 3 })
			})
		})
	}
}

// The standby has given up its state, so the failover needs what the witness has backfilled.
func TestFailoverUsesTheBackfillOfAWitness(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.exposeNearlyFullStandby()
		isUnpinned := func() bool { return c.standby.instance.store.HasUnpinnedRanges(c.group.id) }
		c.blockSessions(func(from *endpoint) bool { return from.lane == replication.LaneBulk && isUnpinned() })
		c.waitUntilTrue("the standby has unpinned", isUnpinned)
		c.cutRegionPower(east, untilEnd)
		c.blockSessions(nil)
		c.waitUntilEpoch(2)
		c.requireLostWriteCount(1, 0)
	})
}

func TestWitnessBackfillsNothingUnlessAllFits(t *testing.T) {
	runScenario(t, 1, 10*time.Minute, func(c *scenario) {
		c.exposeNearlyFullStandby()
		c.fillNodeExactly(c.witness, 60)
		c.blockSessions(nil)
		c.task.SleepFor(4 * lossWindow)
		if actual := c.witness.getFillPercent(); actual > 62 || c.standby.instance.store.HasUnpinnedRanges(c.group.id) {
			c.reportFailure("the witness is %d%% full, expected no backfill there and a pinned standby", actual)
		}
		var err error
		if !c.hasWholeLog(c.standby) {
			err = errors.New("the standby is incomplete")
		}
		knownissue.ExpectFailure(t, "An exposed volume stays exposed if both followers are nearly full", err,
			"the standby is incomplete")
		c.witness.instance.store.DeleteReplica(fillerGroup)
		c.waitUntilTrue("the standby is complete", func() bool { return c.hasWholeLog(c.standby) })
	})
}

func TestTrimFreesTheOlderRangesOfAWitnessThatCanBackfill(t *testing.T) {
	runScenario(t, 1, 10*time.Minute, func(c *scenario) {
		volumes := c.useLargeGroup(20)
		c.applyToVolumes(c.group, nbd.CommandWrite, volumes[:1])
		c.writeWithoutFollower(c.standby, volumes)
		c.writeWithoutFollower(c.witness, volumes[:1])
		c.writeWithoutFollower(c.standby, volumes[1:2])
		c.blockSessions(func(from *endpoint) bool { return from.node == c.standby || from.remote.node == c.standby })
		c.applyToVolumes(c.group, nbd.CommandTrim, volumes[2:])
		c.waitUntilTrue("the witness has freed the trimmed data", func() bool {
			return c.witness.instance.store.GetUsage().LiveBytes < 3*maxVolumeBytes
		})
	})
}
