package admin

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	"github.com/epochvol/epochvol/api/epochvol/v1/epochvolv1connect"
	"github.com/epochvol/epochvol/internal/controller/remote"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/eventloop"
)

const (
	// forwardedHeader marks a call that must not be forwarded again.
	forwardedHeader     = "Epochvol-Forwarded"
	leaderCheckInterval = 100 * time.Millisecond
	// maxForwardedTenantCallCount keeps one tenant from taking every connection to the leader.
	maxForwardedTenantCallCount = 512
)

// ErrNotConfirmed means that the controller is the leader and not yet active.
var ErrNotConfirmed = errors.New("the leader is loading the quorum's state, or is not confirmed by a majority")

// dispatchCall runs localMethod in a task of the coordinator if this controller is the active one,
// and otherwise calls remoteMethod on the leader.
func dispatchCall[Request, Response any](ctx context.Context, s *service, request *Request,
	localMethod func(*coordinator.Coordinator, *eventloop.Task, *Request) (*Response, error),
	remoteMethod func(epochvolv1connect.AdminServiceClient, context.Context, *Request) (*Response, error),
) (*Response, error) {
	if t := s.Controller.FindActiveTerm(); t != nil {
		go s.reportExecution(ctx)
		var response *Response
		var err error
		if !t.RunTask(ctx, func(active *coordinator.Coordinator, task *eventloop.Task) {
			defer active.SetCaller(request, getCaller(ctx))()
			response, err = coordinator.ExecuteCommand(active, task, localMethod, request)
		}) {
			return nil, remote.NewUnavailableError("the deadline passed or controller %s stopped being active; the call may have taken effect", s.ControllerName)
		}
		return response, err
	}
	return forwardCall(ctx, s, request, remoteMethod)
}

// forwardCall calls remoteMethod on the leader.
func forwardCall[Request, Response any](ctx context.Context, s *service, request *Request,
	remoteMethod func(epochvolv1connect.AdminServiceClient, context.Context, *Request) (*Response, error),
) (*Response, error) {
	leaderName := s.Controller.GetLeaderName()
	callInfo, hasCallInfo := connect.CallInfoForHandlerContext(ctx)
	switch {
	case leaderName == s.ControllerName:
		return nil, connect.NewError(connect.CodeUnavailable, ErrNotConfirmed)
	case s.Peers[leaderName] == nil:
		if err := s.Controller.CheckReady(); err != nil {
			return nil, connect.NewError(connect.CodeUnavailable, err)
		}
		return nil, remote.NewUnavailableError("the leader %q is not in the configuration of controller %s", leaderName, s.ControllerName)
	case hasCallInfo && callInfo.RequestHeader().Get(forwardedHeader) != "":
		return nil, remote.NewUnavailableError("controller %s is no longer the leader", s.ControllerName)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go s.cancelOnLeaderChange(ctx, leaderName, cancel)
	if ctx.Value(tenantContextKey{}) != nil {
		release, err := s.forwardedTenantCalls.acquireSlot(ctx)
		if err != nil {
			return nil, remote.NewUnavailableError("wait for the earlier calls of %s: %v", getCaller(ctx), err)
		}
		defer release()
	}
	response, err := remoteMethod(s.Peers[leaderName], ctx, request)
	return response, remote.ConvertError(err, "forward to leader "+leaderName)
}

// dispatchListing is dispatchCall, paced on the active controller. expectedCount is that of listingPacer.runListing.
// countItems returns how many items the coordinator has visited for a response, which may be nil.
func dispatchListing[Request, Response any](
	ctx context.Context, s *service, pacer listingPacer, expectedCount int, request *Request,
	localMethod func(*coordinator.Coordinator, *eventloop.Task, *Request) (*Response, error),
	remoteMethod func(epochvolv1connect.AdminServiceClient, context.Context, *Request) (*Response, error),
	countItems func(*Response) int,
) (response *Response, err error) {
	if s.Controller.FindActiveTerm() == nil {
		return dispatchCall(ctx, s, request, localMethod, remoteMethod)
	}
	go s.reportExecution(ctx) // This covers the wait for the pacer.
	if waitError := pacer.runListing(ctx, expectedCount, func() int {
		response, err = dispatchCall(ctx, s, request, localMethod, remoteMethod)
		return countItems(response)
	}); waitError != nil {
		return nil, waitError
	}
	return response, err
}

// cancelOnLeaderChange ends a forwarded call whose leader is cut off or paused, and would never answer.
func (s *service) cancelOnLeaderChange(ctx context.Context, leaderName string, cancel func()) {
	defer cancel()
	ticker := time.NewTicker(leaderCheckInterval)
	defer ticker.Stop()
	for s.Controller.GetLeaderName() == leaderName {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}

// MarkForwarded is the interceptor that keeps a peer from forwarding a call again, and tells it the caller.
func MarkForwarded(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		request.Header().Set(forwardedHeader, "1")
		request.Header().Set(callerHeader, getCaller(ctx))
		return next(ctx, request)
	}
}
