package node

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/node/exports"
	"github.com/epochvol/epochvol/internal/reactor"
	"github.com/epochvol/epochvol/internal/replication"
	"github.com/epochvol/epochvol/internal/security"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/transport"
)

// shutdownTimeout bounds the engine's own shutdown, which only a stalled disk prolongs.
const shutdownTimeout = 10 * time.Second

// instance is one store with its engine and servers.
type instance struct {
	*process
	// ctx is done once the engine has stopped.
	ctx       context.Context
	loop      *reactorLoop
	store     *store.Store
	machine   *machine
	engine    *replication.Engine
	exports   exports.Directory
	transport *transport.Transport
	nbdServer *nbd.Server
	// sessionWarnings keeps the retries to an unreachable peer from flooding the log.
	sessionWarnings rate.Sometimes
	// wasEngineReady keeps the handshakes of peers independent of the loop after the start.
	wasEngineReady atomic.Bool
}

// runInstance serves the store in the data directory until ctx is done or the store fails.
func (p *process) runInstance(ctx context.Context) (err error) {
	settings := p.settings
	dataNetwork := p.network.WithPoller(reactor.AdoptConnection)
	nbdListener, nbdTLSConfig, err := dataNetwork.ListenNBD(settings.NBDAddress, settings.ListenHost)
	if err != nil {
		return err
	}
	defer nbdListener.Close()
	peerListener, err := dataNetwork.OpenListener(settings.PeerAddress, settings.ListenHost, security.RoleNode)
	if err != nil {
		return err
	}
	defer peerListener.Close()
	controlListener, err := p.openControlListener()
	if err != nil {
		return err
	}
	defer controlListener.Close()

	loop, err := newReactorLoop(p.clock)
	if err != nil {
		return err
	}
	i := &instance{process: p, loop: loop, sessionWarnings: rate.Sometimes{First: 10, Interval: 10 * time.Second}}
	marker := p.directory.getRunMarker()
	var running *runningMarker
	isStoreCopied, err := marker.detectCopy()
	if err != nil {
		return err
	}
	if i.store, err = p.openStore(); err != nil {
		return err
	}
	defer func() {
		i.loop.blockingWork.Wait()
		i.machine.closeProbe()
		if closeErr := i.store.Close(); err == nil {
			err = closeErr
		}
		if running != nil {
			err = errors.Join(err, running.markStopped(i.machine.CheckFiles))
			p.directory.reserveMarkerSpace()
		}
	}()
	if i.machine, err = p.newMachine(); err != nil {
		return err
	}
	i.nbdServer = nbd.NewServer(nbd.ServerOptions{
		Backend: newBackend(i), TLSConfig: nbdTLSConfig, Logger: p.Logger,
		Limits: i.getNBDLimits(), ReportSocketBytes: deductSocketMemory,
	})
	defer deductSocketMemory(0)
	i.transport = transport.NewTransport(transport.Options{
		Dial: dataNetwork.DialAddress, Accept: i.acceptSession, IsAccepting: i.isAcceptingSessions,
		Region: settings.Region, Logger: p.Logger,
	})
	storeFailures := make(chan error, 1)
	if i.engine, err = replication.NewEngine(replication.Options{
		Loop: i.loop, Network: i, Machine: i.machine, Store: i.store, IsStoreCopied: isStoreCopied, Logger: p.Logger,
		ClusterID: p.Cluster.ClusterID, NodeName: p.Name, Region: settings.Region, ProcessID: max(rand.Uint64(), 1),
		BackfillBytesPerSecond: uint64(p.Cluster.Replication.BackfillRate), ScrubBytesPerSecond: uint64(p.Cluster.Replication.ScrubRate),
		GuaranteedBytesPerSecond: uint64(p.Cluster.Replication.GuaranteedBandwidth),
		MaxRetainedBytes:         i.scaleToMemoryLimit(replication.DefaultMaxRetainedBytes),
		Compression:              p.Cluster.Replication.Compression,
		ScrubPeriod:              p.Cluster.Replication.ScrubPeriod,
		OnFailure:                func(err error) { storeFailures <- err },
	}); err != nil {
		return fmt.Errorf("load %s: %w", p.directory.getStorePath(), err)
	}
	i.exports = exports.Directory{Engine: i.engine, Loop: i.loop, NodeName: p.Name}
	p.directory.releaseMarkerSpace()
	if running, err = marker.markRunning(); err != nil {
		return err
	}
	p.Logger.Info("node started", "region", settings.Region, "data_directory", settings.DataDirectory,
		"nbd_address", nbdListener.Addr().String(), "peer_address", peerListener.Addr().String(), "control_address", controlListener.Addr().String(),
		"uses_cluster_tls", p.network.UsesClusterTLS(), "uses_nbd_tls", p.network.UsesNBDTLS())
	return i.serveListeners(ctx, storeFailures, nbdListener, peerListener, controlListener)
}

