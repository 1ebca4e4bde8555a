package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/vfs"
	"github.com/epochvol/epochvol/internal/wire"
)

// Scenarios in which the node with a synchronous volume's second remote copy fills up.

// The standby's node then goes down without its disk, which no other process can know.
func TestFlushOnFullWitnessNodeDoesNotRelyOnTheStandby(t *testing.T) {
	t.Parallel()
	for _, fill := range []capacity.Percent{capacity.CopyLimit + 1, capacity.OwnerLimit} {
		t.Run(fmt.Sprint(fill), func(t *testing.T) {
			runTwoCopyScenario(t, 1, untilEnd, func(c *scenario) {
				c.faults.allowsFullDisk = true
				c.faults.maxDiskLossCount++
				c.fillNodeExactly(c.witness, fill)
				c.task.SleepFor(20 * time.Second)
				c.writeBlocks(0, 1)
				c.task.SleepFor(2 * lossWindow)
				c.loseDisk(c.standby, vfs.NewMemory(), untilEnd)
				c.task.SleepFor(10 * time.Second)
				c.writeBlocks(0)
				c.requireSuccess(c.flushAtOwner())
				c.requireWholeRemoteChain()
				c.witness.instance.store.DeleteReplica(fillerGroup)
			})
		})
	}
}

func TestSynchronousVolumeDoesNotGrowBeyondItsWitnessNodesLimit(t *testing.T) {
	runTwoCopyScenario(t, 1, untilEnd, func(c *scenario) {
		c.faults.allowsFullDisk = true
		c.fillNodeExactly(c.witness, capacity.OwnerLimit)
		c.task.SleepFor(20 * time.Second)
		growth := nbd.Request{Command: nbd.CommandWrite, Offset: 4 * store.BlockSizeBytes, Length: store.BlockSizeBytes}
		if c.awaitOperation(c.task, c.submitRequest(c.connection, growth)) == nil {
			c.reportFailure("a new block was accepted, although node %s is full", c.witness.name)
		}
		c.witness.instance.store.DeleteReplica(fillerGroup)
	})
}

func TestRebootedWitnessOnFullNodeKeepsCopyOfSynchronousVolume(t *testing.T) {
	runTwoCopyScenario(t, 2, untilEnd, func(c *scenario) {
		witness := c.findFollower(wire.Role_ROLE_WITNESS)
		other := c.findOtherNodeInRegion(witness)
		c.fillNodeExactly(other, capacity.CopyLimit)
		c.fillNodeExactly(witness, capacity.CopyLimit+1)
		c.task.SleepFor(20 * time.Second)
		c.requireWitnessCopy()
		witness.killProcess()
		c.beginOutage(witness, 10*time.Second)
		c.task.SleepFor(40 * time.Second)
		c.requireWitnessCopy()
		witness.instance.store.DeleteReplica(fillerGroup)
		other.instance.store.DeleteReplica(fillerGroup)
	})
}

// The other node has room for a witness's log, and not for a copy.
func TestRebalancingKeepsWitnessCopyOfSynchronousVolume(t *testing.T) {
	runTwoCopyScenario(t, 2, untilEnd, func(c *scenario) {
		witness := c.findFollower(wire.Role_ROLE_WITNESS)
		other := c.findOtherNodeInRegion(witness)
		c.fillNodeExactly(other, capacity.FurtherCopyLimit+1)
		c.fillNodeExactly(witness, capacity.OwnerLimit)
		c.task.SleepFor(30 * time.Second)
		c.requireWitnessCopy()
		witness.instance.store.DeleteReplica(fillerGroup)
		other.instance.store.DeleteReplica(fillerGroup)
	})
}
