package e2e_test

import (
	"context"
	"fmt"
	"testing"

	spec "github.com/container-storage-interface/spec/lib/go/csi"
	"google.golang.org/grpc/codes"

	"github.com/epochvol/epochvol/internal/csi"
)

func listNoAttributes(context.Context, string) ([]map[string]string, error) { return nil, nil }

// createLUKSMetadata returns the magic number and the section "config" of a LUKS2 header.
func createLUKSMetadata(keySlotsBytes int) []byte {
	header := make([]byte, 16<<10)
	copy(header, "LUKS\xba\xbe\x00\x02")
	copy(header[4096:], fmt.Sprintf(`{"config":{"json_size":"12288","keyslots_size":"%d"}}`, keySlotsBytes))
	return header
}

// The sources are created outside the driver, so that the cluster has no record of their classes.
func TestCSIRefusesRawCloneOfUnrecordedEncryption(t *testing.T) {
	const sizeBytes = 32 * mebibyte
	c := startCluster(t)
	attributes := map[string][]map[string]string{}
	controller := csi.NewController(c.openClient(), getOrdersGroup,
		func(_ context.Context, handle string) ([]map[string]string, error) { return attributes[handle], nil })
	for _, step := range []struct {
		name, encryption string
		metadata         []byte
		expected         codes.Code
	}{
		{"encrypted", "luks", createLUKSMetadata(2 * mebibyte), codes.InvalidArgument},
		{"encrypted-by-pod", "", createLUKSMetadata(16*mebibyte - 32<<10), codes.OK}, // The default of cryptsetup.
	} {
		c.createVolume(step.name, "32MiB", "east")
		volume := c.getVolume(step.name)
		requireSuccess(t, c.dialExport(volume.GetUri()).WriteData(t.Context(), step.metadata, 0))
		handle := csi.GetHandle(volume).String()
		attributes[handle] = []map[string]string{{"encryption": step.encryption}}
		c.runCommand("snapshot", "create", step.name, "nightly")
		listing, err := controller.ListSnapshots(t.Context(), &spec.ListSnapshotsRequest{SourceVolumeId: handle})
		requireSuccess(t, err)
		for suffix, source := range map[string]*spec.VolumeContentSource{
			"-clone": createVolumeSource(handle), "-restored": createSnapshotSource(listing.Entries[0].Snapshot.SnapshotId),
		} {
			expectCreationCode(t, controller, createClaimRequest(step.name+suffix, sizeBytes, source), step.expected)
		}
	}
}
