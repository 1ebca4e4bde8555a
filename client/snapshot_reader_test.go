package client

import (
	"context"
	"net"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/nbd/nbdtest"
)

func TestSnapshotReadEndsAfterSilentOwnerIsReplaced(t *testing.T) {
	f := startDeviceFixture(t)
	reader, err := f.client.OpenSnapshot(t.Context(), "db", "nightly", "")
	nbdtest.RequireSuccess(t, err)
	defer reader.Close()
	f.owner.volume.HoldRequests()
	f.announceOwner(startMockOwner(t, "db", f.owner.volume.CloneVolume()).uri, 2)
	result := make(chan error, 1)
	go func() {
		_, err := reader.ReadAt(make([]byte, 512), 0)
		result <- err
	}()
	nbdtest.RequireError(t, nbdtest.ReceiveValue(t, result), nbd.ErrDisconnected)
}

func TestOpenSnapshotFollowsReplacementOfSilentOwner(t *testing.T) {
	f := startDeviceFixture(t)
	nbdtest.RequireSuccess(t, f.device.Close())
	silentOwner, err := net.Listen("tcp", "127.0.0.1:0")
	nbdtest.RequireSuccess(t, err)
	defer silentOwner.Close()
	f.announceOwner("nbd://"+silentOwner.Addr().String()+"/db", 2)
	// The deadline precedes the handshake's timeout of 30 s.
	ctx, cancel := context.WithTimeout(t.Context(), 28*time.Second)
	defer cancel()
	go func() {
		if connection, err := silentOwner.Accept(); err == nil {
			defer connection.Close()
			f.announceOwner(f.owner.uri, 3)
			<-t.Context().Done()
		}
	}()
	reader, err := f.client.OpenSnapshot(ctx, "db", "nightly", "")
	nbdtest.RequireSuccess(t, err)
	nbdtest.RequireSuccess(t, reader.Close())
}

// movingService moves the volume to west-1 just before it lists the snapshots.
type movingService struct{ *nbdtest.Controller }

func (s movingService) ListSnapshots(
	ctx context.Context, request *epochvolv1.ListSnapshotsRequest,
) (*epochvolv1.ListSnapshotsResponse, error) {
	s.EditVolume("db", func(volume *epochvolv1.Volume) { volume.Node, volume.Uri = "west-1", "nbd://west-1:10809/db" })
	return s.Controller.ListSnapshots(ctx, request)
}

func TestSnapshotLocationNamesTheNodeOfItsURI(t *testing.T) {
	f, service := startAttachmentFixture(t)
	service.adminService = movingService{f.controller}
	if _, nodeName, err := f.client.LocateSnapshot(t.Context(), "db", "nightly"); err != nil || nodeName != "west-1" {
		t.Errorf("nodeName=%q err=%v, expected west-1", nodeName, err)
	}
}
