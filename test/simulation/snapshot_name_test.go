package simulation

import (
	"fmt"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
)

// checkReconnectionByName reuses a snapshot's name after otherNameCount other names. The reader uses
// the shortest export name that selects the first snapshot.
func checkReconnectionByName(t *testing.T, otherNameCount int) (checkError error) {
	runScenario(t, 1, 10*time.Minute, func(c *scenario) {
		requestID := uint64(1000)
		createSnapshot := func(name string) {
			requestID++
			requireCommand(c, (*coordinator.Coordinator).CreateSnapshot,
				&epochvolv1.CreateSnapshotRequest{RequestId: requestID, Target: "first", Name: name})
		}
		openNewSnapshot := func() *connection {
			createSnapshot("hourly")
			c.waitUntilRepaired()
			record := c.group.record
			return c.openSnapshot(c.owner, c.group, record.Volumes[0], record.FindSnapshot("hourly"))
		}
		original := c.requireAnswer(openNewSnapshot())
		c.deleteSnapshot("hourly")
		c.waitUntilTrue("the reader is disconnected", original.isEnded)
		for i := range otherNameCount {
			name := fmt.Sprint("other-", i)
			createSnapshot(name)
			c.deleteSnapshot(name)
		}
		c.connectToOwner()
		c.writeBlocks(0)
		c.requireAnswer(openNewSnapshot())
		reopened := c.openExport(c.owner, c.group, c.group.record.Volumes[0], original.name, func(*connection) {})
		if c.awaitConnection(c.task, reopened) == nil {
			checkError = fmt.Errorf("the reconnection to %s was accepted, expected a refusal", original.name)
		}
	})
	return checkError
}

func TestReconnectionByNameDoesNotReachALaterSnapshot(t *testing.T) {
	if err := checkReconnectionByName(t, 0); err != nil {
		t.Error(err)
	}
}

func TestReconnectionDoesNotReachALaterSnapshotAfter128OtherNames(t *testing.T) {
	if err := checkReconnectionByName(t, 128); err != nil {
		t.Error(err)
	}
}
