package controller

import (
	"context"
	"time"

	"connectrpc.com/connect"

	"github.com/epochvol/epochvol/api/epochvol/v1/epochvolv1connect"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/eventloop"
)

const (
	// forwardedHeader marks a call that must not be forwarded again.
	forwardedHeader     = "Epochvol-Forwarded"
	leaderCheckInterval = 100 * time.Millisecond
)

// dispatchCall runs localMethod in a task of the coordinator if this controller is the active one,
// and otherwise calls remoteMethod on the leader.
func dispatchCall[Request, Response any](ctx context.Context, c *controller, request *Request,
	localMethod func(*coordinator.Coordinator, *eventloop.Task, *Request) (*Response, error),
	remoteMethod func(epochvolv1connect.AdminServiceClient, context.Context, *Request) (*Response, error),
) (*Response, error) {
	if t := c.getConfirmedTerm(); t != nil {
		var response *Response
		var err error
		if !t.awaitOnLoop(ctx, func(finish func()) {
			t.coordinator.SpawnTask(func(task *eventloop.Task) {
				response, err = coordinator.ExecuteCommand(t.coordinator, task, localMethod, request)
				finish()
			})
		}) {
			return nil, newUnavailableError("the deadline passed or controller %s stopped being active; the call may have taken effect", c.Name)
		}
		return response, err
	}
	leaderName := c.member.GetLeaderName()
	callInfo, hasCallInfo := connect.CallInfoForHandlerContext(ctx)
	switch {
	case leaderName == c.Name:
		return nil, connect.NewError(connect.CodeUnavailable, errNotConfirmed)
	case c.adminClients[leaderName] == nil:
		if err := c.member.CheckReady(); err != nil {
			return nil, connect.NewError(connect.CodeUnavailable, err)
		}
		return nil, newUnavailableError("the leader %q is not in the configuration of controller %s", leaderName, c.Name)
	case hasCallInfo && callInfo.RequestHeader().Get(forwardedHeader) != "":
		return nil, newUnavailableError("controller %s is no longer the leader", c.Name)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go c.cancelOnLeaderChange(ctx, leaderName, cancel)
	response, err := remoteMethod(c.adminClients[leaderName], ctx, request)
	return response, convertRemoteError(err, "forward to leader "+leaderName)
}

// dispatchListing is dispatchCall, paced on the active controller. expectedCount is that of listingPacer.runListing.
func dispatchListing[Request, Response, Item any](ctx context.Context, c *controller, pacer listingPacer, expectedCount int, request *Request,
	localMethod func(*coordinator.Coordinator, *eventloop.Task, *Request) (*Response, error),
	remoteMethod func(epochvolv1connect.AdminServiceClient, context.Context, *Request) (*Response, error),
	getItems func(*Response) []Item,
) (response *Response, err error) {
	if c.getConfirmedTerm() == nil {
		return dispatchCall(ctx, c, request, localMethod, remoteMethod)
	}
	if waitError := pacer.runListing(ctx, expectedCount, func() int {
		response, err = dispatchCall(ctx, c, request, localMethod, remoteMethod)
		return len(getItems(response))
	}); waitError != nil {
		return nil, waitError
	}
	return response, err
}

// cancelOnLeaderChange ends a forwarded call whose leader is cut off or paused, and would never answer.
func (c *controller) cancelOnLeaderChange(ctx context.Context, leaderName string, cancel func()) {
	defer cancel()
	ticker := time.NewTicker(leaderCheckInterval)
	defer ticker.Stop()
	for c.member.GetLeaderName() == leaderName {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}

func markForwarded(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		request.Header().Set(forwardedHeader, "1")
		return next(ctx, request)
	}
}
