package simulation

import (
	"errors"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/vfs"
	"github.com/epochvol/epochvol/test/knownissue"
)

func TestStatusCountsReportThatStaysOpen(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.loseTwoWrites()
		c.owner.replaceDisk(vfs.NewMemory())
		c.repairCluster()
		c.requireOpenReportWithNote()
		status, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).GetStatus, &epochvolv1.GetStatusRequest{})
		c.requireSuccess(err)
		if status.OpenFailoverCount == 0 {
			err = errors.New("open_failover_count is 0, expected 1")
		}
		knownissue.ExpectFailure(t, "`status` does not count a report that stays open", err)
	})
}
