package simulation

import (
	"fmt"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/replication"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/vfs"
	"github.com/epochvol/epochvol/internal/wire"
	"github.com/epochvol/epochvol/test/knownissue"
)

const (
	reusedBlockCount, changedBlockCount = 32, 5
	rebootTime                          = 2 * time.Minute
	shortRebuildDelay                   = 40 * time.Second
)

// reuseScenario has a volume of reusedBlockCount written blocks, with a complete mirror.
type reuseScenario struct {
	*scenario
	mirror *node
	// initialBytes is what each process had backfilled before the fault.
	initialBytes map[*instance]uint64
}

func runReuseScenario(t *testing.T, nodesPerRegion int, script func(*reuseScenario)) {
	runScenario(t, nodesPerRegion, 10*time.Second, func(base *scenario) {
		c := &reuseScenario{scenario: base, initialBytes: map[*instance]uint64{}}
		c.cluster.Timeouts.NodeTimeout = 30 * time.Second
		c.selectNewVolume(reusedBlockCount, wire.DefaultLocalCopies)
		for block := range uint64(reusedBlockCount) {
			c.writeBlocks(block)
		}
		c.task.SleepFor(5 * time.Second)
		if nodesPerRegion > 1 {
			c.mirror = c.findFollower(wire.Role_ROLE_MIRROR)
		}
		for _, n := range c.nodes {
			c.initialBytes[n.instance] = n.instance.engine.GetMetrics().BackfilledBytes
		}
		script(c)
	})
}

// powerOffNode returns the function that starts n again.
func (c *reuseScenario) powerOffNode(n *node) (powerOn func()) {
	n.cutPower()
	n.outageCount++
	c.beginOutage(n, 0)
	return func() {
		n.outageCount--
		n.startProcess()
	}
}

// changeBlocks writes each block twice, so that a replay of the log would exceed the limit.
func (c *reuseScenario) changeBlocks() {
	c.task.SleepFor(20 * time.Second)
	c.connectToOwner()
	for index := range uint64(2 * changedBlockCount) {
		c.writeBlocks(index % changedBlockCount)
	}
}

func (c *reuseScenario) countBackfilledBlocks(n *node) int {
	byteCount := n.instance.engine.GetMetrics().BackfilledBytes - c.initialBytes[n.instance]
	return int(byteCount / store.BlockSizeBytes)
}

// requireCatchUpOnly requires that each of returned has backfilled at most 1.2 times the changed
// blocks, and every other running node nothing.
func (c *reuseScenario) requireCatchUpOnly(returned ...*node) {
	limits := map[*node]int{}
	for _, n := range returned {
		limits[n] = changedBlockCount * 12 / 10
	}
	for _, n := range c.nodes {
		if n.instance != nil && c.countBackfilledBlocks(n) > limits[n] {
			c.reportFailure("node %s backfilled %d blocks, expected at most %d",
				n.name, c.countBackfilledBlocks(n), limits[n])
		}
	}
}

// acceptMirrorCopies excludes from later counts one copy of both volumes, for their mirrors in region.
func (c *reuseScenario) acceptMirrorCopies(region int) {
	const firstVolumeBlockCount = 2
	blockCount := 0
	for _, n := range c.nodes {
		if n.region == region {
			blockCount += c.countBackfilledBlocks(n)
			c.initialBytes[n.instance] = n.instance.engine.GetMetrics().BackfilledBytes
		}
	}
	if limit := reusedBlockCount + firstVolumeBlockCount; blockCount > limit {
		c.reportFailure("region %s backfilled %d blocks, expected at most %d", regionNames[region], blockCount, limit)
	}
}

func (c *reuseScenario) hasCompleteCopy(n *node) bool {
	return n.instance != nil && len(c.getRanges(n)) == 1 &&
		c.getRanges(n)[0].End >= reusedBlockCount+2*changedBlockCount
}

func (c *reuseScenario) waitUntilCounted(n *node, role wire.Role) {
	c.waitUntilTrue(fmt.Sprintf("node %s is complete in %s", n.name, role), func() bool {
		counted := c.group.record.FindCountedFollower(role)
		return counted.GetMember().GetNode() == n.name && c.hasCompleteCopy(n)
	})
}

