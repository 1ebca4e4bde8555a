package simulation

import (
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/eventloop"
)

func TestLostWritesAreListedWhileTheirHolderIsReplaced(t *testing.T) {
	const listingCount, listingInterval = 1500, 2 * time.Millisecond
	runScenario(t, 2, 3*time.Second, func(c *scenario) {
		c.loseTwoWrites()
		c.repairCluster()
		c.waitUntilTrue("the report is complete", func() bool { return c.getFailover("first").State == "complete" })
		c.maxDiskLatency = 50 * time.Millisecond
		c.drainNode(c.owner)
		c.task.RunParallel(listingCount, listingCount, func(task *eventloop.Task, index int) {
			task.SleepFor(time.Duration(index) * listingInterval)
			request := &epochvolv1.ListLostWritesRequest{Name: "first", NewEpoch: 2}
			response, err := callAdmin(c.simulation, task, (*coordinator.Coordinator).ListLostWrites, request)
			if count := len(response.GetLostWrites()); count != 2 {
				c.reportFailure("listing %d has %d writes and the error %v, expected 2 writes", index, count, err)
			}
		})
		if archives := c.owner.instance.getReplica(c.group).Archives; len(archives) > 0 {
			c.reportFailure("the drained node still has %d archives after the last listing", len(archives))
		}
	})
}
