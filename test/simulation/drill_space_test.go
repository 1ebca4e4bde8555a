package simulation

import (
	"strings"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/wire"
)

func (c *scenario) updateFillerDrill(isRenewal bool) error {
	_, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).UpdateDrill, &epochvolv1.UpdateDrillRequest{
		Target: "large", DrillId: scenarioDrillID, LifetimeSeconds: 600, IsRenewal: isRenewal,
	})
	return err
}

// startFillerDrill opens a drill of a group that takes a third of a node, and fills its node to standbyPercent.
func (c *scenario) startFillerDrill(standbyPercent capacity.Percent) (filler *groupModel, drill *connection) {
	filler = c.createFillerGroup()
	c.applyToVolumes(filler, nbd.CommandWrite, filler.record.Volumes)
	c.requireSuccess(c.updateFillerDrill(false))
	c.fillNodeExactly(c.standby, standbyPercent)
	return filler, c.requireAnswer(c.openDrill(c.standby, filler, filler.record.Volumes[0], scenarioDrillID))
}

func TestDrillClosesBeforeAnyWriteIsRefused(t *testing.T) {
	t.Parallel()
	for name, percents := range map[string]struct{ standby, witness capacity.Percent }{
		"empty witness": {70, 0}, "full witness": {70, 97}, "nearly full standby": {87, 97},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 1, time.Minute, func(c *scenario) {
				filler, drill := c.startFillerDrill(percents.standby)
				c.fillNodeExactly(c.witness, percents.witness)
				c.applyToVolumes(filler, nbd.CommandWrite, filler.record.Volumes)
				for block := range uint64(8) {
					c.writeBlocks(block)
					c.task.SleepFor(time.Second)
				}
				if err := c.updateFillerDrill(true); drill.isUsable() || err == nil || !strings.Contains(err.Error(), "space") {
					c.reportFailure("isUsable=%t and the renewal returned %v, expected a closed drill", drill.isUsable(), err)
				}
			})
		})
	}
}

func TestDrillOnAWitnessClosesLongBeforeThatWouldBeReplaced(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		c.connectToEmptyVolume()
		c.standby, c.witness = c.findFollower(wire.Role_ROLE_STANDBY), c.findFollower(wire.Role_ROLE_WITNESS)
		c.owner = c.findNode(c.group.record.Owner.Node)
		end := c.writeToWitnessOnly()
		c.task.SleepFor(10 * time.Second)
		drill, err := c.updateDrill(&epochvolv1.UpdateDrillRequest{Target: "second"})
		c.requireDrillOn(c.witness, uint64(end), drill, err)
		c.writeBlocks(2)
		for _, percent := range []capacity.Percent{capacity.PlacementLimit - 5, capacity.PlacementLimit + 1} {
			c.fillNodeExactly(c.witness, percent)
			c.task.SleepFor(time.Second)
			_, err = c.updateDrill(&epochvolv1.UpdateDrillRequest{Target: "second", Node: c.witness.name, IsRenewal: true})
			if isClosed := err != nil && strings.Contains(err.Error(), "has closed"); isClosed != (percent > capacity.PlacementLimit) {
				c.reportFailure("the renewal returned err=%v at %d%%, expected a closed drill only above %d%%", err, percent, capacity.PlacementLimit)
			}
		}
	})
}

func TestDrillStaysOpenUnlessItsSpaceIsNeeded(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		standbyPercent capacity.Percent
		isOverwritten  bool
	}{"idle group on a full node": {97, false}, "overwritten group on a node with space": {50, true}} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 1, time.Minute, func(c *scenario) {
				filler, drill := c.startFillerDrill(test.standbyPercent)
				if test.isOverwritten {
					c.applyToVolumes(filler, nbd.CommandWrite, filler.record.Volumes)
				}
				c.task.SleepFor(lossWindow)
				c.requireSuccess(c.updateFillerDrill(true))
				c.requireAnswer(drill)
			})
		})
	}
}

func TestFailoverAfterOverwritesDuringDrill(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		filler, _ := c.startFillerDrill(85)
		c.fillNodeExactly(c.witness, 60)
		c.applyToVolumes(filler, nbd.CommandWrite, filler.record.Volumes)
		c.task.SleepFor(lossWindow)
		c.isolateRegion(east, untilEnd)
		c.task.SleepFor(20 * time.Second)
		if actual := filler.record.Owner.Node; actual != c.standby.name {
			c.reportFailure("the owner is %s at 20s after the region's loss, expected %s", actual, c.standby.name)
		}
	})
}

// The small group has more records after its drill, which retains one block.
func TestDrillThatRetainsMostClosesFirst(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		request := &epochvolv1.UpdateDrillRequest{Target: "first", DrillId: scenarioDrillID + 1, LifetimeSeconds: 600}
		_, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).UpdateDrill, request)
		c.requireSuccess(err)
		filler, largeDrill := c.startFillerDrill(70)
		for range 2 * len(filler.record.Volumes) {
			c.writeBlocks(0)
		}
		c.applyToVolumes(filler, nbd.CommandWrite, filler.record.Volumes)
		request.IsRenewal = true
		if _, err = callAdmin(c.simulation, c.task, (*coordinator.Coordinator).UpdateDrill, request); err != nil || largeDrill.isUsable() {
			c.reportFailure("the small drill's renewal returned %v, and the large one has isUsable=%t", err, largeDrill.isUsable())
		}
	})
}
