package e2e_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	spec "github.com/container-storage-interface/spec/lib/go/csi"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/csi"
	"github.com/epochvol/epochvol/test/guest"
	"github.com/epochvol/epochvol/test/prerequisites"
)

func buildGuestProgram(t *testing.T, moduleDirectory, packagePath string) guest.File {
	t.Helper()
	path := filepath.Join(t.TempDir(), "program")
	build := exec.Command("go", "build", "-C", moduleDirectory, "-buildvcs=false", "-trimpath", "-o", path, packagePath)
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("build %s: %v\n%s", packagePath, err, output)
	}
	content, err := os.ReadFile(path)
	requireSuccess(t, err)
	return guest.File{Content: content, Mode: 0o755}
}

func TestCSISanity(t *testing.T) {
	c := startCluster(t)
	h := c.startGuestHostWithFiles(guest.Linux61, map[string]guest.File{
		"/usr/bin/epochvol-csi": buildGuestProgram(t, "../..", "./cmd/epochvol-csi"),
		"/usr/bin/csi-sanity": buildGuestProgram(t, "../kubernetes/tools",
			"github.com/kubernetes-csi/csi-test/v5/cmd/csi-sanity"),
		"/parameters.yaml": {Content: []byte("region: east"), Mode: 0o644},
		"/encrypted.yaml":  {Content: []byte("{region: east, encryption: luks}"), Mode: 0o644},
		"/secrets.yaml":    {Content: []byte("NodePublishVolumeSecret: {key: 6f1d3c0a9b8e47d2a5c4e3f20718b9d6}"), Mode: 0o644},
	})
	h.RunScript(`epochvol-csi controller --socket /run/controller.sock 2>/dev/console &
		epochvol-csi node --node-name a --socket /run/node.sock --registration-socket /run/registry.sock 2>/dev/console &`)
	h.waitForSuccess("[ -S /run/controller.sock ] && [ -S /run/node.sock ]")
	const nodeFlag = " --ginkgo.focus 'Node Service'"
	for _, flags := range []string{
		"", "--csi.testvolumeaccesstype block" + nodeFlag,
		"--csi.testvolumeparameters /encrypted.yaml --csi.secrets /secrets.yaml" + nodeFlag,
	} {
		output := h.RunScript(fmt.Sprintf("csi-sanity --ginkgo.no-color --csi.endpoint /run/node.sock "+
			"--csi.controllerendpoint /run/controller.sock --csi.testvolumeparameters /parameters.yaml "+
			"--csi.testvolumesize %d --csi.testvolumeexpandsize %d %s", 32<<20, 64<<20, flags))
		summary := regexp.MustCompile(`SUCCESS! -- [1-9]\d+ Passed.*`).FindString(output)
		if summary == "" {
			t.Fatalf("csi-sanity %s passed fewer than 10 cases:\n%s", flags, output)
		}
		t.Log(summary)
	}
	h.expectOutput("epochvol attachment list --json", "[]")
}

func TestCSIKeepsAndRestoresSnapshot(t *testing.T) {
	prerequisites.RequirePrograms(t, "qemu-io")
	c, ctx := startCluster(t), t.Context()
	getClaimGroup := func(context.Context, string, string) (string, error) { return "orders", nil }
	controller := csi.NewController(c.openClient(), getClaimGroup, listNoAttributes)
	var source *spec.VolumeContentSource
	createVolume := func(name string) string {
		response, err := controller.CreateVolume(ctx, &spec.CreateVolumeRequest{
			Name: name, VolumeContentSource: source,
			Parameters: map[string]string{
				"region": "east", "maxIOPS": "500", "csi.storage.k8s.io/pvc/name": name, "csi.storage.k8s.io/pvc/namespace": "shop",
			},
			VolumeCapabilities: []*spec.VolumeCapability{createBlockCapability()},
		})
		requireSuccess(t, err)
		return response.Volume.VolumeId
	}
	deleteVolume := func(handle string, expectedCode codes.Code, expectedVolumeCount int) {
		t.Helper()
		_, err := controller.DeleteVolume(ctx, &spec.DeleteVolumeRequest{VolumeId: handle})
		if count := len(c.listVolumes()); status.Code(err) != expectedCode || count != expectedVolumeCount {
			t.Fatalf("deleting %s returned %v and left %d volumes, expected %s and %d",
				handle, err, count, expectedCode, expectedVolumeCount)
		}
	}
	dataHandle, logHandle := createVolume("data"), createVolume("log")
	if volume := c.getVolume("log"); volume.GetGroup() != "shop.orders" || volume.GetMaxIops() != 500 {
		t.Fatalf("the volume is %v, expected the group shop.orders and max_iops=500", volume)
	}
	runQemuIO := func(name, command string) {
		t.Helper()
		executeProgram(nil, "qemu-io", "-f", "raw", "-c", command, c.getVolume(name).GetUri()).requireOutput(t)
	}
	c.waitUntilProtected()
	runQemuIO("data", "write -P 7 4k 2500k")
	created, err := controller.CreateSnapshot(ctx, &spec.CreateSnapshotRequest{Name: "first", SourceVolumeId: dataHandle})
	requireSuccess(t, err)
	runQemuIO("data", "write -P 8 4k 2500k")
	deleteVolume(dataHandle, codes.FailedPrecondition, 2)
	deleteVolume(logHandle, codes.OK, 1)

	t.Log("A repeated call completes an interrupted restore, and leaves a complete one alone.")
	source = &spec.VolumeContentSource{Type: &spec.VolumeContentSource_Snapshot{
		Snapshot: &spec.VolumeContentSource_SnapshotSource{SnapshotId: created.Snapshot.SnapshotId},
	}}
	_, err = c.openClient().CreateVolumes(ctx, &epochvolv1.CreateVolumesRequest{
		Restore:   &epochvolv1.Restore{Name: "interrupted", Source: created.Snapshot.SnapshotId},
		SizeBytes: 1 << 30, Region: "east", Group: "shop.orders", MaxIops: new(uint64(500)),
	})
	requireSuccess(t, err)
	for _, name := range []string{"restored", "interrupted"} {
		createVolume(name)
		runQemuIO(name, "read -P 7 4k 2500k")
		runQemuIO(name, "write -P 9 4k 4k")
		createVolume(name)
		runQemuIO(name, "read -P 9 4k 4k")
		c.runCommand("volume", "delete", name, "--yes")
	}
	source = nil
	_, err = controller.DeleteSnapshot(ctx, &spec.DeleteSnapshotRequest{SnapshotId: created.Snapshot.SnapshotId})
	requireSuccess(t, err)
	deleteVolume(dataHandle, codes.OK, 0)

	t.Log("The old handle does not delete a later volume of the same name.")
	createVolume("data")
	deleteVolume(dataHandle, codes.OK, 1)
}