func (c *reuseScenario) blockBackfillsExceptTo(n *node) {
	c.blockSessions(func(from *endpoint) bool {
		isPermitted := c.isOwnerSession(from) && (from.node == n || from.remote.node == n)
		return from.lane == replication.LaneBulk && !isPermitted
	})
}

func TestRebootCopiesOnlyChangedBlocks(t *testing.T) {
	t.Parallel()
	for _, nodesPerRegion := range []int{2, 3} {
		for _, name := range []string{"owner", "mirror", "standby"} {
			t.Run(fmt.Sprintf("%s of %d nodes", name, nodesPerRegion), func(t *testing.T) {
				runReuseScenario(t, nodesPerRegion, func(c *reuseScenario) {
					n := map[string]*node{"owner": c.owner, "mirror": c.mirror, "standby": c.standby}[name]
					role := wire.Role_ROLE_MIRROR
					if n == c.standby {
						role = wire.Role_ROLE_STANDBY
					}
					powerOn, returnTime := c.powerOffNode(n), c.now+rebootTime
					c.changeBlocks()
					hasMirror := c.group.record.FindCountedFollower(wire.Role_ROLE_MIRROR) != nil
					if nodesPerRegion > 2 && !hasMirror {
						c.reportFailure("no third node has taken the mirror's tail")
					}
					c.task.SleepFor(returnTime - c.now)
					powerOn()
					c.waitUntilCounted(n, role)
					c.waitUntilRepaired()
					c.requireCatchUpOnly(n)
				})
			})
		}
	}
}

func runForMirrorAndStandby(t *testing.T, script func(*reuseScenario, *node, wire.Role)) {
	for _, role := range []wire.Role{wire.Role_ROLE_MIRROR, wire.Role_ROLE_STANDBY} {
		t.Run(role.String(), func(t *testing.T) {
			runReuseScenario(t, 3, func(c *reuseScenario) { script(c, c.findFollower(role), role) })
		})
	}
}

func (c *reuseScenario) waitUntilReplaced(n *node, role wire.Role) (replacement *node) {
	c.waitUntilTrue("another node starts a full copy", func() bool {
		counted := c.group.record.FindCountedFollower(role)
		return counted != nil && counted.Member.Node != n.name &&
			(counted.HoldsCopy || role == wire.Role_ROLE_STANDBY)
	})
	return c.findFollower(role)
}

func TestAbsentReplicaIsRebuiltInItsRegionAfterRebuildDelay(t *testing.T) {
	t.Parallel()
	runForMirrorAndStandby(t, func(c *reuseScenario, n *node, role wire.Role) {
		c.cluster.Timeouts.RebuildDelay = shortRebuildDelay
		powerOn, failureTime := c.powerOffNode(n), c.now
		c.changeBlocks()
		replacement := c.waitUntilReplaced(n, role)
		if delay := c.now - failureTime; delay < shortRebuildDelay-time.Second || replacement.region != n.region {
			c.reportFailure("node %s replaced node %s after %s, expected a node of its region after %s",
				replacement.name, n.name, delay, shortRebuildDelay)
		}
		c.waitUntilCounted(replacement, role)
		c.waitUntilTrue("the record drops the absent node", func() bool {
			return c.group.record.FindFollower(n.name) == nil
		})
		powerOn()
	})
}

func TestLostDiskIsRebuiltBeforeRebuildDelay(t *testing.T) {
	t.Parallel()
	runForMirrorAndStandby(t, func(c *reuseScenario, n *node, role wire.Role) {
		powerOn := c.powerOffNode(n)
		c.changeBlocks()
		c.restoreBackup(n, vfs.NewMemory())
		powerOn()
		c.waitUntilRepaired()
		c.waitUntilCounted(c.findFollower(role), role)
	})
}

func (c *reuseScenario) checkReuseAfterRebuildDelay(n *node, role wire.Role) {
	c.cluster.Timeouts.RebuildDelay = shortRebuildDelay
	c.blockBackfillsExceptTo(n)
	powerOn := c.powerOffNode(n)
	c.changeBlocks()
	c.waitUntilReplaced(n, role)
	c.task.SleepFor(5 * time.Second)
	powerOn()
	c.waitUntilCounted(n, role)
	c.requireCatchUpOnly(n)
}

