package admin

import (
	"context"
	"errors"
	"testing"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
)

type namedListingService struct{ twoTenantService }

func (s *namedListingService) ListVolumes(
	ctx context.Context, request *epochvolv1.ListVolumesRequest,
) (*epochvolv1.ListVolumesResponse, error) {
	if len(request.Names) == 0 {
		return nil, errors.New("the whole cluster was listed, expected only named volumes")
	}
	return s.twoTenantService.ListVolumes(ctx, request)
}

func TestSnapshotsOfOneVolumeNeedNoListingOfTheCluster(t *testing.T) {
	ctx := context.WithValue(t.Context(), tenantContextKey{}, "alpha")
	_, err := tenantService{full: &namedListingService{}}.ListSnapshots(ctx, &epochvolv1.ListSnapshotsRequest{Target: "a"})
	checkError(t, err)
}
