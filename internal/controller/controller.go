// Package controller is the controller process: an etcd member, the administration API, and a
// coordinator.Coordinator while that member is the Raft leader.
package controller

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/pprof"
	"sync/atomic"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/sync/errgroup"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/api/epochvol/v1/epochvolv1connect"
	"github.com/epochvol/epochvol/internal/clock"
	"github.com/epochvol/epochvol/internal/config"
	"github.com/epochvol/epochvol/internal/controller/admin"
	"github.com/epochvol/epochvol/internal/network"
	"github.com/epochvol/epochvol/internal/processmetrics"
	"github.com/epochvol/epochvol/internal/quorum"
	"github.com/epochvol/epochvol/internal/security"
	"github.com/epochvol/epochvol/internal/statuspage"
	"github.com/epochvol/epochvol/internal/vfs"
	"github.com/epochvol/epochvol/internal/wire"
	"github.com/epochvol/epochvol/internal/wire/wireconnect"
)

// minCompressedBytes is the smallest response that is compressed for a client that accepts gzip.
const minCompressedBytes = 16 << 10

// Options configures RunController.
type Options struct {
	Cluster *config.Cluster
	// Name selects one of Cluster.Controllers.
	Name string
	// Bootstrap is quorum.Options.Bootstrap.
	Bootstrap bool
	Logger    *slog.Logger
	// FlushLog is quorum.Options.FlushLog.
	FlushLog func()
}

type controller struct {
	Options
	network    *network.Network
	clock      *clock.Clock
	member     *quorum.Member
	nodeClient *nodeClient
	router     *router
	metrics    *metrics
	// adminClients holds a client of each other controller, by name.
	adminClients map[string]epochvolv1connect.AdminServiceClient
	// activeTerm is nil unless this controller runs the coordinator.
	activeTerm atomic.Pointer[term]
	// progressCount is the result of watchdog.getProgressCount.
	progressCount atomic.Uint64
}

