package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/replication"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/vfs"
	"github.com/epochvol/epochvol/internal/wire"
)

// Scenarios in which a group gets a new standby: a failover during the copy, and a copy that does not fit.

func (c *scenario) findOtherNodeInRegion(n *node) *node {
	return c.nodes[slices.IndexFunc(c.nodes, func(other *node) bool { return other != n && other.region == n.region })]
}

// growGroup overwrites the volume and takes a snapshot, until the group fills percent of a node's usable bytes.
func (c *scenario) growGroup(percent uint64) { c.requireSuccess(c.tryGrowGroup(percent, 0)) }

// tryGrowGroup is growGroup, but waits interval after each snapshot, and returns the error of a refused write.
func (c *scenario) tryGrowGroup(percent uint64, interval time.Duration) error {
	const sizeBytes = maxVolumeBlocks * store.BlockSizeBytes
	_, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).ResizeVolume, &epochvolv1.ResizeVolumeRequest{Name: "first", SizeBytes: sizeBytes})
	c.requireSuccess(err)
	c.task.SleepFor(time.Second)
	c.connection.closeConnection()
	c.connectToOwner()
	snapshotCount := uint64(len(c.group.record.Snapshots))
	for range c.owner.instance.store.GetUsage().UsableBytes / 100 * percent / sizeBytes {
		if err := c.awaitOperation(c.task, c.submitRequest(c.connection, nbd.Request{Command: nbd.CommandWrite, Length: sizeBytes})); err != nil {
			return err
		}
		snapshotCount++
		_, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).CreateSnapshot, &epochvolv1.CreateSnapshotRequest{
			RequestId: snapshotCount, Target: "first", Name: fmt.Sprint("snapshot-", snapshotCount),
		})
		c.requireSuccess(err)
		c.task.SleepFor(interval)
	}
	c.task.SleepFor(3 * time.Second)
	return nil
}

func (c *scenario) fillNodeUntil(n *node, percent uint64) {
	c.fillNode(n, percent)
	c.waitUntilTrue("node "+n.name+" is filled", func() bool {
		usage := n.instance.store.GetUsage()
		return usage.LiveBytes >= usage.UsableBytes/100*percent
	})
}

func (c *scenario) requireWritableNode(n *node) {
	if usage := n.instance.store.GetUsage(); usage.LiveBytes > usage.UsableBytes/100*94 {
		c.reportFailure("node %s has %d of %d bytes, expected at most the 94%% at which it refuses writes", n.name, usage.LiveBytes, usage.UsableBytes)
	}
}

// No backfill and no fetch can transfer anything, so the failover ends only if it needs nothing that was written during the copy.
func TestFailoverDuringCopyFetchesNothing(t *testing.T) {
	t.Parallel()
	for name, startCopy := range map[string]func(*scenario){
		"rebalancing": func(c *scenario) { c.fillNode(c.standby, 77) },
		"drain":       func(c *scenario) { c.drainNode(c.standby) },
		"move":        (*scenario).moveToWitness,
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 2, 3*time.Second, func(c *scenario) {
				c.blockBackfills()
				startCopy(c)
				c.waitUntilTrue("another node is to be the standby", func() bool {
					return slices.ContainsFunc(c.group.record.Followers, func(follower *wire.Follower) bool {
						return follower.Role == wire.Role_ROLE_STANDBY && follower.Member.Node != c.standby.name
					})
				})
				c.startWriter(c.connection, 200*time.Millisecond, 10*time.Second)
				c.task.SleepFor(12 * time.Second)
				c.requireProtection("protected")
				c.cutRegionPower(east, untilEnd)
				c.waitUntilEpoch(2)
				c.requireLostWriteCount(1, 0)
			})
		})
	}
}

