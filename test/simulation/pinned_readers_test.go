package simulation

import (
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/replication"
	"github.com/epochvol/epochvol/internal/wire"
)

// A former owner keeps a snapshot's reader, becomes the witness, and discards the prefix that it has relayed.
func TestSnapshotReaderIsDisconnectedWhenTheRelayDropsItsData(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		reader := c.connectToNewSnapshot()
		former, destination := c.owner, c.witness
		c.requireSuccess(c.moveVolumes(c.task, &epochvolv1.MoveVolumesRequest{Names: []string{"first"}, TargetRegion: regionNames[north]}))
		c.waitUntilRepaired()
		c.connectToOwner()
		c.requireAnswer(reader)
		c.blockBackfills()
		c.moveToWitness()
		c.waitUntilTrue("the former owner is the witness", func() bool { return c.findFollower(wire.Role_ROLE_WITNESS) == former })
		c.owner, c.standby, c.witness = c.standby, destination, former

		// Only a witness with a hole relays.
		c.blockSessions(func(from *endpoint) bool {
			return from.lane == replication.LaneBulk || from.lane == replication.LaneLog && from.remote.node == former
		})
		c.writeBlocks(2, 3)
		c.task.SleepFor(2 * time.Second)
		epoch := c.group.record.Epoch
		c.restartNode(c.owner)
		c.waitUntilEpoch(epoch + 1)
		c.task.SleepFor(2 * time.Second)
		c.blockSessions(c.isStandbyOwnerSession)
		c.waitUntilTrue("the witness has dropped its prefix", func() bool { return c.getRanges(former)[0].End == 0 })
		c.task.SleepFor(time.Second)
		if reader.isUsable() {
			c.reportFailure("the snapshot's connection is open, and node %s holds only %v", former.name, c.getRanges(former))
		}
	})
}
