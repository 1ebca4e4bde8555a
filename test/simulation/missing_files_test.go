package simulation

import (
	"testing"
	"time"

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
