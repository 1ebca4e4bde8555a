package simulation

import (
	"fmt"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/replication"
	"github.com/epochvol/epochvol/internal/vfs"
	"github.com/epochvol/epochvol/internal/wire"
)

// The witness has lost a write that the absent standby lacks, so flushes wait for its backfill.
// Both nodes of its region have room for that only in the space of second copies.
func TestWitnessClosesAHoleOnANodeThatIsFullOfSecondCopies(t *testing.T) {
	runScenarioInMode(t, "sync", 2, untilEnd, func(c *scenario) {
		c.callFaultPercent = 0
		c.restartWithCapacity(24 << 20) // The margin of a backfill is a large part of a smaller store.
		c.waitUntilRepaired()
		c.owner = c.findNode(c.group.record.Owner.Node)
		c.standby, c.witness = c.findFollower(wire.Role_ROLE_STANDBY), c.findFollower(wire.Role_ROLE_WITNESS)
		c.connectToOwner()
		for index := range 2 {
			name := fmt.Sprint("other-", index)
			c.createGroup(&epochvolv1.CreateVolumesRequest{
				Group: name, Names: c.listVolumeNames(name, 10), Mode: "async",
				Region: regionNames[west], StandbyRegion: regionNames[north],
			})
		}
		c.blockSessions(c.isStandbyDataSession)
		c.writeBlocks(2)
		c.task.SleepFor(2 * lossWindow)
		c.blockSessions(func(from *endpoint) bool {
			hasOwner := from.node == c.owner || from.remote.node == c.owner
			return hasOwner && (from.lane == replication.LaneBulk || c.isStandbyDataSession(from))
		})
		c.restoreBackup(c.witness, vfs.NewMemory())
		c.task.SleepFor(10 * time.Second)

		for _, other := range c.groups[1:] {
			c.applyToVolumes(other, nbd.CommandWrite, other.record.Volumes)
		}
		for _, n := range c.listNodesOfRegion(north) {
			c.stopNode(n)
		}
		c.task.SleepFor(2 * maxProofAge)
		for _, n := range c.listNodesOfRegion(west) {
			c.fillNodeExactly(n, capacity.CopyLimit)
		}
		c.requireWaitingFlush()

		c.blockSessions(nil)
		c.task.SleepFor(30 * time.Second)
		c.requireSuccess(c.flushAtOwner())
		for _, n := range c.listNodesOfRegion(west) {
			n.instance.store.DeleteReplica(fillerGroup)
		}
	})
}
