package simulation

import (
	"bytes"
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

const corruptBlock = 2

// writeVictim writes corruptBlock and then another block, and returns the data of the first.
func (c *scenario) writeVictim() []byte {
	o := c.submitWrite(c.connection, corruptBlock)
	c.requireSuccess(c.awaitOperation(c.task, o))
	c.writeBlocks(corruptBlock + 1)
	return o.request.Data
}

// restartWithCorruptData flips a bit in every copy of data on the node's disk. The restart empties its caches.
func (c *scenario) restartWithCorruptData(n *node, data []byte) {
	n.killProcess()
	for _, write := range n.diskWrites {
		file, err := n.disk.OpenFile(write.Path)
		c.requireSuccess(err)
		content := vfs.AllocateBuffer(write.Length)
		c.requireSuccess(file.ReadRange(content, write.Offset))
		if index := bytes.Index(content, data); index >= 0 {
			c.requireSuccess(n.disk.FlipBit(write.Path, write.Offset+int64(index), 0))
			n.hasFlippedBit = true
		}
	}
	c.beginOutage(n, 0)
}

func (c *scenario) readBlock(block uint64) error {
	return c.awaitOperation(c.task, c.submitRequest(c.connection, nbd.Request{Command: nbd.CommandRead, Offset: block * store.BlockSizeBytes, Length: store.BlockSizeBytes}))
}

// requireOnlyVictimFails connects to the owner, and requires an error from every use of corruptBlock and from no other block.
func (c *scenario) requireOnlyVictimFails() {
	c.waitUntil(c.task, recoveryTimeout, func() error { return c.checkWritable(c.task, c.group) })
	c.connectToOwner()
	c.requireSuccess(c.readBlock(corruptBlock + 1))
	partialWrite := c.submitRequest(c.connection, nbd.Request{Command: nbd.CommandWrite, Offset: corruptBlock * store.BlockSizeBytes, Length: sectorBytes})
	for _, err := range []error{c.awaitOperation(c.task, partialWrite), c.readBlock(corruptBlock)} {
		if store.ListCorruptions(err) == nil {
			c.reportFailure("a request for the corrupt block returned %v, expected a corruption error", err)
		}
	}
}

func TestCorruptUnshippedWriteFailsOnlyItsBlock(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.blockRemoteLog()
		c.restartWithCorruptData(c.owner, c.writeVictim())
		c.waitUntilEpoch(2)
		c.blockSessions(nil)
		c.waitUntil(c.task, lossWindow, func() error { return c.checkRepaired(c.task) })
		c.requireOnlyVictimFails()
		c.cutRegionPower(east, untilEnd)
		c.waitUntilEpoch(3)
		c.requireOnlyVictimFails()
		c.writeBlocks(corruptBlock)
		c.requireSuccess(c.readBlock(corruptBlock))
	})
}

func TestReadRepairsTheBlocksAfterAnUnrepairableOne(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		data := c.writeVictim()
		repairable := c.submitWrite(c.connection, corruptBlock+2)
		c.task.SleepFor(time.Second)
		c.writeBlocks(0)
		c.task.SleepFor(time.Second)
		c.restartWithCorruptData(c.standby, data)
		c.restartWithCorruptData(c.owner, data)
		c.restartWithCorruptData(c.owner, repairable.request.Data)
		c.waitUntilEpoch(2)
		c.waitUntilRepaired()
		c.connectToOwner()
		err := c.awaitOperation(c.task, c.submitFullRead(c.connection))
		if corruptions := store.ListCorruptions(err); len(corruptions) != 1 || corruptions[0].Block != corruptBlock {
			c.reportFailure("the read of the volume returned %v, expected only block %d to be corrupt", err, corruptBlock)
		}
		c.requirePath("log: repaired a corrupt block")
	})
}

// The owner keeps the record in memory for its absent standby, where a partial write looks for the block first.
func TestPartialWriteDoesNotCompletePlaceholder(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.blockRemoteLog()
		c.restartWithCorruptData(c.owner, c.writeVictim())
		c.waitUntilEpoch(2)
		c.blockSessions(func(from *endpoint) bool { return from.lane == replication.LaneLog && from.remote.node == c.standby })
		c.requireOnlyVictimFails()
	})
}

func TestCorruptBlockDoesNotStopBackfill(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		data := c.writeVictim()
		c.task.SleepFor(time.Second)
		c.restoreBackup(c.standby, vfs.NewMemory())
		c.restartWithCorruptData(c.owner, data)
		c.waitUntilEpoch(2)
		c.waitUntilRepaired()
		c.cutRegionPower(east, untilEnd)
		c.waitUntilEpoch(3)
		c.requireOnlyVictimFails()
	})
}

