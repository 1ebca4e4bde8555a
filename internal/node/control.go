package node

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"connectrpc.com/connect"

	"github.com/epochvol/epochvol/internal/network"
	"github.com/epochvol/epochvol/internal/security"
	"github.com/epochvol/epochvol/internal/wire"
	"github.com/epochvol/epochvol/internal/wire/wireconnect"
)

// probeTimeout bounds the wait of a health check, a scrape or a peer's handshake for the loop.
const probeTimeout = 2 * time.Second

func (p *process) openControlListener() (net.Listener, error) {
	return p.network.OpenListener(p.settings.ControlAddress, p.settings.ListenHost,
		security.RoleController, security.RoleAdministrator, security.RoleNode, security.RoleMonitor)
}

// newControlHandler serves the control address. Health needs no role beyond the listener's.
func (i *instance) newControlHandler() http.Handler {
	// Without gzip, the bound of network.ServeHTTP on a body also bounds its message.
	servicePath, service := wireconnect.NewNodeServiceHandler(i, connect.WithCompression("gzip", nil, nil))
	profiles := http.NewServeMux()
	profiles.HandleFunc("/debug/pprof/", pprof.Index)
	profiles.HandleFunc("/debug/pprof/profile", pprof.Profile)
	profiles.HandleFunc("/debug/pprof/trace", pprof.Trace)

	router := http.NewServeMux()
	router.Handle(servicePath, network.RequireRole(service, security.RoleController))
	router.Handle("GET /debug/pprof/", network.RequireRole(profiles, security.RoleAdministrator))
	router.Handle("GET /metrics", i.refuseUnlistedNodes(i.newMetricsHandler()))
	router.Handle("GET /metrics/volumes", i.refuseUnlistedNodes(i.newVolumeMetricsHandler()))
	router.Handle("GET /healthz", i.newProbeHandler(false))
	router.Handle("GET /readyz", i.newProbeHandler(true))
	return router
}

// refuseUnlistedNodes refuses the certificate of a removed node, which stays valid.
func (i *instance) refuseUnlistedNodes(handler http.Handler) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if identity, _ := network.GetPeerIdentity(request); identity.Role == security.RoleNode {
			ctx, cancel := context.WithTimeout(request.Context(), probeTimeout)
			defer cancel()
			isListed, err := callEngine(ctx, i, func(reply func(bool)) { reply(i.engine.IsNodeListed(identity.Name)) })
			if err != nil {
				http.Error(writer, err.Error(), http.StatusServiceUnavailable)
				return
			}
			if !isListed {
				http.Error(writer, fmt.Sprintf("%s is refused: the cluster does not list it", identity), http.StatusForbidden)
				return
			}
		}
		handler.ServeHTTP(writer, request)
	}
}

// Call implements wireconnect.NodeServiceHandler.
func (i *instance) Call(ctx context.Context, request *wire.NodeRequest) (*wire.NodeResponse, error) {
	if err := i.slowdown.WaitUntilConnected(ctx); err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, err)
	}
	post := i.loop.PostUrgent
	if request.GetSynchronize() == nil && request.GetFetch() == nil {
		post = i.loop.PostCallback // A seal would discard the log that it overtakes, and the fetch would transfer that again.
	}
	response, err := callEngineWith(ctx, i, post, func(reply func(*wire.NodeResponse)) { i.engine.HandleRequest(request, reply) })
	if err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, err)
	}
	if status := response.GetStatus(); status != nil {
		status.CertificateFailure = i.network.GetCredentials().GetReloadFailure()
	}
	return response, nil
}

// newProbeHandler answers 200 if the loop responds and, with requiresReadiness, the node is healthy.
func (i *instance) newProbeHandler(requiresReadiness bool) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		ctx, cancel := context.WithTimeout(request.Context(), probeTimeout)
		defer cancel()
		cause, err := callEngine(ctx, i, func(reply func(error)) { reply(i.engine.CheckReadiness()) })
		switch {
		case err != nil:
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		case requiresReadiness && cause != nil:
			http.Error(writer, cause.Error(), http.StatusServiceUnavailable)
		default:
			_, _ = fmt.Fprintln(writer, "ok")
		}
	}
}
