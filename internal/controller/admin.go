package controller

import (
	"context"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/api/epochvol/v1/epochvolv1connect"
	"github.com/epochvol/epochvol/internal/coordinator"
)

type adminClient = epochvolv1connect.AdminServiceClient

// adminService implements epochvolv1connect.AdminServiceHandler.
type adminService struct{ controller *controller }

func (s adminService) CreateVolumes(ctx context.Context, request *epochvolv1.CreateVolumesRequest) (*epochvolv1.CreateVolumesResponse, error) {
	return dispatchCall(ctx, s.controller, request, (*coordinator.Coordinator).CreateVolumes, adminClient.CreateVolumes)
}

func (s adminService) ListVolumes(ctx context.Context, request *epochvolv1.ListVolumesRequest) (*epochvolv1.ListVolumesResponse, error) {
	return dispatchListing(ctx, s.controller, s.controller.volumePacer, len(request.Names), request,
		(*coordinator.Coordinator).ListVolumes, adminClient.ListVolumes, (*epochvolv1.ListVolumesResponse).GetVolumes)
}

func (s adminService) DeleteVolumes(ctx context.Context, request *epochvolv1.DeleteVolumesRequest) (*epochvolv1.DeleteVolumesResponse, error) {
	return dispatchCall(ctx, s.controller, request, (*coordinator.Coordinator).DeleteVolumes, adminClient.DeleteVolumes)
}

func (s adminService) ResizeVolume(ctx context.Context, request *epochvolv1.ResizeVolumeRequest) (*epochvolv1.ResizeVolumeResponse, error) {
	return dispatchCall(ctx, s.controller, request, (*coordinator.Coordinator).ResizeVolume, adminClient.ResizeVolume)
}

func (s adminService) VerifyVolume(ctx context.Context, request *epochvolv1.VerifyVolumeRequest) (*epochvolv1.VerifyVolumeResponse, error) {
	return dispatchCall(ctx, s.controller, request, (*coordinator.Coordinator).VerifyVolume, adminClient.VerifyVolume)
}

func (s adminService) MoveVolumes(ctx context.Context, request *epochvolv1.MoveVolumesRequest) (*epochvolv1.MoveVolumesResponse, error) {
	return dispatchCall(ctx, s.controller, request, (*coordinator.Coordinator).MoveVolumes, adminClient.MoveVolumes)
}

func (s adminService) PromoteVolume(ctx context.Context, request *epochvolv1.PromoteVolumeRequest) (*epochvolv1.PromoteVolumeResponse, error) {
	return dispatchCall(ctx, s.controller, request, (*coordinator.Coordinator).PromoteVolume, adminClient.PromoteVolume)
}

func (s adminService) ListFailovers(ctx context.Context, request *epochvolv1.ListFailoversRequest) (*epochvolv1.ListFailoversResponse, error) {
	expectedCount := 0
	if request.Name != "" {
		expectedCount = 1
	}
	return dispatchListing(ctx, s.controller, s.controller.failoverPacer, expectedCount, request,
		(*coordinator.Coordinator).ListFailovers, adminClient.ListFailovers, (*epochvolv1.ListFailoversResponse).GetFailovers)
}

func (s adminService) ListLostWrites(ctx context.Context, request *epochvolv1.ListLostWritesRequest) (*epochvolv1.ListLostWritesResponse, error) {
	return dispatchCall(ctx, s.controller, request, (*coordinator.Coordinator).ListLostWrites, adminClient.ListLostWrites)
}

func (s adminService) AddLostWrites(ctx context.Context, request *epochvolv1.AddLostWritesRequest) (*epochvolv1.AddLostWritesResponse, error) {
	return dispatchCall(ctx, s.controller, request, (*coordinator.Coordinator).AddLostWrites, adminClient.AddLostWrites)
}

func (s adminService) GetStatus(ctx context.Context, request *epochvolv1.GetStatusRequest) (*epochvolv1.GetStatusResponse, error) {
	return dispatchCall(ctx, s.controller, request, (*coordinator.Coordinator).GetStatus, adminClient.GetStatus)
}

func (s adminService) CreateSnapshot(ctx context.Context, request *epochvolv1.CreateSnapshotRequest) (*epochvolv1.CreateSnapshotResponse, error) {
	return dispatchCall(ctx, s.controller, request, (*coordinator.Coordinator).CreateSnapshot, adminClient.CreateSnapshot)
}

func (s adminService) ListSnapshots(ctx context.Context, request *epochvolv1.ListSnapshotsRequest) (*epochvolv1.ListSnapshotsResponse, error) {
	return dispatchCall(ctx, s.controller, request, (*coordinator.Coordinator).ListSnapshots, adminClient.ListSnapshots)
}

func (s adminService) DeleteSnapshot(ctx context.Context, request *epochvolv1.DeleteSnapshotRequest) (*epochvolv1.DeleteSnapshotResponse, error) {
	return dispatchCall(ctx, s.controller, request, (*coordinator.Coordinator).DeleteSnapshot, adminClient.DeleteSnapshot)
}

func (s adminService) UpdateDrill(ctx context.Context, request *epochvolv1.UpdateDrillRequest) (*epochvolv1.UpdateDrillResponse, error) {
	return dispatchCall(ctx, s.controller, request, (*coordinator.Coordinator).UpdateDrill, adminClient.UpdateDrill)
}

func (s adminService) AddNode(ctx context.Context, request *epochvolv1.AddNodeRequest) (*epochvolv1.AddNodeResponse, error) {
	return dispatchCall(ctx, s.controller, request, (*coordinator.Coordinator).AddNode, adminClient.AddNode)
}

func (s adminService) DrainNode(ctx context.Context, request *epochvolv1.DrainNodeRequest) (*epochvolv1.DrainNodeResponse, error) {
	return dispatchCall(ctx, s.controller, request, (*coordinator.Coordinator).DrainNode, adminClient.DrainNode)
}

func (s adminService) RemoveNode(ctx context.Context, request *epochvolv1.RemoveNodeRequest) (*epochvolv1.RemoveNodeResponse, error) {
	return dispatchCall(ctx, s.controller, request, (*coordinator.Coordinator).RemoveNode, adminClient.RemoveNode)
}

func (s adminService) RebuildQuorum(ctx context.Context, request *epochvolv1.RebuildQuorumRequest) (*epochvolv1.RebuildQuorumResponse, error) {
	return dispatchCall(ctx, s.controller, request, (*coordinator.Coordinator).RebuildQuorum, adminClient.RebuildQuorum)
}
