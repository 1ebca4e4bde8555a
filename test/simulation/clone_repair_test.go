package simulation

import (
	"strings"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// corruptHomeCopies writes corruptBlock, and corrupts it on the owner and the mirror. It returns the block's data.
func (c *scenario) corruptHomeCopies() []byte {
	data := c.writeVictim()
	c.task.SleepFor(time.Second)
	c.restartWithCorruptData(c.findFollower(wire.Role_ROLE_MIRROR), data)
	c.restartWithCorruptData(c.owner, data)
	c.waitUntilEpoch(2)
	c.waitUntilRepaired()
	return data
}

func (c *scenario) startCloneWithStandbyIn(region int) *groupModel {
	request := c.newCloneRequest("copy")
	request.StandbyRegion = regionNames[region]
	return c.startClone(request)
}

// readClonedVictim waits until clone is served, and reads corruptBlock from its standby's store.
func (c *scenario) readClonedVictim(clone *groupModel) error {
	c.waitUntilTrue("the clone is complete", func() bool { return clone.record.PendingClone == nil })
	standby := c.findNode(clone.record.FindCountedFollower(wire.Role_ROLE_STANDBY).Member.Node)
	volume := store.VolumeID(clone.record.Volumes[0].Id)
	_, err := standby.instance.store.ReadBlocks(clone.id, volume, corruptBlock, 1, store.BaseSequence)
	return err
}

func (c *scenario) requireClonePendingFor(clone *groupModel, duration time.Duration) {
	if c.task.SleepFor(duration); clone.record.PendingClone == nil {
		c.reportFailure("the clone is served after %s, expected a wait for the good copy", duration)
	}
}

func TestCloneRepairsABlockFromItsSourcesStandby(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		c.corruptHomeCopies()
		c.requireSuccess(c.readClonedVictim(c.startCloneWithStandbyIn(west)))
	})
}

func TestCloneWaitsForTheAbsentCopyOfACorruptBlock(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		c.corruptHomeCopies()
		c.standby.killProcess()
		c.beginOutage(c.standby, 55*time.Second)
		clone := c.startCloneWithStandbyIn(west)
		c.requireClonePendingFor(clone, 45*time.Second)
		c.requireSuccess(c.readClonedVictim(clone))
	})
}

func TestCloneRepairSurvivesARestartOfTheOwner(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		c.corruptHomeCopies()
		c.standby.killProcess()
		c.beginOutage(c.standby, 40*time.Second)
		clone := c.startCloneWithStandbyIn(west)
		c.requireClonePendingFor(clone, 5*time.Second)
		c.restartNode(c.findNode(c.group.record.Owner.Node))
		c.requireSuccess(c.readClonedVictim(clone))
	})
}

// Only the owner of the source's present epoch can say that no replica has the block.
func TestCloneRepairFollowsTheSourcesEpoch(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		c.restartWithCorruptData(c.standby, c.corruptHomeCopies())
		c.task.SleepFor(5 * time.Second)
		c.standby.killProcess()
		c.beginOutage(c.standby, 40*time.Second)
		clone := c.startCloneWithStandbyIn(west)
		c.requireClonePendingFor(clone, 5*time.Second)
		c.restartNode(c.findNode(c.group.record.Owner.Node))
		if err := c.readClonedVictim(clone); store.ListCorruptions(err) == nil {
			c.reportFailure("the read of the lost block returned %v, expected a corruption error", err)
		}
	})
}

func TestSourceOfAPendingCloneIsNotDeleted(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		c.callFaultPercent = 0
		c.corruptHomeCopies()
		c.createReadySnapshot()
		c.standby.killProcess()
		c.beginOutage(c.standby, 30*time.Second)
		request := c.newCloneRequest("copy")
		request.Clone.Snapshot, request.StandbyRegion = "nightly", regionNames[west]
		clone := c.startClone(request)
		c.requireClonePendingFor(clone, 5*time.Second)

		_, snapshotErr := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).DeleteSnapshot,
			&epochvolv1.DeleteSnapshotRequest{RequestId: c.random.Uint64(), Target: "first", Name: "nightly"})
		_, volumeErr := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).DeleteVolumes,
			&epochvolv1.DeleteVolumesRequest{RequestId: c.random.Uint64(), Names: []string{"first"}})
		for _, err := range []error{snapshotErr, volumeErr} {
			if err == nil || !strings.Contains(err.Error(), "the clone copy is still being copied") {
				c.reportFailure("a deletion returned %v, expected a refusal that names the clone", err)
			}
		}
		c.requireSuccess(c.readClonedVictim(clone))
		c.deleteVolume("first")
	})
}

// The rest of a volume must stay usable.
func TestCloneInheritsABlockThatItsSourceHasLost(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		c.restartWithCorruptData(c.standby, c.corruptHomeCopies())
		c.task.SleepFor(5 * time.Second)
		if err := c.readClonedVictim(c.startCloneWithStandbyIn(west)); store.ListCorruptions(err) == nil {
			c.reportFailure("the read of the lost block returned %v, expected a corruption error", err)
		}
	})
}

// The clone's owner and standby would both attach a base without the block, and the clone would be served at once.
func TestCloneOfDamagedSourceWaitsForTheAbsentMirror(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		data := c.writeVictim()
		c.task.SleepFor(time.Second)
		c.restartWithCorruptData(c.standby, data)
		c.restartWithCorruptData(c.owner, data)
		c.waitUntilEpoch(2)
		c.waitUntilRepaired()
		c.connectToOwner()
		mirror := c.findFollower(wire.Role_ROLE_MIRROR)
		mirror.killProcess()
		c.beginOutage(mirror, 50*time.Second)
		c.task.SleepFor(5 * time.Second)
		if err := c.readBlock(corruptBlock); store.ListCorruptions(err) == nil {
			c.reportFailure("the read of the corrupt block returned %v, expected a corruption error", err)
		}
		c.task.SleepFor(2 * time.Second)
		clone := c.startCloneWithStandbyIn(north)
		c.requireClonePendingFor(clone, 10*time.Second)
		c.requireSuccess(c.readClonedVictim(clone))
	})
}