// serveListeners stops the engine first, then the servers, and last the loop, to which both post.
func (i *instance) serveListeners(ctx context.Context, storeFailures <-chan error, nbdListener, peerListener, controlListener net.Listener) error {
	var stopServers context.CancelFunc
	i.ctx, stopServers = context.WithCancel(context.WithoutCancel(ctx))
	defer stopServers()

	var loopGoroutine sync.WaitGroup
	defer loopGoroutine.Wait()
	loopContext, stopLoop := context.WithCancel(context.WithoutCancel(ctx))
	defer stopLoop()
	loopGoroutine.Go(func() { i.loop.RunCallbacks(loopContext) })
	loopGoroutine.Go(func() { i.machine.measureStalls(loopContext) })

	servers, serverContext := errgroup.WithContext(i.ctx)
	servers.Go(func() error { return i.nbdServer.ServeConnections(i.ctx, nbdListener) })
	servers.Go(func() error { return i.transport.ServeConnections(peerListener) })
	servers.Go(func() error { return i.network.ServeHTTP(i.ctx, controlListener, i.newControlHandler()) })

	var err error
	select {
	case err = <-storeFailures:
	case <-serverContext.Done():
		err = i.shutDownEngine(storeFailures)
	case <-ctx.Done():
		i.handOverRoles(serverContext)
		err = i.shutDownEngine(storeFailures)
	}
	stopServers()
	i.transport.Close()
	return errors.Join(err, servers.Wait())
}

// handOverRoles returns once the node may stop, or ctx is done.
func (i *instance) handOverRoles(ctx context.Context) {
	i.Logger.Info("node is handing its roles over; a second signal ends it at once")
	ctx, cancel := context.WithTimeout(ctx, replication.HandoverTimeout)
	defer cancel()
	i.loop.PostCallback(func() { i.engine.HandOverRoles(cancel) })
	<-ctx.Done()
}

func (i *instance) shutDownEngine(storeFailures <-chan error) error {
	i.Logger.Info("node is stopping")
	done := make(chan struct{})
	i.loop.PostCallback(func() { i.engine.ShutDownEngine(func() { close(done) }) })
	select {
	case <-done:
	case <-time.After(shutdownTimeout):
		i.loop.PostCallback(i.engine.StopEngine)
		return fmt.Errorf("shut down: the last commit did not finish within %s", shutdownTimeout)
	}
	select {
	case err := <-storeFailures:
		return err
	default:
		return nil
	}
}

// errStopping is the result of a call that the engine will not answer.
var errStopping = errors.New("the node is stopping")

// callEngine runs start on the loop, and waits until it calls reply, which it does at most once.
func callEngine[T any](ctx context.Context, i *instance, start func(reply func(T))) (T, error) {
	return callEngineWith(ctx, i, i.loop.PostCallback, start)
}

// callEngineWith is callEngine with post as the way to the loop.
func callEngineWith[T any](ctx context.Context, i *instance, post func(func()), start func(reply func(T))) (result T, err error) {
	results := make(chan T, 1)
	post(func() { start(func(result T) { results <- result }) })
	select {
	case result = <-results:
		return result, nil
	case <-ctx.Done():
		return result, fmt.Errorf("wait for the replication engine: %w", context.Cause(ctx))
	case <-i.ctx.Done():
		return result, errStopping
	}
}
