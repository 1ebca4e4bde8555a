package simulation

import (
	"errors"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/test/knownissue"
)

// crashRepeatedly kills each process of n once it has been ready for lifetime, until all faults end.
func (c *scenario) crashRepeatedly(n *node, lifetime time.Duration) {
	isActive := true
	c.scheduleFaultEnd(untilEnd, func() { isActive = false })
	c.tasks.SpawnTask(func(task *eventloop.Task) {
		for isActive {
			n.killProcess()
			c.beginOutage(n, 500*time.Millisecond)
			for n.instance == nil || !n.instance.engine.IsReady() {
				task.SleepFor(10 * time.Millisecond)
			}
			task.SleepFor(lifetime)
		}
	})
}

// heardNodeFaults keep the selected nodes from serving, although their messages arrive.
var heardNodeFaults = map[string]func(c *scenario, n *node, isSelected func(*node) bool){
	"late grants": func(c *scenario, n *node, _ func(*node) bool) {
		c.blockTraffic(untilEnd, func(from, to host) bool { return to == n.host && from.region != east })
	},
	"hung idle disk": func(c *scenario, n *node, _ func(*node) bool) { c.incrementFor(&n.instance.diskStallCount, untilEnd) },
	"crash loop":     func(c *scenario, n *node, _ func(*node) bool) { c.crashRepeatedly(n, 300*time.Millisecond) },
	"restart without outbound sessions": func(c *scenario, n *node, isSelected func(*node) bool) {
		c.blockSessions(func(from *endpoint) bool { return from.isOpener && isSelected(from.node) })
		c.restartNode(n)
	},
	"large packets are dropped": func(c *scenario, n *node, isSelected func(*node) bool) {
		c.blockSessions(func(from *endpoint) bool {
			return isSelected(from.node) != isSelected(from.remote.node) && len(from.inFlight[0].data) > 1400
		})
		if n == c.owner {
			c.submitWrite(c.connection, 3)
		}
	},
}

func TestOwnerThatIsHeardAndCannotServeIsReplaced(t *testing.T) {
	t.Parallel()
	for name, injectFault := range heardNodeFaults {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 2, 10*time.Second, func(c *scenario) {
				c.callFaultPercent = 0
				mirror := c.waitUntilMirrorComplete()
				c.markRegionImpaired(east, untilEnd)
				injectFault(c, c.owner, func(n *node) bool { return n == c.owner })
				c.requireWritableOn(mirror, 15*time.Second)
			})
		})
	}
}

func TestRegionThatIsHeardAndCannotServeFailsOver(t *testing.T) {
	t.Parallel()
	for name, injectFault := range heardNodeFaults {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 3, 10*time.Second, func(c *scenario) {
				c.markRegionImpaired(east, untilEnd)
				for _, n := range c.listNodesOfRegion(east) {
					injectFault(c, n, func(other *node) bool { return other.region == east })
				}
				c.requireOwnerRegionAfter(time.Minute, north)
			})
		})
	}
}

func TestVolumeDoesNotReturnToNodeWithoutPathToItsFollowers(t *testing.T) {
	runScenario(t, 2, 10*time.Second, func(c *scenario) {
		mirror := c.waitUntilMirrorComplete()
		isFollower := func(n *node) bool { return n == c.standby || n == c.witness }
		c.blockSessions(func(from *endpoint) bool {
			return c.isOwnerSession(from) && (isFollower(from.node) || isFollower(from.remote.node))
		})
		c.requireWritableOn(mirror, maxPromotionTime)
		c.requireEpochAfter(2*time.Minute, 2)
	})
}

// The standby reaches one node of the witness's region, which need not be the placement's first choice.
func TestNewOwnerThatIsCutOffFromItsWitnessGetsAnother(t *testing.T) {
	t.Parallel()
	for reachableIndex := range 2 {
		t.Run(strconv.Itoa(reachableIndex), func(t *testing.T) {
			runScenario(t, 3, 10*time.Second, func(c *scenario) {
				others := slices.DeleteFunc(slices.Clone(c.listNodesOfRegion(west)), func(n *node) bool { return n == c.witness })
				isCut := func(a, b host) bool {
					return a == c.standby.host && b.region == west && b != others[reachableIndex].host
				}
				c.blockSessions(func(from *endpoint) bool {
					return isCut(from.node.host, from.remote.node.host) || isCut(from.remote.node.host, from.node.host)
				})
				c.markRegionImpaired(north, untilEnd)
				c.cutRegionPower(east, untilEnd)
				c.requireOwnerRegionAfter(30*time.Second, north)
				c.connectToOwner()
				c.writeBlocks(2)
			})
		})
	}
}

func TestMirrorThatReachesOneRemoteFollowerIsPromoted(t *testing.T) {
	runScenario(t, 2, 10*time.Second, func(c *scenario) {
		c.callFaultPercent = 0
		mirror := c.waitUntilMirrorComplete()
		c.blockSessions(func(from *endpoint) bool {
			return from.isOpener && from.node == mirror && from.remote.node == c.witness
		})
		c.task.SleepFor(30 * time.Second)
		c.stopNode(c.owner)
		c.requireWritableOn(mirror, maxPromotionTime)
	})
}

func TestVolumeWithUnreachableWitnessIsDegraded(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.callFaultPercent = 0
		c.blockTraffic(untilEnd, func(from, to host) bool { return to == c.witness.host && from == getControllerHost(from.region) })
		c.task.SleepFor(5 * time.Second)
		c.requireProtection("degraded")
	})
}

// journal/bugs/failover-waits-for-witness.md shows why the standby cannot decide alone.
func TestRegionFailsOverWhileIdleWitnessIsDown(t *testing.T) {
	runScenario(t, 2, 10*time.Second, func(c *scenario) {
		c.stopNode(c.witness)
		c.cutRegionPower(east, untilEnd)
		var err error
		if c.task.SleepFor(2 * time.Minute); c.group.record.Epoch == 1 {
			err = errors.New("no failover within 2 minutes")
		}
		knownissue.ExpectFailure(t, "A failover waits for a witness that fails together with the region", err,
			"no failover within 2 minutes")
	})
}

func TestCrashLoopEndsWithinPromotionTime(t *testing.T) {
	runScenario(t, 2, 10*time.Second, func(c *scenario) {
		c.callFaultPercent = 0
		mirror := c.waitUntilMirrorComplete()
		c.crashRepeatedly(c.owner, 2*time.Second)
		c.requireWritableOn(mirror, maxPromotionTime)
	})
}
