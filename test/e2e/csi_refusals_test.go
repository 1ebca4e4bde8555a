package e2e_test

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path"
	"slices"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	spec "github.com/container-storage-interface/spec/lib/go/csi"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/client"
	"github.com/epochvol/epochvol/internal/csi"
)

func expectCreationCode(t *testing.T, controller *csi.Controller, request *spec.CreateVolumeRequest, expected codes.Code) {
	t.Helper()
	if _, err := controller.CreateVolume(t.Context(), request); status.Code(err) != expected {
		t.Errorf("creating %s with %v returned %v, expected %s", request.Name, request.Parameters, err, expected)
	}
}

func TestCSIRefusesOtherParametersAndSharedSnapshot(t *testing.T) {
	const sizeBytes, encryption = 32 * mebibyte, "encryption=luks"
	c := startCluster(t)
	controller := csi.NewController(c.openClient(), getOrdersGroup, listNoAttributes)

	t.Log("A repeated call needs the parameters of the first.")
	for _, step := range []struct{ name, parameter string }{
		{"encrypted", encryption}, {"unforced", "forcePodDeletion=false"}, {"limited", "maxIOPS=500"},
	} {
		for range 2 {
			expectCreationCode(t, controller, createClaimRequest(step.name, sizeBytes, nil, step.parameter), codes.OK)
		}
		expectCreationCode(t, controller, createClaimRequest(step.name, sizeBytes, nil), codes.AlreadyExists)
	}
	expectCreationCode(t, controller, createClaimRequest("plain", sizeBytes, nil), codes.OK)
	expectCreationCode(t, controller, createClaimRequest("plain", sizeBytes, nil, encryption), codes.AlreadyExists)

	t.Log("The clone of an encrypted volume needs an encrypted class.")
	source := createVolumeSource(csi.GetHandle(c.getVolume("encrypted")).String())
	expectCreationCode(t, controller, createClaimRequest("ciphertext", sizeBytes, source), codes.InvalidArgument)
	expectCreationCode(t, controller, createClaimRequest("clone", sizeBytes, source, encryption), codes.OK)
	expectCreationCode(t, controller, createClaimRequest("clone", sizeBytes, source), codes.AlreadyExists)

	t.Log("After the deletion of its claim, a repeated call returns the volume, and a first one has a final error.")
	for _, name := range []string{"data", "log"} {
		expectCreationCode(t, controller, createClaimRequest(name, sizeBytes, nil, inOrdersGroup...), codes.OK)
	}
	withoutClaims := csi.NewController(c.openClient(),
		func(context.Context, string, string) (string, error) { return "", csi.ErrClaimDeleted }, listNoAttributes)
	expectCreationCode(t, withoutClaims, createClaimRequest("data", sizeBytes, nil, inOrdersGroup...), codes.OK)
	expectCreationCode(t, withoutClaims, createClaimRequest("late", sizeBytes, nil, inOrdersGroup...), codes.NotFound)

	t.Log("The deletion of one handle does not take the snapshot of another volume with it.")
	c.runCommand("snapshot", "create", "shop.orders", "nightly")
	before, err := controller.ListSnapshots(t.Context(), &spec.ListSnapshotsRequest{})
	requireSuccess(t, err)
	deletion := &spec.DeleteSnapshotRequest{SnapshotId: before.Entries[0].Snapshot.SnapshotId}
	_, deletionErr := controller.DeleteSnapshot(t.Context(), deletion)
	after, err := controller.ListSnapshots(t.Context(), &spec.ListSnapshotsRequest{})
	requireSuccess(t, err)
	if status.Code(deletionErr) != codes.FailedPrecondition || len(after.Entries) != 2 {
		t.Errorf("the deletion returned %v and left %v, expected %s and 2 snapshots", deletionErr, after, codes.FailedPrecondition)
	}
}

