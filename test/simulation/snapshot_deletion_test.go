package simulation

import (
	"testing"
	"time"

	"connectrpc.com/connect"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/wire"
)

// In either order, at most one of the two commands succeeds.
func TestDeletionTakesNoUnexpectedSnapshot(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		deleteVolume := func(task *eventloop.Task, expendableIDs ...uint64) error {
			_, err := callAdmin(c.simulation, task, (*coordinator.Coordinator).DeleteVolumes, &epochvolv1.DeleteVolumesRequest{
				Names: []string{"first"}, ExpendableSnapshots: &epochvolv1.SnapshotIds{Ids: expendableIDs},
			})
			return err
		}
		c.requestSnapshot("first")
		c.requireCode(deleteVolume(c.task), connect.CodeFailedPrecondition)

		c.blockSessions(c.isOwnerSession)
		c.network.isCallLost = func(*node, *wire.NodeRequest) bool { return true }
		c.tasks.SpawnTask(func(task *eventloop.Task) { _ = deleteVolume(task, c.group.record.Snapshots[0].RequestId) })
		c.waitUntilTrue("the volume is being deleted", func() bool { return c.group.record.Volumes[0].IsDeleting() })
		_, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).CreateSnapshot,
			&epochvolv1.CreateSnapshotRequest{Target: "first", Name: "late"})
		c.requireCode(err, connect.CodeNotFound)
	})
}
