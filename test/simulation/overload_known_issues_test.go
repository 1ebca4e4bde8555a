package simulation

import (
	"testing"
	"time"

	"github.com/epochvol/epochvol/test/knownissue"
)

func TestEveryVolumeProgressesWhileAllFollowersConfirmLate(t *testing.T) {
	runScenario(t, 2, 2*time.Minute, func(c *scenario) {
		writers := c.prepareOverload()
		for _, n := range append(c.listNodesOfRegion(west), c.listNodesOfRegion(north)...) {
			c.addDelayFor(&n.instance.sendDelay, 2*followerDelay, untilEnd)
		}
		knownissue.ExpectFailure(t, "A volume can wait over 5 s while all followers of its regions are delayed",
			c.runClosedLoopWriters(writers[:heavyWriterCount], 20*time.Second), "a heavy volume has had no reply")
	})
}
