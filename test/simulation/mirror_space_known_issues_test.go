package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/test/knownissue"
)

func TestMirrorKeepsItsCopyWhileTheStandbyIsDown(t *testing.T) {
	runScenario(t, 2, 3*time.Second, func(c *scenario) {
		c.callFaultPercent = 0
		mirror := c.waitUntilMirrorComplete()
		c.stopNode(c.standby)
		c.task.SleepFor(10 * time.Second)
		c.fillNodeExactly(mirror, capacity.EvictionLimit)
		c.task.SleepFor(10 * time.Second)
		var err error
		if !c.hasWholeLog(mirror) {
			err = errors.New("the mirror has dropped the only reachable second copy")
		}
		knownissue.ExpectFailure(t, "A mirror's copy can be dropped while the standby's node is down", err)
		mirror.instance.store.DeleteReplica(fillerGroup)
	})
}
