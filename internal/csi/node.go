package csi

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"

	spec "github.com/container-storage-interface/spec/lib/go/csi"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/epochvol/epochvol/internal/attach"
	"github.com/epochvol/epochvol/internal/blockformat"
)

// Node is the CSI node service. It has no NodeStageVolume, because a replacement pod on the same
// node would inherit the staged mount of a failed device.
type Node struct {
	spec.UnimplementedNodeServer
	name                string
	attachmentDirectory string
	logger              *slog.Logger
	locks               volumeLocks
	rawDevices          rawDevices
	// shutDownMounts has, by volume name, the []mount of a device that releaseIfShutDown has removed.
	shutDownMounts sync.Map
}

// NewNode returns the service of the node name, on which `attachment serve` uses attachmentDirectory.
func NewNode(name, attachmentDirectory string, logger *slog.Logger) *Node {
	return &Node{name: name, attachmentDirectory: attachmentDirectory, logger: logger}
}

func (n *Node) NodeGetInfo(context.Context, *spec.NodeGetInfoRequest) (*spec.NodeGetInfoResponse, error) {
	return &spec.NodeGetInfoResponse{NodeId: n.name}, nil
}

func (*Node) NodeGetCapabilities(
	context.Context, *spec.NodeGetCapabilitiesRequest,
) (*spec.NodeGetCapabilitiesResponse, error) {
	response := &spec.NodeGetCapabilitiesResponse{}
	for _, capability := range []spec.NodeServiceCapability_RPC_Type{
		spec.NodeServiceCapability_RPC_GET_VOLUME_STATS,
		spec.NodeServiceCapability_RPC_EXPAND_VOLUME,
		spec.NodeServiceCapability_RPC_SINGLE_NODE_MULTI_WRITER,
	} {
		response.Capabilities = append(response.Capabilities, &spec.NodeServiceCapability{
			Type: &spec.NodeServiceCapability_Rpc{Rpc: &spec.NodeServiceCapability_RPC{Type: capability}},
		})
	}
	return response, nil
}

// parseTarget validates the two fields that every call for a volume has.
func parseTarget(handleText, path string) (Handle, error) {
	handle, err := ParseHandle(handleText)
	return handle, cmp.Or(requireField("volume_id", handleText), requireField("the volume's path", path), err)
}

func (n *Node) NodePublishVolume(
	ctx context.Context, request *spec.NodePublishVolumeRequest,
) (*spec.NodePublishVolumeResponse, error) {
	handle, err := parseTarget(request.GetVolumeId(), request.GetTargetPath())
	if err := cmp.Or(validateCapabilities(request.GetVolumeCapability()), err); err != nil {
		return nil, err
	}
	if request.Readonly && request.VolumeCapability.GetBlock() != nil {
		// A read-only mount of a device's file does not prevent writes to the device.
		return nil, status.Error(codes.InvalidArgument, "a raw block volume cannot be published read-only")
	}
	key, err := getEncryptionKey(request)
	if err != nil {
		return nil, err
	}
	unlockVolume, err := n.locks.lockVolume(ctx, handle.Name)
	if err != nil {
		return nil, err
	}
	defer unlockVolume()
	existing, err := findMount(request.TargetPath)
	if err != nil {
		return nil, err
	}
	if existing != nil {
		err = n.checkExistingMount(ctx, handle, request)
	} else if err = n.mountVolume(ctx, handle, request, key); err != nil {
		// The kubelet does not unpublish a volume after a failure.
		if err := n.detachUnusedVolume(context.WithoutCancel(ctx), handle); err != nil {
			n.logger.Warn("releasing the volume failed", "volume", handle, "error", err)
		}
	}
	if err == nil && request.Readonly {
		err = setReadOnly(request.TargetPath)
	}
	return &spec.NodePublishVolumeResponse{}, err
}

// checkExistingMount returns nil if request repeats the call that has mounted its target.
func (n *Node) checkExistingMount(ctx context.Context, handle Handle, request *spec.NodePublishVolumeRequest) error {
	existing, _, err := n.getWorkingMount(ctx, handle, request.TargetPath)
	if err != nil {
		return err
	}
	filesystem := request.VolumeCapability.GetMount()
	expectedType := ""
	if filesystem != nil {
		expectedType = cmp.Or(filesystem.FsType, existing.filesystemType, defaultFilesystemType)
	}
	if existing.filesystemType != expectedType || existing.isReadOnly && !isReadOnlyRequest(request) {
		return status.Errorf(codes.AlreadyExists, "%s is already mounted with other settings: %+v", handle.Name, existing)
	}
	return nil
}