// The writer could saturate the standby's link, which is faster. Each hole would be longer than the previous one's backfill.
func TestSecondCopyOnSlowLinkKeepsUpWithTheLog(t *testing.T) {
	t.Parallel()
	for name, startCopy := range map[string]func(*scenario) (secondCopy *node, expectedRangeCount int){
		"learner": func(c *scenario) (*node, int) {
			c.drainNode(c.standby)
			return c.findOtherNodeInRegion(c.standby), 2
		},
		"former standby": func(c *scenario) (*node, int) {
			c.moveToWitness()
			return c.standby, 1
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 2, time.Minute, func(c *scenario) {
				c.blockBackfills()
				n, expectedRangeCount := startCopy(c)
				c.task.SleepFor(3 * time.Second)
				c.network.wanBytesPerSecond, c.network.slowHost, c.maxDiskLatency = 2*slowBytesPerSecond, &n.host, time.Millisecond
				c.startWriter(c.connection, time.Millisecond, 20*time.Second)
				c.task.SleepFor(20 * time.Second)
				replica, acknowledged := n.instance.getReplica(c.group), c.group.getCurrentEpoch().acknowledged
				if len(replica.Ranges) != expectedRangeCount || getReplicaEnd(replica.ReplicaState) < acknowledged/2 {
					c.reportFailure("node %s holds %v, expected %d ranges that approach sequence %d", n.name, replica.Ranges, expectedRangeCount, acknowledged)
				}
			})
		})
	}
}

// The old standby returns after its replacement has begun, and has the only remote copy of the earlier writes.
func TestRetiredStandbyCompletesFailover(t *testing.T) {
	runScenario(t, 2, 3*time.Second, func(c *scenario) {
		c.cluster.Timeouts.RebuildDelay = c.timeouts.NodeTimeout
		c.blockBackfills()
		c.standby.cutPower()
		c.beginOutage(c.standby, c.timeouts.NodeTimeout+10*time.Second)
		c.waitUntilTrue("the old standby is retired", func() bool {
			return c.group.record.FindFollower(c.standby.name).GetState() == wire.FollowerState_FOLLOWER_STATE_RETIRED
		})
		c.writeBlocks(1, 2)
		c.task.SleepFor(20 * time.Second)
		c.requireProtection("degraded")
		c.cutRegionPower(east, untilEnd)
		c.blockSessions(nil)
		c.waitUntilEpoch(2)
		c.requireLostWriteCount(1, 0)
	})
}

// Otherwise recovery would have to seal the learner, and its node's failure would block a failover.
func TestLearnerConfirmsNothing(t *testing.T) {
	runScenarioInMode(t, "sync", 2, time.Minute, func(c *scenario) {
		c.blockBackfills()
		c.drainNode(c.standby)
		c.waitUntilTrue("the group has a learner", func() bool { return c.group.record.FindLearner(wire.Role_ROLE_STANDBY) != nil })
		c.task.SleepFor(time.Second)
		c.markRegionImpaired(east, untilEnd)
		c.blockSessions(func(from *endpoint) bool {
			return from.lane == replication.LaneBulk || from.lane == replication.LaneLog && (from.remote.node == c.standby || from.remote.node == c.witness)
		})
		write := c.submitRequest(c.connection, nbd.Request{Command: nbd.CommandWrite, Length: store.BlockSizeBytes, IsFUA: true})
		if c.task.SleepFor(2 * time.Second); write.isCompleted {
			c.reportFailure("%s was answered although only the learner holds it", write)
		}
	})
}

func TestStandbyIsNotRebuiltWhereItDoesNotFit(t *testing.T) {
	t.Parallel()
	for name, removeStandby := range map[string]func(*scenario){
		"drain": func(c *scenario) { c.drainNode(c.standby) },
		"node loss": func(c *scenario) {
			c.standby.cutPower()
			c.beginOutage(c.standby, untilEnd)
		},
		"move": (*scenario).moveToWitness,
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 2, 10*time.Minute, func(c *scenario) {
				c.growGroup(30)
				others := []*node{c.findOtherNodeInRegion(c.standby), c.witness, c.findOtherNodeInRegion(c.witness)}
				for _, n := range others {
					c.fillNodeUntil(n, 74)
				}
				c.task.SleepFor(2 * time.Second) // The filler adds a fifth of a node between two statuses.
				c.cluster.Timeouts.RebuildDelay = c.timeouts.NodeTimeout + 10*time.Second
				removeStandby(c)
				c.task.SleepFor(c.timeouts.NodeTimeout + 30*time.Second)
				for _, n := range others {
					c.requireWritableNode(n)
				}
				c.waitUntilWarning("has room for its")
				c.writeBlocks(2)
				if c.task.SleepFor(lossWindow); c.group.getCurrentEpoch().confirmed != c.group.getCurrentEpoch().acknowledged {
					c.reportFailure("the last write is in no other region")
				}
			})
		})
	}
}

