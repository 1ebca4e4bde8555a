package simulation

import (
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/vfs"
)

func TestStatusCountsReportThatStaysOpen(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.loseTwoWrites()
		c.owner.replaceDisk(vfs.NewMemory())
		c.repairCluster()
		c.requireOpenReportWithNote()
		status, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).GetStatus, &epochvolv1.GetStatusRequest{})
		c.requireSuccess(err)
		if status.OpenFailoverCount != 1 || status.PermanentlyOpenFailoverCount != 1 {
			c.reportFailure("%d reports are open, %d of them permanently, expected 1 and 1",
				status.OpenFailoverCount, status.PermanentlyOpenFailoverCount)
		}
	})
}
