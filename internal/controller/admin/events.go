package admin

import (
	"context"
	"fmt"

	"connectrpc.com/connect"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/controller/remote"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/coordinator/eventlog"
	"github.com/epochvol/epochvol/internal/eventloop"
)

// maxForwardedEventCallCount leaves most connections to the leader for other calls, since a reader
// holds one while it waits. A refused client turns to the active controller, and stays there.
const maxForwardedEventCallCount = 256

// ListEvents reads and waits outside the coordinator's loop. It needs no read barrier: a
// log that is behind returns an earlier cursor, and the next call returns the rest.
func (s *service) ListEvents(
	ctx context.Context, request *epochvolv1.ListEventsRequest,
) (*epochvolv1.ListEventsResponse, error) {
	term := s.Controller.FindActiveTerm()
	if term == nil {
		return s.forwardEventListing(ctx, request)
	}
	var log *eventlog.Log
	var quorumID uint64
	var err error
	if !term.RunTask(ctx, func(active *coordinator.Coordinator, _ *eventloop.Task) {
		log, quorumID, err = active.GetEventLog()
	}) {
		return nil, remote.NewUnavailableError("the deadline passed or controller %s stopped being active", s.ControllerName)
	}
	if err != nil {
		return nil, err
	}
	return log.ListEvents(ctx, quorumID, request)
}

func (s *service) forwardEventListing(
	ctx context.Context, request *epochvolv1.ListEventsRequest,
) (*epochvolv1.ListEventsResponse, error) {
	defer s.forwardedEventCallCount.Add(-1)
	if s.forwardedEventCallCount.Add(1) > maxForwardedEventCallCount {
		return nil, remote.NewUnavailableError("controller %s already forwards the events of %d readers: call the active controller",
			s.ControllerName, maxForwardedEventCallCount)
	}
	return forwardCall(ctx, s, request, adminClient.ListEvents)
}

func (s *service) ListIncidents(
	ctx context.Context, request *epochvolv1.ListIncidentsRequest,
) (*epochvolv1.ListIncidentsResponse, error) {
	return dispatchListing(ctx, s, s.incidentPacer, 0, request,
		(*coordinator.Coordinator).ListIncidents, adminClient.ListIncidents, estimateIncidentItems)
}

// estimateIncidentItems returns the number of volumes whose listing costs as much as response did.
// A tenant's response does not show how many groups were skipped, so each call has a minimum.
func estimateIncidentItems(response *epochvolv1.ListIncidentsResponse) int {
	const minItemCount, movedVolumesPerItem = 500, 16
	movedVolumeCount := 0
	for _, incident := range response.GetIncidents() {
		movedVolumeCount += int(incident.MovedVolumeCount + incident.ResumedVolumeCount)
	}
	return minItemCount + movedVolumeCount/movedVolumesPerItem
}

// restrictTenant sets a request's filter to the tenant of the context.
func restrictTenant(ctx context.Context, filter *string) error {
	tenant := ctx.Value(tenantContextKey{}).(string)
	if *filter != "" && *filter != tenant {
		return connect.NewError(connect.CodePermissionDenied, fmt.Errorf("tenant %s may not select tenant %q", tenant, *filter))
	}
	*filter = tenant
	return nil
}

func (s tenantService) ListEvents(
	ctx context.Context, request *epochvolv1.ListEventsRequest,
) (*epochvolv1.ListEventsResponse, error) {
	if err := restrictTenant(ctx, &request.Tenant); err != nil {
		return nil, err
	}
	return s.full.ListEvents(ctx, request)
}

func (s tenantService) ListIncidents(
	ctx context.Context, request *epochvolv1.ListIncidentsRequest,
) (*epochvolv1.ListIncidentsResponse, error) {
	if err := restrictTenant(ctx, &request.Tenant); err != nil {
		return nil, err
	}
	return s.full.ListIncidents(ctx, request)
}