// The witness has the only surviving copy, until the old owner returns.
func TestCorruptBlockDoesNotStopFailover(t *testing.T) {
	runScenario(t, 1, 10*time.Second, func(c *scenario) {
		c.standby.killProcess()
		data := c.writeVictim()
		c.task.SleepFor(2 * time.Second)
		c.restartWithCorruptData(c.witness, data)
		c.cutRegionPower(east, untilEnd)
		c.beginOutage(c.standby, 0)
		c.waitUntilEpoch(2)
		c.requireLostWriteCount(1, 0)
		c.requireOnlyVictimFails()
		c.endAllFaults()
		c.waitUntilRepaired()
		c.requireSuccess(c.readBlock(corruptBlock))
	})
}

// Once the new standby is complete, the previous one deletes the last good copy.
func TestBackfillWaitsForAbsentCopyOfCorruptBlock(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		data := c.writeVictim()
		c.task.SleepFor(time.Second)
		c.standby.killProcess()
		c.beginOutage(c.standby, 20*time.Second)
		c.restartWithCorruptData(c.owner, data)
		c.restartWithCorruptData(c.findFollower(wire.Role_ROLE_MIRROR), data)
		c.drainNode(c.standby)
		newStandby := c.findOtherNodeInRegion(c.standby)
		for endTime := c.now + 25*time.Second; c.now < endTime; c.task.SleepFor(time.Second) {
			if err := c.readStoredVictim(newStandby); store.ListCorruptions(err) != nil {
				c.reportFailure("node %s has a placeholder, expected a wait for the good copy: %v", newStandby.name, err)
			}
		}
		c.waitUntilRepaired()
		c.connectToOwner()
		c.requireSuccess(c.readBlock(corruptBlock))
	})
}

func TestCorruptLostWriteDoesNotHideTheOthers(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.blockRemoteLog()
		data := c.writeVictim()
		c.cutRegionPower(east, untilEnd)
		c.waitUntilEpoch(2)
		c.endAllFaults()
		c.waitUntilRepaired()
		// The write is readable until both of its copies are corrupt.
		holders := c.group.record.FindReport(2).ListArchiveHolders()
		for index, expected := range []string{"write", "corrupt"} {
			c.restartWithCorruptData(c.findNode(holders[index].Node), data)
			c.task.SleepFor(time.Second)
			c.waitUntilRepaired()
			response, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).ListLostWrites,
				&epochvolv1.ListLostWritesRequest{Name: "first", NewEpoch: 2, IncludeData: true})
			c.requireSuccess(err)
			if lost := response.LostWrites; len(lost) != 2 || lost[0].Kind != expected || lost[1].Kind != "write" {
				c.reportFailure("the lost writes are %v, expected the kinds %s and write", lost, expected)
			}
		}
	})
}

// The volume ends inside its last block, so no request covers that block whole.
func TestCorruptLastBlockCanBeOverwritten(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		offset := c.group.record.Volumes[0].SizeBytes
		resizeVolume := func(sizeBytes uint64) {
			_, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).ResizeVolume, &epochvolv1.ResizeVolumeRequest{Name: "first", SizeBytes: sizeBytes})
			c.requireSuccess(err)
			c.task.SleepFor(time.Second)
			c.connectToOwner()
		}
		submitWrite := func(length uint32) *operation {
			return c.submitRequest(c.connection, nbd.Request{Command: nbd.CommandWrite, Offset: offset, Length: length})
		}
		resizeVolume(offset + 2*sectorBytes)
		c.blockRemoteLog()
		victim := submitWrite(2 * sectorBytes)
		c.requireSuccess(c.awaitOperation(c.task, victim))
		c.writeBlocks(0)
		c.restartWithCorruptData(c.owner, victim.request.Data)
		c.waitUntilEpoch(2)
		c.blockSessions(nil)
		c.waitUntilRepaired()
		c.connectToOwner()
		if err := c.awaitOperation(c.task, submitWrite(sectorBytes)); store.ListCorruptions(err) == nil {
			c.reportFailure("a write to a part of the corrupt block returned %v, expected a corruption error", err)
		}
		c.requireSuccess(c.awaitOperation(c.task, submitWrite(2*sectorBytes)))
		// After a resize, the same request on the old connection must keep the rest of the block.
		previous := c.connection
		resizeVolume(offset + store.BlockSizeBytes)
		c.requireSuccess(c.awaitOperation(c.task, submitWrite(store.BlockSizeBytes)))
		c.requireSuccess(c.awaitOperation(c.task, c.submitRequest(previous, nbd.Request{Command: nbd.CommandWrite, Offset: offset, Length: 2 * sectorBytes})))
		c.requireSuccess(c.awaitOperation(c.task, c.submitFullRead(c.connection)))
	})
}
