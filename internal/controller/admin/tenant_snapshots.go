package admin

import (
	"context"
	"strings"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
)

// listVolumeSnapshots returns `not_found` unless the target is one of the tenant's volumes before and
// after the listing. Each connection to a snapshot causes this call, so it looks up only that volume.
func (s tenantService) listVolumeSnapshots(
	ctx context.Context, request *epochvolv1.ListSnapshotsRequest,
) (*epochvolv1.ListSnapshotsResponse, error) {
	name := strings.TrimPrefix(request.Target, epochvolv1.VolumeTargetPrefix)
	before, err := s.listOwnVolumes(ctx, name)
	if err != nil {
		return nil, err
	}
	response, err := s.full.ListSnapshots(ctx, request)
	if err != nil {
		return nil, err
	}
	after, err := s.listOwnVolumes(ctx, name)
	if err != nil {
		return nil, err
	}
	if before[0].Id != after[0].Id {
		return nil, newNotFoundError(ctx, request.Target)
	}
	return response, nil
}
