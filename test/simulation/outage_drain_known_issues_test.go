package simulation

import (
	"fmt"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/wire"
	"github.com/epochvol/epochvol/test/knownissue"
)

func TestDeadWitnessIsDrainedDuringAnOutage(t *testing.T) {
	runScenario(t, 3, 3*time.Second, func(c *scenario) {
		c.callFaultPercent, c.cluster.Timeouts.RebuildDelay = 0, 10*time.Second
		c.failOverAndWrite()
		witness := c.findFollower(wire.Role_ROLE_WITNESS)
		c.stopNode(witness)
		c.drainNode(witness)
		c.waitUntilTrue("the volume is protected", func() bool { return c.fetchProtection() == "protected" })
		err := c.pollCheck(time.Minute, func() error {
			if c.group.record.FindFollower(witness.name) == nil {
				return nil
			}
			status, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).GetStatus, &epochvolv1.GetStatusRequest{})
			for _, n := range status.GetNodes() {
				if n.Name == witness.name {
					return fmt.Errorf("the node keeps its role: blocked_reason=%q", n.BlockedReason)
				}
			}
			return fmt.Errorf("the status lacks node %s: %w", witness.name, err)
		})
		knownissue.ExpectFailure(t, "A witness's drain waits for a failed region", err, "the node keeps its role: .* has a permanent standby")
	})
}
