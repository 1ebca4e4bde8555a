package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/coordinator/health"
)

// The verdict disk_slow takes at least 5 s, so it follows the kill, while the coordinator still
// uses the owner's last status. The mirror has every acknowledged write, and must stay counted.
func TestSlowMirrorIsPromotedIfOwnerCrashesBeforeVerdict(t *testing.T) {
	t.Parallel()
	for _, nodesPerRegion := range []int{2, 3} {
		for killDelay := 3 * time.Second; killDelay < 5*time.Second; killDelay += 600 * time.Millisecond {
			t.Run(fmt.Sprintf("%d nodes, kill after %s", nodesPerRegion, killDelay), func(t *testing.T) {
				runScenario(t, nodesPerRegion, 10*time.Second, func(c *scenario) {
					c.preemptionPercent = 0
					mirror := c.waitUntilMirrorComplete()
					c.measureCommits(5 * time.Second)
					slowFaults[health.DiskSlow](c, mirror)
					c.measureCommits(killDelay)
					c.stopNode(c.owner)
					c.requireWritableOn(mirror, maxHungDiskTime)
				})
			})
		}
	}
}

// No node could replace this mirror, so its verdict would retire it in one step.
func TestDelayedMirrorIsPromotedIfOwnerCrashesBeforeVerdict(t *testing.T) {
	t.Parallel()
	for killDelay := 3 * time.Second; killDelay < 5*time.Second; killDelay += 600 * time.Millisecond {
		t.Run(fmt.Sprint("kill after ", killDelay), func(t *testing.T) {
			runScenario(t, 2, 10*time.Second, func(c *scenario) {
				c.preemptionPercent = 0
				mirror := c.waitUntilMirrorComplete()
				c.measureCommits(5 * time.Second)
				slowFaults[health.NetworkSlow](c, mirror)
				c.measureCommits(killDelay)
				c.stopNode(c.owner)
				c.requireWritableOn(mirror, maxHungDiskTime)
			})
		})
	}
}
