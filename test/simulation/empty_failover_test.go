package simulation

import (
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/wire"
)

// The former owner and the former mirror both catch up, and the mirror finishes first. If the former
// owner were the reference, it would then get a second whole copy, only to be compared.
func TestFailoverOfEmptyVolumeNeedsNoSecondCopy(t *testing.T) {
	runScenario(t, 2, 10*time.Second, func(base *scenario) {
		c := &reuseScenario{scenario: base, initialBytes: map[*instance]uint64{}}
		c.selectNewVolume(reusedBlockCount, wire.DefaultLocalCopies)
		c.task.SleepFor(5 * time.Second)
		formerOwner, formerMirror := c.owner, c.findFollower(wire.Role_ROLE_MIRROR)
		c.cutRegionPower(east, time.Minute)
		c.waitUntilEpoch(c.group.record.Epoch + 1)
		c.changeBlocks()
		for block := range uint64(reusedBlockCount) {
			c.writeBlocks(block)
		}
		c.owner = c.findNode(c.group.record.Owner.Node)
		c.blockBackfillsExceptTo(formerMirror)
		c.waitUntilCounted(formerMirror, wire.Role_ROLE_STANDBY)
		c.network.isSessionBlocked = nil
		c.waitUntilRepaired()
		if standby := c.findFollower(wire.Role_ROLE_STANDBY); standby != formerMirror {
			c.reportFailure("the standby is on node %s, expected the complete copy on node %s", standby.name, formerMirror.name)
		}
		if blockCount := c.countBackfilledBlocks(formerOwner); blockCount >= reusedBlockCount {
			c.reportFailure("node %s backfilled %d blocks, expected no whole copy", formerOwner.name, blockCount)
		}
	})
}