func isReadOnlyRequest(request *spec.NodePublishVolumeRequest) bool {
	return request.Readonly || hasReadOnlyOption(request.VolumeCapability.GetMount().GetMountFlags()...)
}

func (n *Node) mountVolume(ctx context.Context, handle Handle, request *spec.NodePublishVolumeRequest, key []byte) error {
	if err := n.releaseIfShutDown(ctx, handle.Name); err != nil {
		return err
	}
	if err := n.checkShutDownMountsRemoved(handle.Name); err != nil {
		return err
	}
	attachment, err := n.attachVolume(ctx, handle, key != nil)
	if err != nil {
		return err
	}
	file, err := openDevice(attachment)
	if err != nil {
		return err
	}
	err = n.mountOpenDevice(ctx, handle, attachment, request, key)
	if err == nil && request.VolumeCapability.GetBlock() != nil {
		n.rawDevices.keepOpen(handle.Name, request.TargetPath, file)
	} else {
		_ = file.Close() // It was only read.
	}
	return err
}

func (n *Node) mountOpenDevice(
	ctx context.Context, handle Handle, attachment attach.Status, request *spec.NodePublishVolumeRequest, key []byte,
) error {
	others, err := listDeviceMounts(attachment.Device)
	if err != nil {
		return err
	}
	accessMode := request.VolumeCapability.AccessMode.Mode
	if len(others) > 0 && accessMode == spec.VolumeCapability_AccessMode_SINGLE_NODE_SINGLE_WRITER {
		return status.Errorf(codes.FailedPrecondition,
			"volume %s admits one pod, and is mounted at %s", handle.Name, others[0].path)
	}
	volume := blockformat.Formatter{DevicePath: attachment.Device, SizeBytes: int64(attachment.SizeBytes), VolumeID: handle.ID}
	volume.HasData = func(offset, length int64) (bool, error) {
		return attach.HasData(ctx, n.attachmentDirectory, handle.Name, offset, length)
	}
	plaintext, err := openPlaintext(volume, key, others)
	if err != nil {
		return err
	}
	filesystem := request.VolumeCapability.GetMount()
	if filesystem == nil {
		return mountDeviceFile(plaintext.DevicePath, request.TargetPath)
	}
	var filesystemType string
	if len(others) > 0 {
		filesystemType, err = others[0].filesystemType, checkFilesystemType(others[0].filesystemType, filesystem.FsType)
	} else {
		filesystemType, err = prepareFilesystem(plaintext, filesystem.FsType)
	}
	if err != nil {
		return err
	}
	if err := mountFilesystem(filesystemType, plaintext.DevicePath, request.TargetPath, filesystem.MountFlags); err != nil {
		return err
	}
	if !slices.ContainsFunc(others, mount.isWritable) && !isReadOnlyRequest(request) {
		// A failover can lose the growth of a filesystem that Kubernetes has recorded as complete.
		if err := growFilesystem(filesystemType, plaintext.DevicePath, request.TargetPath); err != nil {
			n.logger.Warn("growing the filesystem failed", "volume", handle, "error", err)
		}
	}
	return nil
}

func (n *Node) NodeUnpublishVolume(
	ctx context.Context, request *spec.NodeUnpublishVolumeRequest,
) (*spec.NodeUnpublishVolumeResponse, error) {
	handle, err := parseTarget(request.GetVolumeId(), request.GetTargetPath())
	if err != nil {
		return nil, err
	}
	unlockVolume, err := n.locks.lockVolume(ctx, handle.Name)
	if err != nil {
		return nil, err
	}
	defer unlockVolume()
	if err := removeMount(request.TargetPath); err != nil {
		return nil, err
	}
	_ = n.checkShutDownMountsRemoved(handle.Name) // It forgets them after the last one.
	err = retryOperation(ctx, func() error { return n.detachUnusedVolume(ctx, handle) })
	return &spec.NodeUnpublishVolumeResponse{}, err
}

