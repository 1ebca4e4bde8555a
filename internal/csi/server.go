// Package csi implements the services of the Container Storage Interface (CSI). It imports nothing
// of Kubernetes, and keeps no state: the cluster, `attachment serve` and the mount table have it all.
package csi

import (
	"context"
	"errors"
	"log/slog"
	"path"
	"strings"
	"time"

	"connectrpc.com/connect"
	spec "github.com/container-storage-interface/spec/lib/go/csi"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/epochvol/epochvol/client"
	"github.com/epochvol/epochvol/internal/attach"
	"github.com/epochvol/epochvol/internal/blockformat"
	"github.com/epochvol/epochvol/internal/buildinfo"
	"github.com/epochvol/epochvol/internal/device"
)

// DriverName is the provisioner of a StorageClass, and the prefix of the driver's annotations.
const DriverName = "csi.epochvol.io"

// NewServer returns a server with the identity service. The caller registers a Controller or a Node.
func NewServer(logger *slog.Logger) *grpc.Server {
	server := grpc.NewServer(grpc.UnaryInterceptor(
		func(ctx context.Context, request any, info *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
			startTime := time.Now()
			response, err := handle(ctx, request)
			logCall(logger, path.Base(info.FullMethod), request, time.Since(startTime), err)
			return response, convertError(err)
		}))
	spec.RegisterIdentityServer(server, identityServer{})
	return server
}

// logCall omits successful queries. It never logs a whole request, which may have secrets.
func logCall(logger *slog.Logger, method string, request any, duration time.Duration, err error) {
	logger = logger.With("method", method, "duration", duration.Round(time.Millisecond))
	if named, hasName := request.(interface{ GetName() string }); hasName {
		logger = logger.With("name", named.GetName())
	}
	if identified, hasID := request.(interface{ GetVolumeId() string }); hasID {
		logger = logger.With("volume", identified.GetVolumeId())
	}
	if err != nil {
		logger.Warn("call failed", "error", err)
	} else if !strings.Contains(method, "Get") && method != "Probe" {
		logger.Info("call succeeded")
	}
}

// convertError gives err the gRPC code that CSI specifies.
func convertError(err error) error {
	if _, hasCode := status.FromError(err); hasCode {
		return err
	}
	code := codes.Internal
	switch {
	case errors.Is(err, attach.ErrNotFound):
		code = codes.NotFound
	case errors.Is(err, client.ErrHeld), errors.Is(err, attach.ErrInUse), errors.Is(err, device.ErrUnsupported),
		errors.Is(err, blockformat.ErrWrongKey), errors.Is(err, blockformat.ErrNotEncrypted):
		code = codes.FailedPrecondition
	case errors.Is(err, attach.ErrChangeInProgress):
		code = codes.Aborted
	case connect.CodeOf(err) != connect.CodeUnknown:
		code = codes.Code(connect.CodeOf(err)) // Both protocols have the same numbers.
	case errors.Is(err, context.DeadlineExceeded), errors.Is(err, context.Canceled):
		code = status.FromContextError(err).Code()
	}
	return status.Error(code, err.Error())
}

// requireField returns an error with codes.InvalidArgument if value is empty.
func requireField(name, value string) error {
	if value == "" {
		return status.Errorf(codes.InvalidArgument, "%s is empty", name)
	}
	return nil
}

type identityServer struct {
	spec.UnimplementedIdentityServer
}

func (identityServer) GetPluginInfo(context.Context, *spec.GetPluginInfoRequest) (*spec.GetPluginInfoResponse, error) {
	return &spec.GetPluginInfoResponse{Name: DriverName, VendorVersion: buildinfo.GetVersion()}, nil
}

// Probe does not contact the cluster, because a restart of the plugin would not repair that.
func (identityServer) Probe(context.Context, *spec.ProbeRequest) (*spec.ProbeResponse, error) {
	return &spec.ProbeResponse{}, nil
}

func (identityServer) GetPluginCapabilities(
	context.Context, *spec.GetPluginCapabilitiesRequest,
) (*spec.GetPluginCapabilitiesResponse, error) {
	service := &spec.PluginCapability_Service{Type: spec.PluginCapability_Service_CONTROLLER_SERVICE}
	expansion := &spec.PluginCapability_VolumeExpansion{Type: spec.PluginCapability_VolumeExpansion_ONLINE}
	return &spec.GetPluginCapabilitiesResponse{Capabilities: []*spec.PluginCapability{
		{Type: &spec.PluginCapability_Service_{Service: service}},
		{Type: &spec.PluginCapability_VolumeExpansion_{VolumeExpansion: expansion}},
	}}, nil
}
