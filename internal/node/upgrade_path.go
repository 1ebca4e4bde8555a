package node

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"connectrpc.com/connect"

	"github.com/epochvol/epochvol/internal/network"
	"github.com/epochvol/epochvol/internal/security"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
	"github.com/epochvol/epochvol/internal/wire/wireconnect"
)

// minLiveStoreVersion is the store format of the release with wire.MinLiveFormatVersion.
const minLiveStoreVersion = 4

var errAwaitingController = errors.New("the node converts its store once an upgraded controller has called it")

// waitUntilStoreMayOpen keeps the store of a release that cannot run beside this one unchanged, until a
// controller's request shows the cluster's format version. It returns an error if that is too low, and
// nil once ctx is done. No node can serve before such a request anyway.
func (p *process) waitUntilStoreMayOpen(ctx context.Context) error {
	version := store.ReadFormatVersion(p.directory.getStorePath())
	if version == 0 || version >= minLiveStoreVersion {
		return nil
	}
	listener, err := p.openControlListener()
	if err != nil {
		return err
	}
	defer listener.Close()
	p.Logger.Info(errAwaitingController.Error(), "store_format_version", version)

	serverContext, stopServer := context.WithCancelCause(ctx)
	defer stopServer(nil)
	servicePath, service := wireconnect.NewNodeServiceHandler(versionObserver{p, stopServer}, connect.WithCompression("gzip", nil, nil))
	router := http.NewServeMux()
	router.Handle(servicePath, network.RequireRole(service, security.RoleController))
	router.HandleFunc("GET /healthz", func(writer http.ResponseWriter, _ *http.Request) { _, _ = fmt.Fprintln(writer, "ok") })
	router.HandleFunc("/", func(writer http.ResponseWriter, _ *http.Request) {
		http.Error(writer, errAwaitingController.Error(), http.StatusServiceUnavailable)
	})
	if err := p.network.ServeHTTP(serverContext, listener, router); err != nil {
		return err
	}
	if refusal := context.Cause(serverContext); ctx.Err() == nil && !errors.Is(refusal, context.Canceled) {
		return refusal
	}
	return nil
}

// versionObserver is the wireconnect.NodeServiceHandler of a node whose store is not open yet.
type versionObserver struct {
	*process
	// finish receives nil, or the reason to leave the store unchanged.
	finish func(refusal error)
}

func (o versionObserver) Call(_ context.Context, request *wire.NodeRequest) (*wire.NodeResponse, error) {
	switch {
	case request.Kind == nil: // A starting controller asks for the node's release.
	case request.ClusterId != o.Cluster.ClusterID || request.NodeName != o.Name:
	case request.FormatVersion < wire.MinLiveFormatVersion:
		o.finish(wire.NewUpgradePathError(fmt.Sprintf("the controller uses format version %d", request.FormatVersion)))
	default:
		o.finish(nil)
	}
	return nil, connect.NewError(connect.CodeUnavailable, errAwaitingController)
}
