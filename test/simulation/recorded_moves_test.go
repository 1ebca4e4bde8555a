package simulation

import (
	"testing"
	"time"

	"connectrpc.com/connect"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
)

func (c *scenario) requireOwnerRegionAfter(delay time.Duration, region int) {
	if c.task.SleepFor(delay); c.group.record.Owner.Region != regionNames[region] {
		c.reportFailure("expected the owner in %s: %s", regionNames[region], describeRecord(c.group.record))
	}
}

func TestEvacuationCancelsMoveIntoItsRegion(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.blockBackfills()
		c.moveToWitness()
		requireCommand(c, (*coordinator.Coordinator).MoveVolumes, &epochvolv1.MoveVolumesRequest{EvacuateRegion: regionNames[west]})
		c.blockSessions(nil)
		c.requireOwnerRegionAfter(30*time.Second, east)
	})
}

func TestMoveContinuesAfterPromotionOfMirror(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		c.waitUntilMirrorComplete()
		c.blockBackfills()
		c.moveToWitness()
		c.stopNode(c.owner)
		c.waitUntilEpoch(2)
		c.requireOwnerRegionAfter(0, east)
		c.blockSessions(nil)
		c.requireOwnerRegionAfter(30*time.Second, west)
	})
}

func TestReusedRequestIDIsNoCopyOfAnotherRequest(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		creation := newCreateRequest(7, "second")
		requireCommand(c, (*coordinator.Coordinator).CreateVolumes, creation)
		creation.SizeBytes *= 2
		c.requireCode(retryCommand(c, (*coordinator.Coordinator).CreateVolumes, creation), connect.CodeAlreadyExists)

		for _, region := range []int{north, east} {
			requireCommand(c, (*coordinator.Coordinator).MoveVolumes,
				&epochvolv1.MoveVolumesRequest{RequestId: 7, Names: []string{"first"}, TargetRegion: regionNames[region]})
			c.requireOwnerRegionAfter(15*time.Second, region)
		}
	})
}

func TestDrillStaysOnItsNodeAfterSwitchover(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		request := &epochvolv1.UpdateDrillRequest{
			Target: "first", DrillId: scenarioDrillID, Node: c.startDrill().Node, LifetimeSeconds: 60, IsRenewal: true,
		}
		c.switchOverToRegion(north)
		requireCommand(c, (*coordinator.Coordinator).UpdateDrill, request)
		drill := c.requireAnswer(c.openDrill(c.standby, c.group, c.group.record.Volumes[0], scenarioDrillID))
		request.LifetimeSeconds = 0
		requireCommand(c, (*coordinator.Coordinator).UpdateDrill, request)
		c.requireNoAnswer(drill)
	})
}
