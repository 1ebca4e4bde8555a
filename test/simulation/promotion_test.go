package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/replication"
	"github.com/epochvol/epochvol/internal/vfs"
	"github.com/epochvol/epochvol/internal/wire"
)

// The promised bounds, in virtual time.
const (
	maxPromotionTime = 5 * time.Second
	maxHungDiskTime  = maxPromotionTime + 2*time.Second
	maxHandoverPause = 500 * time.Millisecond
)

func (c *scenario) waitUntilMirrorComplete() *node {
	c.waitUntilTrue("the mirror is complete", func() bool {
		follower := c.group.record.FindCountedFollower(wire.Role_ROLE_MIRROR)
		if !follower.GetHoldsCopy() {
			return false
		}
		i, end := c.findNode(follower.Member.Node).instance, len(c.group.getCurrentEpoch().log)
		return i != nil && int(i.getReplica(c.group).Ranges[0].End) == end
	})
	c.task.SleepFor(2 * time.Second) // The owner's next report says so.
	return c.findFollower(wire.Role_ROLE_MIRROR)
}

func (c *scenario) handOver(isOwnerSlow bool) error {
	return c.handOverVolume(c.task, c.group.record.Volumes[0].Name, isOwnerSlow)
}

func (c *scenario) stopNode(n *node) {
	n.killProcess()
	c.beginOutage(n, untilEnd)
}

// requireWritableOn requires that n acknowledges a write within limit, under the first export name.
// It returns how long that took.
func (c *scenario) requireWritableOn(n *node, limit time.Duration) time.Duration {
	startTime, exportName := c.now, c.connection.name
	c.waitUntilTrue(n.name+" is the owner", func() bool {
		return n.instance.getReplica(c.group).Record.GetOwner().GetNode() == n.name
	})
	c.connectToOwner()
	c.writeBlocks(7)
	elapsed := c.now - startTime
	if elapsed > limit || c.connection.name != exportName {
		c.reportFailure("export %s is writable after %s, expected %s within %s", c.connection.name, elapsed, exportName, limit)
	}
	return elapsed
}

var ownerFaults = []struct {
	name   string
	limit  time.Duration
	inject func(c *scenario)
}{
	{"kill", maxPromotionTime, func(c *scenario) { c.stopNode(c.owner) }},
	{"pause", maxPromotionTime, func(c *scenario) { c.pauseProcess(c.owner.instance.process, untilEnd) }},
	{"partition", maxPromotionTime, func(c *scenario) {
		c.blockTraffic(untilEnd, func(from, to host) bool { return from == c.owner.host || to == c.owner.host })
	}},
	{"partition from nodes", maxPromotionTime, func(c *scenario) { c.blockSessions(c.isOwnerSession) }},
	{"empty disk", maxPromotionTime, func(c *scenario) {
		c.faults.maxDiskLossCount = 1
		c.loseDisk(c.owner, vfs.NewMemory(), time.Second)
	}},
	{"hung disk", maxHungDiskTime, (*scenario).hangOwnerDisk},
}

func (c *scenario) hangOwnerDisk() {
	c.markRegionImpaired(east, untilEnd)
	c.incrementFor(&c.owner.instance.diskStallCount, untilEnd)
	c.submitWrite(c.connection, 3)
}

func TestMirrorReplacesFailedOwner(t *testing.T) {
	t.Parallel()
	for _, fault := range ownerFaults {
		for _, failedRegion := range []string{"no region", regionNames[north], regionNames[west]} {
			t.Run(fault.name+", "+failedRegion+" failed", func(t *testing.T) {
				runScenario(t, 2, 5*time.Second, func(c *scenario) {
					mirror := c.waitUntilMirrorComplete()
					if region := slices.Index(regionNames, failedRegion); region >= 0 {
						c.cutRegionPower(region, untilEnd)
						c.task.SleepFor(10 * time.Second)
					}
					c.writeBlocks(2)
					c.markRegionImpaired(east, untilEnd)
					fault.inject(c)
					t.Logf("writable after %s", c.requireWritableOn(mirror, fault.limit))
				})
			})
		}
	}
}

func TestStandbyReplacesHungOwnerWithoutMirrorCopy(t *testing.T) {
	runScenario(t, 2, 5*time.Second, func(c *scenario) {
		mirror := c.findFollower(wire.Role_ROLE_MIRROR)
		c.blockSessions(func(from *endpoint) bool {
			return from.lane == replication.LaneBulk && c.isOwnerSession(from)
		})
		c.faults.maxDiskLossCount = 1
		c.loseDisk(mirror, vfs.NewMemory(), 0)
		c.task.SleepFor(8 * time.Second)
		c.hangOwnerDisk()
		clockError := c.timeouts.NodeTimeout / 9 // Each clock's rate is within 10% of true.
		c.requireEpochAfter(c.timeouts.NodeTimeout-clockError, 1)
		c.requireNoSeal()
		c.requireWritableOn(c.standby, 2*clockError+maxPromotionTime)
	})
}

