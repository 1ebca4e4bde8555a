package csi

import (
	"context"
	"slices"

	spec "github.com/container-storage-interface/spec/lib/go/csi"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/blockformat"
)

// ListAttributesFunc returns the volumeAttributes of each PersistentVolume that has handle.
type ListAttributesFunc func(ctx context.Context, handle string) ([]map[string]string, error)

// checkSourceEncryption refuses to copy an encrypted source into a class without encryption, since a
// node cannot tell the ciphertext of a raw block volume from the data of its pod. snapshot may be nil.
func (c *Controller) checkSourceEncryption(
	ctx context.Context, request *spec.CreateVolumeRequest, source *epochvolv1.Volume, snapshot *epochvolv1.Snapshot,
) error {
	if request.Parameters[encryptionParameter] != "" {
		return nil
	}
	isEncrypted := isEncryptedClass(source.CreationParameters)
	// A node refuses to mount ciphertext as a filesystem.
	isRaw := slices.ContainsFunc(request.VolumeCapabilities, func(capability *spec.VolumeCapability) bool {
		return capability.GetBlock() != nil
	})
	if source.CreationParameters == "" && isRaw {
		var err error
		if isEncrypted, err = c.detectEncryption(ctx, getSourceHandle(request), snapshot); err != nil {
			// This code tells the caller to repeat the call.
			return status.Errorf(codes.Unavailable, "detect the encryption of source %s: %v", getSourceHandle(request), err)
		}
	}
	if isEncrypted {
		return status.Errorf(codes.InvalidArgument, "source %s is encrypted, and the StorageClass lacks %s=%s",
			getSourceHandle(request), encryptionParameter, encryptionLUKS)
	}
	return nil
}

// detectEncryption is for a source whose class the cluster has not recorded. A snapshot can outlast
// its PersistentVolume, and a claim's volume cannot be read while its node holds it.
func (c *Controller) detectEncryption(ctx context.Context, handle string, snapshot *epochvolv1.Snapshot) (bool, error) {
	if snapshot == nil {
		attributes, err := c.listAttributes(ctx, handle)
		return slices.ContainsFunc(attributes, func(values map[string]string) bool { return values[encryptionParameter] != "" }), err
	}
	reader, err := c.cluster.OpenSnapshot(ctx, snapshot.Volume, snapshot.Name, "")
	if err != nil {
		return false, err
	}
	defer reader.Close()
	defer context.AfterFunc(ctx, func() { _ = reader.Close() })()
	return blockformat.HasOwnLUKSHeader(reader)
}
