package simulation

import (
	"testing"
	"time"

	"connectrpc.com/connect"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/quorum"
)

func TestDeletionThatStandbyMissedSurvivesRemovalOfWitness(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		c.standby.killProcess()
		c.deleteVolume("first")
		c.task.SleepFor(2 * time.Second)
		c.drainAndRemoveNode(c.witness)
		c.witness.killProcess()
		c.cutRegionPower(east, untilEnd)
		c.bootstrapQuorumWithout(c.witness)
		c.beginOutage(c.standby, 0)
		c.task.SleepFor(2 * time.Second)
		requireCommand(c, (*coordinator.Coordinator).RebuildQuorum, &epochvolv1.RebuildQuorumRequest{})
		if c.quorum.values[quorum.GetGroupKey(uint64(c.group.id))].Revision != 0 {
			c.reportFailure("the rebuilt quorum has the deleted %s", c.group.name)
		}
		c.beginOutage(c.witness, 0)
		c.addRemovedNode(c.task, c.witness)
	})
}

func TestDeletedVolumeIsNotFoundDespiteUnlistedGroupOfItsName(t *testing.T) {
	runScenario(t, 3, time.Minute, func(c *scenario) {
		var omitted []*node
		for _, name := range c.group.record.ListNodes() {
			omitted = append(omitted, c.findNode(name))
		}
		c.bootstrapQuorumWithout(omitted...)
		c.task.SleepFor(2 * time.Second)
		requireCommand(c, (*coordinator.Coordinator).RebuildQuorum, &epochvolv1.RebuildQuorumRequest{Force: true})
		for _, n := range omitted {
			c.addRemovedNode(c.task, n)
		}
		c.waitUntilWarning("including volume first")
		requireLookupCode := func(expected connect.Code) {
			c.task.SleepFor(5 * time.Second)
			_, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).ListFailovers, &epochvolv1.ListFailoversRequest{Name: "first"})
			c.requireCode(err, expected)
		}
		requireLookupCode(connect.CodeUnavailable)
		requireCommand(c, (*coordinator.Coordinator).CreateVolumes, &epochvolv1.CreateVolumesRequest{
			Names: []string{"first"}, SizeBytes: 1 << 20, Region: regionNames[east],
		})
		c.deleteVolume("first")
		requireLookupCode(connect.CodeNotFound)
		c.loseQuorum()
		c.rebuildQuorum(c.task)
	})
}
