package csi

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"
	spec "github.com/container-storage-interface/spec/lib/go/csi"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/client"
	"github.com/epochvol/epochvol/internal/blockformat"
	"github.com/epochvol/epochvol/internal/config"
)

// GroupAnnotation is the annotation by which a claim names its consistency group.
const GroupAnnotation = DriverName + "/group"

// ErrClaimDeleted means that Kubernetes has no such claim.
var ErrClaimDeleted = errors.New("the claim does not exist")

// GetClaimGroupFunc returns the GroupAnnotation of a claim, "" if it has none, or ErrClaimDeleted.
type GetClaimGroupFunc func(ctx context.Context, namespace, name string) (string, error)

// Controller is the CSI controller service. It has no ControllerPublishVolume, because an
// attachment belongs to the process that serves it.
type Controller struct {
	spec.UnimplementedControllerServer
	cluster        *client.Client
	getClaimGroup  GetClaimGroupFunc
	listAttributes ListAttributesFunc
	restores       singleflight.Group
	copyChunks     *semaphore.Weighted
}

// NewController requires that cluster has an administrator's certificate.
func NewController(cluster *client.Client, getClaimGroup GetClaimGroupFunc, listAttributes ListAttributesFunc) *Controller {
	return &Controller{
		cluster: cluster, getClaimGroup: getClaimGroup, listAttributes: listAttributes,
		copyChunks: semaphore.NewWeighted(maxCopyChunkCount),
	}
}

func (*Controller) ControllerGetCapabilities(
	context.Context, *spec.ControllerGetCapabilitiesRequest,
) (*spec.ControllerGetCapabilitiesResponse, error) {
	response := &spec.ControllerGetCapabilitiesResponse{}
	for _, capability := range []spec.ControllerServiceCapability_RPC_Type{
		spec.ControllerServiceCapability_RPC_CREATE_DELETE_VOLUME,
		spec.ControllerServiceCapability_RPC_EXPAND_VOLUME,
		spec.ControllerServiceCapability_RPC_CREATE_DELETE_SNAPSHOT,
		spec.ControllerServiceCapability_RPC_LIST_SNAPSHOTS,
		spec.ControllerServiceCapability_RPC_CLONE_VOLUME,
		spec.ControllerServiceCapability_RPC_SINGLE_NODE_MULTI_WRITER,
	} {
		response.Capabilities = append(response.Capabilities, &spec.ControllerServiceCapability{
			Type: &spec.ControllerServiceCapability_Rpc{Rpc: &spec.ControllerServiceCapability_RPC{Type: capability}},
		})
	}
	return response, nil
}

func (c *Controller) CreateVolume(
	ctx context.Context, request *spec.CreateVolumeRequest,
) (*spec.CreateVolumeResponse, error) {
	creation, err := planCreation(request)
	if err != nil {
		return nil, err
	}
	volume, err := c.cluster.GetVolume(ctx, creation.Names[0])
	if err != nil && !isNotFound(err) {
		return nil, err
	}
	if creation.Group, err = c.getGroupName(ctx, request.GetParameters(), volume); err != nil {
		return nil, err
	}
	if volume == nil {
		volume, err = c.createNewVolume(ctx, request, creation)
	} else {
		err = checkExistingVolume(volume, creation, request)
	}
	if err != nil {
		return nil, err
	}
	if request.VolumeContentSource != nil {
		if err := c.waitForContent(ctx, volume); err != nil {
			return nil, err
		}
	}
	return &spec.CreateVolumeResponse{Volume: &spec.Volume{
		VolumeId: GetHandle(volume).String(), CapacityBytes: int64(volume.SizeBytes),
		ContentSource: request.VolumeContentSource, VolumeContext: selectAttributes(request.Parameters),
	}}, nil
}

// createNewVolume also accepts the volume of a concurrent call with the same request.
func (c *Controller) createNewVolume(
	ctx context.Context, request *spec.CreateVolumeRequest, creation *epochvolv1.CreateVolumesRequest,
) (_ *epochvolv1.Volume, creationErr error) {
	name := creation.Names[0]
	if request.VolumeContentSource != nil {
		creationErr = c.createFromSource(ctx, request, proto.CloneOf(creation))
	} else {
		_, creationErr = c.cluster.CreateVolumes(ctx, creation)
	}
	if creationErr != nil && connect.CodeOf(creationErr) != connect.CodeAlreadyExists {
		return nil, creationErr
	}
	volume, err := c.cluster.GetVolume(ctx, name)
	if isNotFound(err) {
		return nil, cmp.Or(creationErr, status.Errorf(codes.Aborted, "volume %s was deleted during its creation", name))
	}
	if err == nil && creationErr != nil {
		err = checkExistingVolume(volume, creation, request)
	}
	return volume, err
}