func (c *scenario) requireNoSeal() {
	if e := c.group.getCurrentEpoch(); len(e.sealedStores) > 0 {
		c.reportFailure("%d stores have sealed %s, expected none", len(e.sealedStores), e)
	}
}

func TestPromotionThatCannotFinishSealsNothing(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		c.waitUntilMirrorComplete()
		c.stopNode(c.witness)
		c.pauseProcess(c.owner.instance.process, 8*time.Second)
		c.requireEpochAfter(10*time.Second, 1)
		c.requireNoSeal()
	})
}

func TestRegionLossPromotesNoMirror(t *testing.T) {
	const regionTimeout = 10 * time.Second
	runScenario(t, 2, regionTimeout, func(c *scenario) {
		c.waitUntilMirrorComplete()
		c.stopNode(c.owner)
		c.task.SleepFor(time.Second)
		// The coordinator still reaches the mirror.
		c.blockSessions(func(from *endpoint) bool { return from.node.region == east || from.remote.node.region == east })
		c.requireWritableOn(c.standby, regionTimeout+2*time.Second)
		c.requireEpochAfter(0, 2)
	})
}

func TestStandbyOfFailedRegionReturnsWithItsCopy(t *testing.T) {
	runScenario(t, 2, 5*time.Second, func(c *scenario) {
		c.waitUntilMirrorComplete()
		c.cutRegionPower(north, 12*time.Second)
		c.beginOutage(c.standby, 20*time.Second) // The region's other node returns first.
		c.waitUntilTrue("the standby is retired", func() bool {
			return c.group.record.FindFollower(c.standby.name).State == wire.FollowerState_FOLLOWER_STATE_RETIRED
		})
		c.writeBlocks(2)
		c.requireProtection("degraded")
		c.waitUntilRepaired()
		if standby := c.findFollower(wire.Role_ROLE_STANDBY); standby != c.standby {
			c.reportFailure("the standby is %s, expected %s", standby.name, c.standby.name)
		}
	})
}

func TestHandoverPause(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		for from := range regionCount {
			for to := range from {
				c.network.latencies[from][to], c.network.latencies[to][from] = 36*time.Millisecond, 36*time.Millisecond
			}
		}
		for range 4 {
			oldOwner, mirror := c.findNode(c.group.record.Owner.Node), c.waitUntilMirrorComplete()
			c.tasks.SpawnTask(func(task *eventloop.Task) {
				if err := c.handOverVolume(task, "first", false); err != nil {
					c.reportFailure("hand over: %v", err)
				}
			})
			pauseStart := c.now
			for c.connection.isUsable() && c.awaitOperation(c.task, c.submitWrite(c.connection, 2)) == nil {
				pauseStart = c.now
			}
			c.requireWritableOn(mirror, pauseStart+maxHandoverPause-c.now)
			t.Logf("paused for %s with %s", c.now-pauseStart, c.quorum.leader.name)
			first := c.group.getCurrentEpoch().record
			if first.FindCountedFollower(wire.Role_ROLE_MIRROR).GetMember().GetNode() != oldOwner.name || len(first.Reports) > 0 {
				c.reportFailure("expected mirror %s and no report: %s", oldOwner.name, describeRecord(first))
			}
		}
	})
}

func TestSlowOwnerHandoverWaitsForNeitherDiskNorLease(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		mirror := c.waitUntilMirrorComplete()
		c.hangOwnerDisk()
		c.blockSessions(c.isOwnerSession) // No grant delivers a seal.
		deadline := c.now + time.Second
		if c.requireSuccess(c.handOver(true)); !c.connection.isEnded() {
			c.reportFailure("the fenced owner keeps its client's connection")
		}
		c.requireWritableOn(mirror, deadline-c.now)
		c.requirePath("owner fenced in memory")
	})
}

// The witness keeps granting leases to an owner that hears of no seal.
func TestMirrorSealDoesNotReplaceOwnerSeal(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		c.waitUntilMirrorComplete()
		c.startReads()
		c.blockSessions(func(from *endpoint) bool {
			return from.lane == replication.LaneLease && from.remote.node == c.owner && from.node != c.witness
		})
		c.network.isCallLost = func(to *node, request *wire.NodeRequest) bool {
			return isSealCall(request) && (to == c.owner || to == c.witness)
		}
		if err := c.handOver(false); err == nil || len(c.group.epochs[0].sealedStores) == 0 {
			c.reportFailure("the handover returned %v, expected a refusal after the seals", err)
		}
	})
}

