package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"connectrpc.com/connect"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/api/epochvol/v1/epochvolv1connect"
	"github.com/epochvol/epochvol/internal/network"
	"github.com/epochvol/epochvol/internal/security"
)

// tenantProcedures lists what a tenant may call.
var tenantProcedures = []string{
	epochvolv1connect.AdminServiceListVolumesProcedure,
	epochvolv1connect.AdminServiceGetVolumeCountersProcedure,
	epochvolv1connect.AdminServiceListFailoversProcedure,
	epochvolv1connect.AdminServiceListLostWritesProcedure,
	epochvolv1connect.AdminServiceAddLostWritesProcedure,
	epochvolv1connect.AdminServiceListSnapshotsProcedure,
	epochvolv1connect.AdminServiceUpdateAttachmentsProcedure,
	epochvolv1connect.AdminServiceListEventsProcedure,
	epochvolv1connect.AdminServiceListIncidentsProcedure,
}

type tenantContextKey struct{}

// newAdminHandler serves service in full to administrators and controllers, and in part to tenants and monitors.
func newAdminHandler(service epochvolv1connect.AdminServiceHandler, options ...connect.HandlerOption) (string, http.Handler) {
	path, fullHandler := epochvolv1connect.NewAdminServiceHandler(service, options...)
	fullHandler = network.RequireRole(fullHandler, security.RoleAdministrator, security.RoleController)
	// The server's limit on a body does not bound what gzip expands it to.
	limitedOptions := append(slices.Clone(options), connect.WithReadMaxBytes(network.MaxTenantBodyBytes))
	_, tenantHandler := epochvolv1connect.NewAdminServiceHandler(tenantService{full: service}, limitedOptions...)
	_, monitorHandler := epochvolv1connect.NewAdminServiceHandler(monitorService{service}, limitedOptions...)
	errorWriter := connect.NewErrorWriter(options...)
	return path, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch identity, _ := network.GetPeerIdentity(request); {
		case identity.Role != security.RoleTenant && identity.Role != security.RoleMonitor:
			fullHandler.ServeHTTP(writer, request)
		case identity.Role == security.RoleMonitor && slices.Contains(monitorProcedures, request.URL.Path):
			monitorHandler.ServeHTTP(writer, request)
		case identity.Role == security.RoleTenant && slices.Contains(tenantProcedures, request.URL.Path):
			tenantHandler.ServeHTTP(writer, request.WithContext(context.WithValue(request.Context(), tenantContextKey{}, identity.Name)))
		default:
			_ = errorWriter.Write(writer, request, connect.NewError(connect.CodePermissionDenied,
				fmt.Errorf("%s may not call %s: it requires an administrator", identity, request.URL.Path)))
		}
	})
}

// tenantService restricts the answers of full to the volumes of the tenant in the context.
// Another tenant's volume is indistinguishable from one that does not exist.
type tenantService struct {
	epochvolv1connect.UnimplementedAdminServiceHandler
	full epochvolv1connect.AdminServiceHandler
}

func newNotFoundError(ctx context.Context, names ...string) error {
	return connect.NewError(connect.CodeNotFound, fmt.Errorf("not found among the volumes of tenant %s: %s", ctx.Value(tenantContextKey{}), strings.Join(names, " or ")))
}

// listOwnVolumes returns the named volumes, or all of the tenant's if names is empty.
func (s tenantService) listOwnVolumes(ctx context.Context, names ...string) ([]*epochvolv1.Volume, error) {
	response, err := s.requestOwnVolumes(ctx, &epochvolv1.ListVolumesRequest{Names: names})
	return response.GetVolumes(), err
}

func (s tenantService) requestOwnVolumes(ctx context.Context, request *epochvolv1.ListVolumesRequest) (*epochvolv1.ListVolumesResponse, error) {
	names := request.Names
	response, err := s.full.ListVolumes(ctx, request)
	if connect.CodeOf(err) == connect.CodeNotFound {
		return nil, newNotFoundError(ctx, names...)
	} else if err != nil {
		return nil, err
	}
	tenant := ctx.Value(tenantContextKey{}).(string)
	listedCount := len(response.Volumes)
	response.Volumes = slices.DeleteFunc(response.Volumes, func(volume *epochvolv1.Volume) bool { return volume.Tenant != tenant })
	if len(names) > 0 && len(response.Volumes) != listedCount {
		return nil, newNotFoundError(ctx, names...)
	}
	return response, nil
}

