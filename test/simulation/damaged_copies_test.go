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

// readStoredVictim reads corruptBlock from the node's store, which starts no repair.
func (c *scenario) readStoredVictim(n *node) error {
	volume := store.VolumeID(c.group.record.Volumes[0].Id)
	_, err := n.instance.store.ReadBlocks(c.group.id, volume, corruptBlock, 1, max(1, c.getRanges(n)[0].End))
	return err
}

// waitUntilStandbyHasPlaceholder returns once a standby other than c.standby is complete with a placeholder.
func (c *scenario) waitUntilStandbyHasPlaceholder() {
	c.waitUntilTrue("the new standby has a placeholder", func() bool {
		n := c.findNode(c.group.record.FindCountedFollower(wire.Role_ROLE_STANDBY).GetMember().GetNode())
		return n != nil && n != c.standby && n.instance != nil && store.ListCorruptions(c.readStoredVictim(n)) != nil
	})
	c.task.SleepFor(10 * time.Second)
}

// requireVictimRepaired requires good copies on the owner and the standby, without a client's read.
func (c *scenario) requireVictimRepaired() {
	c.waitUntilRepaired()
	c.task.SleepFor(3 * time.Second)
	c.requireSuccess(c.readStoredVictim(c.findNode(c.group.record.Owner.Node)))
	c.requireSuccess(c.readStoredVictim(c.findFollower(wire.Role_ROLE_STANDBY)))
	c.requireCorruptBlockCount(0)
}

func (c *scenario) requireCorruptBlockCount(expected uint64) {
	response, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).ListVolumes, &epochvolv1.ListVolumesRequest{})
	c.requireSuccess(err)
	if volume := response.Volumes[0]; volume.CorruptBlockCount == nil || *volume.CorruptBlockCount != expected {
		c.reportFailure("expected corrupt_block_count=%d: %v", expected, volume)
	}
}

func TestReturnedRegionRepairsPlaceholdersBeforeItDiscardsItsCopy(t *testing.T) {
	runScenarioInMode(t, "sync", 1, 3*time.Second, func(c *scenario) {
		c.cluster.Timeouts.RebuildDelay, c.scrubRate = 10*time.Second, 0
		data := c.writeVictim()
		c.task.SleepFor(time.Second)
		c.restartWithCorruptData(c.standby, data)
		c.task.SleepFor(3 * time.Second)
		c.cutRegionPower(east, untilEnd)
		c.waitUntilEpoch(2)
		c.waitUntilStandbyHasPlaceholder()
		// The lists of damaged blocks survive restarts.
		c.restartNode(c.witness)
		c.restartNode(c.standby)
		c.waitUntilEpoch(3)
		c.task.SleepFor(5 * time.Second)
		c.endAllFaults()
		c.blockBackfills() // The former owner becomes the witness before any repair reaches it.
		c.task.SleepFor(time.Minute)
		c.blockSessions(nil)
		c.requireVictimRepaired()
	})
}

func TestDrainKeepsTheMirrorThatHasTheLastGoodCopy(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		c.scrubRate = 0
		data, mirror := c.writeVictim(), c.waitUntilMirrorComplete()
		c.task.SleepFor(time.Second)
		mirror.killProcess()
		c.beginOutage(mirror, untilEnd)
		c.restartWithCorruptData(c.standby, data)
		c.restartWithCorruptData(c.owner, data)
		c.waitUntilEpoch(2)
		c.requireOnlyVictimFails()
		c.drainNode(mirror)
		c.task.SleepFor(10 * time.Second)
		c.endAllFaults()
		c.waitUntilRepaired()
		c.connectToOwner()
		c.requireSuccess(c.readBlock(corruptBlock))
	})
}

// drainLastGoodCopy stops and drains the standby, which has the only good copy of corruptBlock.
func (c *scenario) drainLastGoodCopy() {
	c.scrubRate = 0
	data := c.writeVictim()
	c.task.SleepFor(time.Second)
	c.standby.killProcess()
	c.beginOutage(c.standby, untilEnd)
	c.restartWithCorruptData(c.findFollower(wire.Role_ROLE_MIRROR), data)
	c.restartWithCorruptData(c.owner, data)
	c.drainNode(c.standby)
	c.waitUntilStandbyHasPlaceholder()
}

func TestDrainKeepsTheLastGoodCopyOfABlock(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		c.drainLastGoodCopy()
		c.requireProtection("degraded")
		c.requireCorruptBlockCount(1)
		c.waitUntilWarning("Their repair waits for node " + c.standby.name)
		c.endAllFaults()
		c.requireVictimRepaired()
	})
}

func TestRemovalOfTheLastGoodCopyOfABlockNeedsConsent(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		c.drainLastGoodCopy()
		request := &epochvolv1.RemoveNodeRequest{Name: c.standby.name}
		_, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).RemoveNode, request)
		if err == nil || !strings.Contains(err.Error(), "last good copy") {
			c.reportFailure("the removal returned %v, expected a refusal that names the last good copy", err)
		}
		request.AbandonLostWrites = true
		requireCommand(c, (*coordinator.Coordinator).RemoveNode, request)
		c.task.SleepFor(10 * time.Second)
		c.requireProtection("protected")
		c.requireCorruptBlockCount(1)
		c.connectToOwner()
		c.writeBlocks(corruptBlock, 0)
		c.task.SleepFor(time.Minute)
		c.requireCorruptBlockCount(0)
		c.addRemovedNode(c.task, c.standby)
	})
}
