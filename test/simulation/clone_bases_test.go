package simulation

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/epochvol/epochvol/internal/quorum"
	"github.com/epochvol/epochvol/internal/replication"
	"github.com/epochvol/epochvol/internal/wire"
)

// The standby has the snapshot's pin, and copies the range below it from an owner that has deleted the
// snapshot. It then gets the clone's record before the deletion.
func TestCopyMadeAfterSnapshotDeletionIsNoBase(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		isBulk := func(from *endpoint) bool { return from.lane == replication.LaneBulk }
		c.blockSessions(func(from *endpoint) bool { return from.node == c.standby || from.remote.node == c.standby })
		c.writeBlocks(3)
		c.requestSnapshot("first")
		c.waitUntilTrue("the snapshot is ready", func() bool { return c.group.record.Snapshots[0].Sequence != 0 })
		c.writeBlocks(3)
		c.task.SleepFor(5 * time.Second)
		c.blockSessions(isBulk)
		c.restartNode(c.standby)
		c.task.SleepFor(3 * time.Second)
		c.writeBlocks(4)
		c.task.SleepFor(time.Second)

		c.network.isCallLost = func(to *node, request *wire.NodeRequest) bool {
			if synchronize := request.GetSynchronize(); synchronize != nil && to == c.standby {
				synchronize.Assignment = nil
			}
			return false
		}
		isLog := func(from *endpoint) bool { return from.lane == replication.LaneLog && from.remote.node == c.standby }
		c.blockSessions(func(from *endpoint) bool { return isBulk(from) || isLog(from) })
		request := c.newCloneRequest("copy")
		request.Clone.Snapshot = "nightly"
		clone := c.startClone(request)
		c.commitSnapshotDeletion("nightly")
		c.task.SleepFor(3 * time.Second)
		c.blockSessions(func(from *endpoint) bool { // The witness still has the overwritten block.
			return isLog(from) || isBulk(from) && !c.isOwnerSession(from)
		})
		c.task.SleepFor(3 * time.Second)
		if replica := c.standby.instance.getReplica(c.group).ReplicaState; len(replica.Ranges) != 1 || len(replica.Pins) != 1 {
			c.reportFailure("the standby has ranges=%v pins=%v, expected one of each", replica.Ranges, replica.Pins)
		}
		c.blockSessions(func(from *endpoint) bool { return isBulk(from) || isLog(from) })
		c.network.isCallLost = nil
		c.task.SleepFor(3 * time.Second)
		if replica := c.standby.instance.getReplica(clone); replica.Record == nil || replica.Ranges[0].End != 0 {
			c.reportFailure("the standby's clone has ranges=%v, expected its record and no base", replica.Ranges)
		}
		c.blockSessions(nil)
		c.waitUntilTrue("the clone is complete", func() bool { return clone.record.PendingClone == nil })
		c.requireSuccess(c.verifyVolume(c.task, "copy"))
	})
}

// The standby has the snapshot's pin, and misses the record of the source's next epoch. It cannot tell
// whether that epoch has kept the marker.
func TestPinOfEarlierEpochIsNoBase(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.requestSnapshot("first")
		c.waitUntilTrue("the snapshot is ready", func() bool { return c.group.record.Snapshots[0].Sequence != 0 })
		c.waitUntilRepaired()
		c.blockSessions(func(from *endpoint) bool {
			return from.lane != replication.LaneLease && (from.node == c.standby || from.remote.node == c.standby)
		})
		c.network.isCallLost = func(to *node, request *wire.NodeRequest) bool {
			if assignment := request.GetSynchronize().GetAssignment(); assignment != nil && to == c.standby {
				isSource := func(record *wire.GroupRecord) bool { return record.Id == uint64(c.group.id) }
				assignment.Groups = slices.DeleteFunc(assignment.Groups, isSource)
			}
			return false
		}
		c.restartNode(c.owner)
		c.waitUntilEpoch(2)
		request := c.newCloneRequest("copy")
		request.Clone.Snapshot = "nightly"
		clone := c.startClone(request)
		c.task.SleepFor(2 * time.Second)
		source, replica := c.standby.instance.getReplica(c.group), c.standby.instance.getReplica(clone)
		if source.Record.Epoch != 1 || replica.Record == nil || replica.Ranges[0].End != 0 {
			c.reportFailure("the standby has epoch %d of the source and ranges=%v of the clone, expected 1 and no base",
				source.Record.Epoch, replica.Ranges)
		}
		c.network.isCallLost = nil
		c.blockSessions(nil)
		c.restartNode(c.standby) // It then gets every record again.
	})
}

// commitSnapshotDeletion deletes a snapshot as a controller does that has not seen a clone's record yet.
func (c *scenario) commitSnapshotDeletion(name string) {
	next := proto.CloneOf(c.group.record)
	next.Version, next.Revision, next.FindSnapshot(name).IsDeleting = next.Version+1, 0, true
	change := quorum.Change{Key: quorum.GetGroupKey(next.Id), Value: wire.MarshalMessage(next)}
	c.applyTransaction(c.quorum.leader, quorum.Transaction{Changes: []quorum.Change{change}})
	c.waitUntilTrue("the snapshot is removed", func() bool { return c.group.record.FindSnapshot(name) == nil })
}
