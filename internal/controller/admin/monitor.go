package admin

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/api/epochvol/v1/epochvolv1connect"
)

// monitorProcedures lists what a monitor may call.
var monitorProcedures = []string{
	epochvolv1connect.AdminServiceGetStatusProcedure,
	epochvolv1connect.AdminServiceListVolumesProcedure,
	epochvolv1connect.AdminServiceGetVolumeCountersProcedure,
	epochvolv1connect.AdminServiceListFailoversProcedure,
	epochvolv1connect.AdminServiceListLostWritesProcedure,
	epochvolv1connect.AdminServiceListSnapshotsProcedure,
	epochvolv1connect.AdminServiceListTenantsProcedure,
	epochvolv1connect.AdminServiceListEventsProcedure,
	epochvolv1connect.AdminServiceListIncidentsProcedure,
}

// monitorService removes volume data from the answers of monitorProcedures.
type monitorService struct {
	epochvolv1connect.AdminServiceHandler
}

func (s monitorService) ListVolumes(
	ctx context.Context, request *epochvolv1.ListVolumesRequest,
) (*epochvolv1.ListVolumesResponse, error) {
	if err := checkNameCount(request.Names); err != nil {
		return nil, err
	}
	return s.AdminServiceHandler.ListVolumes(ctx, request)
}

// ListLostWrites also omits the checksums, since that of a short write reveals its data.
func (s monitorService) ListLostWrites(
	ctx context.Context, request *epochvolv1.ListLostWritesRequest,
) (*epochvolv1.ListLostWritesResponse, error) {
	if request.IncludeData {
		return nil, connect.NewError(connect.CodePermissionDenied,
			errors.New("a monitor may not read the data of lost writes"))
	}
	response, err := s.AdminServiceHandler.ListLostWrites(ctx, request)
	for _, write := range response.GetLostWrites() {
		write.Checksum = 0
	}
	return response, err
}
