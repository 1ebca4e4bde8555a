package e2e_test

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"testing"

	spec "github.com/container-storage-interface/spec/lib/go/csi"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/epochvol/epochvol/internal/csi"
	"github.com/epochvol/epochvol/test/guest"
)

func createSnapshotSource(handle string) *spec.VolumeContentSource {
	return &spec.VolumeContentSource{Type: &spec.VolumeContentSource_Snapshot{
		Snapshot: &spec.VolumeContentSource_SnapshotSource{SnapshotId: handle},
	}}
}

func createVolumeSource(handle string) *spec.VolumeContentSource {
	return &spec.VolumeContentSource{Type: &spec.VolumeContentSource_Volume{
		Volume: &spec.VolumeContentSource_VolumeSource{VolumeId: handle},
	}}
}

// createClaimRequest takes each parameter as KEY=VALUE. The default region is east.
func createClaimRequest(
	name string, sizeBytes int64, source *spec.VolumeContentSource, parameters ...string,
) *spec.CreateVolumeRequest {
	request := &spec.CreateVolumeRequest{
		Name: name, VolumeContentSource: source, CapacityRange: &spec.CapacityRange{RequiredBytes: sizeBytes},
		Parameters:         map[string]string{"region": "east"},
		VolumeCapabilities: []*spec.VolumeCapability{createBlockCapability()},
	}
	for _, parameter := range parameters {
		key, value, _ := strings.Cut(parameter, "=")
		request.Parameters[key] = value
	}
	return request
}

// inOrdersGroup is the parameter with which getOrdersGroup puts a claim into the group shop.orders.
var inOrdersGroup = []string{"csi.storage.k8s.io/pvc/name=claim", "csi.storage.k8s.io/pvc/namespace=shop"}

func getOrdersGroup(context.Context, string, string) (string, error) { return "orders", nil }

func TestCSIClonesClaimsAndSnapshots(t *testing.T) {
	c, ctx := startCluster(t), t.Context()
	controller := csi.NewController(c.openClient(), getOrdersGroup, listNoAttributes)
	createVolume := func(request *spec.CreateVolumeRequest) *spec.Volume {
		t.Helper()
		response, err := controller.CreateVolume(ctx, request)
		requireSuccess(t, err)
		return response.Volume
	}
	expectRefusal := func(request *spec.CreateVolumeRequest, expectedCode codes.Code) {
		t.Helper()
		volumeCount := len(c.listVolumes())
		if _, err := controller.CreateVolume(ctx, request); status.Code(err) != expectedCode {
			t.Fatalf("creating %s returned %v, expected %s", request.Name, err, expectedCode)
		}
		if actual := len(c.listVolumes()); actual != volumeCount {
			t.Fatalf("the refusal of %s left %d volumes, expected %d", request.Name, actual, volumeCount)
		}
	}
	writeByte := func(name string, value byte) {
		connection := c.dialExport(c.getVolume(name).GetUri())
		requireSuccess(t, connection.WriteData(ctx, bytes.Repeat([]byte{value}, mebibyte), 0))
	}
	expectByte := func(name string, value byte) { c.expectContent(name, bytes.Repeat([]byte{value}, mebibyte)) }

	c.createVolume("data", "64MiB", "east", "--standby", "west", "--mode", "sync", "--local-copies", "1", "--group", "db")
	c.createVolume("log", "64MiB", "east", "--group", "db")
	writeByte("data", 7)
	writeByte("log", 6)
	handle := csi.GetHandle(c.getVolume("data")).String()
	created, err := controller.CreateSnapshot(ctx, &spec.CreateSnapshotRequest{Name: "first", SourceVolumeId: handle})
	requireSuccess(t, err)
	writeByte("data", 8)
	claim, snapshot := createVolumeSource(handle), createSnapshotSource(created.Snapshot.SnapshotId)

	t.Log("A clone has the settings of its class, and at least the size of its source.")
	restored := createVolume(createClaimRequest("restored", 32*mebibyte, snapshot))
	expectByte("restored", 7)
	if v := c.getVolume("restored"); restored.CapacityBytes != 64*mebibyte || v.Mode != "async" || v.LocalCopies != 2 ||
		v.RemoteCopies != 1 || v.ChosenStandbyRegion != "" || v.Group != "" || v.LastSequence != 1 {
		t.Fatalf("the volume is {%v}, expected an unwritten clone of 64 MiB with the default settings", v)
	}
	movedRequest := createClaimRequest("moved", 128*mebibyte, claim, "region=north")
	var calls errgroup.Group
	for range 2 {
		calls.Go(func() error {
			_, err := controller.CreateVolume(ctx, movedRequest)
			return err
		})
	}
	requireSuccess(t, calls.Wait())
	expectByte("moved", 8)
	if v := c.getVolume("moved"); v.Region != "north" || v.SizeBytes != 128*mebibyte {
		t.Fatalf("the volume is {%v}, expected 128 MiB in north", v)
	}

	t.Log("A clone begins a group. Later claims join it, and get nothing of the source's group.")
	createVolume(createClaimRequest("leader", 0, claim, inOrdersGroup...))
	createVolume(createClaimRequest("blank", 0, nil, inOrdersGroup...))
	createVolume(createClaimRequest("copied", 0, snapshot, inOrdersGroup...))
	c.waitUntilProtected()
	for name, value := range map[string]byte{"leader": 8, "blank": 0, "copied": 7} {
		expectByte(name, value)
	}
	expectRefusal(createClaimRequest("late", 0, claim, inOrdersGroup...), codes.InvalidArgument)

	expectRefusal(createClaimRequest("foreign", 0, claim, "tenant=acme"), codes.InvalidArgument)
	expectRefusal(createClaimRequest("foreign", 0, snapshot, "tenant=acme"), codes.InvalidArgument)
	expectRefusal(createClaimRequest("stale", 0, createVolumeSource(handle+"0")), codes.NotFound)
	expectRefusal(createClaimRequest("restored", 32*mebibyte, claim), codes.AlreadyExists)
	expectRefusal(createClaimRequest("restored", 32*mebibyte, nil), codes.AlreadyExists)
	small := createClaimRequest("small", 0, snapshot)
	small.CapacityRange.LimitBytes = 32 * mebibyte
	expectRefusal(small, codes.OutOfRange)

	t.Log("A repeated call needs no source, and changes nothing.")
	writeByte("restored", 9)
	c.runCommand("volume", "delete", "data", "--yes")
	if actual := createVolume(createClaimRequest("restored", 32*mebibyte, snapshot)); actual.VolumeId != restored.VolumeId {
		t.Fatalf("the repeated call returned %s, expected %s", actual.VolumeId, restored.VolumeId)
	}
	expectByte("restored", 9)
}

