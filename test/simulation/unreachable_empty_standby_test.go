package simulation

import (
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/vfs"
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
		c.requireProtection("exposed")
	})
}

func TestEmptyStandbyBehindCutLinkStaysExposedAfterMirrorPromotion(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		c.waitUntilMirrorComplete()
		c.loseStandbyDiskBehindCutLink()
		c.owner.killProcess()
		c.beginOutage(c.owner, untilEnd)
		c.waitUntilEpoch(2)
		c.task.SleepFor(5 * time.Second)
		c.requireProtection("exposed")
	})
}

func TestRefilledStandbyBehindCutLinkIsDegradedAfterOwnerRestart(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.loseStandbyDiskBehindCutLink()
		c.repairCluster()
		c.task.SleepFor(5 * time.Second)
		c.cutLink(east, north, untilEnd)
		c.restartNode(c.owner)
		c.waitUntilEpoch(2)
		c.task.SleepFor(5 * time.Second)
		c.requireProtection("degraded")
	})
}
