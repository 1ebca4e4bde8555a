package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/wire"
)

// The empty witness becomes the standby while the owner cannot reach it.
func TestDrillRefusesStandbyThatHasReceivedNothing(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{0, 10 * time.Second} {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			runScenario(t, 1, time.Minute, func(c *scenario) {
				c.blockSessions(func(from *endpoint) bool { return c.isOwnerSession(from) && !c.isStandbyOwnerSession(from) })
				c.moveToWitness()
				c.waitUntilTrue("the witness is the standby", func() bool { return c.findFollower(wire.Role_ROLE_STANDBY) == c.witness })
				if floor := c.group.record.Floor; floor != 2 {
					c.reportFailure("the record of the new standby has floor=%d, expected 2", floor)
				}
				c.task.SleepFor(delay)
				response, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).UpdateDrill,
					&epochvolv1.UpdateDrillRequest{Target: "first", DrillId: 1, LifetimeSeconds: 10})
				if delay > 0 || err == nil || !strings.Contains(err.Error(), "not complete") {
					c.requireDrillOn(c.standby, 2, response, err) // The former standby is the witness, and has the whole copy.
				}
			})
		})
	}
}