// Both filesystems and both LUKS headers have the same UUID.
func TestCSIMountsLargerCloneBesideItsSource(t *testing.T) {
	c := startCluster(t)
	h := c.startGuestHostWithFiles(guest.Linux61, map[string]guest.File{
		"/usr/bin/epochvol-csi": buildGuestProgram(t, "../..", "./cmd/epochvol-csi"),
		"/usr/bin/publish":      buildGuestProgram(t, "../..", "./test/guest/publish"),
	})
	h.RunScript("epochvol-csi node --node-name a --socket /run/node.sock --registration-socket /run/registry.sock " +
		"2>/dev/console &")
	h.waitForSuccess("[ -S /run/node.sock ]")
	controller := csi.NewController(c.openClient(), nil, listNoAttributes)
	mountClaim := func(name string, sizeBytes int64, source *spec.VolumeContentSource) string {
		response, err := controller.CreateVolume(t.Context(), createClaimRequest(name, sizeBytes, source, "encryption=luks"))
		requireSuccess(t, err)
		h.RunScript(fmt.Sprintf(`publish /run/node.sock '{"volume_id": %q, "target_path": "/run/%s",
			"volume_capability": {"mount": {"fs_type": "xfs"}, "access_mode": {"mode": "SINGLE_NODE_WRITER"}},
			"volume_context": {"encryption": "luks"}, "secrets": {"key": "6f1d3c0a9b8e47d2a5c4e3f20718b9d6"}}'`,
			response.Volume.VolumeId, name))
		return response.Volume.VolumeId
	}
	handle := mountClaim("source", 320*mebibyte, nil)
	h.RunScript("echo before >/run/source/file && sync")
	mountClaim("clone", 1<<30, createVolumeSource(handle))
	h.RunScript("echo after >/run/source/file && sync")
	h.expectOutput("cat /run/clone/file", "before")
	h.expectOutput(`df -m /run/clone | awk 'END { print ($(NF - 4) > 900) }'`, "1")
}