// planCreation leaves the group empty.
func planCreation(request *spec.CreateVolumeRequest) (*epochvolv1.CreateVolumesRequest, error) {
	capabilities := request.GetVolumeCapabilities()
	if err := cmp.Or(requireField("name", request.GetName()), validateCapabilities(capabilities...)); err != nil {
		return nil, err
	}
	if request.GetVolumeContentSource() != nil && getSourceHandle(request) == "" {
		return nil, status.Error(codes.InvalidArgument, "volume_content_source has no snapshot_id and no volume_id")
	}
	if len(request.GetMutableParameters()) > 0 {
		return nil, status.Error(codes.InvalidArgument, "mutable_parameters are not supported")
	}
	creation, err := parseParameters(request.GetParameters())
	if err != nil {
		return nil, err
	}
	creation.Names = []string{convertName(request.GetName(), maxNameBytes)}
	var headerBytes uint64
	if request.Parameters[encryptionParameter] != "" {
		headerBytes = blockformat.LUKSHeaderBytes
	}
	if creation.SizeBytes, err = selectSize(request.GetCapacityRange(), headerBytes, capabilities...); err != nil {
		return nil, err
	}
	return creation, nil
}

// getGroupName returns NAMESPACE.GROUP, or "". A namespace has no dot, so no two share a group.
// existing is nil unless an earlier call has created the volume.
func (c *Controller) getGroupName(
	ctx context.Context, parameters map[string]string, existing *epochvolv1.Volume,
) (string, error) {
	namespace, claimName := parameters[claimNamespaceParameter], parameters[claimNameParameter]
	if claimName == "" {
		return "", nil
	}
	group, err := c.getClaimGroup(ctx, namespace, claimName)
	switch {
	case errors.Is(err, ErrClaimDeleted) && existing != nil:
		return existing.Group, nil // The provisioner repeats the call in order to delete the volume.
	case errors.Is(err, ErrClaimDeleted):
		return "", status.Errorf(codes.NotFound, "claim %s/%s no longer exists", namespace, claimName)
	case err != nil:
		return "", status.Errorf(codes.Unavailable, "read claim %s/%s: %v", namespace, claimName, err)
	}
	if group == "" {
		return "", nil
	}
	if err := config.ValidateName("group", group); err != nil {
		return "", status.Errorf(codes.InvalidArgument, "annotation %s: %v", GroupAnnotation, err)
	}
	return convertName(namespace+"."+group, maxNameBytes), nil
}

// checkExistingVolume returns an error with codes.AlreadyExists unless volume satisfies the request.
func checkExistingVolume(
	volume *epochvolv1.Volume, creation *epochvolv1.CreateVolumesRequest, request *spec.CreateVolumeRequest,
) error {
	// A volume of an earlier release or of another program has no parameters, and only its settings are compared.
	if recorded := volume.CreationParameters; recorded != "" && recorded != creation.CreationParameters {
		return status.Errorf(codes.AlreadyExists, "volume %s already exists with the parameters %s, and the request has %s",
			volume.Name, recorded, creation.CreationParameters)
	}
	sizeBytes, capacity := int64(volume.GetSizeBytes()), request.GetCapacityRange()
	for _, setting := range []struct {
		name        string
		isSatisfied bool
	}{
		{"size", sizeBytes >= capacity.GetRequiredBytes() && sizeBytes <= cmp.Or(capacity.GetLimitBytes(), sizeBytes)},
		{"source", volume.Origin == getSourceHandle(request)},
		{"region", creation.Region == volume.HomeRegion},
		{"tenant", creation.Tenant == volume.Tenant},
		{"group", creation.Group == volume.Group},
		{"mode", cmp.Or(creation.Mode, "async") == volume.Mode},
		{"standbyRegion", creation.StandbyRegion == "" || creation.StandbyRegion == volume.ChosenStandbyRegion},
		{"localCopies", creation.LocalCopies == 0 || creation.LocalCopies == volume.LocalCopies},
		{"remoteCopies", creation.RemoteCopies == 0 || creation.RemoteCopies == volume.RemoteCopies},
		{"maxIOPS", creation.MaxIops == nil || *creation.MaxIops == volume.MaxIops},
		{"maxBandwidth", creation.MaxBandwidthBytes == nil || *creation.MaxBandwidthBytes == volume.MaxBandwidthBytes},
	} {
		if !setting.isSatisfied {
			return status.Errorf(codes.AlreadyExists, "volume %s already exists with another %s", volume.Name, setting.name)
		}
	}
	return nil
}

