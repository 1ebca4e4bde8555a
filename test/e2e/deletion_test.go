package e2e_test

import (
	"context"
	"strings"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/nbd"
)

// expectNoRead fails the test if the deleted export answers a read.
// A node without a lease neither answers nor closes the connection, so the read has a timeout.
func expectNoRead(t *testing.T, description string, connection *nbd.Client) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	if connection.ReadData(ctx, make([]byte, 4096), 0) == nil {
		t.Errorf("%s was read after its deletion had returned", description)
	}
}

func TestIsolatedOwnerServesNothingThatWasDeleted(t *testing.T) {
	c := startCluster(t, "--nodes-per-region", "1")
	// Without an election, the deletion begins while the owner still has its lease.
	home, other := "east", "west"
	if strings.Contains(c.getStatus().GetActiveController(), home) {
		home, other = other, home
	}
	volumeReader := c.dialExport(c.createVolume("db", "1GiB", home))
	c.createVolume("kept", "1GiB", home)
	c.runCommand("snapshot", "create", "kept", "nightly")
	snapshotURI := strings.TrimSpace(c.runCommand("snapshot", "uri", "kept", "nightly"))
	snapshotReader := c.dialExport(snapshotURI)
	requireSuccess(t, volumeReader.ReadData(t.Context(), make([]byte, 4096), 0))
	requireSuccess(t, snapshotReader.ReadData(t.Context(), make([]byte, 4096), 0))

	c.runLocal("partition", home)
	c.runCommand("volume", "delete", "db", "--yes")
	expectNoRead(t, "the volume", volumeReader)
	c.runCommand("snapshot", "delete", "kept", "nightly", "--yes")
	expectNoRead(t, "the snapshot", snapshotReader)
	c.createVolume("db", "1GiB", other)
}

// A client sends a call to several controllers, and one executes its copy after the call has returned.
func TestDelayedCreationDoesNotRestoreADeletedVolume(t *testing.T) {
	c := startCluster(t, "--nodes-per-region", "1")
	adminClient := c.openClient()
	request := &epochvolv1.CreateVolumesRequest{
		RequestId: 1, Names: []string{"db"}, SizeBytes: 1 << 30, Region: "east",
	}
	_, err := adminClient.CreateVolumes(t.Context(), request)
	requireSuccess(t, err)
	c.runCommand("volume", "delete", "db", "--yes")
	_, err = adminClient.CreateVolumes(t.Context(), request)
	requireSuccess(t, err)
	c.createVolume("db", "1GiB", "east")
}
