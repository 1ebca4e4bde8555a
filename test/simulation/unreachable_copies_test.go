package simulation

import (
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/wire"
)

// loseEveryFullCopy stops the standby, and then the home region before a replacement has a copy.
// The last two writes are only on the owner's disk and in the mirror's memory.
func (c *scenario) loseEveryFullCopy(isReplaced bool) {
	c.blockBackfills()
	if isReplaced {
		c.drainNode(c.standby)
	}
	c.stopNode(c.standby)
	c.task.SleepFor(c.timeouts.NodeTimeout)
	c.waitUntilTrue("the standby is retired", func() bool {
		return c.group.record.FindFollower(c.standby.name).GetState() == wire.FollowerState_FOLLOWER_STATE_RETIRED
	})
	c.writeBlocks(2, 3)
	c.task.SleepFor(5 * time.Second)
	c.requireProtection("degraded")
	c.requireUnknownRecoveryTime()
	c.requireFullCopyCount(2)
	isBulkBlocked := c.network.isSessionBlocked
	c.blockRemoteLog()
	isLogBlocked := c.network.isSessionBlocked
	c.network.isSessionBlocked = func(from *endpoint) bool { return isBulkBlocked(from) || isLogBlocked(from) }
	c.writeBlocks(5, 6)
	c.cutRegionPower(east, untilEnd)
	c.task.SleepFor(2 * time.Minute)
}

// startDuringOutage unblocks all sessions and starts n, whose outage lasts until endAllFaults.
func (c *scenario) startDuringOutage(n *node) {
	c.blockSessions(nil)
	n.outageCount--
	n.startProcess()
	n.outageCount++
}

func (c *scenario) requireFullCopyCount(expected uint32) {
	if volume := c.getListedVolume(); volume == nil || volume.FullCopyCount == nil || *volume.FullCopyCount != expected {
		c.reportFailure("expected full_copy_count=%d: %v", expected, volume)
	}
}

// requireFirstWriteUnreachable shows that any new owner would lack a confirmed write.
func (c *scenario) requireFirstWriteUnreachable() {
	for _, n := range c.nodes {
		if n.instance == nil || c.group.record.FindFollower(n.name) == nil {
			continue
		}
		if ranges := n.instance.getReplica(c.group).Ranges; ranges[0].End > 0 {
			c.reportFailure("the running node %s holds the first write: ranges=%v", n.name, ranges)
		}
	}
}

// journal/bugs/failover-waits-for-former-standby.md explains why the wait is an inherent limit.
func TestFailoverWaitsOnlyWhileEveryFullCopyIsUnreachable(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		isReplaced   bool
		returnedRole string
	}{
		"replaced, standby returns":  {true, "standby"},
		"replaced, mirror returns":   {true, "mirror"},
		"replaced, owner returns":    {true, "owner"},
		"suspended, standby returns": {false, "standby"},
		"suspended, mirror returns":  {false, "mirror"},
		"suspended, owner returns":   {false, "owner"},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 2, 10*time.Second, func(c *scenario) {
				c.callFaultPercent = 0
				nodes := map[string]*node{"owner": c.owner, "mirror": c.waitUntilMirrorComplete(), "standby": c.standby}
				returned := nodes[test.returnedRole]
				c.loseEveryFullCopy(test.isReplaced)
				c.requireFirstWriteUnreachable()
				c.requireBlockedReason(c.standby.name)
				c.requireBlockedReason("would serve an empty volume")
				c.requireFullCopyCount(0)
				c.requireProtection("unknown")
				c.requireUnknownRecoveryTime()
				if incident := c.listIncidents(); incident[len(incident)-1].WaitingVolumeCount != 1 || c.group.record.Epoch != 1 {
					c.reportFailure("epoch=%d incidents=%v, expected one waiting volume in epoch 1", c.group.record.Epoch, incident)
				}

				startTime := c.now
				c.startDuringOutage(returned)
				c.waitUntilEpoch(2)
				c.connectToOwner()
				c.writeBlocks(4)
				limit := 5 * time.Second
				if returned != c.standby {
					limit += c.timeouts.NodeTimeout + 10*time.Second // The owner and the mirror wait for each other.
				}
				if elapsed := c.now - startTime; elapsed > limit || c.group.record.Owner.Node != returned.name {
					c.reportFailure("%s serves %s after the start of %s, expected that node within %s",
						c.group.record.Owner.Node, elapsed, returned.name, limit)
				}
				if c.repairCluster(); returned == c.owner {
					c.requireLostWriteCount(1, 0)
				} else {
					c.task.SleepFor(10 * time.Second)
					c.requireIntactLostWrites()
				}
			})
		})
	}
}

