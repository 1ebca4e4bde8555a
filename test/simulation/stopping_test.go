package simulation

import (
	"fmt"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/coordinator/health"
	"github.com/epochvol/epochvol/internal/vfs"
	"github.com/epochvol/epochvol/internal/wire"
)

// terminateNode is SIGTERM.
func (s *simulation) terminateNode(n *node, duration time.Duration) {
	s.changeInstance(n, func(i *instance) {
		i.isTerminating = true
		i.PostCallback(func() {
			i.engine.HandOverRoles(func() {
				if n.instance == i {
					s.shutDownNode(n, duration)
				}
			})
		})
	})
}

// restartUnderLoad terminates n, and writes until its next process serves.
func (c *scenario) restartUnderLoad(n *node) {
	stopped := n.instance
	c.terminateNode(n, 2*time.Second)
	startTime := c.now
	c.writeUntil("the process exits", func() bool { return stopped.isDead })
	if elapsed := c.now - startTime; elapsed > 5*time.Second {
		c.reportFailure("node %s stopped after %s, expected at most 5s", n.name, elapsed)
	}
	c.writeUntil("the node serves", func() bool { return n.instance != nil && n.instance.engine.IsReady() })
}

func TestStoppingOwnerHandsOverFirst(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		mirror := c.waitForMirrorCopy()
		c.restartUnderLoad(c.owner)
		c.requirePath("handover from a stopping node")
		if c.requireOnlyHandovers(2); !c.isOwnedBy(mirror) {
			c.reportFailure("expected the owner %s: %s", mirror.name, describeRecord(c.group.record))
		}
		startTime := c.now
		c.writeUntil("the group has returned", func() bool { return c.isOwnedBy(c.owner) })
		if elapsed := c.now - startTime; elapsed > 5*time.Second {
			c.reportFailure("the first URI was served again after %s, expected at most 5s", elapsed)
		}
	})
}

func TestStoppingMirrorIsRetiredBeforeItExits(t *testing.T) {
	runScenario(t, 3, time.Minute, func(c *scenario) {
		mirror := c.waitForMirrorCopy()
		c.terminateNode(mirror, 2*time.Second)
		c.waitUntilTrue("the process exits", func() bool { return mirror.instance == nil })
		if c.findFollower(wire.Role_ROLE_MIRROR) == mirror {
			c.reportFailure("the record still counts node %s: %s", mirror.name, describeRecord(c.group.record))
		}
	})
}

// Only the owner and the mirror hold the last write when the mirror gets the signal.
func TestStoppingMirrorStaysUntilItsWritesAreConfirmed(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		mirror := c.waitForMirrorCopy()
		c.blockRemoteLog()
		c.writeBlocks(2)
		c.terminateNode(mirror, 3*time.Second)
		c.task.SleepFor(1500 * time.Millisecond)
		c.faults.maxDiskLossCount = 1
		c.loseDisk(c.owner, vfs.NewMemory(), 0)
		c.waitUntilEpoch(2)
		c.requireLostWriteCount(1, 0)
		if generation := c.group.record.Volumes[0].Generation; generation != 1 {
			c.reportFailure("the generation is %d, expected 1", generation)
		}
	})
}

