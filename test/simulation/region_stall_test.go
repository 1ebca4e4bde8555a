package simulation

import (
	"fmt"
	"testing"
	"time"
)

const regionStallTime = 5 * time.Second

func TestStallOfRegionStartsNoEpoch(t *testing.T) {
	for _, ownerDelay := range []time.Duration{400 * time.Millisecond, 2 * time.Second} {
		t.Run(fmt.Sprint("ownerDelay=", ownerDelay), func(t *testing.T) {
			runScenario(t, 2, defaultRegionTimeout, func(c *scenario) {
				mirror := c.waitUntilMirrorComplete()
				c.markRegionImpaired(east, 2*regionStallTime)
				c.pauseProcess(mirror.instance.process, regionStallTime)
				c.pauseProcess(c.owner.instance.process, regionStallTime+ownerDelay)
				c.task.SleepFor(3 * regionStallTime)
				if epoch := c.group.record.Epoch; epoch != 1 {
					c.requireSuccess(fmt.Errorf("the volume has epoch=%d, expected 1", epoch))
				}
			})
		})
	}
}

func TestMirrorTakesOverFromOwnerLostInStallOfRegion(t *testing.T) {
	runScenario(t, 2, defaultRegionTimeout, func(c *scenario) {
		mirror := c.waitUntilMirrorComplete()
		c.markRegionImpaired(east, 2*regionStallTime)
		c.pauseProcess(mirror.instance.process, regionStallTime)
		c.stopNode(c.owner)
		c.task.SleepFor(regionStallTime)
		resumeTime := c.now
		c.requireSuccess(c.checkWritableWithin(promisedTakeoverTime))
		t.Logf("the volume is writable %s after the stall", c.now-resumeTime)
		if owner := c.group.record.Owner.Node; owner != mirror.name {
			c.requireSuccess(fmt.Errorf("the owner is %s, expected the mirror %s", owner, mirror.name))
		}
	})
}
