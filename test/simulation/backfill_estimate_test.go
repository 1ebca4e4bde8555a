package simulation

import (
	"fmt"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/vfs"
)

// The emptied standby copies a few groups at a time. The others wait after their first chunk.
func TestBackfillEstimateCoversQueuedCopies(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.callFaultPercent, c.faults.maxDiskLossCount = 0, 1
		for index := range 10 {
			g := c.createGroup(&epochvolv1.CreateVolumesRequest{
				Group: fmt.Sprint("group", index), Names: c.listVolumeNames(fmt.Sprint("volume", index), 4),
				Region: regionNames[east], StandbyRegion: regionNames[north],
			})
			c.applyToVolumes(g, nbd.CommandWrite, g.record.Volumes)
		}
		c.backfillRate = 32 << 10
		c.loseDisk(c.standby, vfs.NewMemory(), 0)
		getBackfill := func() *epochvolv1.Backfill {
			c.task.SleepFor(time.Second)
			status, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).GetStatus, &epochvolv1.GetStatusRequest{})
			c.requireSuccess(err)
			return status.Backfill
		}
		c.waitUntilTrue("the backfills begin", func() bool { return getBackfill() != nil })
		c.task.SleepFor(15 * time.Second)
		var endTimes []time.Duration
		for backfill := getBackfill(); backfill != nil; backfill = getBackfill() {
			endTimes = append(endTimes, c.now+time.Duration(backfill.GetEstimatedRemainingSeconds()*float64(time.Second)))
		}
		if len(endTimes) < 20 {
			c.reportFailure("the backfills ran for %d samples, expected at least 20", len(endTimes))
		}
		for index, endTime := range endTimes {
			remaining := time.Duration(len(endTimes)-index) * time.Second
			if (endTime - c.now).Abs() > remaining/3+3*time.Second {
				c.reportFailure("%s before the end, the estimate was wrong by %s", remaining, endTime-c.now)
			}
		}
	})
}