func TestStopTakesABoundedTime(t *testing.T) {
	t.Parallel()
	for name, prepareStop := range map[string]func(*scenario) (limit time.Duration){
		"no controller": func(c *scenario) time.Duration {
			c.network.isCallLost = func(*node, *wire.NodeRequest) bool { return true }
			return 3 * time.Second
		},
		"no copy on the mirror": func(c *scenario) time.Duration {
			c.commitLocalCopies(1)
			c.waitUntilMirrorCompleteIs(false)
			return 2 * time.Second
		},
		"the mirror stops too": func(c *scenario) time.Duration {
			c.terminateNode(c.findFollower(wire.Role_ROLE_MIRROR), time.Second)
			return 3 * time.Second
		},
		"the mirror's disk stays hung": func(c *scenario) time.Duration {
			c.markRegionImpaired(east, untilEnd)
			c.incrementFor(&c.findFollower(wire.Role_ROLE_MIRROR).instance.diskStallCount, time.Minute)
			return 18 * time.Second
		},
		"no seal arrives": func(c *scenario) time.Duration {
			c.network.isCallLost = func(_ *node, request *wire.NodeRequest) bool { return request.GetSeal() != nil }
			return 61 * time.Second
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 2, time.Minute, func(c *scenario) {
				c.waitForMirrorCopy()
				limit, stopped := prepareStop(c), c.owner.instance
				c.terminateNode(c.owner, time.Second)
				if c.task.SleepFor(limit); !stopped.isDead {
					c.reportFailure("node %s still runs after %s", c.owner.name, limit)
				}
				c.network.isCallLost = nil
			})
		})
	}
}

func (c *scenario) waitForAllMirrorCopies() {
	c.waitUntil(c.task, recoveryTimeout, func() error {
		status, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).GetStatus, &epochvolv1.GetStatusRequest{})
		if count := status.GetIncompleteMirrorCount(); count > 0 {
			return fmt.Errorf("%d mirrors are incomplete", count)
		}
		return err
	})
}

func TestRollingRestartRestoresEveryOwner(t *testing.T) {
	runScenario(t, 3, time.Minute, func(c *scenario) {
		for index := range 5 {
			c.requireSuccess(c.createVolume(fmt.Sprint("volume-", index)))
		}
		for _, n := range c.nodes[:c.nodesPerRegion] {
			c.waitForAllMirrorCopies()
			c.waitUntilRepaired()
			c.connectToOwner()
			c.restartUnderLoad(n)
		}
		c.waitUntilRepaired()
		for _, g := range c.groups {
			if expected := g.epochs[0].record.Owner.Node; g.record.Owner.Node != expected {
				c.reportFailure("%s has not returned to node %s: %s", g.name, expected, describeRecord(g.record))
			}
		}
		if count := c.pathCounts["recovery to the same owner"]; count > 0 {
			c.reportFailure("%d groups stayed on a node during its restart", count)
		}
	})
}

func TestStoppingOwnerOutlastsAStallOfItsMirrorsDisk(t *testing.T) {
	t.Parallel()
	for _, stallTime := range []time.Duration{3 * time.Second, 8 * time.Second} {
		t.Run(stallTime.String(), func(t *testing.T) {
			runScenario(t, 2, time.Minute, func(c *scenario) {
				mirror, stopped := c.waitForMirrorCopy(), c.owner.instance
				c.markRegionImpaired(east, stallTime+lossWindow)
				c.incrementFor(&mirror.instance.diskStallCount, stallTime)
				c.task.SleepFor(100 * time.Millisecond)
				c.terminateNode(c.owner, 2*time.Second)
				c.waitUntilTrue("the process exits", func() bool { return stopped.isDead })
				if !c.isOwnedBy(mirror) {
					c.reportFailure("node %s has stopped before its handover: %s", c.owner.name, describeRecord(c.group.record))
				}
			})
		})
	}
}

// The stopping node has less and less to do, so its only peer looks slow beside it.
func TestOnlyPeerOfAStoppingNodeIsNotSlow(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		mirror, stopped := c.waitForMirrorCopy(), c.owner.instance
		c.network.isCallLost = func(_ *node, request *wire.NodeRequest) bool { return request.GetSeal() != nil }
		c.terminateNode(c.owner, 2*time.Second)
		slowFaults[health.DiskSlow](c, mirror)
		if c.measureCommits(2 * maxSlowNodeTime); stopped.isDead {
			c.reportFailure("node %s has stopped before its handover: %s", c.owner.name, describeRecord(c.group.record))
		}
		c.network.isCallLost = nil
		c.waitUntilTrue("the mirror is the owner", func() bool { return c.isOwnedBy(mirror) })
	})
}
