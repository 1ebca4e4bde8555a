package simulation

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/quorum"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

func (c *scenario) waitUntilMirrorCompleteIs(expected bool) {
	c.waitUntilTrue("is_mirror_complete has the expected value", func() bool {
		response, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).ListVolumes, &epochvolv1.ListVolumesRequest{})
		return err == nil && response.Volumes[0].IsMirrorComplete == expected
	})
}

func (c *scenario) waitForMirrorCopy() *node {
	c.waitUntilMirrorCompleteIs(true)
	return c.findFollower(wire.Role_ROLE_MIRROR)
}

// commitLocalCopies changes the group's record directly in the quorum.
func (c *scenario) commitLocalCopies(localCopies uint32) {
	next := proto.CloneOf(c.group.record)
	next.Version, next.Revision, next.LocalCopies = next.Version+1, 0, localCopies
	change := quorum.Change{Key: quorum.GetGroupKey(next.Id), Value: wire.MarshalMessage(next)}
	c.applyTransaction(c.quorum.leader, quorum.Transaction{Changes: []quorum.Change{change}})
}

// checkStreamStarts requires that each start in batch names the owner's last assigned sequence.
// An earlier session may have delivered that write to a mirror's previous process.
func (i *instance) checkStreamStarts(batch *wire.LogBatch) {
	for _, command := range batch.GetCommands() {
		end := getReplicaEnd(i.store.GetReplica(store.GroupID(command.GroupId)))
		if command.Start != nil && command.Start.OwnerEnd != end {
			i.simulation.reportFailure("node %s starts a stream with owner_end %d, expected %d", i.name, command.Start.OwnerEnd, end)
		}
	}
}

func TestMirrorCommitsWithoutDelayingWrites(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		mirror := c.waitForMirrorCopy()
		for range 5 {
			c.writeBlocks(2)
			c.task.SleepFor(50*time.Millisecond + c.maxDiskLatency)
			e := c.group.getCurrentEpoch()
			if replica, _ := mirror.instance.readDurableReplica(e); getReplicaEnd(replica.ReplicaState) != uint64(len(e.log)) {
				c.reportFailure("the mirror's durable ranges are %v, expected sequence %d", replica.Ranges, len(e.log))
			}
		}
		c.blockRemoteLog()
		c.incrementFor(&mirror.instance.diskStallCount, time.Second)
		startTime := c.now
		if c.writeBlocks(3, 4, 5); c.now-startTime > 200*time.Millisecond {
			c.reportFailure("three writes took %s while the mirror's disk was stalled", c.now-startTime)
		}
	})
}

func TestExistingVolumeGetsMirrorCopyWithSnapshotsAndReceipts(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		mirror := c.waitForMirrorCopy()
		c.commitLocalCopies(1)
		c.waitUntilTrue("the mirror's store is empty", func() bool {
			return getReplicaEnd(mirror.instance.store.GetReplica(c.group.id)) == 0
		})
		sessions := c.loseReplies()
		c.requireSuccess(c.createSnapshot(c.task, c.group, "first"))
		c.task.SleepFor(time.Second)
		c.writeBlocks(0, 1)
		c.task.SleepFor(time.Second)

		c.commitLocalCopies(0) // As in a record of the first release.
		c.waitForMirrorCopy()
		mirror.instance.checkReplica(c.group)
		encodeReceipts := func(n *node) []uint64 {
			return n.instance.store.CopyReceipts(c.group.id, store.Range{End: 100}).EncodeTable()
		}
		if actual, expected := encodeReceipts(mirror), encodeReceipts(c.owner); !slices.Equal(actual, expected) {
			c.reportFailure("the mirror's receipts are %v, expected %v", actual, expected)
		}
		c.resendWrites(sessions...)
	})
}

func TestOwnerRepairsBlockFromMirrorCopy(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		c.waitForMirrorCopy()
		data := c.writeVictim()
		c.task.SleepFor(time.Second)
		c.writeBlocks(0)
		c.task.SleepFor(time.Second)
		c.restartWithCorruptData(c.standby, data)
		c.restartWithCorruptData(c.owner, data)
		c.waitUntilEpoch(2)
		c.waitUntilRepaired()
		c.connectToOwner()
		c.requireSuccess(c.readBlock(corruptBlock))
		c.requirePath("log: repaired a corrupt block")
	})
}

func TestMirrorCopyGivesWayAndReturns(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		mirror := c.waitForMirrorCopy()
		c.fillNode(mirror, mirrorEvictionPercent)
		c.waitUntilTrue("the record has no mirror copy", func() bool { return !c.hasMirrorCopy() })
		c.waitUntilMirrorCompleteIs(false)
		c.writeBlocks(2, 3)
		c.task.SleepFor(3 * time.Second)
		status, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).GetStatus, &epochvolv1.GetStatusRequest{})
		c.requireSuccess(err)
		if end := getReplicaEnd(mirror.instance.store.GetReplica(c.group.id)); end != 0 || status.IncompleteMirrorCount != 1 {
			c.reportFailure("end=%d incomplete_mirror_count=%d, expected 0 and 1", end, status.IncompleteMirrorCount)
		}
		c.endAllFaults()
		c.waitForMirrorCopy()
	})
}
