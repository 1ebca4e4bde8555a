package simulation

import (
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/vfs"
)

// Scenarios of a group's full copies while a region is down.

func TestFailedOverVolumeSurvivesLossOfItsOwnersDisk(t *testing.T) {
	runScenario(t, 2, 3*time.Second, func(c *scenario) {
		c.failOverAndWrite()
		mirror := c.waitUntilMirrorComplete()
		c.restoreBackup(c.standby, vfs.NewMemory())
		c.requireWritableOn(mirror, maxPromotionTime)
		c.requireAnswer(c.connection)
	})
}

func TestVolumeWithOneLocalCopyHasMirrorCopyUntilItsRegionReturns(t *testing.T) {
	runScenario(t, 2, 3*time.Second, func(c *scenario) {
		c.commitLocalCopies(1)
		c.waitUntilMirrorCompleteIs(false)
		c.failOverAndWrite()
		c.waitUntilMirrorComplete()
		c.repairCluster()
		c.waitUntilMirrorCompleteIs(false)
	})
}
