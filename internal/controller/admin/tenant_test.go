package admin

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/api/epochvol/v1/epochvolv1connect"
	"github.com/epochvol/epochvol/internal/config"
	"github.com/epochvol/epochvol/internal/network"
	"github.com/epochvol/epochvol/internal/security"
)

// twoTenantService has the volumes a and b, of the tenants alpha and beta. While it
// lists lost writes with data, the name a passes to a new volume.
type twoTenantService struct {
	epochvolv1connect.UnimplementedAdminServiceHandler
	volumeID string
}

func (s *twoTenantService) ListVolumes(_ context.Context, request *epochvolv1.ListVolumesRequest) (*epochvolv1.ListVolumesResponse, error) {
	volumes := []*epochvolv1.Volume{{Name: "a", Tenant: "alpha", Group: "group-a", Id: s.volumeID}, {Name: "b", Tenant: "beta", Group: "group-b"}}
	if len(request.Names) > 0 {
		volumes = slices.DeleteFunc(volumes, func(volume *epochvolv1.Volume) bool { return !slices.Contains(request.Names, volume.Name) })
	}
	if len(volumes) < len(request.Names) {
		return nil, connect.NewError(connect.CodeNotFound, errors.New("no such volume"))
	}
	return &epochvolv1.ListVolumesResponse{Volumes: volumes}, nil
}

func (*twoTenantService) ListFailovers(context.Context, *epochvolv1.ListFailoversRequest) (*epochvolv1.ListFailoversResponse, error) {
	return &epochvolv1.ListFailoversResponse{Failovers: []*epochvolv1.Failover{{Volume: "a"}, {Volume: "b"}}}, nil
}

func (*twoTenantService) ListSnapshots(context.Context, *epochvolv1.ListSnapshotsRequest) (*epochvolv1.ListSnapshotsResponse, error) {
	return &epochvolv1.ListSnapshotsResponse{Snapshots: []*epochvolv1.Snapshot{{Volume: "a"}, {Volume: "b"}}}, nil
}

func (s *twoTenantService) ListLostWrites(_ context.Context, request *epochvolv1.ListLostWritesRequest) (*epochvolv1.ListLostWritesResponse, error) {
	if !request.IsForTenant {
		return nil, errors.New("a tenant's request lacks is_for_tenant")
	}
	if request.IncludeData {
		s.volumeID = "new"
	}
	return &epochvolv1.ListLostWritesResponse{LostWrites: []*epochvolv1.LostWrite{{Volume: request.Name}}}, nil
}

func (*twoTenantService) AddLostWrites(context.Context, *epochvolv1.AddLostWritesRequest) (*epochvolv1.AddLostWritesResponse, error) {
	return &epochvolv1.AddLostWritesResponse{IsStored: true}, nil
}

func checkError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// describeItems returns the volume of each item, or the error's code.
func describeItems[Item interface{ GetVolume() string }](items []Item, err error) string {
	if err != nil {
		return connect.CodeOf(err).String()
	}
	var names []string
	for _, item := range items {
		names = append(names, item.GetVolume())
	}
	return strings.Join(names, ",")
}

