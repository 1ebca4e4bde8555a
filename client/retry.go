package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/clock"
	"github.com/epochvol/epochvol/internal/network"
)

const (
	// hedgeDelay is how long the preferred controller may be silent before the others get the call too.
	// The active controller reports progress while it executes a call, so its load causes no hedging.
	hedgeDelay = 300 * time.Millisecond
	// minimumRetryDelay separates the attempts at one controller. Jitter adds up to the same amount.
	minimumRetryDelay = 50 * time.Millisecond
	// initialAttemptTimeout ends an attempt without progress, as after a forward to a paused controller.
	// It doubles after each attempt that times out, so that a slow call still completes.
	initialAttemptTimeout = 2 * time.Second

	// probeInterval and probeTimeout govern the liveness probes that accompany a long call.
	probeInterval = 500 * time.Millisecond
	probeTimeout  = 3 * time.Second
	// maxLongRetryDelay bounds the exponential backoff between the attempts of a long call.
	maxLongRetryDelay = 2 * time.Second
)

const upgradeAdvice = "it does not know this call or one of its fields, so upgrade it if it runs an earlier release"

type adminMethod[Request, Response any] func(adminService, context.Context, *Request) (*Response, error)

// attemptOutcome is what the result of one attempt implies for the call.
type attemptOutcome int

const (
	// outcomeAnswered: the result, success or error, is the cluster's answer.
	outcomeAnswered attemptOutcome = iota
	// outcomeTransient: another attempt at the same controller may succeed.
	outcomeTransient
	// outcomeRejected: the endpoint rejects this client below the API, but another endpoint may accept it.
	outcomeRejected
)

func classifyAttempt(err error) attemptOutcome {
	if err == nil {
		return outcomeAnswered
	}
	code := connect.CodeOf(err)
	if connect.IsWireError(err) {
		if code == connect.CodeUnavailable || code == connect.CodeDeadlineExceeded || code == connect.CodeCanceled {
			return outcomeTransient
		}
		return outcomeAnswered
	}
	if code == connect.CodePermissionDenied || code == connect.CodeUnauthenticated ||
		code == connect.CodeUnimplemented || code == connect.CodeResourceExhausted {
		return outcomeRejected
	}
	if _, ok := errors.AsType[*tls.CertificateVerificationError](err); ok {
		return outcomeRejected
	}
	// crypto/tls reports a received alert as this operation.
	if operationError, ok := errors.AsType[*net.OpError](err); ok && operationError.Op == "remote error" {
		return outcomeRejected
	}
	return outcomeTransient
}

// callHedged returns the first answer of any controller. It starts with the preferred one, and
// includes the others after hedgeDelay without progress, or after the first failure.
// Each controller has at most one attempt in flight.
func callHedged[Request, Response any](ctx context.Context, c *Client, method adminMethod[Request, Response], request *Request) (*Response, error) {
	return callHedgedWithDelays(ctx, c, callDelays{hedge: hedgeDelay, retry: minimumRetryDelay}, method, request)
}

// callDelays replaces hedgeDelay and minimumRetryDelay.
type callDelays struct{ hedge, retry time.Duration }

func callHedgedWithDelays[Request, Response any](
	ctx context.Context, c *Client, delays callDelays, method adminMethod[Request, Response], request *Request,
) (*Response, error) {
	startTime := time.Now()
	var callContext context.Context
	var cancelCall context.CancelFunc
	_, hasDeadline := ctx.Deadline()
	if hasDeadline {
		callContext, cancelCall = context.WithCancel(ctx)
	} else {
		callContext, cancelCall = network.WithProgressTimeout(ctx, c.retryTimeout)
	}
	defer cancelCall()
	// An attempt that makes progress may outlast the retry timeout, but none starts after it.
	canStartAttempt := func() bool {
		return callContext.Err() == nil && (hasDeadline || time.Since(startTime) < c.retryTimeout)
	}
	// The hedge delay ends with this context.
	hedgeContext, startHedging := network.WithProgressTimeout(callContext, delays.hedge)
	defer startHedging()
	observedContext := network.WithProgressObserver(callContext, func() { network.ReportProgress(hedgeContext) })

	var (
		workers     sync.WaitGroup
		answerOnce  sync.Once
		isAnswered  bool
		response    *Response
		answerError error
	)
	lastErrors := make([]error, len(c.controllers))
	preferredIndex := int(c.preferredIndex.Load())
	for index, controller := range c.controllers {
		workers.Go(func() {
			if index != preferredIndex {
				<-hedgeContext.Done()
			}
			for attemptTimeout := initialAttemptTimeout; canStartAttempt(); {
				attemptContext, cancelAttempt := network.WithProgressTimeout(observedContext, attemptTimeout)
				attemptResponse, err := method(controller.selectService(request), attemptContext, request)
				cancelAttempt()
				outcome := classifyAttempt(err)
				if outcome == outcomeAnswered {
					answerOnce.Do(func() {
						isAnswered, response, answerError = true, attemptResponse, err
						c.preferredIndex.Store(int32(index))
						cancelCall()
					})
					return
				}
				startHedging()
				isTimedOut := errors.Is(context.Cause(attemptContext), context.DeadlineExceeded)
				if isTimedOut || connect.CodeOf(err) == connect.CodeDeadlineExceeded {
					attemptTimeout *= 2
				} else if callContext.Err() == nil {
					lastErrors[index] = err
				}
				if outcome == outcomeRejected {
					return
				}
				clock.SleepFor(callContext, delays.retry+rand.N(delays.retry))
			}
		})
	}
	workers.Wait()
	if isAnswered {
		return response, answerError
	}
	return nil, c.newUnansweredError(ctx, time.Since(startTime), lastErrors)
}

