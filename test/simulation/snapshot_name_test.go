package simulation

import (
	"fmt"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/test/knownissue"
)

// Both connections use the export name first+hourly, which has no snapshot ID.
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
		reopened := openNewSnapshot(101)
		var err error
		if reopened.name == original.name && c.awaitConnection(c.task, reopened) == nil {
			c.requireAnswer(reopened)
			err = fmt.Errorf("export %s has sequence %d after the reconnection, expected %d or a refusal",
				reopened.name, reopened.pinnedSequence, original.pinnedSequence)
		}
		knownissue.ExpectFailure(t, "A snapshot URI without an ID reaches a later snapshot of that name", err)
	})
}