// The paused nodes of the group delay the copy, which has already resolved its snapshot's handle.
func TestCSIRestoresNoLaterSnapshotOfSameName(t *testing.T) {
	c, ctx := startCluster(t), t.Context()
	admin := c.openClient()
	controller := csi.NewController(admin, getOrdersGroup, listNoAttributes)
	c.createVolume("source", "16MiB", "west", "--standby", "north")
	c.createVolume("sibling", "16MiB", "east", "--group", "shop.orders")
	c.waitUntilProtected()
	c.runCommand("snapshot", "create", "source", "nightly")
	listing, err := controller.ListSnapshots(ctx, &spec.ListSnapshotsRequest{})
	requireSuccess(t, err)
	source, sibling := createSnapshotSource(listing.Entries[0].Snapshot.SnapshotId), c.getVolume("sibling")
	c.runLocal("pause", sibling.Node, sibling.MirrorNode)
	results := make(chan error, 1)
	go func() {
		_, err := controller.CreateVolume(ctx, createClaimRequest("restored", 16*mebibyte, source, inOrdersGroup...))
		results <- err
	}()
	waitUntil(t, "the copy attaches its volume", func() error {
		volume, err := admin.GetVolume(ctx, "restored")
		if err == nil && len(volume.Attachments) == 0 {
			return errors.New("the volume has no attachment")
		}
		return err
	})
	_, err = admin.DeleteSnapshot(ctx, &epochvolv1.DeleteSnapshotRequest{Target: "source", Name: "nightly"})
	requireSuccess(t, err)
	c.runCommand("snapshot", "create", "source", "nightly")
	c.runLocal("resume", sibling.Node, sibling.MirrorNode)
	if err := <-results; status.Code(err) != codes.NotFound {
		t.Errorf("the restore of a replaced snapshot returned %v, expected %s", err, codes.NotFound)
	}
}

// openInterceptedClient returns a client that calls intercept with the name of each procedure before it sends the call.
func (c *testCluster) openInterceptedClient(intercept func(procedure string)) *client.Client {
	direct := *c.config
	direct.Emulation, direct.Controllers = nil, slices.Clone(direct.Controllers[:1])
	target := &url.URL{Scheme: "http", Host: direct.Controllers[0].APIAddress}
	server := httptest.NewUnstartedServer(&httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
		intercept(path.Base(request.In.URL.Path))
		request.SetURL(target)
	}})
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetHTTP1(true)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	c.t.Cleanup(server.Close)
	direct.Controllers[0].APIAddress = server.Listener.Addr().String()
	intercepted, err := client.NewClient(&direct)
	requireSuccess(c.t, err)
	c.t.Cleanup(intercepted.Close)
	return intercepted
}

// The volume is replaced after the driver has compared its ID, and before the driver's change arrives.
func TestCSIChangesNoLaterVolumeOfSameName(t *testing.T) {
	c := startCluster(t, "--nodes-per-region", "1")
	c.createVolume("db", "16MiB", "east")
	var replacementCount atomic.Int32
	controller := csi.NewController(c.openInterceptedClient(func(procedure string) {
		if procedure == "ResizeVolume" || procedure == "CreateSnapshot" {
			c.runCommand("volume", "delete", "db", "--yes")
			c.createVolume("db", "16MiB", "east")
			replacementCount.Add(1)
		}
	}), getOrdersGroup, listNoAttributes)

	_, err := controller.ControllerExpandVolume(t.Context(), &spec.ControllerExpandVolumeRequest{
		VolumeId: csi.GetHandle(c.getVolume("db")).String(), CapacityRange: &spec.CapacityRange{RequiredBytes: 32 * mebibyte},
	})
	if sizeBytes := c.getVolume("db").SizeBytes; connect.CodeOf(err) != connect.CodeNotFound || sizeBytes != 16*mebibyte {
		t.Errorf("the expansion returned %v and left sizeBytes=%d, expected not_found and 16 MiB", err, sizeBytes)
	}
	_, err = controller.CreateSnapshot(t.Context(), &spec.CreateSnapshotRequest{
		Name: "nightly", SourceVolumeId: csi.GetHandle(c.getVolume("db")).String(),
	})
	listing, listingErr := controller.ListSnapshots(t.Context(), &spec.ListSnapshotsRequest{})
	requireSuccess(t, listingErr)
	if connect.CodeOf(err) != connect.CodeNotFound || len(listing.Entries) > 0 || replacementCount.Load() < 2 {
		t.Errorf("after %d replacements the snapshot returned %v and left {%v}, expected not_found and no snapshot",
			replacementCount.Load(), err, listing)
	}
}
