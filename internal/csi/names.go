package csi

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"regexp"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/config"
)

// Kubernetes and the quorum store the results of this file, so later releases must compute the same.

var (
	nonAlphanumericPattern = regexp.MustCompile(`[^A-Za-z0-9]+`)
	sourceSuffixPattern    = regexp.MustCompile(`\.csi-[0-9a-f]{12}$`)
	snapshotHandlePattern  = regexp.MustCompile(`^[^+]+\+[0-9a-f]{16}$`)
)

const (
	maxNameBytes    = 63
	nameDigestBytes = 12
)

// Handle identifies a volume to Kubernetes. It has the ID, because a name can be reused.
type Handle struct{ Name, ID string }

// GetHandle returns the handle of volume.
func GetHandle(volume *epochvolv1.Volume) Handle { return Handle{volume.GetName(), volume.GetId()} }

func (h Handle) String() string { return h.Name + "/" + h.ID }

// ParseHandle parses NAME/ID. Its error has codes.NotFound, since no volume has an invalid handle.
func ParseHandle(text string) (Handle, error) {
	name, id, _ := strings.Cut(text, "/")
	if id == "" || config.ValidateName("volume", name) != nil {
		return Handle{}, status.Errorf(codes.NotFound, "invalid volume handle %q: expected NAME/ID", text)
	}
	return Handle{name, id}, nil
}

// GetHostName returns the host of the attachments of the Kubernetes node nodeName.
func GetHostName(nodeName string) string { return convertName(nodeName, maxNameBytes) }

// convertName returns text if that is a valid name of at most maxBytes, and otherwise a prefix and a digest.
func convertName(text string, maxBytes int) string {
	if len(text) <= maxBytes && config.ValidateName("volume", text) == nil {
		return text
	}
	digest := sha256.Sum256([]byte(text))
	prefix := nonAlphanumericPattern.ReplaceAllString(text, "-")
	return strings.TrimLeft(fmt.Sprintf("%.*s-%x", maxBytes-2*nameDigestBytes-1, prefix, digest[:nameDigestBytes]), "-")
}

// getSourceSuffix returns the end of the names of the snapshots that the driver takes for volumeName.
// A snapshot covers a whole consistency group, so only its name tells for which volume it was taken.
func getSourceSuffix(volumeName string) string {
	digest := sha256.Sum256([]byte(volumeName))
	return fmt.Sprintf(".csi-%x", digest[:6])
}

func getSnapshotName(requestName, volumeName string) string {
	suffix := getSourceSuffix(volumeName)
	return convertName(requestName, maxNameBytes-len(suffix)) + suffix
}

// isForOtherVolume reports whether the driver took snapshot for another volume of the same group.
func isForOtherVolume(snapshot *epochvolv1.Snapshot) bool {
	suffix := sourceSuffixPattern.FindString(snapshot.GetName())
	return suffix != "" && suffix != getSourceSuffix(snapshot.GetVolume())
}

// formatSnapshotHandle returns VOLUME+ID. Both names together could exceed CSI's limit of 128 bytes.
// A VolumeSnapshot cannot change its handle, so ID is the one at the snapshot's creation.
func formatSnapshotHandle(snapshot *epochvolv1.Snapshot) string {
	return fmt.Sprintf("%s+%016x", snapshot.GetVolume(), cmp.Or(snapshot.GetOriginalId(), snapshot.GetId()))
}