func isNotFound(err error) bool { return status.Code(convertError(err)) == codes.NotFound }

// getVolume returns an error that satisfies isNotFound if the volume of handleText no longer exists.
func (c *Controller) getVolume(ctx context.Context, handleText string) (*epochvolv1.Volume, error) {
	handle, err := ParseHandle(handleText)
	if err := cmp.Or(requireField("the volume ID", handleText), err); err != nil {
		return nil, err
	}
	volume, err := c.cluster.GetVolume(ctx, handle.Name)
	if err == nil && volume.GetId() != handle.ID {
		return nil, status.Errorf(codes.NotFound,
			"volume %s has the ID %s, expected %s", handle.Name, volume.GetId(), handle.ID)
	}
	return volume, err
}

// DeleteVolume refuses a volume that has snapshots, because they would be deleted with it.
func (c *Controller) DeleteVolume(
	ctx context.Context, request *spec.DeleteVolumeRequest,
) (*spec.DeleteVolumeResponse, error) {
	volume, err := c.getVolume(ctx, request.GetVolumeId())
	if isNotFound(err) {
		return &spec.DeleteVolumeResponse{}, nil
	} else if err != nil {
		return nil, err
	}
	listing, err := c.cluster.ListSnapshots(ctx, &epochvolv1.ListSnapshotsRequest{Target: formatTarget(volume.Name)})
	if err != nil && !isNotFound(err) {
		return nil, err
	}
	expendable := &epochvolv1.SnapshotIds{}
	for _, snapshot := range listing.GetSnapshots() {
		if !isForOtherVolume(snapshot) && snapshot.BackupDestination == "" {
			return nil, status.Errorf(codes.FailedPrecondition,
				"volume %s is kept until its snapshots are deleted, including %s", volume.Name, snapshot.Name)
		}
		expendable.Ids = append(expendable.Ids, snapshot.Id)
	}
	// Another replica of the driver may take a snapshot after the listing.
	_, err = c.cluster.DeleteVolumes(ctx, &epochvolv1.DeleteVolumesRequest{
		Names: []string{volume.Name}, Ids: map[string]string{volume.Name: volume.Id}, ExpendableSnapshots: expendable,
	})
	if err != nil && !isNotFound(err) {
		return nil, err
	}
	return &spec.DeleteVolumeResponse{}, nil
}

func (c *Controller) ValidateVolumeCapabilities(
	ctx context.Context, request *spec.ValidateVolumeCapabilitiesRequest,
) (*spec.ValidateVolumeCapabilitiesResponse, error) {
	capabilities := request.GetVolumeCapabilities()
	refusal := validateCapabilities(capabilities...)
	if len(capabilities) == 0 {
		return nil, refusal
	}
	if _, err := c.getVolume(ctx, request.GetVolumeId()); err != nil {
		return nil, err
	}
	response := &spec.ValidateVolumeCapabilitiesResponse{Message: status.Convert(refusal).Message()}
	if refusal == nil {
		response.Confirmed = &spec.ValidateVolumeCapabilitiesResponse_Confirmed{VolumeCapabilities: capabilities}
	}
	return response, nil
}

// ControllerExpandVolume records the size. NodeExpandVolume waits until the device has it.
func (c *Controller) ControllerExpandVolume(
	ctx context.Context, request *spec.ControllerExpandVolumeRequest,
) (*spec.ControllerExpandVolumeResponse, error) {
	if request.GetCapacityRange() == nil {
		return nil, status.Error(codes.InvalidArgument, "capacity_range is absent")
	}
	volume, err := c.getVolume(ctx, request.GetVolumeId())
	if err != nil {
		return nil, err
	}
	sizeBytes, err := selectSize(&spec.CapacityRange{
		RequiredBytes: max(request.CapacityRange.RequiredBytes, int64(volume.SizeBytes)),
		LimitBytes:    request.CapacityRange.LimitBytes,
	}, 0)
	if err != nil {
		return nil, err
	}
	resize := &epochvolv1.ResizeVolumeRequest{Name: volume.Name, VolumeId: volume.Id, SizeBytes: sizeBytes}
	if _, err := c.cluster.ResizeVolume(ctx, resize); err != nil {
		return nil, fmt.Errorf("resize volume %s to %d bytes: %w", volume.Name, sizeBytes, err)
	}
	return &spec.ControllerExpandVolumeResponse{CapacityBytes: int64(sizeBytes), NodeExpansionRequired: true}, nil
}
