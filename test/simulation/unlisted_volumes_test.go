package simulation

import (
	"testing"
	"time"

	"connectrpc.com/connect"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/quorum"
	"github.com/epochvol/epochvol/test/knownissue"
)

// The warning shows that the coordinator knows of the volume that it reports as absent.
func TestVolumeOfAnUnlistedGroupIsNotReportedAsAbsent(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		key := quorum.GetGroupKey(uint64(c.group.id))
		record := c.quorum.values[key]
		delete(c.quorum.values, key)
		c.electLeader(0)
		c.waitUntilWarning("including volume first")
		_, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).ListVolumes,
			&epochvolv1.ListVolumesRequest{Names: []string{"first"}})
		if connect.CodeOf(err) != connect.CodeNotFound {
			err = nil
		}
		knownissue.ExpectFailure(t, "Commands answer not_found for a volume whose record the quorum has lost", err)
		c.quorum.values[key] = record
		c.electLeader(0)
	})
}