// RunController serves until ctx is done, then transfers leadership and returns nil.
func RunController(ctx context.Context, options Options) error {
	settings, err := options.Cluster.FindController(options.Name)
	if err != nil {
		return err
	}
	if emulation := options.Cluster.Emulation; emulation != nil {
		if err := quorum.RouteThroughProxy(emulation.WANProxies[settings.Region]); err != nil {
			return fmt.Errorf("route quorum traffic through the emulated WAN: %w", err)
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	c := &controller{Options: options, adminClients: map[string]epochvolv1connect.AdminServiceClient{}}
	if c.network, err = network.NewNetwork(c.Cluster, security.Identity{Role: security.RoleController, Name: c.Name}, settings.Region); err != nil {
		return err
	}
	if c.clock, err = clock.StartClock(ctx, c.Cluster, c.Name); err != nil {
		return err
	}
	directoryLock, err := vfs.NewOS().LockDirectory(settings.DataDirectory)
	if errors.Is(err, vfs.ErrLocked) {
		return fmt.Errorf("data directory %s is in use by another process", settings.DataDirectory)
	} else if err != nil {
		return fmt.Errorf("open data directory: %w", err)
	}
	defer directoryLock.Close()
	c.nodeClient = newNodeClient(c.Cluster, c.network)
	if err := c.checkUpgradePath(ctx, quorum.ReadStoredFormatVersion(settings.DataDirectory)); err != nil {
		return err
	}
	apiListener, err := c.network.OpenListener(settings.APIAddress, settings.ListenHost,
		security.RoleController, security.RoleAdministrator, security.RoleTenant, security.RoleMonitor)
	if err != nil {
		return err
	}
	defer apiListener.Close()
	quorumListener, err := c.network.OpenListener(settings.QuorumAddress, settings.ListenHost, security.RoleController)
	if err != nil {
		return err
	}
	defer quorumListener.Close()

	registry := processmetrics.NewRegistry(c.network.GetCredentials())
	memberOptions := quorum.Options{
		Cluster: c.Cluster, Name: c.Name, Bootstrap: c.Bootstrap, Logger: c.Logger, Listener: quorumListener,
		Registerer: registry, FlushLog: c.FlushLog,
		// A failed call discards its client's idle connections, so the two services share none.
		NewPeerClient: c.newPeerClient,
	}
	if files, usesTLS := c.network.GetQuorumTLSFiles(); usesTLS {
		memberOptions.PeerTLS = &quorum.PeerTLS{Credentials: c.network.GetCredentials(), Files: files}
	}
	for _, peer := range c.Cluster.Controllers {
		if peer.Name != c.Name {
			url, identity := c.network.GetURL(peer.APIAddress), security.GetControllerIdentity(peer.Name)
			c.adminClients[peer.Name] = epochvolv1connect.NewAdminServiceClient(c.network.NewHTTPClient(identity, peer.Region), url,
				connect.WithReadMaxBytes(maxMessageBytes), connect.WithInterceptors(connect.UnaryInterceptorFunc(admin.MarkForwarded)))
		}
	}
	if c.member, err = quorum.NewMember(memberOptions); err != nil {
		return err
	}
	c.router = newRouter(c.Cluster, settings.Region, c.nodeClient, c.member.IsPeerReachable, c.Logger)
	c.metrics = newMetrics(c, registry)

	c.Logger.Info("controller started", "region", settings.Region, "api_address", settings.APIAddress, "quorum_address", settings.QuorumAddress)
	// The API outlasts the member, so that the peers see it until it has transferred leadership.
	apiContext, stopAPI := context.WithCancel(context.WithoutCancel(ctx))
	group.Go(func() error {
		defer stopAPI()
		return c.member.RunMember(ctx)
	})
	group.Go(func() error { return c.network.ServeHTTP(apiContext, apiListener, c.newHandler(registry)) })
	group.Go(func() error {
		for leadership := c.member.WaitForLeadership(ctx); leadership != nil; leadership = c.member.WaitForLeadership(ctx) {
			if err := c.checkUpgradePath(ctx, c.member.ReadFormatVersion(ctx)); err != nil {
				return err
			}
			c.runTerm(leadership)
		}
		return nil
	})
	group.Go(func() error {
		watchdog{
			isLeader:         func() bool { return c.member.GetLeaderName() == c.Name },
			probeCoordinator: c.probeCoordinator, resignLeadership: c.member.ResignLeadership, logger: c.Logger,
			getProgressCount: c.progressCount.Load, readCPUUsage: readCPUUsage,
		}.runProbes(ctx)
		return nil
	})
	err = group.Wait()
	c.Logger.Info("controller stopped")
	return err
}

func (c *controller) newPeerClient(peer *wire.ControllerAddress) wireconnect.QuorumServiceClient {
	httpClient := c.network.NewHTTPClient(security.GetControllerIdentity(peer.Name), peer.Region)
	return wireconnect.NewQuorumServiceClient(httpClient, c.network.GetURL(peer.ApiAddress), newClientOptions())
}

func (c *controller) newHandler(registry *prometheus.Registry) http.Handler {
	options := connect.WithHandlerOptions(
		connect.WithReadMaxBytes(maxMessageBytes), connect.WithCompressMinBytes(minCompressedBytes), admin.WithStrictJSON())
	operatorMux := http.NewServeMux()
	audit := connect.WithInterceptors(admin.NewAuditInterceptor(c.Logger))
	quorumPath, quorumHandler := wireconnect.NewQuorumServiceHandler(c.member, options, audit)
	operatorMux.Handle(quorumPath, admin.IdentifyCaller(quorumHandler))
	relayPath, relayHandler := wireconnect.NewRelayServiceHandler(c.nodeClient, options)
	operatorMux.Handle(relayPath, network.RequireRole(relayHandler, security.RoleController))
	operatorMux.HandleFunc("/debug/pprof/", pprof.Index)
	operatorMux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	operatorMux.HandleFunc("/debug/pprof/symbol", pprof.Symbol)
	operatorMux.HandleFunc("/debug/pprof/trace", pprof.Trace)

	readOnlyMux := http.NewServeMux()
	readOnlyMux.Handle(wireconnect.QuorumServiceGetMemberStateProcedure, quorumHandler)
	readOnlyMux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	readOnlyMux.Handle("/", c.newStatusPageHandler())

	mux := http.NewServeMux()
	for _, path := range []string{quorumPath, relayPath, "/debug/pprof/"} {
		mux.Handle(path, network.RequireRole(operatorMux, security.RoleAdministrator, security.RoleController))
	}
	for _, path := range []string{wireconnect.QuorumServiceGetMemberStateProcedure, "/"} {
		mux.Handle(path, network.RequireRole(readOnlyMux,
			security.RoleAdministrator, security.RoleController, security.RoleMonitor))
	}
	adminOptions := admin.Options{Controller: adminBackend{c}, ControllerName: c.Name, Logger: c.Logger, Peers: c.adminClients}
	adminPath, adminHandler := admin.NewHandler(adminOptions, options)
	mux.Handle(adminPath, adminHandler)
	mux.Handle(epochvolv1.StrictPathPrefix+adminPath, http.StripPrefix(epochvolv1.StrictPathPrefix, adminHandler))
	mux.HandleFunc("GET /healthz", func(writer http.ResponseWriter, _ *http.Request) { _, _ = fmt.Fprintln(writer, "ok") })
	mux.HandleFunc("GET /readyz", func(writer http.ResponseWriter, _ *http.Request) {
		if err := c.checkReady(); err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		_, _ = fmt.Fprintln(writer, "ok")
	})
	return mux
}

func (c *controller) newStatusPageHandler() http.Handler {
	var controllers []statuspage.Controller
	for _, settings := range c.Cluster.Controllers {
		controllers = append(controllers, statuspage.Controller{
			Name: settings.Name, Region: settings.Region, Origin: c.network.GetOrigin(settings.APIAddress),
		})
	}
	return statuspage.NewHandler(controllers)
}

// checkReady returns nil if the member is a current voter and, if it is the leader, the coordinator runs.
func (c *controller) checkReady() error {
	if err := c.member.CheckReady(); err != nil {
		return err
	}
	if c.member.GetLeaderName() == c.Name && c.getConfirmedTerm() == nil {
		return admin.ErrNotConfirmed
	}
	return nil
}
