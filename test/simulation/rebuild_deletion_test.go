package simulation

import (
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/quorum"
)

// The standby is down during the deletion, and returns with its record once the quorum is lost.
func TestRebuiltQuorumDoesNotRestoreDeletedVolume(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.standby.cutPower()
		c.beginOutage(c.standby, untilEnd)
		request := &epochvolv1.DeleteVolumesRequest{Names: []string{"first"}}
		_, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).DeleteVolumes, request)
		c.requireSuccess(err)
		c.task.SleepFor(2 * time.Second)
		c.loseQuorum()
		c.restartNode(c.owner)
		c.restartNode(c.witness)
		c.endAllFaults()
		c.task.SleepFor(5 * time.Second)
		c.rebuildQuorum(c.task)
		if c.quorum.values[quorum.GetGroupKey(uint64(c.group.id))].Revision != 0 {
			c.reportFailure("the rebuilt quorum has the deleted %s", c.group.name)
		}
	})
}
