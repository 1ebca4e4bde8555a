package simulation

import (
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
)

// The reader uses the export name first+hourly, which has no snapshot ID.
func TestReconnectionByNameDoesNotReachALaterSnapshot(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		openNewSnapshot := func(requestID uint64) *connection {
			requireCommand(c, (*coordinator.Coordinator).CreateSnapshot,
				&epochvolv1.CreateSnapshotRequest{RequestId: requestID, Target: "first", Name: "hourly"})
			c.waitUntilRepaired()
			record := c.group.record
			return c.openSnapshot(c.owner, c.group, record.Volumes[0], record.FindSnapshot("hourly"))
		}
		original := c.requireAnswer(openNewSnapshot(100))
		c.deleteSnapshot("hourly")
		c.waitUntilTrue("the reader is disconnected", original.isEnded)
		c.connectToOwner()
		c.writeBlocks(0)
		c.requireAnswer(openNewSnapshot(101))
		reopened := c.openExport(c.owner, c.group, c.group.record.Volumes[0], original.name, func(*connection) {})
		if c.awaitConnection(c.task, reopened) == nil {
			c.reportFailure("the reconnection to %s was accepted, expected a refusal", original.name)
		}
	})
}