// newUnansweredError describes each controller's last failure. It wraps the cause of ctx if that has ended.
func (c *Client) newUnansweredError(ctx context.Context, elapsed time.Duration, lastErrors []error) error {
	var details strings.Builder
	for index, controller := range c.controllers {
		reason := "no response"
		if connectError, ok := errors.AsType[*connect.Error](lastErrors[index]); ok {
			reason = connectError.Message()
		}
		if connect.CodeOf(lastErrors[index]) == connect.CodeUnimplemented {
			reason += "; " + upgradeAdvice
		}
		fmt.Fprintf(&details, "\n  %s at %s: %s", controller.name, controller.address, reason)
	}
	summary := fmt.Sprintf("no controller completed the call in %s", elapsed.Round(100*time.Millisecond))
	switch {
	case errors.Is(ctx.Err(), context.Canceled):
		return connect.NewError(connect.CodeCanceled, context.Cause(ctx))
	case ctx.Err() != nil:
		return connect.NewError(connect.CodeUnavailable, fmt.Errorf("%s: %w%s", summary, context.Cause(ctx), &details))
	}
	return connect.NewError(connect.CodeUnavailable, errors.New(summary+details.String()))
}

// callMonitored performs a call whose duration and cost are unbounded, so it is never hedged: one
// attempt is in flight, for as long as its controller answers probes. Unless ctx has a deadline,
// no attempt starts later than the retry timeout after the first failure.
func callMonitored[Request, Response any](ctx context.Context, c *Client, method adminMethod[Request, Response], request *Request) (*Response, error) {
	_, hasDeadline := ctx.Deadline()
	var firstFailureTime time.Time
	for retryDelay := minimumRetryDelay; ; retryDelay = min(2*retryDelay, maxLongRetryDelay) {
		// This call makes a live controller the preferred one.
		// A quorum that awaits its rebuild refuses it, which is an answer too.
		if _, err := c.GetStatus(ctx, &epochvolv1.GetStatusRequest{}); err != nil && connect.CodeOf(err) != connect.CodeFailedPrecondition {
			return nil, err
		}
		controller := c.controllers[c.preferredIndex.Load()]
		attemptContext, cancelAttempt := context.WithCancel(ctx)
		var monitor sync.WaitGroup
		monitor.Go(func() {
			probeUntilFailure(attemptContext, controller.service)
			cancelAttempt()
		})
		response, err := method(controller.selectService(request), attemptContext, request)
		cancelAttempt()
		monitor.Wait()
		if connect.CodeOf(err) == connect.CodeUnimplemented {
			return nil, fmt.Errorf("controller %s: %w; %s", controller.name, err, upgradeAdvice)
		}
		if classifyAttempt(err) != outcomeTransient || ctx.Err() != nil {
			return response, err
		}
		if firstFailureTime.IsZero() {
			firstFailureTime = time.Now()
		}
		if !hasDeadline && time.Since(firstFailureTime) >= c.retryTimeout {
			return nil, connect.NewError(connect.CodeUnavailable,
				fmt.Errorf("the call still fails after %s of retries: %s at %s: %w", c.retryTimeout, controller.name, controller.address, err))
		}
		clock.SleepFor(ctx, retryDelay)
	}
}

// probeUntilFailure returns when ctx ends or service fails to answer a probe within probeTimeout.
func probeUntilFailure(ctx context.Context, service adminService) {
	for clock.SleepFor(ctx, probeInterval) {
		probeContext, cancelProbe := context.WithTimeout(ctx, probeTimeout)
		_, err := service.GetStatus(probeContext, &epochvolv1.GetStatusRequest{})
		cancelProbe()
		if classifyAttempt(err) != outcomeAnswered {
			return
		}
	}
}
