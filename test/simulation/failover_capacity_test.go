package simulation

import (
	"strings"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/nbd"
)

const failoverCapacityWarning = "could not hold a failover"

func TestCapacityWarningCountsEachVolumeOnce(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.restartWithCapacity(smallCapacityBytes)
		c.task.SleepFor(2 * time.Second)
		c.waitUntilRepaired()
		volumes := c.useLargeGroup(66)
		c.applyToVolumes(c.group, nbd.CommandWrite, volumes)
		c.task.SleepFor(5 * time.Second)
		c.cluster.Timeouts.RebuildDelay = 10 * time.Second
		c.standby.killProcess()
		c.beginOutage(c.standby, untilEnd)
		c.task.SleepFor(5 * time.Minute)
		if !c.hasWholeLog(c.witness) {
			c.reportFailure("the scenario needs a rebuilt standby on %s", c.witness.name)
		}
		status, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).GetStatus, &epochvolv1.GetStatusRequest{})
		c.requireSuccess(err)
		if warnings := strings.Join(status.Warnings, "\n"); strings.Contains(warnings, failoverCapacityWarning) {
			c.reportFailure("the data takes 66%% of a region, and the warnings are %q", warnings)
		}
	})
}

func TestStatusWarnsIfRegionCannotHoldAllData(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.restartWithCapacity(smallCapacityBytes)
		c.task.SleepFor(2 * time.Second)
		c.waitUntilRepaired()
		for index, region := range regionNames {
			g := c.createGroup(&epochvolv1.CreateVolumesRequest{
				Group: region, Names: c.listVolumeNames(region, 32),
				Region: region, StandbyRegion: regionNames[(index+1)%len(regionNames)],
			})
			c.applyToVolumes(g, nbd.CommandWrite, g.record.Volumes)
		}
		c.waitUntilWarning(failoverCapacityWarning)
	})
}
