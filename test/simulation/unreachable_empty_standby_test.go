package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/vfs"
	"github.com/epochvol/epochvol/test/knownissue"
)

func (c *scenario) loseStandbyDiskBehindCutLink() {
	c.cutLink(east, north, untilEnd)
	c.faults.maxDiskLossCount = 1
	c.loseDisk(c.standby, vfs.NewMemory(), 0)
	c.task.SleepFor(20 * time.Second)
}

func TestEmptyStandbyBehindCutLinkIsExposed(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.loseStandbyDiskBehindCutLink()
		c.requireProtection("exposed")
	})
}

func TestEmptyStandbyBehindCutLinkStaysExposedAfterOwnerRestart(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.loseStandbyDiskBehindCutLink()
		c.owner.killProcess()
		c.beginOutage(c.owner, 0)
		c.waitUntilEpoch(2)
		c.task.SleepFor(5 * time.Second)
		var err error
		if c.fetchProtection() == "degraded" {
			err = errors.New("the volume is degraded without a remote copy")
		}
		knownissue.ExpectFailure(t, "A new owner reports an unreachable empty standby as degraded", err)
	})
}
