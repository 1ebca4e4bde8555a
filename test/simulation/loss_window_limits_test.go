package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochvol/epochvol/test/knownissue"
)

// journal/bugs/uncounted-breaches.md shows that no asynchronous system passes this test.
func TestLossWindowHoldsWhenNoLinkCanCarryTheWrites(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(*scenario){
		"deep fall": func(c *scenario) { c.network.wanBytesPerSecond = minPairBytesPerSecond / 16 },
		"partition": func(c *scenario) { c.blockSessions(c.isOwnerSession) },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 1, time.Minute, func(c *scenario) {
				c.markRegionImpaired(east, untilEnd)
				injectFault(c)
				for range 8 {
					c.startWriter(c.connection, time.Second, time.Millisecond)
				}
				c.task.SleepFor(lossWindow + time.Second)
				var err error
				if lag := c.owner.instance.engine.GetMetrics().MaxLag; lag > lossWindow {
					err = fmt.Errorf("a write is in no other region %s after its acknowledgement", lag)
				}
				knownissue.ExpectFailure(t, "Writes that no link can carry exceed the loss window", err,
					"a write is in no other region")
				c.network.wanBytesPerSecond = 0
			})
		})
	}
}