func TestOwnerThatReturnsAfterItsMirrorLosesNothing(t *testing.T) {
	runScenario(t, 2, 10*time.Second, func(c *scenario) {
		mirror := c.waitUntilMirrorComplete()
		c.callFaultPercent = 0
		c.loseEveryFullCopy(false)
		c.startDuringOutage(mirror)
		c.task.SleepFor(c.timeouts.NodeTimeout / 2)
		c.requireBlockedReason("waits up to node_timeout for node " + c.owner.name)
		c.startDuringOutage(c.owner)
		c.waitUntilEpoch(2)
		c.requireLostWriteCount(1, 0)
	})
}

func TestStandbyThatReturnsAfterTheMirrorIsPromoted(t *testing.T) {
	runScenario(t, 2, 10*time.Second, func(c *scenario) {
		mirror := c.waitUntilMirrorComplete()
		c.callFaultPercent = 0
		c.loseEveryFullCopy(false)
		c.startDuringOutage(mirror)
		c.task.SleepFor(c.timeouts.NodeTimeout / 2)
		c.startDuringOutage(c.standby)
		if c.waitUntilEpoch(2); !c.isOwnedBy(c.standby) {
			c.reportFailure("expected the owner %s: %s", c.standby.name, describeRecord(c.group.record))
		}
	})
}

// The mirror's promotion may lose writes here, which no other promotion of a mirror does.
func TestRandomFaultsAfterPromotionOfReturnedMirror(t *testing.T) {
	t.Parallel()
	promotionCount := 0
	for seed := range *seedCount / 10 {
		s := newSimulation(*firstSeed+seed, getTraceWriter())
		s.nodesPerRegion, s.hasMirror, s.timeouts.RebuildDelay = max(s.nodesPerRegion, 2), true, 10*time.Minute
		if err := s.runScript(func(task *eventloop.Task) {
			s.startWorkload(task, 3)
			task.SleepFor(4 * time.Second)
			record := s.groups[0].record
			owner := s.findNode(record.Owner.Node)
			if standby := record.FindCountedFollower(wire.Role_ROLE_STANDBY); standby != nil {
				s.findNode(standby.Member.Node).killProcess()
				s.beginOutage(s.findNode(standby.Member.Node), untilEnd)
			}
			task.SleepFor(s.timeouts.NodeTimeout + s.chooseDuration(0, 2*time.Second))
			s.beginOutage(owner, untilEnd)
			s.cutRegionPower(owner.region, 2*s.timeouts.RegionTimeout)
			task.SleepFor(2*s.timeouts.RegionTimeout + s.timeouts.NodeTimeout + s.chooseDuration(2*time.Second, 8*time.Second))
			s.endAllFaults()
			s.runFaults(task, 6*time.Second)
			s.checkLiveness(task)
		}); err != nil {
			t.Errorf("seed %d failed %v", *firstSeed+seed, err)
		}
		promotionCount += s.pathCounts["mirror promoted: region_loss"]
	}
	if promotionCount == 0 && *seedCount >= fixedSeedCount {
		t.Error("no seed promoted a returned mirror")
	}
}
