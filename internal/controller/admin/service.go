// Package admin serves the administration API. It checks the caller's role, and runs each call on
// the coordinator or forwards it to the active controller.
package admin

import (
	"context"
	"log/slog"
	"net/http"
	"sync/atomic"

	"connectrpc.com/connect"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/api/epochvol/v1/epochvolv1connect"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/eventloop"
)

type adminClient = epochvolv1connect.AdminServiceClient

// Term is the coordinator of one period of leadership.
type Term interface {
	// RunTask returns true once body has run. It returns false if ctx is done or the term ends
	// first, and then body may still run.
	RunTask(ctx context.Context, body func(*coordinator.Coordinator, *eventloop.Task)) bool
}

// Controller is what the handlers use of their process.
type Controller interface {
	// FindActiveTerm returns nil unless the controller is active and a majority confirms that.
	FindActiveTerm() Term
	GetLeaderName() string
	// ReadFormatVersion returns the cluster's version in the records that the controller has applied, or 0.
	ReadFormatVersion(ctx context.Context) uint32
	// CheckReady returns why the controller can neither answer nor forward a call, or nil.
	CheckReady() error
	// ListControllers describes every controller. Only the active controller calls it.
	ListControllers() []*epochvolv1.Controller
	// ListQuorumWarnings says which single failure would stop the quorum, and which controller could not restart.
	ListQuorumWarnings() []string
}

// Options configures NewHandler.
type Options struct {
	Controller     Controller
	ControllerName string
	Logger         *slog.Logger
	// Peers holds a client of each other controller, by name. Each uses MarkForwarded.
	Peers map[string]epochvolv1connect.AdminServiceClient
}

// service implements epochvolv1connect.AdminServiceHandler.
type service struct {
	Options
	volumePacer, failoverPacer, incidentPacer listingPacer

	forwardedEventCallCount atomic.Int32
	forwardedTenantCalls    callerSlots
	counterCalls            callerSlots
}

// NewHandler returns the path and the handler of the API.
func NewHandler(options Options, handlerOptions ...connect.HandlerOption) (string, http.Handler) {
	full := &service{
		Options:       options,
		volumePacer:   newListingPacer(),
		failoverPacer: newListingPacer(),
		incidentPacer: newListingPacer(),

		forwardedTenantCalls: callerSlots{slotCount: maxForwardedTenantCallCount},
		counterCalls:         callerSlots{slotCount: maxCounterCallCount},
	}
	interceptors := connect.WithInterceptors(NewAuditInterceptor(options.Logger), newFieldInterceptor(options.Controller))
	path, handler := newAdminHandler(full, interceptors, connect.WithHandlerOptions(handlerOptions...))
	return path, IdentifyCaller(handler)
}

func (s *service) CreateVolumes(
	ctx context.Context, request *epochvolv1.CreateVolumesRequest,
) (*epochvolv1.CreateVolumesResponse, error) {
	return dispatchCall(ctx, s, request, (*coordinator.Coordinator).CreateVolumes, adminClient.CreateVolumes)
}

func (s *service) ListVolumes(
	ctx context.Context, request *epochvolv1.ListVolumesRequest,
) (*epochvolv1.ListVolumesResponse, error) {
	return dispatchListing(ctx, s, s.volumePacer, len(request.Names), request,
		(*coordinator.Coordinator).ListVolumes, adminClient.ListVolumes,
		func(response *epochvolv1.ListVolumesResponse) int { return len(response.GetVolumes()) })
}

func (s *service) DeleteVolumes(
	ctx context.Context, request *epochvolv1.DeleteVolumesRequest,
) (*epochvolv1.DeleteVolumesResponse, error) {
	return dispatchCall(ctx, s, request, (*coordinator.Coordinator).DeleteVolumes, adminClient.DeleteVolumes)
}

func (s *service) ResizeVolume(
	ctx context.Context, request *epochvolv1.ResizeVolumeRequest,
) (*epochvolv1.ResizeVolumeResponse, error) {
	return dispatchCall(ctx, s, request, (*coordinator.Coordinator).ResizeVolume, adminClient.ResizeVolume)
}

func (s *service) VerifyVolume(
	ctx context.Context, request *epochvolv1.VerifyVolumeRequest,
) (*epochvolv1.VerifyVolumeResponse, error) {
	return dispatchCall(ctx, s, request, (*coordinator.Coordinator).VerifyVolume, adminClient.VerifyVolume)
}

func (s *service) MoveVolumes(
	ctx context.Context, request *epochvolv1.MoveVolumesRequest,
) (*epochvolv1.MoveVolumesResponse, error) {
	return dispatchCall(ctx, s, request, (*coordinator.Coordinator).MoveVolumes, adminClient.MoveVolumes)
}

func (s *service) PromoteVolume(
	ctx context.Context, request *epochvolv1.PromoteVolumeRequest,
) (*epochvolv1.PromoteVolumeResponse, error) {
	return dispatchCall(ctx, s, request, (*coordinator.Coordinator).PromoteVolume, adminClient.PromoteVolume)
}

func (s *service) ListFailovers(
	ctx context.Context, request *epochvolv1.ListFailoversRequest,
) (*epochvolv1.ListFailoversResponse, error) {
	expectedCount := 0
	if request.Name != "" {
		expectedCount = 1
	}
	return dispatchListing(ctx, s, s.failoverPacer, expectedCount, request,
		(*coordinator.Coordinator).ListFailovers, adminClient.ListFailovers,
		func(response *epochvolv1.ListFailoversResponse) int { return len(response.GetFailovers()) })
}

