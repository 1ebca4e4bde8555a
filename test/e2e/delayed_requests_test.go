package e2e_test

import (
	"testing"

	"connectrpc.com/connect"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
)

// A client sends a call to several controllers. One that was paused executes its copy long after the call has returned.
func TestDelayedDeletionSparesALaterObjectOfTheSameName(t *testing.T) {
	c := startCluster(t, "--nodes-per-region", "1")
	adminClient := c.openClient()
	c.createVolume("db", "1GiB", "east")
	c.runCommand("snapshot", "create", "db", "nightly")
	snapshots, err := adminClient.GetSnapshot(t.Context(), "db", "nightly")
	requireSuccess(t, err)
	snapshotRequest := &epochvolv1.DeleteSnapshotRequest{Target: "db", Name: "nightly", Id: snapshots[0].GetId()}
	volumeRequest := &epochvolv1.DeleteVolumesRequest{RequestId: 1, Names: []string{"db"}, Ids: map[string]string{"db": c.getVolume("db").GetId()}}
	_, err = adminClient.DeleteSnapshot(t.Context(), snapshotRequest)
	requireSuccess(t, err)
	_, err = adminClient.DeleteVolumes(t.Context(), volumeRequest)
	requireSuccess(t, err)

	c.createVolume("db", "1GiB", "east")
	c.runCommand("snapshot", "create", "db", "nightly")
	if _, err := adminClient.DeleteSnapshot(t.Context(), snapshotRequest); connect.CodeOf(err) != connect.CodeNotFound {
		t.Errorf("the delayed deletion of the snapshot returned %v, expected not_found", err)
	}
	_, err = adminClient.DeleteVolumes(t.Context(), volumeRequest)
	requireSuccess(t, err)
	c.runCommand("snapshot", "uri", "db", "nightly")
}
