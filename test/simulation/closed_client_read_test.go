package simulation

import (
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/store"
)

func TestOnlyOverlappingReadWaitsForClosedClientsWrite(t *testing.T) {
	t.Parallel()
	const offset, lengthBytes = 3 * store.BlockSizeBytes, store.BlockSizeBytes
	for name, command := range map[string]nbd.Command{"write": nbd.CommandWrite, "trim": nbd.CommandTrim} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 1, time.Minute, func(c *scenario) {
				c.blockSessions(isLogSession)
				c.writeBlocks(3)
				c.task.SleepFor(2 * time.Second) // At this lag the owner acknowledges nothing.
				write := c.submitRequest(c.connection, nbd.Request{Command: command, Offset: offset, Length: lengthBytes})
				c.waitUntilTrue("the write has a sequence", func() bool { return write.sequence != 0 })
				c.connection.closeConnection()
				c.connectToOwner()
				read := c.submitRequest(c.connection, nbd.Request{Command: nbd.CommandRead, Offset: offset, Length: lengthBytes})
				read.minSequence = write.sequence // The model then refuses data that lacks the write.
				c.requireSuccess(c.readBlock(2))
				c.requireSuccess(c.readBlock(4))
				if read.isCompleted {
					c.reportFailure("%s was answered before %s was readable", read, write)
				}
				c.blockSessions(nil)
				c.requireSuccess(c.awaitOperation(c.task, read))
			})
		})
	}
}