func TestTenantSeesOnlyItsOwnVolumes(t *testing.T) {
	cluster := &config.Cluster{
		ClusterID: "test", Security: config.Security{CertificateDirectory: t.TempDir()},
		Controllers: []config.Controller{{Name: "east", APIAddress: "127.0.0.1:1", QuorumAddress: "127.0.0.1:2"}},
	}
	authority, err := security.CreateClusterCertificates(cluster)
	checkError(t, err)
	checkError(t, authority.IssueCertificate(security.Identity{Role: security.RoleTenant, Name: "alpha"}, nil, security.DefaultValidity))
	openNetwork := func(role security.Role, name string) *network.Network {
		result, err := network.NewNetwork(cluster, security.Identity{Role: role, Name: name}, "")
		checkError(t, err)
		return result
	}
	server := openNetwork(security.RoleController, "east")
	listener, err := server.OpenListener("127.0.0.1:0", "")
	checkError(t, err)
	mux := http.NewServeMux()
	mux.Handle(newAdminHandler(&twoTenantService{}))
	ctx := t.Context()
	go func() { _ = server.ServeHTTP(ctx, listener, mux) }()
	url := server.GetURL(listener.Addr().String())
	serverIdentity := security.GetControllerIdentity("east")
	tenant := epochvolv1connect.NewAdminServiceClient(openNetwork(security.RoleTenant, "alpha").NewHTTPClient(serverIdentity, ""), url)
	administrator := epochvolv1connect.NewAdminServiceClient(openNetwork(security.RoleAdministrator, security.DefaultAdministratorName).NewHTTPClient(serverIdentity, ""), url)

	for client, expectedCount := range map[epochvolv1connect.AdminServiceClient]int{tenant: 1, administrator: 2} {
		response, err := client.ListVolumes(ctx, &epochvolv1.ListVolumesRequest{})
		if checkError(t, err); len(response.Volumes) != expectedCount || response.Volumes[0].Name != "a" {
			t.Errorf("volumes are %v, expected %d that start with a", response.Volumes, expectedCount)
		}
	}
	_, foreignError := tenant.ListVolumes(ctx, &epochvolv1.ListVolumesRequest{Names: []string{"b"}})
	_, absentError := tenant.ListVolumes(ctx, &epochvolv1.ListVolumesRequest{Names: []string{"z"}})
	if connect.CodeOf(foreignError) != connect.CodeNotFound || strings.TrimSuffix(foreignError.Error(), "b") != strings.TrimSuffix(absentError.Error(), "z") {
		t.Errorf("errors are %q and %q, expected the same not_found", foreignError, absentError)
	}
	for name, expected := range map[string]string{"": "a", "a": "a", "b": "not_found"} {
		response, err := tenant.ListFailovers(ctx, &epochvolv1.ListFailoversRequest{Name: name})
		if actual := describeItems(response.GetFailovers(), err); actual != expected {
			t.Errorf("failovers of %q are %q, expected %q", name, actual, expected)
		}
	}
	for target, expected := range map[string]string{"": "a", "group-a": "a", "b": "not_found", "group-b": "not_found"} {
		response, err := tenant.ListSnapshots(ctx, &epochvolv1.ListSnapshotsRequest{Target: target})
		if actual := describeItems(response.GetSnapshots(), err); actual != expected {
			t.Errorf("snapshots of %q are %q, expected %q", target, actual, expected)
		}
	}
	for request, expected := range map[*epochvolv1.ListLostWritesRequest]string{{Name: "a"}: "a", {Name: "b"}: "not_found", {Name: "a", IncludeData: true}: ""} {
		response, err := tenant.ListLostWrites(ctx, request)
		if actual := describeItems(response.GetLostWrites(), err); actual != expected {
			t.Errorf("lost writes for %v are %q, expected %q", request, actual, expected)
		}
	}
	for request, isAllowed := range map[*epochvolv1.AddLostWritesRequest]bool{
		{Name: "a", VolumeId: "new"}: true, {Name: "a", VolumeId: "other"}: false, {Name: "b"}: false, {}: false,
	} {
		response, err := tenant.AddLostWrites(ctx, request)
		if response.GetIsStored() != isAllowed || !isAllowed && connect.CodeOf(err) != connect.CodeNotFound {
			t.Errorf("AddLostWrites(%v) returned %v, expected success=%t", request, err, isAllowed)
		}
	}
	if _, err := tenant.DeleteVolumes(ctx, &epochvolv1.DeleteVolumesRequest{Names: []string{"a"}}); connect.CodeOf(err) != connect.CodePermissionDenied {
		t.Errorf("DeleteVolumes returned %v, expected permission_denied", err)
	}
}
