package simulation

import (
	"testing"
	"time"

	"connectrpc.com/connect"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/eventloop"
)

// Each verification takes a round trip between regions, so the handover interrupts one of them.
func TestVerificationThatAHandoverInterruptsIsRetriable(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		c.waitForMirrorCopy()
		c.tasks.SpawnTask(func(task *eventloop.Task) {
			_, err := callAdmin(c.simulation, task, (*coordinator.Coordinator).DrainNode, &epochvolv1.DrainNodeRequest{Name: c.owner.name})
			c.requireSuccess(err)
		})
		var err error
		for deadline := c.now + time.Minute; err == nil && c.now < deadline; {
			_, err = callAdmin(c.simulation, c.task, (*coordinator.Coordinator).VerifyVolume, &epochvolv1.VerifyVolumeRequest{Name: "first"})
		}
		if connect.CodeOf(err) != connect.CodeUnavailable {
			c.reportFailure("the interrupted verification returned %v, expected the code unavailable", err)
		}
	})
}
