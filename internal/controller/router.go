package controller

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/epochvol/epochvol/internal/config"
	"github.com/epochvol/epochvol/internal/controller/remote"
	"github.com/epochvol/epochvol/internal/wire"
)

const (
	// routeSilenceTimeout is how long a route may answer none of its calls before the other route is tried too.
	routeSilenceTimeout = 500 * time.Millisecond
	routeCheckInterval  = 100 * time.Millisecond
	directProbeInterval = time.Second
	directProbeTimeout  = 2 * time.Second
)

type route int

const (
	routeDirect route = iota
	// routeRelay passes through a controller of another region. One of the node's region is the last choice.
	routeRelay
	routeCount
)

// nodeTransport performs single attempts for a router.
type nodeTransport interface {
	callDirect(ctx context.Context, call *wire.RelayRequest) (*wire.NodeResponse, error)
	callRelay(ctx context.Context, relayName string, call *wire.RelayRequest) (*wire.NodeResponse, error)
	// probeDirect returns nil if the node of call sends any HTTP response.
	probeDirect(ctx context.Context, call *wire.RelayRequest) error
}

// regionRoutes is what a router knows about the routes to one region.
type regionRoutes struct {
	relayNames []string
	preferred  route
	// silenceStartTimes holds, by route, the start of the first call since its last answer, or zero.
	silenceStartTimes [routeCount]time.Time
	lastProbeTime     time.Time
}

// router calls nodes directly, or through another region while the direct route is cut. Each region has a
// preferred route. A silent node among answering ones has failed, or its own route is cut, so it is called on both.
type router struct {
	transport   nodeTransport
	isReachable func(controllerName string) bool
	logger      *slog.Logger

	mutex   sync.Mutex
	regions map[string]*regionRoutes
	// silentAddresses holds each control address that has failed a call, and has not answered on the preferred route since.
	silentAddresses sync.Map
}

type attemptResult struct {
	route    route
	response *wire.NodeResponse
	err      error
}

func newRouter(cluster *config.Cluster, ownRegion string, transport nodeTransport, isReachable func(string) bool, logger *slog.Logger) *router {
	r := &router{transport: transport, isReachable: isReachable, logger: logger, regions: map[string]*regionRoutes{}}
	for _, region := range cluster.Regions {
		routes := &regionRoutes{}
		for _, isInNodeRegion := range []bool{false, true} {
			for _, controller := range cluster.Controllers {
				if controller.Region != ownRegion && (controller.Region == region) == isInNodeRegion {
					routes.relayNames = append(routes.relayNames, controller.Name)
				}
			}
		}
		r.regions[region] = routes
	}
	return r
}

// callNode returns the first answer of either route. The node may receive the request twice.
func (r *router) callNode(ctx context.Context, call *wire.RelayRequest) (*wire.NodeResponse, error) {
	routes := r.regions[call.Region]
	if routes == nil {
		return nil, fmt.Errorf("call node at %s: unknown region %q", call.ControlAddress, call.Region)
	}
	first := routeDirect
	if r.findRelay(routes) != "" {
		first = r.selectRoute(ctx, routes, call)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan attemptResult, routeCount)
	var isStarted [routeCount]bool
	pendingCount, relayName := 0, ""
	relayContext, cancelRelay := context.WithCancel(ctx)
	defer cancelRelay()
	startAttempt := func(selected route) {
		if isStarted[selected] || ctx.Err() != nil {
			return
		}
		attempt := func() (*wire.NodeResponse, error) { return r.transport.callDirect(ctx, call) }
		if selected == routeRelay {
			if relayName = r.findRelay(routes); relayName == "" {
				return
			}
			attempt = func() (*wire.NodeResponse, error) { return r.transport.callRelay(relayContext, relayName, call) }
		}
		isStarted[selected] = true
		pendingCount++
		r.recordAttempt(routes, selected)
		go func() {
			response, err := attempt()
			results <- attemptResult{selected, response, err}
		}()
	}
	second := routeRelay - first
	_, isNodeSilent := r.silentAddresses.Load(call.ControlAddress)
	if startAttempt(first); pendingCount == 0 || isNodeSilent {
		startAttempt(second)
	}
	ticker := time.NewTicker(routeCheckInterval)
	defer ticker.Stop()
	firstError := ctx.Err()
	for pendingCount > 0 {
		if r.isSilent(routes, first) {
			startAttempt(second)
		}
		select {
		case <-ticker.C:
			if isStarted[routeRelay] && !r.isReachable(relayName) {
				cancelRelay()
			}
		case result := <-results:
			pendingCount--
			if remote.IsAnswer(result.err) {
				if result.route == first {
					r.silentAddresses.Delete(call.ControlAddress)
				}
				if result.route == first || !isNodeSilent || r.isSilent(routes, first) {
					r.recordAnswer(routes, call.Region, result.route)
				}
				return result.response, result.err
			}
			if firstError == nil {
				firstError = result.err
			}
			startAttempt(second)
		}
	}
	r.silentAddresses.Store(call.ControlAddress, true)
	return nil, fmt.Errorf("call node at %s in %s: %w", call.ControlAddress, call.Region, firstError)
}

func (r *router) findRelay(routes *regionRoutes) string {
	for _, name := range routes.relayNames {
		if r.isReachable(name) {
			return name
		}
	}
	return ""
}

// selectRoute returns the preferred route. While that is the relay, it also probes the direct one.
func (r *router) selectRoute(ctx context.Context, routes *regionRoutes, call *wire.RelayRequest) route {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if routes.preferred == routeRelay && time.Since(routes.lastProbeTime) >= directProbeInterval {
		routes.lastProbeTime = time.Now()
		go func() {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), directProbeTimeout)
			defer cancel()
			if r.transport.probeDirect(ctx, call) == nil {
				r.recordAnswer(routes, call.Region, routeDirect)
			}
		}()
	}
	return routes.preferred
}

func (r *router) recordAttempt(routes *regionRoutes, selected route) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if routes.silenceStartTimes[selected].IsZero() {
		routes.silenceStartTimes[selected] = time.Now()
	}
}

func (r *router) isSilent(routes *regionRoutes, selected route) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	startTime := routes.silenceStartTimes[selected]
	return !startTime.IsZero() && time.Since(startTime) >= routeSilenceTimeout
}

// recordAnswer prefers the direct route as soon as it answers, and the relay only while the direct route does not.
func (r *router) recordAnswer(routes *regionRoutes, region string, answered route) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	routes.silenceStartTimes[answered] = time.Time{}
	if answered == routes.preferred || answered == routeRelay && routes.silenceStartTimes[routeDirect].IsZero() {
		return
	}
	routes.preferred = answered
	r.logger.Info("changed the route to a region", "region", region, "is_relayed", answered == routeRelay)
}

func (r *router) isRelayed(region string) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.regions[region].preferred == routeRelay
}
