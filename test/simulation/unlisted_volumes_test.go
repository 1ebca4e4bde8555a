package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/quorum"
)

func (c *scenario) listVolumeAs(caller, name string) error {
	_, err := c.listVolumesAs(caller, &epochvolv1.ListVolumesRequest{Names: []string{name}})
	return err
}

func (c *scenario) listVolumesAs(caller string, request *epochvolv1.ListVolumesRequest) (*epochvolv1.ListVolumesResponse, error) {
	listVolumes := func(active *coordinator.Coordinator, task *eventloop.Task, request *epochvolv1.ListVolumesRequest) (*epochvolv1.ListVolumesResponse, error) {
		defer active.SetCaller(request, caller)()
		return active.ListVolumes(task, request)
	}
	return callAdmin(c.simulation, c.task, listVolumes, request)
}

func TestVolumeOfAnUnlistedGroupIsNotReportedAsAbsent(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.updateVolume(&epochvolv1.UpdateVolumeRequest{Name: "first", Tenant: new("alpha")})
		key := quorum.GetGroupKey(uint64(c.group.id))
		record := c.quorum.values[key]
		delete(c.quorum.values, key)
		c.advanceRevision()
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
		for caller, expected := range map[string][]string{"": {"first"}, "tenant:alpha": {"first"}, "tenant:beta": nil} {
			listing, err := c.listVolumesAs(caller, &epochvolv1.ListVolumesRequest{Names: []string{"absent", "first"}, OmitsUnknownNames: true})
			c.requireSuccess(err)
			if !slices.Equal(listing.UnavailableNames, expected) {
				t.Errorf("caller %q gets unavailable_names %v, expected %v", caller, listing.UnavailableNames, expected)
			}
		}
		_, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).ListSnapshots, &epochvolv1.ListSnapshotsRequest{Target: "volume:first"})
		c.requireCode(err, connect.CodeUnavailable)
		c.quorum.values[key] = record
		c.advanceRevision()
		c.electLeader(0)
	})
}

// advanceRevision commits an empty change, so that the next leader sends each node a complete assignment.
func (c *scenario) advanceRevision() { c.quorum.changes = append(c.quorum.changes, nil) }

func TestRecordLostAtTheNodesRevisionIsNotReportedAsAbsent(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.callFaultPercent = 0
		c.waitUntilTrue("the group's nodes have the last revision", func() bool {
			c.updateVolume(&epochvolv1.UpdateVolumeRequest{Name: "first", Tenant: new(fmt.Sprint("tenant", c.group.record.Version))})
			c.quorum.commitDelay = time.Second // Until the next leader has its snapshot.
			c.task.SleepFor(500 * time.Millisecond)
			c.quorum.commitDelay = 0
			return c.quorum.values[quorum.GetGroupKey(uint64(c.group.id))].Revision == c.quorum.getRevision()
		})
		key := quorum.GetGroupKey(uint64(c.group.id))
		record := c.quorum.values[key]
		delete(c.quorum.values, key)
		c.electLeader(0)
		for range 40 {
			c.requireCode(c.listVolumeAs("", "first"), connect.CodeUnavailable)
			c.task.SleepFor(200 * time.Millisecond)
		}
		c.requireCode(c.listVolumeAs("", "other"), connect.CodeNotFound)
		c.quorum.values[key] = record
		c.advanceRevision()
		c.electLeader(0)
	})
}
