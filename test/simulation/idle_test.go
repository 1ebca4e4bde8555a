package simulation

import (
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/wire"
)

// Every simulation also runs with ChecksIdleGroups, which panics after a missed activation.

// requestReport asks the owner for its groups, as a coordinator does.
func (c *scenario) requestReport(baseID uint64) (status *wire.NodeStatus) {
	request := &wire.SynchronizeRequest{IncludeGroups: true, BaseReportId: baseID}
	c.owner.instance.engine.HandleRequest(&wire.NodeRequest{
		FormatVersion: wire.FormatVersion, ClusterId: c.cluster.ClusterID, NodeName: c.owner.name,
		Kind: &wire.NodeRequest_Synchronize{Synchronize: request},
	}, func(response *wire.NodeResponse) { status = response.Status })
	return status
}

func TestReportOmitsAnIdleGroupOnlyIfTheCallerHasItsStatus(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		requireGroupCount := func(description string, baseID uint64, expected int) uint64 {
			status := c.requestReport(baseID)
			if actual := len(status.Groups); actual != expected {
				c.reportFailure("the report %s has %d groups, expected %d", description, actual, expected)
			}
			return status.GroupReport.Id
		}
		c.task.SleepFor(5 * time.Second)
		firstID := requireGroupCount("without a base", 0, 1)
		requireGroupCount("after the previous one", firstID, 0)
		requireGroupCount("after a lost one", firstID, 1)
	})
}

func TestFloorsOfAllNodesShareOneCommit(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		c.waitUntilMirrorComplete() // Until then the group's record changes too.
		c.quorum.commitDelay = 5 * time.Second
		c.startWriter(c.connection, 100*time.Millisecond, c.quorum.commitDelay)
		c.task.SleepFor(4 * time.Second)
		if count := c.quorum.pendingCommitCount; count != 1 {
			c.reportFailure("%d commits are in flight, expected 1", count)
		}
		c.quorum.commitDelay = 0
	})
}
