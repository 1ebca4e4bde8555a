package simulation

import (
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// overwriteFiller rewrites percent of the store of n. The older versions stay until release is called.
func (c *scenario) overwriteFiller(n *node, percent capacity.Percent) (release func()) {
	s, data := n.instance.store, fillerData[:store.BlockSizeBytes]
	commit := func() { n.instance.RunBlocking(func() { _, _ = s.CommitMutations() }, func() {}) }
	end := store.Sequence(getReplicaEnd(s.GetReplica(fillerGroup)))
	for offset := uint64(0); offset < percent.GetBytes(s.GetUsableBytes()); offset += store.BlockSizeBytes {
		end++
		s.AppendRecord(fillerGroup, &store.Record{
			Sequence: end, Kind: store.KindWrite, Volume: exactFillerVolume, Offset: offset,
			Length: store.BlockSizeBytes, Data: data, Checksums: store.ComputeBlockChecksums(data),
		})
		commit()
		c.waitUntilTrue("the overwrite is applied", func() bool { return s.GetUsage().UnappliedBytes == 0 })
	}
	return func() {
		s.SetHorizon(fillerGroup, end)
		commit()
	}
}

// The overwritten blocks stay longer than any timeout of a write, as on a very slow disk.
func TestWriteWaitsForOverwrittenBlocksOnItsWitness(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.cutRegionPower(north, untilEnd)
		c.waitUntilRegionState(north, wire.RegionState_REGION_STATE_FAILED)
		c.fillNodeExactly(c.witness, 84)
		release := c.overwriteFiller(c.witness, 14)
		c.task.SleepFor(time.Second)
		write := c.submitWrite(c.connection, 0)
		if c.task.SleepFor(40 * time.Second); write.isCompleted {
			c.reportFailure("%s has ended with error %v, expected it to wait", write, write.request.Err)
		}
		release()
		c.requireSuccess(c.awaitOperation(c.task, write))
	})
}

// The mirror's node has room for the slow owner's group or for a witness's log, and not for both.
func TestSlowOwnerLeavesTheSpaceOfALog(t *testing.T) {
	runScenario(t, 2, 3*time.Second, func(c *scenario) {
		createWrittenGroup := func(name string, home int) *groupModel {
			g := c.createGroup(&epochvolv1.CreateVolumesRequest{
				Group: name, Names: c.listVolumeNames(name, 10),
				Region: regionNames[home], StandbyRegion: regionNames[north],
			})
			c.applyToVolumes(g, nbd.CommandWrite, g.record.Volumes)
			return g
		}
		remote := createWrittenGroup("remote", west)
		witness := c.findNode(remote.record.FindCountedFollower(wire.Role_ROLE_WITNESS).Member.Node)
		c.group = createWrittenGroup("local", east)
		if c.waitUntilMirrorComplete() != witness {
			c.requireSuccess(c.handOver(false))
			c.task.SleepFor(lossWindow)
		}
		c.failRegionAndSettle(north)
		owner := c.findNode(c.group.record.Owner.Node)
		if owner == witness || remote.record.FindCountedFollower(wire.Role_ROLE_WITNESS).Member.Node != witness.name {
			c.reportFailure("the scenario needs the witness on the mirror's node %s", witness.name)
		}
		c.fillNodeExactly(witness, 84)
		c.addDelayFor(&owner.instance.diskDelay, 250*time.Millisecond, untilEnd)
		c.waitUntilTrue("the owner is slow", func() bool { return c.quorum.nodes[owner.name].SlowCause != "" })
		if c.task.SleepFor(15 * time.Second); c.group.record.Owner.Node != owner.name {
			c.reportFailure("the group has moved to the node of the witness: %s", describeRecord(c.group.record))
		}
	})
}
