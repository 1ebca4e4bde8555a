package client

import (
	"context"
	"testing"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/nbd/nbdtest"
)

func TestBackfillIsProgressOfPendingSnapshot(t *testing.T) {
	const expectedBytes = 1 << 20
	controller := nbdtest.StartController(t)
	controller.EditVolume("db", func(volume *epochvolv1.Volume) {
		volume.Backfill = &epochvolv1.Backfill{TransferredBytes: expectedBytes}
	})
	client, err := NewClient(controller.Cluster)
	nbdtest.RequireSuccess(t, err)
	defer client.Close()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var actual Progress
	_, err = client.WaitUntilSnapshotReady(ctx, "db", "nightly", func(progress Progress) {
		actual = progress
		cancel()
	})
	nbdtest.RequireError(t, err, context.Canceled)
	if actual.TransferredBytes != expectedBytes {
		t.Errorf("the progress is %+v, expected TransferredBytes=%d", actual, expectedBytes)
	}
}
