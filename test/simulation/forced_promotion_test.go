package simulation

import (
	"testing"
	"time"

	"connectrpc.com/connect"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/vfs"
)

// The standby has every write at the preview, and is down at the confirmation. The witness is empty.
func TestForcedPromotionRefusesWorseOutcomeThanItsPreview(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.cutRegionPower(east, untilEnd)
		c.faults.maxDiskLossCount = 1
		c.loseDisk(c.witness, vfs.NewMemory(), 0)
		c.requireEpochAfter(15*time.Second, 1)
		preview, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).PromoteVolume,
			&epochvolv1.PromoteVolumeRequest{Name: "first", Epoch: 1, Force: true, IsPreview: true})
		c.requireSuccess(err)
		c.faults.forcedEpochs = append(c.faults.forcedEpochs, c.group.getCurrentEpoch())
		request := &epochvolv1.PromoteVolumeRequest{Name: "first", Epoch: 1, Force: true, AcceptedOutcome: preview.Outcome}

		c.standby.killProcess()
		c.beginOutage(c.standby, 10*time.Second)
		c.requireCode(retryCommand(c, (*coordinator.Coordinator).PromoteVolume, request), connect.CodeFailedPrecondition)
		c.requireEpochAfter(20*time.Second, 1)

		requireCommand(c, (*coordinator.Coordinator).PromoteVolume, request)
		if record := c.group.record; record.Owner.Node != c.standby.name || record.GetFork() != 2 {
			c.reportFailure("expected fork 2 on %s: %s", c.standby.name, describeRecord(record))
		}
	})
}

func TestPromotionRefusesLaterVolumeOfItsName(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		request := &epochvolv1.PromoteVolumeRequest{Name: "first", VolumeId: c.getListedVolume().Id, Epoch: 1}
		c.recreateVolume()
		c.requireCode(retryCommand(c, (*coordinator.Coordinator).PromoteVolume, request), connect.CodeNotFound)
	})
}

// forcePromotionWithoutLease stops east and the witness, and promotes the standby.
// The witness returns after twice node_timeout.
func (c *scenario) forcePromotionWithoutLease(isWitnessEmptied bool) {
	c.callFaultPercent = 0
	downtime := 2 * c.timeouts.NodeTimeout
	c.cutRegionPower(east, untilEnd)
	if isWitnessEmptied {
		c.faults.maxDiskLossCount++
		c.loseDisk(c.witness, vfs.NewMemory(), downtime)
	} else {
		c.witness.killProcess()
		c.beginOutage(c.witness, downtime)
	}
	c.task.SleepFor(10 * time.Second)
	c.requireSuccess(c.promoteGroup(c.task, c.group, true))
}

func TestForcedOwnerServesOnceItsWitnessReturns(t *testing.T) {
	t.Parallel()
	for name, isWitnessEmptied := range map[string]bool{"same disk": false, "empty disk": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 1, 10*time.Second, func(c *scenario) {
				c.forcePromotionWithoutLease(isWitnessEmptied)
				c.requireEpochAfter(2*c.timeouts.NodeTimeout, 2)
				if volume := c.getListedVolume(); !volume.GetIsServing() {
					c.reportFailure("the volume is {%v}, expected is_serving", volume)
				}
				c.connectToOwner()
				c.writeBlocks(2)
			})
		})
	}
}
