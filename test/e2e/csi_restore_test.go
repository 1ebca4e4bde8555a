package e2e_test

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"time"

	"connectrpc.com/connect"
	spec "github.com/container-storage-interface/spec/lib/go/csi"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/client"
	"github.com/epochvol/epochvol/internal/csi"
)

func expectFailedPrecondition(t *testing.T, operation string, err error) {
	t.Helper()
	if connect.CodeOf(err) != connect.CodeFailedPrecondition {
		t.Fatalf("%s returned %v, expected failed_precondition", operation, err)
	}
}

func TestPartialVolumeIsUnusable(t *testing.T) {
	c, ctx := startCluster(t), t.Context()
	admin := c.openClient()
	c.createVolume("complete", "16MiB", "east", "--group", "shop")
	_, err := admin.CreateVolumes(ctx, &epochvolv1.CreateVolumesRequest{
		Restore: &epochvolv1.Restore{Name: "partial", Source: "backup"}, SizeBytes: 16 << 20, Region: "east", Group: "shop",
	})
	requireSuccess(t, err)
	c.waitUntilProtected()
	if _, err := admin.OpenDevice(ctx, "partial"); !errors.Is(err, client.ErrHeld) {
		t.Fatalf("opening a partial volume returned %v, expected ErrHeld", err)
	}
	_, err = admin.AttachDevice(ctx, "partial", client.AttachOptions{IsTakeover: true})
	expectFailedPrecondition(t, "a takeover", err)
	_, err = admin.CreateSnapshot(ctx, &epochvolv1.CreateSnapshotRequest{Target: "partial", Name: "first"})
	expectFailedPrecondition(t, "a snapshot", err)
	c.runCommand("snapshot", "create", "shop", "first")
	if snapshots, err := admin.GetSnapshot(ctx, "shop", "first"); err != nil || len(snapshots) != 1 {
		t.Fatalf("the group's snapshot is %v, %v, expected only the complete volume", snapshots, err)
	}

	copier, err := admin.AttachDevice(ctx, "partial", client.AttachOptions{IsRestore: true})
	requireSuccess(t, err)
	defer copier.Close()
	_, err = copier.WriteAt(make([]byte, 4096), 0)
	requireSuccess(t, err)
	generation, sequence := copier.GetGeneration(), copier.GetNewestWrite().Sequence
	completeRestore := func(ctx context.Context, generation, sequence uint64) error {
		_, err := admin.UpdateVolume(ctx, &epochvolv1.UpdateVolumeRequest{
			Name: "partial", RestoreCompletion: &epochvolv1.RestoreCompletion{
				VolumeId: copier.GetVolumeID(), Generation: generation, LastSequence: sequence,
			},
		})
		return err
	}
	err = completeRestore(ctx, generation-1, sequence)
	expectFailedPrecondition(t, "a completion of another generation", err)
	shortContext, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	if completeRestore(shortContext, generation, sequence+1000) == nil {
		t.Fatal("a completion succeeded although no other region has confirmed its sequence")
	}
	requireSuccess(t, completeRestore(ctx, generation, sequence))

	t.Log("A complete volume is safe from a late copy and from the deletion of partial volumes.")
	if _, err := copier.WriteAt(make([]byte, 4096), 0); !errors.Is(err, client.ErrFenced) {
		t.Fatalf("a write of the copy returned %v, expected ErrFenced", err)
	}
	_, err = admin.AttachDevice(ctx, "partial", client.AttachOptions{IsRestore: true, IsTakeover: true})
	expectFailedPrecondition(t, "a second copy", err)
	_, err = admin.DeleteVolumes(ctx,
		&epochvolv1.DeleteVolumesRequest{Names: []string{"partial"}, RequiresIncompleteRestore: true})
	expectFailedPrecondition(t, "the deletion", err)
	device, err := admin.OpenDevice(ctx, "partial")
	requireSuccess(t, err)
	requireSuccess(t, device.Close())
}

func TestCSIDeletesRestoreOfDeletedSnapshot(t *testing.T) {
	c, ctx := startCluster(t), t.Context()
	admin := c.openClient()
	controller := csi.NewController(admin, getOrdersGroup, listNoAttributes)
	c.createVolume("data", "64MiB", "east", "--group", "shop.orders") // Only a claim that joins a group is copied.
	device, err := admin.OpenDevice(ctx, "data")
	requireSuccess(t, err)
	content := make([]byte, 48<<20)
	for index := range content {
		content[index] = 7
	}
	_, err = device.WriteAt(content, 0)
	requireSuccess(t, errors.Join(err, device.Close()))
	created, err := controller.CreateSnapshot(ctx,
		&spec.CreateSnapshotRequest{Name: "first", SourceVolumeId: csi.GetHandle(c.getVolume("data")).String()})
	requireSuccess(t, err)
	snapshotHandle := created.Snapshot.SnapshotId
	for name, source := range map[string]string{"interrupted": snapshotHandle, "foreign": "backup"} {
		_, err = admin.CreateVolumes(ctx, &epochvolv1.CreateVolumesRequest{
			Restore: &epochvolv1.Restore{Name: name, Source: source}, SizeBytes: 64 << 20, Region: "east",
		})
		requireSuccess(t, err)
	}

	results := make(chan error, 1)
	go func() {
		request := createClaimRequest("copying", 0, createSnapshotSource(snapshotHandle), inOrdersGroup...)
		request.Parameters["maxBandwidth"] = "2MB"
		_, err := controller.CreateVolume(ctx, request)
		results <- err
	}()
	waitUntil(t, "the copy has begun", func() error {
		volume, err := admin.GetVolume(ctx, "copying")
		if err == nil && volume.GetLastSequence() == 0 {
			return errors.New("last_sequence is 0")
		}
		return err
	})
	_, err = controller.DeleteSnapshot(ctx, &spec.DeleteSnapshotRequest{SnapshotId: snapshotHandle})
	requireSuccess(t, err)
	if err := <-results; status.Code(err) != codes.NotFound || len(c.listVolumes()) != 3 {
		t.Fatalf("the restore returned %v and left %v, expected NotFound and no volume copying", err, c.listVolumes())
	}

	go controller.DeleteAbandonedRestores(ctx, slog.New(slog.DiscardHandler))
	c.waitForVolumes("the interrupted restore is deleted", func(v *volume) bool { return v.GetName() != "interrupted" })
	c.getVolume("foreign")
}

func createBlockCapability() *spec.VolumeCapability {
	return &spec.VolumeCapability{
		AccessType: &spec.VolumeCapability_Block{Block: &spec.VolumeCapability_BlockVolume{}},
		AccessMode: &spec.VolumeCapability_AccessMode{Mode: spec.VolumeCapability_AccessMode_SINGLE_NODE_WRITER},
	}
}
