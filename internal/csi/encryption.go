package csi

import (
	"errors"

	spec "github.com/container-storage-interface/spec/lib/go/csi"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/epochvol/epochvol/internal/blockformat"
	"github.com/epochvol/epochvol/internal/device"
)

// secretKeyName is the entry of the node-publish Secret that has the key.
const secretKeyName = "key"

// getEncryptionKey returns nil for a volume without encryption. The attribute and the Secret require
// each other, so that no mistake in one of them stores plaintext.
func getEncryptionKey(request *spec.NodePublishVolumeRequest) ([]byte, error) {
	key, hasKey := request.GetSecrets()[secretKeyName]
	switch encryption := request.GetVolumeContext()[encryptionParameter]; {
	case encryption == "" && !hasKey:
		return nil, nil
	case encryption != encryptionLUKS:
		return nil, status.Errorf(codes.InvalidArgument, "the volume has %s=%q, expected %q for a volume with a key",
			encryptionParameter, encryption, encryptionLUKS)
	case !hasKey:
		return nil, status.Errorf(codes.InvalidArgument,
			"an encrypted volume needs a node-publish Secret with the entry %q", secretKeyName)
	}
	if err := blockformat.ValidateKey([]byte(key)); err != nil {
		return nil, status.Errorf(codes.InvalidArgument, "entry %q of the node-publish Secret: %v", secretKeyName, err)
	}
	return []byte(key), nil
}

// openPlaintext returns the device that a pod gets. others are the mounts of volume, and key may be nil.
func openPlaintext(volume blockformat.Formatter, key []byte, others []mount) (blockformat.Formatter, error) {
	if len(others) == 0 {
		// An interrupted call can have left a mapping.
		if err := blockformat.CloseLUKS(volume.DevicePath); err != nil || key == nil {
			return volume, err
		}
		return volume.OpenLUKS(key, false)
	}
	if isEncrypted := others[0].sourcePath != volume.DevicePath; isEncrypted != (key != nil) {
		return volume, status.Errorf(codes.FailedPrecondition,
			"the volume is mounted at %s with another value of %s", others[0].path, encryptionParameter)
	} else if !isEncrypted {
		return volume, nil
	}
	plaintext := blockformat.Formatter{DevicePath: blockformat.GetMappingPath(volume.DevicePath)}
	return plaintext, blockformat.CheckKey(volume.DevicePath, key)
}

// closeUnusedMappings covers the failed devices of the volume too, which a mapping would keep open.
func closeUnusedMappings(volumeName, presentDevicePath string) error {
	devices, err := device.ListDevices()
	for _, listed := range devices {
		if listed.Identity.Name != volumeName {
			continue
		}
		closeMapping := blockformat.CloseLUKSWhenUnused
		if listed.GetPath() == presentDevicePath {
			closeMapping = blockformat.CloseLUKS // A deferred removal could hit the mapping of the next pod.
		}
		if hasMapping, mappingErr := blockformat.HasMapping(listed.GetPath()); !hasMapping {
			err = errors.Join(err, mappingErr)
			continue
		}
		mounts, mountErr := listDeviceMounts(listed.GetPath())
		if mountErr == nil && len(mounts) == 0 {
			mountErr = listed.RunWhileOpen(func() error { return closeMapping(listed.GetPath()) })
		}
		err = errors.Join(err, mountErr)
	}
	return err
}
