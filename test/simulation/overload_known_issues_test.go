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
		knownissue.ExpectFailure(t, "Throughput collapses behind followers that answer over 125 ms late",
			c.runClosedLoopWriters(writers[:heavyWriterCount], 20*time.Second), "a heavy volume has had no reply")
	})
}
