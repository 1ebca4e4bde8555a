package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/epochvol/epochvol/internal/config"
	"github.com/epochvol/epochvol/internal/coordinator/health"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/wire"
)

// The promised bounds, in virtual time.
const (
	maxSlowNodeTime    = 15 * time.Second
	maxMirrorStallTime = 200 * time.Millisecond
)

var slowFaults = map[health.Cause]func(c *scenario, n *node){
	health.DiskSlow: func(c *scenario, n *node) {
		c.addDelayFor(&n.instance.diskDelay, 9*c.maxDiskLatency/2, untilEnd)
	},
	health.NetworkSlow: func(c *scenario, n *node) {
		c.addDelayFor(&n.instance.sendDelay, 50*time.Millisecond, untilEnd)
	},
	health.CPUStarved: func(c *scenario, n *node) {
		c.limitCPU(n.instance.process, 10*time.Millisecond, 100*time.Millisecond, untilEnd)
	},
}

// measureCommits writes with FUA for duration, follows the owner, and returns the worst latency.
func (c *scenario) measureCommits(duration time.Duration) (worst time.Duration) {
	for deadline := c.now + duration; c.now < deadline; c.task.SleepFor(37 * time.Millisecond) {
		if !c.connection.isUsable() {
			c.waitUntilEpoch(c.connection.epoch.record.Epoch + 1)
			c.task.SleepFor(time.Second)
			c.connectToOwner()
		}
		startTime := c.now
		o := c.submitRequest(c.connection, nbd.Request{Command: nbd.CommandWrite, Length: 4096, IsFUA: true})
		c.waitUntilTrue("the write completes", func() bool { return o.isCompleted })
		worst = max(worst, o.acknowledgeTime-startTime)
	}
	return worst
}

func (c *scenario) requireCommitsWithin(limit time.Duration) {
	if actual := c.measureCommits(5 * time.Second); actual > limit {
		c.reportFailure("a commit took %s, expected at most %s", actual, limit)
	}
}

func (c *scenario) requireCause(n *node, cause health.Cause) {
	c.waitUntilWarning(fmt.Sprintf("node %s is not healthy (%s)", n.name, cause))
	// The node learns the verdict from its next assignment.
	for deadline := c.now + time.Second; c.now < deadline && n.instance.engine.CheckReadiness() == nil; {
		c.task.SleepFor(10 * time.Millisecond)
	}
	if err := n.instance.engine.CheckReadiness(); err == nil || !strings.Contains(err.Error(), string(cause)) {
		c.reportFailure("the readiness of node %s is %v, expected %s", n.name, err, cause)
	}
}

// waitUntilUsedAgain returns once slow has lost its verdict, and the volume has a complete mirror on a ready node.
func (c *scenario) waitUntilUsedAgain(slow *node) {
	c.waitUntil(c.task, recoveryTimeout, slow.instance.engine.CheckReadiness)
	c.requireSuccess(c.waitUntilMirrorComplete().instance.engine.CheckReadiness())
}

func TestSlowNodeIsRelievedAndUsedAgain(t *testing.T) {
	t.Parallel()
	for cause, inject := range slowFaults {
		for _, role := range []string{"owner", "mirror"} {
			t.Run(fmt.Sprint(role, " ", cause), func(t *testing.T) {
				runScenario(t, 2, 5*time.Second, func(c *scenario) {
					c.preemptionPercent = 0
					c.cluster.Timeouts.RebuildDelay = shortRebuildDelay // The final check requires the return.
					slow := c.waitUntilMirrorComplete()
					if role == "owner" {
						slow = c.owner
					}
					usual := c.measureCommits(5 * time.Second)
					inject(c, slow)
					c.measureCommits(maxSlowNodeTime)
					c.requireCommitsWithin(2 * usual)
					c.requireCause(slow, cause)
					record := c.group.record
					state := record.FindFollower(slow.name).GetState()
					expected := wire.FollowerState_FOLLOWER_STATE_RETIRED
					if cause == health.DiskSlow { // It delays no commit, and the region has no other node.
						expected = wire.FollowerState_FOLLOWER_STATE_COUNTED
					}
					if state != expected || record.Owner.Region != record.HomeRegion ||
						record.Volumes[0].Generation != 1 || slow.instance.getReplica(c.group).Ranges[0].End == 0 {
						c.reportFailure("node %s is not a %s replica with its data: %v", slow.name, expected, record)
					}
					c.endAllFaults()
					c.waitUntilUsedAgain(slow)
				})
			})
		}
	}
}

// A disk with a rate limit has its normal latency once the node has lost its load.
func TestRateLimitedDiskStaysSlowWhileIdle(t *testing.T) {
	runScenario(t, 2, 5*time.Second, func(c *scenario) {
		c.preemptionPercent = 0
		c.cluster.Timeouts.RebuildDelay = shortRebuildDelay // The final check requires the return.
		c.waitUntilMirrorComplete()
		slow := c.owner
		slow.instance.diskLimiter = rate.NewLimiter(30, 10)
		c.measureCommits(maxSlowNodeTime)
		c.requireCause(slow, health.DiskSlow)
		for range 30 {
			c.measureCommits(2 * time.Second)
			if slow.instance.engine.CheckReadiness() == nil {
				c.reportFailure("node %s is ready, expected disk_slow while its disk is limited", slow.name)
			}
		}
		slow.instance.diskLimiter = nil
		c.waitUntilUsedAgain(slow)
	})
}

