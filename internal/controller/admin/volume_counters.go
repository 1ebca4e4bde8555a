package admin

import (
	"context"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/controller/remote"
	"github.com/epochvol/epochvol/internal/coordinator"
)

// maxCounterCallCount bounds each caller's concurrent calls of GetVolumeCounters. Each of them
// calls a node, on the connections that the controller's polls also need.
const maxCounterCallCount = 4

func (s *service) GetVolumeCounters(
	ctx context.Context, request *epochvolv1.GetVolumeCountersRequest,
) (*epochvolv1.VolumeCounters, error) {
	if s.Controller.FindActiveTerm() != nil {
		release, err := s.counterCalls.acquireSlot(ctx)
		if err != nil {
			return nil, remote.NewUnavailableError("wait for the earlier calls of %s: %v", getCaller(ctx), err)
		}
		defer release()
	}
	return dispatchCall(ctx, s, request, (*coordinator.Coordinator).GetVolumeCounters, adminClient.GetVolumeCounters)
}

// GetVolumeCounters relies on the coordinator, which looks the name up among the caller's volumes.
func (s tenantService) GetVolumeCounters(
	ctx context.Context, request *epochvolv1.GetVolumeCountersRequest,
) (*epochvolv1.VolumeCounters, error) {
	return s.full.GetVolumeCounters(ctx, request)
}