// Only a new standby can grant the owner a lease, so it is named although its copy does not fit.
func TestStandbyWithoutRoomIsNamedIfNoWitnessRemains(t *testing.T) {
	runScenario(t, 2, 3*time.Second, func(c *scenario) {
		c.growGroup(25)
		neighbor := c.findOtherNodeInRegion(c.standby)
		c.fillNodeUntil(neighbor, 74)
		c.cutRegionPower(west, untilEnd)
		c.waitUntilRegionState(west, wire.RegionState_REGION_STATE_FAILED)
		c.standby.cutPower()
		c.beginOutage(c.standby, untilEnd)
		c.task.SleepFor(c.timeouts.NodeTimeout + 30*time.Second)
		c.writeBlocks(2)
		c.requireWritableNode(neighbor)
	})
}

func TestMoveReplacesWitnessThatCannotStoreTheCopy(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		c.growGroup(30)
		c.fillNodeUntil(c.witness, 74)
		c.moveToWitness()
		if c.waitUntilEpoch(2); c.group.record.Owner.Node != c.findOtherNodeInRegion(c.witness).name {
			c.reportFailure("the record is %s, expected the other node of the witness's region as the owner", describeRecord(c.group.record))
		}
	})
}

// pauseFirstCopy fills the standby's node after the coordinator has assigned it a copy that fitted.
func (c *scenario) pauseFirstCopy() {
	c.growGroup(30)
	c.blockBackfills()
	c.faults.maxDiskLossCount = 1
	c.loseDisk(c.standby, vfs.NewMemory(), 0)
	c.task.SleepFor(10 * time.Second)
	c.fillNodeUntil(c.standby, 75)
	c.blockSessions(nil)
	c.task.SleepFor(time.Minute)
}

func TestFirstCopyLeavesSpaceForWrites(t *testing.T) {
	runScenario(t, 1, 10*time.Minute, func(c *scenario) {
		c.pauseFirstCopy()
		c.requireWritableNode(c.standby)
		c.waitUntilWarning("needs its remaining space for writes")
		c.writeBlocks(2)
	})
}

// The freed space is less than one reply of a scan, so the copy would request and insert the same blocks again and again.
func TestPausedFirstCopyStaysPausedWhileNoReplyFits(t *testing.T) {
	runScenario(t, 1, 10*time.Minute, func(c *scenario) {
		c.pauseFirstCopy()
		i := c.standby.instance
		end := getReplicaEnd(i.store.GetReplica(fillerGroup))
		i.store.AppendRecord(fillerGroup, &store.Record{Sequence: store.Sequence(end + 1), Kind: store.KindZero, Volume: 1, Length: 8 * store.BlockSizeBytes})
		i.store.SetHorizon(fillerGroup, store.Sequence(end+1))
		i.RunBlocking(func() { _, _ = i.store.CommitMutations() }, func() {})
		c.task.SleepFor(10 * time.Second)
		expectedBytes := i.engine.GetMetrics().BackfilledBytes
		if c.task.SleepFor(10 * time.Second); i.engine.GetMetrics().BackfilledBytes != expectedBytes {
			c.reportFailure("the backfilled bytes grew from %d to %d, expected a paused copy", expectedBytes, i.engine.GetMetrics().BackfilledBytes)
		}
		c.waitUntilWarning("needs its remaining space for writes")
	})
}