// listOwnItems keeps the items of the volume `name`, or of every volume if name is empty, that the tenant
// owned both before and after list ran. In between, a name may have been deleted and given to another tenant.
func listOwnItems[Item interface{ GetVolume() string }](ctx context.Context, s tenantService, name string, list func() ([]Item, error)) ([]Item, error) {
	var names []string
	if name != "" {
		names = []string{name}
	}
	volumesBefore, err := s.listOwnVolumes(ctx, names...)
	if err != nil {
		return nil, err
	}
	items, err := list()
	if err != nil {
		return nil, err
	}
	volumesAfter, err := s.listOwnVolumes(ctx, names...)
	if err != nil {
		return nil, err
	}
	idsBefore, isOwned := map[string]string{}, map[string]bool{}
	for _, volume := range volumesBefore {
		idsBefore[volume.Name] = volume.Id
	}
	for _, volume := range volumesAfter {
		id, wasOwned := idsBefore[volume.Name]
		isOwned[volume.Name] = wasOwned && id == volume.Id
	}
	return slices.DeleteFunc(items, func(item Item) bool { return !isOwned[item.GetVolume()] }), nil
}

func (s tenantService) ListVolumes(ctx context.Context, request *epochvolv1.ListVolumesRequest) (*epochvolv1.ListVolumesResponse, error) {
	if err := checkNameCount(request.Names); err != nil {
		return nil, err
	}
	return s.requestOwnVolumes(ctx, request)
}

func (s tenantService) ListFailovers(ctx context.Context, request *epochvolv1.ListFailoversRequest) (*epochvolv1.ListFailoversResponse, error) {
	var response *epochvolv1.ListFailoversResponse
	failovers, err := listOwnItems(ctx, s, request.Name, func() (_ []*epochvolv1.Failover, err error) {
		response, err = s.full.ListFailovers(ctx, request)
		return response.GetFailovers(), err
	})
	return &epochvolv1.ListFailoversResponse{Failovers: failovers, ListTime: response.GetListTime()}, err
}

func (s tenantService) ListLostWrites(ctx context.Context, request *epochvolv1.ListLostWritesRequest) (*epochvolv1.ListLostWritesResponse, error) {
	if request.Name == "" {
		return nil, connect.NewError(connect.CodeInvalidArgument, errors.New("name is empty"))
	}
	request.IsForTenant = true
	var nextAfterSequence uint64
	lostWrites, err := listOwnItems(ctx, s, request.Name, func() ([]*epochvolv1.LostWrite, error) {
		response, err := s.full.ListLostWrites(ctx, request)
		nextAfterSequence = response.GetNextAfterSequence()
		return response.GetLostWrites(), err
	})
	return &epochvolv1.ListLostWritesResponse{LostWrites: lostWrites, NextAfterSequence: nextAfterSequence}, err
}

// AddLostWrites relies on the coordinator to refuse the ID if the name passes to another volume meanwhile.
func (s tenantService) AddLostWrites(ctx context.Context, request *epochvolv1.AddLostWritesRequest) (*epochvolv1.AddLostWritesResponse, error) {
	volumes, err := s.listOwnVolumes(ctx, request.Name)
	if err != nil {
		return nil, err
	}
	if len(volumes) != 1 || volumes[0].Id != request.VolumeId {
		return nil, newNotFoundError(ctx, request.Name)
	}
	return s.full.AddLostWrites(ctx, request)
}

func (s tenantService) ListSnapshots(ctx context.Context, request *epochvolv1.ListSnapshotsRequest) (*epochvolv1.ListSnapshotsResponse, error) {
	if request.Target != "" {
		if response, err := s.listVolumeSnapshots(ctx, request); connect.CodeOf(err) != connect.CodeNotFound {
			return response, err
		}
		volumes, err := s.listOwnVolumes(ctx)
		if err != nil {
			return nil, err
		}
		if !slices.ContainsFunc(volumes, func(volume *epochvolv1.Volume) bool {
			return volume.Name == request.Target || volume.Group != "" && volume.Group == strings.TrimPrefix(request.Target, epochvolv1.GroupTargetPrefix)
		}) {
			return nil, newNotFoundError(ctx, request.Target)
		}
	}
	snapshots, err := listOwnItems(ctx, s, "", func() ([]*epochvolv1.Snapshot, error) {
		response, err := s.full.ListSnapshots(ctx, request)
		return response.GetSnapshots(), err
	})
	return &epochvolv1.ListSnapshotsResponse{Snapshots: snapshots}, err
}