func (c *scenario) requireFloor(expected uint64) {
	if e := c.group.getCurrentEpoch(); e.record.Floor != expected {
		c.reportFailure("%s starts with floor %d, expected %d", e, e.record.Floor, expected)
	}
}

func TestPromotedMirrorPersistsAndShipsItsTail(t *testing.T) {
	runScenario(t, 2, 5*time.Second, func(c *scenario) {
		mirror := c.waitUntilMirrorComplete()
		c.blockRemoteLog()
		c.incrementFor(&mirror.instance.diskStallCount, 500*time.Millisecond)
		c.writeBlocks(2, 3)
		c.requireSuccess(c.handOver(true))
		c.requireFloor(2)
		c.requirePath("fetch") // The model checks that its answer follows a durable tail.
		c.stopNode(c.owner)
		mirror.cutPower()
		c.beginOutage(mirror, 0)
		c.blockSessions(nil)
		c.waitUntilEpoch(3)
		c.connectToOwner()
		c.writeBlocks(4)
		c.isolateRegion(east, untilEnd)
		if c.waitUntilEpoch(4); c.group.record.GetFork() < 4 {
			c.reportFailure("the standby has the writes through sequence %d, expected 4", c.group.record.GetFork())
		}
	})
}

// The only sealed remote follower is the empty witness, and the coordinator's floor is outdated.
func TestPromotionFloorCoversUnsealedStandby(t *testing.T) {
	runScenarioInMode(t, "sync", 2, time.Minute, func(c *scenario) {
		mirror := c.waitUntilMirrorComplete()
		c.network.isCallLost = func(to *node, request *wire.NodeRequest) bool {
			return to == c.standby && request.GetSeal() != nil || to == c.owner && request.GetSynchronize() != nil
		}
		c.writeBlocks(2, 2)
		c.requireSuccess(c.awaitOperation(c.task, c.submitRequest(c.connection, nbd.Request{Command: nbd.CommandFlush})))
		c.requireSuccess(c.handOver(false))
		c.requireFloor(4)
		c.requireWritableOn(mirror, time.Second)
	})
}

func TestFormerOwnerDoesNotPreserveGeneration(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		mirror := c.waitUntilMirrorComplete()
		// Without a report of the new owner, the record keeps the old one as it is.
		c.network.isCallLost = func(to *node, request *wire.NodeRequest) bool {
			if poll := request.GetSynchronize(); poll != nil && to == mirror {
				poll.IncludeGroups, poll.GroupIds = false, nil
			}
			return false
		}
		c.requireSuccess(c.handOver(true))
		c.requireWritableOn(mirror, time.Second)
		c.task.SleepFor(time.Second)
		c.blockRemoteLog()
		c.writeBlocks(2)
		c.stopNode(mirror)
		c.waitUntilPromoted()
		if !slices.Contains(c.findEpoch(c.group, 2).sealedStores, c.owner.instance.getIdentity().StoreId) {
			c.reportFailure("the former owner was not sealed as a source")
		}
		c.requireLostWriteCount(2, 1)
	})
}

// The owner may discard the first version of block 0 once it is overwritten. The mirror learns that
// only from its backfill, and as an owner must not rely on a log before that overwrite.
func TestBackfillCarriesHorizonToMirror(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		mirror := c.waitUntilMirrorComplete()
		hasHole := func() bool { return mirror.instance != nil && len(mirror.instance.getReplica(c.group).Ranges) > 1 }
		isBulk := func(from *endpoint) bool { return from.lane == replication.LaneBulk }
		isLogToMirror := func(from *endpoint) bool { return from.lane == replication.LaneLog && from.remote.node == mirror }
		c.blockSessions(isBulk)
		c.faults.maxDiskLossCount = 1
		c.loseDisk(mirror, vfs.NewMemory(), 0)
		c.waitUntilTrue("the mirror has a hole", hasHole)
		c.writeBlocks(0)
		c.blockSessions(func(from *endpoint) bool { return isBulk(from) || isLogToMirror(from) })
		c.task.SleepFor(300 * time.Millisecond)
		c.blockSessions(isLogToMirror)
		c.waitUntilTrue("the hole is closed", func() bool { return !hasHole() })
		if horizon := mirror.instance.getReplica(c.group).Horizon; horizon != 3 {
			c.reportFailure("the mirror's horizon is %d, expected 3", horizon)
		}
	})
}
