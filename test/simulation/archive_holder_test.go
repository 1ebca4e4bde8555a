package simulation

import (
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/vfs"
)

// A drain moves the only copy of the lost writes, and their new holder then loses its disk.
func TestLossOfArchiveHolderKeepsTheCountAndNamesTheNode(t *testing.T) {
	runScenario(t, 2, 3*time.Second, func(c *scenario) {
		c.loseTwoWrites()
		c.repairCluster()
		c.drainNode(c.owner)
		c.waitUntilTrue("the archive has moved", func() bool {
			return c.group.record.FindReport(2).ArchiveHolder != nil
		})
		c.waitUntilRepaired()
		holder := c.findNode(c.group.record.FindReport(2).ArchiveHolder.Node)
		c.restoreBackup(holder, vfs.NewMemory())
		c.waitUntilRepaired()

		request := &epochvolv1.ListLostWritesRequest{Name: "first", NewEpoch: 2}
		_, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).ListLostWrites, request)
		if connect.CodeOf(err) != connect.CodeFailedPrecondition || !strings.Contains(err.Error(), holder.name) {
			c.reportFailure("ListLostWrites returned %v, expected an error that names %s", err, holder.name)
		}
		if count := c.group.record.FindReport(2).LostWriteCount; count != 2 {
			c.reportFailure("LostWriteCount=%d, expected 2", count)
		}
	})
}