// getWorkingMount returns an error unless path is a mount of the present device of the volume of handle.
func (n *Node) getWorkingMount(ctx context.Context, handle Handle, path string) (mount, attach.Status, error) {
	found, err := findMount(path)
	if found == nil || err != nil {
		return mount{}, attach.Status{}, cmp.Or(err, status.Errorf(codes.NotFound, "nothing is mounted at %s", path))
	}
	attachment, err := n.getAttachment(ctx, handle.Name)
	if err != nil {
		return mount{}, attach.Status{}, status.Error(codes.Unavailable, err.Error())
	}
	if attachment.Device != found.devicePath || attachment.State == stateFailed {
		return mount{}, attach.Status{}, status.Errorf(codes.FailedPrecondition,
			"%s is not a working device of volume %s, so the pod must be replaced: %s",
			found.devicePath, handle.Name, cmp.Or(attachment.Error, "its attachment has ended"))
	}
	return *found, attachment, checkServing(attachment, handle)
}

func (n *Node) NodeGetVolumeStats(
	ctx context.Context, request *spec.NodeGetVolumeStatsRequest,
) (*spec.NodeGetVolumeStatsResponse, error) {
	handle, err := parseTarget(request.GetVolumeId(), request.GetVolumePath())
	if err != nil {
		return nil, err
	}
	published, attachment, err := n.getWorkingMount(ctx, handle, request.VolumePath)
	if err != nil {
		return nil, err
	}
	if published.filesystemType == "" {
		usage := &spec.VolumeUsage{Unit: spec.VolumeUsage_BYTES, Total: int64(attachment.SizeBytes)}
		if published.sourcePath != published.devicePath {
			usage.Total -= blockformat.LUKSHeaderBytes
		}
		return &spec.NodeGetVolumeStatsResponse{Usage: []*spec.VolumeUsage{usage}}, nil
	}
	var counts unix.Statfs_t
	if err := unix.Statfs(published.path, &counts); err != nil {
		return nil, status.Errorf(codes.Internal, "statfs %s: %v", published.path, err)
	}
	return &spec.NodeGetVolumeStatsResponse{Usage: []*spec.VolumeUsage{{
		Unit: spec.VolumeUsage_BYTES, Total: int64(counts.Blocks) * counts.Bsize,
		Used: int64(counts.Blocks-counts.Bfree) * counts.Bsize, Available: int64(counts.Bavail) * counts.Bsize,
	}, {
		Unit: spec.VolumeUsage_INODES, Total: int64(counts.Files),
		Used: int64(counts.Files - counts.Ffree), Available: int64(counts.Ffree),
	}}}, nil
}

func (n *Node) NodeExpandVolume(
	ctx context.Context, request *spec.NodeExpandVolumeRequest,
) (*spec.NodeExpandVolumeResponse, error) {
	handle, err := parseTarget(request.GetVolumeId(), request.GetVolumePath())
	if err != nil {
		return nil, err
	}
	// This wait comes before the lock, so that it cannot delay the replacement of a pod.
	if err := n.waitForSize(ctx, handle, request); err != nil {
		return nil, err
	}
	unlockVolume, err := n.locks.lockVolume(ctx, handle.Name)
	if err != nil {
		return nil, err
	}
	defer unlockVolume()
	published, attachment, err := n.getWorkingMount(ctx, handle, request.VolumePath)
	response := &spec.NodeExpandVolumeResponse{CapacityBytes: int64(attachment.SizeBytes)}
	if err == nil {
		err = blockformat.GrowLUKS(attachment.Device)
	}
	if err != nil || published.filesystemType == "" {
		return response, err
	}
	mounts, err := listDeviceMounts(attachment.Device)
	if err != nil {
		return nil, err
	}
	index := slices.IndexFunc(mounts, mount.isWritable)
	if index < 0 {
		return nil, status.Errorf(codes.FailedPrecondition, "volume %s is mounted only for reading", handle.Name)
	}
	return response, growFilesystem(published.filesystemType, published.sourcePath, mounts[index].path)
}

// waitForSize waits until `attachment serve` has grown the device.
func (n *Node) waitForSize(ctx context.Context, handle Handle, request *spec.NodeExpandVolumeRequest) error {
	requiredBytes := request.GetCapacityRange().GetRequiredBytes()
	return retryOperation(ctx, func() error {
		_, attachment, err := n.getWorkingMount(ctx, handle, request.VolumePath)
		if err == nil && int64(attachment.SizeBytes) < requiredBytes {
			return status.Errorf(codes.Unavailable, "%s of volume %s has %d bytes, expected at least %d",
				attachment.Device, handle.Name, attachment.SizeBytes, requiredBytes)
		}
		return err
	})
}
