package simulation

import (
	"fmt"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// selectNewVolume creates a volume in east, and makes it the subject of the scenario.
func (c *scenario) selectNewVolume(blockCount uint64, localCopies uint32) {
	request := &epochvolv1.CreateVolumesRequest{
		RequestId: 2, Names: []string{"second"}, SizeBytes: blockCount * store.BlockSizeBytes,
		Region: regionNames[east], StandbyRegion: regionNames[north], LocalCopies: localCopies,
	}
	c.waitUntil(c.task, recoveryTimeout, func() error {
		_, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).CreateVolumes, request)
		return err
	})
	c.group = c.groups[len(c.groups)-1]
	c.waitUntilRepaired()
	c.owner = c.findNode(c.group.record.Owner.Node)
	c.standby = c.findFollower(wire.Role_ROLE_STANDBY)
	c.witness = c.findFollower(wire.Role_ROLE_WITNESS)
	c.connectToOwner()
}

// crashRegionAndRestoreOwner writes sequences 2 and 3 behind a partition. Then every node loses
// power, and the owner returns with its disk of 0.5 s earlier, which lacks sequence 3.
func (c *scenario) crashRegionAndRestoreOwner(mirrorDelay, ownerDelay time.Duration) {
	mirror := c.findFollower(wire.Role_ROLE_MIRROR)
	c.writeBlocks(0)
	c.isolateRegion(east, 2*time.Second)
	c.writeBlocks(1)
	backup, crashTime := c.owner.disk.Clone(), c.now+500*time.Millisecond
	c.writeBlocks(2)
	c.task.SleepFor(crashTime - c.now)
	c.stopQuorum()
	c.beginOutage(mirror, mirrorDelay)
	c.beginOutage(c.owner, ownerDelay)
	// The end of the partition would deliver the owner's last messages to a running process.
	for _, n := range c.nodes {
		n.cutPower()
		c.beginOutage(n, 0)
	}
	c.restoreBackup(c.owner, backup)
	c.resumeQuorum()
}

func TestOwnerRestoredAfterRegionCrashIsReported(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		mirrorDelay, ownerDelay time.Duration
		restartsAgain           bool
	}{
		"together":    {},
		"owner last":  {ownerDelay: 20 * time.Second},
		"owner first": {mirrorDelay: 20 * time.Second},
		"owner twice": {mirrorDelay: 40 * time.Second, restartsAgain: true},
	} {
		// Only a full mirror still has the write that the backup lacks.
		for localCopies, lostCount := range map[uint32]int{1: 1, 2: 0} {
			t.Run(fmt.Sprintf("%s with %d local copies", name, localCopies), func(t *testing.T) {
				runScenario(t, 2, time.Minute, func(c *scenario) {
					c.selectNewVolume(8, localCopies)
					storeID := c.group.record.Owner.StoreId
					c.crashRegionAndRestoreOwner(test.mirrorDelay, test.ownerDelay)
					if test.restartsAgain {
						c.task.SleepFor(test.mirrorDelay / 2)
						c.restartNode(c.owner)
					}
					c.waitUntilEpoch(2)
					c.requireLostWriteCount(1, lostCount)
					if !c.group.record.FindReport(2).GetIsLossPossible() {
						c.reportFailure("epoch 2 has no report of a possible loss")
					}
					if test.ownerDelay > 0 && c.owner.instance.getIdentity().StoreId == storeID {
						c.reportFailure("the restored disk kept store ID %x", storeID)
					}
					c.requireIncompleteItemization()
				})
			})
		}
	}
}

func TestRestartWaitsForAbsentMirrorOnlyUntilNodeTimeout(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		mirror := c.findFollower(wire.Role_ROLE_MIRROR)
		mirror.cutPower()
		c.beginOutage(mirror, untilEnd)
		c.restartNode(c.owner)
		c.requireEpochAfter(c.timeouts.NodeTimeout+10*time.Second, 2)
		if len(c.group.record.Reports) > 0 {
			c.reportFailure("the restart of an intact owner has reports %v", c.group.record.Reports)
		}
	})
}
