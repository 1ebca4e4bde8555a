package simulation

import (
	"testing"
	"time"

	"connectrpc.com/connect"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/quorum"
)

func (c *scenario) listVolumeAs(caller, name string) error {
	listVolumes := func(active *coordinator.Coordinator, task *eventloop.Task, request *epochvolv1.ListVolumesRequest) (*epochvolv1.ListVolumesResponse, error) {
		defer active.SetCaller(request, caller)()
		return active.ListVolumes(task, request)
	}
	_, err := callAdmin(c.simulation, c.task, listVolumes, &epochvolv1.ListVolumesRequest{Names: []string{name}})
	return err
}

func TestVolumeOfAnUnlistedGroupIsNotReportedAsAbsent(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.updateVolume(&epochvolv1.UpdateVolumeRequest{Name: "first", Tenant: new("alpha")})
		key := quorum.GetGroupKey(uint64(c.group.id))
		record := c.quorum.values[key]
		delete(c.quorum.values, key)
		c.electLeader(0)
		for range 20 { // The first lookups precede the nodes' reports.
			c.requireCode(c.listVolumeAs("", "first"), connect.CodeUnavailable)
			c.task.SleepFor(10 * time.Millisecond)
		}
		c.waitUntilWarning("including volume first")
		c.task.SleepFor(5 * time.Second)
		c.requireCode(c.listVolumeAs("", "first"), connect.CodeUnavailable)
		c.requireCode(c.listVolumeAs("tenant:alpha", "first"), connect.CodeUnavailable)
		c.requireCode(c.listVolumeAs("tenant:beta", "first"), connect.CodeNotFound)
		c.requireCode(c.listVolumeAs("", "absent"), connect.CodeNotFound)
		_, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).ListSnapshots, &epochvolv1.ListSnapshotsRequest{Target: "volume:first"})
		c.requireCode(err, connect.CodeUnavailable)
		c.quorum.values[key] = record
		c.electLeader(0)
	})
}
