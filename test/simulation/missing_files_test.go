package simulation

import (
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/coordinator/health"
)

// The store cannot create a segment in a deleted directory. If the process exited, its supervisor
// would start it with an empty store under the mount point, and nothing would name the cause.
func TestStoreFailureWithMissingFilesKeepsTheNodeReporting(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		mirror, failing := c.waitUntilMirrorComplete(), c.owner.instance
		failing.areFilesMissing, failing.errorCountdown = true, 1
		c.submitWrite(c.connection, 2)
		c.requireWritableOn(mirror, maxHungDiskTime)
		if !failing.hasDiskError || c.owner.instance != failing {
			c.reportFailure("hasDiskError=%t, expected a process that outlives a disk error", failing.hasDiskError)
			return
		}
		c.requireCause(c.owner, health.FilesMissing)
		c.restartNode(c.owner)
	})
}

func TestNodeWithMissingFilesGetsNoSlowVerdict(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		c.callFaultPercent = 0
		mirror := c.waitUntilMirrorComplete()
		mirror.instance.areFilesMissing = true
		c.requireCause(mirror, health.FilesMissing)
		c.task.SleepFor(15 * time.Second)
		c.restartNode(mirror)
		for deadline := c.now + 5*time.Second; c.now < deadline; c.task.SleepFor(100 * time.Millisecond) {
			status, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).GetStatus, &epochvolv1.GetStatusRequest{})
			c.requireSuccess(err)
			for _, n := range status.GetNodes() {
				if n.HealthCause == string(health.DiskSlow) {
					c.reportFailure("node %s is %s after its files were restored", n.Name, n.HealthCause)
				}
			}
		}
	})
}
