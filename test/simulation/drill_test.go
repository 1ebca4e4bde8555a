package simulation

import (
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
)

const scenarioDrillID = 1

func (c *scenario) startDrill() *epochvolv1.UpdateDrillResponse {
	request := &epochvolv1.UpdateDrillRequest{Target: "first", DrillId: scenarioDrillID, LifetimeSeconds: 20}
	response, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).UpdateDrill, request)
	c.requireSuccess(err)
	return response
}

// The drill's state must outlast that round, and later ones that overwrite its blocks.
func TestDrillOpensDuringRelayRound(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		expected := uint64(c.getRanges(c.standby)[0].End)
		c.holdRelay()
		if actual := c.startDrill().Sequence; actual != expected {
			c.reportFailure("the drill has sequence=%d, expected %d", actual, expected)
		}
		drill := c.requireAnswer(c.openDrill(c.standby, c.group, c.group.record.Volumes[0], scenarioDrillID))
		c.blockSessions(c.isStandbyOwnerSession)
		c.writeBlocks(0, 1)
		c.waitUntilTrue("the relay has ended", func() bool { return c.hasWholeLog(c.standby) })
		c.task.SleepFor(2 * time.Second)
		c.requireAnswer(drill)
	})
}

func TestDrillTimeIgnoresOwnersClock(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.owner.instance.wallOffset = time.Hour
		c.writeBlocks(0)
		expected := c.standby.instance.GetWallTime()
		c.task.SleepFor(2 * time.Second)
		actual := c.startDrill().LastSurvivingWriteTime.AsTime()
		c.requireTimeBetween("last_surviving_write_time", actual, expected, -time.Second, 0)
	})
}
