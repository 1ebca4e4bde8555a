package simulation

import (
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
)

func TestFailbackCancelsReturnToAnotherRegion(t *testing.T) {
	runScenario(t, 2, 10*time.Second, func(c *scenario) {
		c.callFaultPercent = 0
		c.commitLocalCopies(1) // A full mirror would keep the volume in its region.
		requireCommand(c, (*coordinator.Coordinator).MoveVolumes, &epochvolv1.MoveVolumesRequest{Names: []string{"first"}})
		c.waitUntilRepaired()
		c.waitUntilTrue("the mirror is synchronized", func() bool { return c.getListedVolume().GetIsMirrorSynchronized() })
		c.stopNode(c.standby)
		c.waitUntilEpoch(3)
		if record := c.group.record; record.Owner.Region != regionNames[east] || record.ReturnRegion == "" {
			c.reportFailure("the owner is in %s with return_region=%q, expected east and a pending return", record.Owner.Region, record.ReturnRegion)
		}
		requireCommand(c, (*coordinator.Coordinator).MoveVolumes, &epochvolv1.MoveVolumesRequest{FailbackRegion: regionNames[east]})
		c.endAllFaults()
		c.waitUntilRepaired()
		if region := c.group.record.Owner.Region; region != regionNames[east] {
			c.reportFailure("the volume moved to %s after the failback to east", region)
		}
	})
}
