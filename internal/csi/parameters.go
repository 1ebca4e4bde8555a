package csi

import (
	"cmp"
	"errors"
	"maps"
	"net/url"
	"slices"
	"strconv"
	"strings"

	spec "github.com/container-storage-interface/spec/lib/go/csi"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/config"
)

// RegionParameter is the parameter of a StorageClass that names the home region.
const RegionParameter = "region"

// These parameters of a StorageClass become attributes of each PersistentVolume.
const (
	// ForcePodDeletionParameter is "false" if only its kubelet may end a pod with the volume.
	ForcePodDeletionParameter = "forcePodDeletion"
	encryptionParameter       = "encryption"
	encryptionLUKS            = "luks"
)

// selectAttributes returns the parameters that the nodes and the recovery controller need.
func selectAttributes(parameters map[string]string) map[string]string {
	attributes := maps.Clone(parameters)
	maps.DeleteFunc(attributes, func(key, _ string) bool {
		return key != ForcePodDeletionParameter && key != encryptionParameter
	})
	return attributes
}

// external-provisioner adds these parameters with --extra-create-metadata.
const (
	reservedParameterPrefix = "csi.storage.k8s.io/"
	claimNameParameter      = reservedParameterPrefix + "pvc/name"
	claimNamespaceParameter = reservedParameterPrefix + "pvc/namespace"
)

const (
	blockBytes         = 4096
	defaultVolumeBytes = 1 << 30
	minVolumeBytes     = 16 << 20
	maxVolumeBytes     = 64 << 40
)

// encodeParameters returns Volume.creation_parameters, which is a URL query. Later releases must compute the same.
func encodeParameters(parameters map[string]string) string {
	values := url.Values{}
	for key, value := range parameters {
		if !strings.HasPrefix(key, reservedParameterPrefix) {
			values.Set(key, value)
		}
	}
	return values.Encode()
}

// isEncryptedClass takes a result of encodeParameters.
func isEncryptedClass(creationParameters string) bool {
	values, _ := url.ParseQuery(creationParameters) // Another program's text has no such parameter.
	return values.Has(encryptionParameter)
}

// parseParameters converts the parameters of a StorageClass. The cluster validates the names.
func parseParameters(parameters map[string]string) (*epochvolv1.CreateVolumesRequest, error) {
	request := &epochvolv1.CreateVolumesRequest{CreationParameters: encodeParameters(parameters)}
	for _, key := range slices.Sorted(maps.Keys(parameters)) {
		if err := applyParameter(request, key, parameters[key]); err != nil {
			return nil, status.Errorf(codes.InvalidArgument, "StorageClass parameter %s=%q: %v", key, parameters[key], err)
		}
	}
	return request, requireField("StorageClass parameter "+RegionParameter, request.Region)
}

func applyParameter(request *epochvolv1.CreateVolumesRequest, key, value string) (err error) {
	switch key {
	case RegionParameter:
		request.Region = value
	case "standbyRegion":
		request.StandbyRegion = value
	case "mode":
		request.Mode = value
	case "tenant":
		request.Tenant = value
	case "localCopies":
		request.LocalCopies, err = parseCopyCount(value)
	case "remoteCopies":
		request.RemoteCopies, err = parseCopyCount(value)
	case "maxIOPS":
		limit, err := strconv.ParseUint(value, 10, 64)
		if err != nil {
			return errors.New("expected a number of requests per second, or 0 for no limit")
		}
		request.MaxIops = &limit
	case "maxBandwidth":
		limit, err := config.ParseByteSize(value)
		if err != nil {
			return err
		}
		request.MaxBandwidthBytes = new(uint64(limit))
	case ForcePodDeletionParameter:
		if value != "true" && value != "false" {
			return errors.New("expected true or false")
		}
	case encryptionParameter:
		if value != encryptionLUKS {
			return errors.New("expected " + encryptionLUKS)
		}
	default:
		if !strings.HasPrefix(key, reservedParameterPrefix) {
			return errors.New("unknown key: expected region, standbyRegion, mode, tenant, " +
				"localCopies, remoteCopies, maxIOPS, maxBandwidth, encryption or forcePodDeletion")
		}
	}
	return err
}

func parseCopyCount(text string) (uint32, error) {
	count, err := strconv.ParseUint(text, 10, 32)
	if err != nil || count < 1 || count > 2 {
		return 0, errors.New("expected 1 or 2")
	}
	return uint32(count), nil
}

// selectSize returns the smallest whole number of blocks within capacity that suits capabilities.
// The filesystem does not get the first headerBytes.
func selectSize(capacity *spec.CapacityRange, headerBytes uint64, capabilities ...*spec.VolumeCapability) (uint64, error) {
	requiredBytes, limitBytes := capacity.GetRequiredBytes(), capacity.GetLimitBytes()
	if requiredBytes < 0 || limitBytes < 0 {
		return 0, status.Errorf(codes.InvalidArgument,
			"required_bytes=%d or limit_bytes=%d is negative", requiredBytes, limitBytes)
	}
	limitBytes = min(cmp.Or(limitBytes, maxVolumeBytes), maxVolumeBytes)
	requiredBytes = cmp.Or(requiredBytes, min(defaultVolumeBytes, limitBytes/blockBytes*blockBytes))
	sizeBytes := max((uint64(requiredBytes)+blockBytes-1)/blockBytes*blockBytes, minVolumeBytes+headerBytes)
	for _, capability := range capabilities {
		sizeBytes = max(sizeBytes, filesystems[capability.GetMount().GetFsType()].minBytes+headerBytes)
	}
	if sizeBytes > uint64(limitBytes) {
		return 0, status.Errorf(codes.OutOfRange, "the volume needs a size of %s, above the limit of %s",
			config.ByteSize(sizeBytes), config.ByteSize(limitBytes))
	}
	return sizeBytes, nil
}

// validateCapabilities returns an error with codes.InvalidArgument unless the driver supports them all.
func validateCapabilities(capabilities ...*spec.VolumeCapability) error {
	if len(capabilities) == 0 {
		return status.Error(codes.InvalidArgument, "volume_capabilities is empty")
	}
	for _, capability := range capabilities {
		if capability.GetBlock() == nil && capability.GetMount() == nil {
			return status.Error(codes.InvalidArgument, "volume_capability has no access type")
		}
		switch mode := capability.GetAccessMode().GetMode(); mode {
		case spec.VolumeCapability_AccessMode_SINGLE_NODE_WRITER,
			spec.VolumeCapability_AccessMode_SINGLE_NODE_SINGLE_WRITER,
			spec.VolumeCapability_AccessMode_SINGLE_NODE_MULTI_WRITER:
		default:
			return status.Errorf(codes.InvalidArgument,
				"access mode %s is not supported: expected ReadWriteOnce or ReadWriteOncePod", mode)
		}
		filesystemType := cmp.Or(capability.GetMount().GetFsType(), defaultFilesystemType)
		if _, isSupported := filesystems[filesystemType]; !isSupported {
			return status.Errorf(codes.InvalidArgument, "filesystem %q is not supported: expected ext4 or xfs", filesystemType)
		}
	}
	return nil
}