func (s *service) ListLostWrites(
	ctx context.Context, request *epochvolv1.ListLostWritesRequest,
) (*epochvolv1.ListLostWritesResponse, error) {
	if request.IncludeData && s.Controller.FindActiveTerm() != nil {
		go reportProgressUntilDone(ctx)
	}
	return dispatchCall(ctx, s, request, (*coordinator.Coordinator).ListLostWrites, adminClient.ListLostWrites)
}

func (s *service) AddLostWrites(
	ctx context.Context, request *epochvolv1.AddLostWritesRequest,
) (*epochvolv1.AddLostWritesResponse, error) {
	return dispatchCall(ctx, s, request, (*coordinator.Coordinator).AddLostWrites, adminClient.AddLostWrites)
}

func (s *service) GetStatus(
	ctx context.Context, request *epochvolv1.GetStatusRequest,
) (*epochvolv1.GetStatusResponse, error) {
	response, err := dispatchCall(ctx, s, request, (*coordinator.Coordinator).GetStatus, adminClient.GetStatus)
	if err == nil && response.ActiveController == s.ControllerName {
		response.Controllers = s.Controller.ListControllers()
		response.Warnings = append(s.Controller.ListQuorumWarnings(), response.Warnings...)
	}
	return response, err
}

func (s *service) CreateSnapshot(
	ctx context.Context, request *epochvolv1.CreateSnapshotRequest,
) (*epochvolv1.CreateSnapshotResponse, error) {
	return dispatchCall(ctx, s, request, (*coordinator.Coordinator).CreateSnapshot, adminClient.CreateSnapshot)
}

func (s *service) ListSnapshots(
	ctx context.Context, request *epochvolv1.ListSnapshotsRequest,
) (*epochvolv1.ListSnapshotsResponse, error) {
	return dispatchCall(ctx, s, request, (*coordinator.Coordinator).ListSnapshots, adminClient.ListSnapshots)
}

func (s *service) DeleteSnapshot(
	ctx context.Context, request *epochvolv1.DeleteSnapshotRequest,
) (*epochvolv1.DeleteSnapshotResponse, error) {
	return dispatchCall(ctx, s, request, (*coordinator.Coordinator).DeleteSnapshot, adminClient.DeleteSnapshot)
}

func (s *service) ClaimBackup(
	ctx context.Context, request *epochvolv1.ClaimBackupRequest,
) (*epochvolv1.ClaimBackupResponse, error) {
	return dispatchCall(ctx, s, request, (*coordinator.Coordinator).ClaimBackup, adminClient.ClaimBackup)
}

func (s *service) CreateBackupSnapshot(
	ctx context.Context, request *epochvolv1.CreateBackupSnapshotRequest,
) (*epochvolv1.CreateBackupSnapshotResponse, error) {
	return dispatchCall(ctx, s, request, (*coordinator.Coordinator).CreateBackupSnapshot, adminClient.CreateBackupSnapshot)
}

func (s *service) UpdateDrill(
	ctx context.Context, request *epochvolv1.UpdateDrillRequest,
) (*epochvolv1.UpdateDrillResponse, error) {
	return dispatchCall(ctx, s, request, (*coordinator.Coordinator).UpdateDrill, adminClient.UpdateDrill)
}

func (s *service) AddNode(
	ctx context.Context, request *epochvolv1.AddNodeRequest,
) (*epochvolv1.AddNodeResponse, error) {
	return dispatchCall(ctx, s, request, (*coordinator.Coordinator).AddNode, adminClient.AddNode)
}

func (s *service) DrainNode(
	ctx context.Context, request *epochvolv1.DrainNodeRequest,
) (*epochvolv1.DrainNodeResponse, error) {
	return dispatchCall(ctx, s, request, (*coordinator.Coordinator).DrainNode, adminClient.DrainNode)
}

func (s *service) RemoveNode(
	ctx context.Context, request *epochvolv1.RemoveNodeRequest,
) (*epochvolv1.RemoveNodeResponse, error) {
	return dispatchCall(ctx, s, request, (*coordinator.Coordinator).RemoveNode, adminClient.RemoveNode)
}

func (s *service) RebuildQuorum(
	ctx context.Context, request *epochvolv1.RebuildQuorumRequest,
) (*epochvolv1.RebuildQuorumResponse, error) {
	return dispatchCall(ctx, s, request, (*coordinator.Coordinator).RebuildQuorum, adminClient.RebuildQuorum)
}

func (s *service) UpdateVolume(
	ctx context.Context, request *epochvolv1.UpdateVolumeRequest,
) (*epochvolv1.UpdateVolumeResponse, error) {
	return dispatchCall(ctx, s, request, (*coordinator.Coordinator).UpdateVolume, adminClient.UpdateVolume)
}

func (s *service) CreateTenant(
	ctx context.Context, request *epochvolv1.CreateTenantRequest,
) (*epochvolv1.CreateTenantResponse, error) {
	return dispatchCall(ctx, s, request, (*coordinator.Coordinator).CreateTenant, adminClient.CreateTenant)
}

func (s *service) ListTenants(
	ctx context.Context, request *epochvolv1.ListTenantsRequest,
) (*epochvolv1.ListTenantsResponse, error) {
	return dispatchCall(ctx, s, request, (*coordinator.Coordinator).ListTenants, adminClient.ListTenants)
}

func (s *service) UpdateTenant(
	ctx context.Context, request *epochvolv1.UpdateTenantRequest,
) (*epochvolv1.UpdateTenantResponse, error) {
	return dispatchCall(ctx, s, request, (*coordinator.Coordinator).UpdateTenant, adminClient.UpdateTenant)
}

func (s *service) DeleteTenant(
	ctx context.Context, request *epochvolv1.DeleteTenantRequest,
) (*epochvolv1.DeleteTenantResponse, error) {
	return dispatchCall(ctx, s, request, (*coordinator.Coordinator).DeleteTenant, adminClient.DeleteTenant)
}
