package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/epochvol/epochvol/test/knownissue"
)

func TestSnapshotIsReadyAfterLosslessFailoverToStandby(t *testing.T) {
	runScenario(t, 2, 10*time.Second, func(c *scenario) {
		c.callFaultPercent = 0
		c.commitLocalCopies(1)
		c.waitUntilTrue("the mirror has only the log", func() bool {
			volume := c.getListedVolume()
			return volume.GetIsMirrorSynchronized() && !volume.GetIsMirrorComplete()
		})
		c.stopNode(c.owner)
		c.waitUntilTrue("the standby is the owner", func() bool { return c.group.record.Owner.Node == c.standby.name })
		c.requestSnapshot("first")
		c.task.SleepFor(time.Minute)
		isReady := func() bool {
			snapshot := c.group.record.Snapshots[0]
			return snapshot.Sequence != 0 && !snapshot.IsExposed
		}
		var err error
		if !isReady() {
			err = errors.New("the snapshot is not ready after 1 minute")
		}
		knownissue.ExpectFailure(t, "A snapshot waits for the old owner after a lossless failover to another region", err)
		c.endAllFaults()
		c.waitUntilTrue("the snapshot is ready", isReady)
	})
}