// The disk is slow only until its verdict, and the node has no load.
func TestVolumeReturnsSoonAfterShortDiskStall(t *testing.T) {
	runScenario(t, 3, defaultRegionTimeout, func(c *scenario) {
		c.preemptionPercent = 0
		c.cluster.Timeouts.RebuildDelay = config.NewCluster().Timeouts.RebuildDelay
		c.stallOwnersDiskOnce(20 * time.Second)
	})
}

// stallOwnersDiskOnce requires that the group leaves its owner, and is back within returnTime of the stall.
func (c *scenario) stallOwnersDiskOnce(returnTime time.Duration) {
	c.task.SleepFor(max(0, c.cluster.Timeouts.NodeTimeout-c.now)) // No group returns to a younger process.
	c.waitUntilMirrorComplete()
	epoch := c.group.record.Epoch
	slowFaults[health.DiskSlow](c, c.owner)
	c.requireCause(c.owner, health.DiskSlow)
	c.waitUntilEpoch(epoch + 1)
	c.endAllFaults()
	if c.task.SleepFor(returnTime); !c.isOwnedBy(c.owner) {
		c.reportFailure("the volume has not returned, with preferred_owner=%s", c.group.record.PreferredOwner)
	}
}

// The final check waits for the end of the third probation, and then requires the return.
func TestGroupReturnsToSlowNodeAfterDefaultProbation(t *testing.T) {
	runScenario(t, 2, 5*time.Second, func(c *scenario) {
		c.preemptionPercent = 0
		c.cluster.Timeouts.RebuildDelay = config.NewCluster().Timeouts.RebuildDelay
		c.stallOwnersDiskOnce(20 * time.Second)
		c.stallOwnersDiskOnce(100 * time.Second)
		c.connectToOwner()
		slowFaults[health.DiskSlow](c, c.owner)
		c.measureCommits(maxSlowNodeTime)
		c.requireCause(c.owner, health.DiskSlow)
		c.endAllFaults()
		c.waitUntilRepaired()
		c.task.SleepFor(2 * time.Minute)
		if actual := c.group.record.PreferredOwner; actual != c.owner.name {
			c.reportFailure("preferred_owner is %q during the probation, expected %s", actual, c.owner.name)
		}
	})
}

// Without a quorum the record keeps counting the mirror. The model checks each acknowledgement.
func TestOwnerWaitsForSlowMirrorUntilRecordRetiresIt(t *testing.T) {
	runScenario(t, 2, 5*time.Second, func(c *scenario) {
		mirror := c.waitUntilMirrorComplete()
		c.incrementFor(&c.quorum.outageCount, untilEnd)
		c.addDelayFor(&mirror.instance.sendDelay, 1500*time.Millisecond, untilEnd)
		c.requireCommitsWithin(maxMirrorStallTime)
		c.pauseProcess(mirror.instance.process, untilEnd)
		c.requireCommitsWithin(maxMirrorStallTime)
	})
}

func TestFailedMirrorStallsCommitsBriefly(t *testing.T) {
	t.Parallel()
	for name, inject := range map[string]func(*scenario, *node){
		"kill":  (*scenario).stopNode,
		"pause": func(c *scenario, n *node) { c.pauseProcess(n.instance.process, untilEnd) },
		"partition": func(c *scenario, n *node) {
			c.blockTraffic(untilEnd, func(from, to host) bool { return from == n.host || to == n.host })
		},
		"0.1 s in 5 s": func(c *scenario, n *node) {
			c.limitCPU(n.instance.process, 100*time.Millisecond, 5*time.Second, untilEnd)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 2, 5*time.Second, func(c *scenario) {
				inject(c, c.waitUntilMirrorComplete())
				c.requireCommitsWithin(maxMirrorStallTime)
				c.requireCommitsWithin(maxMirrorStallTime)
			})
		})
	}
}

func TestMirrorWithoutFilesConfirmsNothing(t *testing.T) {
	runScenario(t, 2, 5*time.Second, func(c *scenario) {
		mirror := c.waitUntilMirrorComplete()
		mirror.instance.areFilesMissing = true
		c.requireCause(mirror, health.FilesMissing)
		expected := c.group.getCurrentEpoch().mirrored
		c.requireCommitsWithin(maxMirrorStallTime)
		if actual := c.group.getCurrentEpoch().mirrored; actual != expected {
			c.reportFailure("the mirror confirmed sequence %d, expected none after %d", actual, expected)
		}
		c.restartNode(mirror)
	})
}

func TestWitnessConfirmsInPlaceOfSlowStandby(t *testing.T) {
	runScenarioInMode(t, "sync", 2, 5*time.Second, func(c *scenario) {
		usual := c.measureCommits(5 * time.Second)
		c.addDelayFor(&c.standby.instance.diskDelay, 250*time.Millisecond, untilEnd)
		c.measureCommits(maxSlowNodeTime)
		c.requireCommitsWithin(2 * usual)
		c.requireCause(c.standby, health.DiskSlow)
	})
}

func TestGeneralSlownessMovesNothing(t *testing.T) {
	t.Parallel()
	for cause, inject := range slowFaults {
		t.Run(string(cause), func(t *testing.T) {
			runScenario(t, 2, 5*time.Second, func(c *scenario) {
				c.waitUntilMirrorComplete()
				for _, n := range c.nodes {
					inject(c, n)
				}
				epoch := c.group.record.Epoch
				for range 6 {
					c.measureCommits(10 * time.Second)
					for _, n := range c.nodes {
						c.requireSuccess(n.instance.engine.CheckReadiness())
					}
				}
				if c.group.record.Epoch != epoch {
					c.reportFailure("the group moved: %v", c.group.record)
				}
			})
		})
	}
}
