package simulation

import (
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/vfs"
	"github.com/epochvol/epochvol/internal/wire"
)

// loseDiskAfterRecovery kills the owner while only its mirror has an unanswered write. The next owner
// inherits that write and loses its disk at once. The first owner then returns with every acknowledged write.
func (c *scenario) loseDiskAfterRecovery(localCopies uint32) {
	c.recoverUnansweredWrite(localCopies)
	c.loseOwnerDisk()
}

func (c *scenario) loseOwnerDisk() {
	c.restoreBackup(c.findNode(c.group.record.Owner.Node), vfs.NewMemory())
	c.endAllFaults()
}

func (c *scenario) recoverUnansweredWrite(localCopies uint32) {
	c.selectNewVolume(8, localCopies)
	c.writeBlocks(0, 1)
	c.task.SleepFor(5 * time.Second)
	c.blockRemoteLog()
	c.incrementFor(&c.owner.instance.diskStallCount, untilEnd)
	c.submitWrite(c.connection, 2)
	c.task.SleepFor(100 * time.Millisecond)
	c.owner.killProcess()
	c.beginOutage(c.owner, untilEnd)
	c.waitUntilEpoch(2)
	if fork := c.group.record.GetFork(); fork != 3 {
		c.reportFailure("the fork is %d, and the scenario needs 3", fork)
	}
}

func TestDiskLossAfterMirrorPromotionNeedsNoForce(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		c.loseDiskAfterRecovery(2)
		c.waitUntilRepaired()
	})
}

func TestDiskLossAfterFailoverThroughMirrorNeedsNoForce(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		c.loseDiskAfterRecovery(1)
		c.waitUntilRepaired()
	})
}

// The mirror loses power before it has read the record of the new epoch.
func TestMirrorCrashAndDiskLossAfterFailoverNeedNoForce(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		c.network.isCallLost = func(to *node, _ *wire.NodeRequest) bool {
			isEpochCommitted := c.group.record.Epoch > 1
			return isEpochCommitted && to.region == east
		}
		c.recoverUnansweredWrite(1)
		mirror := c.findNode(c.group.record.FindReport(2).OldMirror.Node)
		if epoch := mirror.instance.getReplica(c.group).Record.Epoch; epoch != 1 {
			c.reportFailure("the mirror has adopted epoch %d, and the scenario needs 1", epoch)
		}
		mirror.cutPower()
		c.beginOutage(mirror, 0)
		c.network.isCallLost = nil
		c.loseOwnerDisk()
		c.waitUntilRepaired()
	})
}
