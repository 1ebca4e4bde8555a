package simulation

import (
	"testing"
	"time"

	"connectrpc.com/connect"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
)

// Clones and snapshots of a group whose owner was promoted before its comparison.

func (c *scenario) fetchOnlySnapshot() *epochvolv1.Snapshot {
	response, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).ListSnapshots, &epochvolv1.ListSnapshotsRequest{})
	c.requireSuccess(err)
	return response.Snapshots[0]
}

func (c *scenario) createReadySnapshot() *epochvolv1.Snapshot {
	request := &epochvolv1.CreateSnapshotRequest{RequestId: c.random.Uint64(), Target: "first", Name: "nightly"}
	requireCommand(c, (*coordinator.Coordinator).CreateSnapshot, request)
	c.waitUntilTrue("the snapshot has its marker", func() bool { return c.group.record.Snapshots[0].Sequence != 0 })
	return c.fetchOnlySnapshot()
}

func TestUncomparedOwnerIsClonedOnlyAfterItHasMatched(t *testing.T) {
	runScenario(t, 2, 3*time.Second, func(c *scenario) {
		c.failOverWithoutComparison()
		before := c.createReadySnapshot()
		if !before.IsUncompared {
			c.reportFailure("the snapshot is {%v}, expected is_uncompared", before)
		}
		err := retryCommand(c, (*coordinator.Coordinator).CreateVolumes, c.newCloneRequest("copy"))
		c.requireCode(err, connect.CodeFailedPrecondition)

		c.endAllFaults()
		c.network.isCallLost = nil
		c.waitUntilTrue("the reference has matched", func() bool { return c.group.record.ReferenceCopy == nil })
		c.createClone(c.newCloneRequest("copy"))
		if after := c.fetchOnlySnapshot(); after.Id != before.Id || after.OriginalId != 0 || after.IsUncompared {
			c.reportFailure("the snapshot is {%v} after a match, expected id=%d", after, before.Id)
		}
	})
}

func TestEachChangeOfDivergentContentReplacesSnapshotIDs(t *testing.T) {
	runScenario(t, 2, 3*time.Second, func(c *scenario) {
		c.eraseData(c.standby)
		c.failOverWithoutComparison()
		original := c.createReadySnapshot()
		c.endAllFaults()
		c.network.isCallLost = nil
		isUsed := map[uint64]bool{original.Id: true}
		// Epoch 3 reports the mismatch, and epoch 4 returns to the former owner.
		for _, epoch := range []uint64{3, 4} {
			c.waitUntilEpoch(epoch)
			snapshot := c.group.record.Snapshots[0]
			if isUsed[snapshot.RequestId] || snapshot.OriginalId != original.Id {
				c.reportFailure("epoch %d has the snapshot {%v}, expected a new ID and original_id=%d", epoch, snapshot, original.Id)
			}
			isUsed[snapshot.RequestId] = true
		}
		c.requireCorrectCopies()
	})
}
