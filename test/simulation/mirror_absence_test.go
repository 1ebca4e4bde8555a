package simulation

import (
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/wire"
)

// measureOnLeadersClock returns the duration of step on the clock that times rebuild_delay, whose
// rate differs from true by up to 10%.
func (c *scenario) measureOnLeadersClock(step func()) time.Duration {
	startTime, clockRate := c.now, c.quorum.leader.clockRate
	step()
	return time.Duration(float64(c.now-startTime) * clockRate)
}

func TestMirrorRebuildDelayOutlastsLeaderAndEpoch(t *testing.T) {
	t.Parallel()
	for name, interrupt := range map[string]func(*reuseScenario){
		"new leader": func(c *reuseScenario) { c.electLeader(0) },
		"new epoch":  func(c *reuseScenario) { c.restartNode(c.owner) },
	} {
		t.Run(name, func(t *testing.T) {
			runReuseScenario(t, 3, func(c *reuseScenario) {
				c.cluster.Timeouts.RebuildDelay = shortRebuildDelay
				powerOn := c.powerOffNode(c.mirror)
				delay := c.measureOnLeadersClock(c.changeBlocks)
				delay += c.measureOnLeadersClock(func() { interrupt(c) })
				delay += c.measureOnLeadersClock(func() { c.waitUntilReplaced(c.mirror, wire.Role_ROLE_MIRROR) })
				if (delay - shortRebuildDelay).Abs() > 10*time.Second {
					c.reportFailure("the rebuild began after %s, expected %s", delay, shortRebuildDelay)
				}
				powerOn()
			})
		})
	}
}

func TestGroupWithoutMirrorCopyLeavesSlowOwner(t *testing.T) {
	t.Parallel()
	for cause, inject := range slowFaults {
		t.Run(string(cause), func(t *testing.T) {
			runScenario(t, 2, 5*time.Second, func(c *scenario) {
				c.preemptionPercent = 0
				c.commitLocalCopies(1)
				c.waitUntilMirrorCompleteIs(false)
				usual := c.measureCommits(5 * time.Second)
				inject(c, c.owner)
				c.measureCommits(2 * maxSlowNodeTime)
				record := c.group.record
				if record.Owner.Node == c.owner.name || record.Owner.Region != record.HomeRegion ||
					record.Volumes[0].Generation != 1 {
					c.reportFailure("expected another owner in the same region and generation: %v", record)
				}
				c.requireCommitsWithin(2 * usual)
			})
		})
	}
}
