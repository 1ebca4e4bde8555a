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