func TestReturningDiskOvertakesItsReplacement(t *testing.T) {
	t.Parallel()
	runForMirrorAndStandby(t, (*reuseScenario).checkReuseAfterRebuildDelay)
}

func TestReturningStandbyOvertakesRebuildInThirdRegion(t *testing.T) {
	runReuseScenario(t, 1, func(c *reuseScenario) {
		c.checkReuseAfterRebuildDelay(c.standby, wire.Role_ROLE_STANDBY)
	})
}

func TestReplacementThatFinishesFirstStays(t *testing.T) {
	t.Parallel()
	runForMirrorAndStandby(t, func(c *reuseScenario, n *node, role wire.Role) {
		c.cluster.Timeouts.RebuildDelay = shortRebuildDelay
		c.blockBackfills()
		powerOn := c.powerOffNode(n)
		c.changeBlocks()
		replacement := c.waitUntilReplaced(n, role)
		powerOn()
		c.waitUntilTrue("the returning node is a learner", func() bool {
			return c.group.record.FindLearner(role) != nil
		})
		c.task.SleepFor(5 * time.Second)
		c.blockBackfillsExceptTo(replacement)
		c.waitUntilTrue("the record drops the learner", func() bool {
			return c.group.record.FindFollower(n.name) == nil
		})
		c.waitUntilCounted(replacement, role)
	})
}

// countBlocksAfterReturn returns what east backfills after an outage that has emptied the former
// owner's disk. That node returns after 65 s, and the former mirror after mirrorOutage.
func (c *reuseScenario) countBlocksAfterReturn(mirrorOutage time.Duration) (blockCount int) {
	c.backfillRate, c.faults.maxDiskLossCount = 8<<10, 1
	c.cutRegionPower(east, time.Minute)
	c.loseDisk(c.findNode(c.group.record.Owner.Node), vfs.NewMemory(), time.Minute+5*time.Second)
	c.beginOutage(c.mirror, mirrorOutage)
	c.changeBlocks()
	c.task.SleepFor(mirrorOutage)
	c.waitUntilRepaired()
	for _, n := range c.listNodesOfRegion(east) {
		blockCount += c.countBackfilledBlocks(n)
	}
	return blockCount
}

// maxReturnBlockCount is the changes, and the two blocks of the scenario's first volume.
const maxReturnBlockCount = changedBlockCount + 2

func TestReturnedRegionReceivesOnlyTheChangesOfItsFormerMirror(t *testing.T) {
	runReuseScenario(t, 3, func(c *reuseScenario) {
		if blockCount := c.countBlocksAfterReturn(time.Minute); blockCount > maxReturnBlockCount {
			c.reportFailure("east backfilled %d blocks, expected at most %d", blockCount, maxReturnBlockCount)
		}
	})
}

func TestReturnedRegionReceivesOnlyTheChangesOfALateFormerMirror(t *testing.T) {
	runReuseScenario(t, 3, func(c *reuseScenario) {
		var err error
		if blockCount := c.countBlocksAfterReturn(time.Minute + 12*time.Second); blockCount > maxReturnBlockCount {
			err = fmt.Errorf("east backfilled %d blocks, expected at most %d", blockCount, maxReturnBlockCount)
		}
		knownissue.ExpectFailure(t, "A returned region can receive a volume twice", err, `east backfilled \d+ blocks`)
	})
}

func TestFailbackReusesFormerMirror(t *testing.T) {
	runReuseScenario(t, 3, func(c *reuseScenario) {
		c.cutRegionPower(east, time.Minute)
		c.changeBlocks()
		c.task.SleepFor(time.Minute)
		c.waitUntilRepaired()
		c.acceptMirrorCopies(north)
		request := &epochvolv1.MoveVolumesRequest{Names: []string{"second"}, TargetRegion: regionNames[east]}
		c.requireSuccess(c.moveVolumes(c.task, request))
		c.waitUntilCounted(c.mirror, wire.Role_ROLE_MIRROR)
		c.requireCatchUpOnly(c.owner, c.mirror)
	})
}
