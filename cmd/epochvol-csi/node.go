package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	spec "github.com/container-storage-interface/spec/lib/go/csi"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	registration "k8s.io/kubelet/pkg/apis/pluginregistration/v1"

	"github.com/epochvol/epochvol/internal/attach"
	"github.com/epochvol/epochvol/internal/csi"
)

func newNodeCommand(logger *slog.Logger) *cobra.Command {
	command := &cobra.Command{Use: "node", Short: "Attach and mount volumes for the kubelet", Args: cobra.NoArgs}
	flags := command.Flags()
	nodeName := flags.String("node-name", "", "`name` of this Kubernetes node (required)")
	directory := flags.String("dir", "/var/lib/epochvol-attach",
		"`directory` of this node's 'epochvol attachment serve', whose devices are released unless they are mounted")
	socketPath := flags.String("socket", "/var/lib/kubelet/plugins/"+csi.DriverName+".sock",
		"`path` of the CSI socket, which must be the same for the kubelet")
	registrationPath := flags.String("registration-socket", "/var/lib/kubelet/plugins_registry/"+csi.DriverName+".sock",
		"`path` of the socket by which the kubelet finds the driver")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *nodeName == "" {
			return errors.New("--node-name is required")
		}
		group, ctx := errgroup.WithContext(command.Context())
		server := csi.NewServer(logger)
		node := csi.NewNode(*nodeName, *directory, logger)
		spec.RegisterNodeServer(server, node)
		go node.ReleaseUnusedAttachments(ctx)
		go node.ReleaseShutDownVolumes(ctx)
		registration.RegisterRegistrationServer(server, registrar{socketPath: *socketPath, group: group})
		group.Go(func() error { return serveSockets(ctx, server, *socketPath, *registrationPath) })
		return group.Wait()
	}
	return command
}

// registrar registers the driver with the kubelet, as node-driver-registrar would.
type registrar struct {
	registration.UnimplementedRegistrationServer
	socketPath string
	group      *errgroup.Group
}

// GetInfo tells the kubelet where the CSI socket is.
func (r registrar) GetInfo(context.Context, *registration.InfoRequest) (*registration.PluginInfo, error) {
	return &registration.PluginInfo{
		Type: registration.CSIPlugin, Name: csi.DriverName, Endpoint: r.socketPath, SupportedVersions: []string{"1.0.0"},
	}, nil
}

// NotifyRegistrationStatus ends the process after a failure, so that its restart registers again.
func (r registrar) NotifyRegistrationStatus(
	_ context.Context, status *registration.RegistrationStatus,
) (*registration.RegistrationStatusResponse, error) {
	if !status.GetPluginRegistered() {
		r.group.Go(func() error { return fmt.Errorf("the kubelet refused the registration: %s", status.GetError()) })
	}
	return &registration.RegistrationStatusResponse{}, nil
}

// serveSockets listens on paths in their order, until ctx ends. It does not wait for the calls in
// progress, which may block on a device. Each call can be repeated after an interruption.
func serveSockets(ctx context.Context, server *grpc.Server, paths ...string) error {
	defer server.Stop()
	results := make(chan error, len(paths))
	for _, path := range paths {
		listener, err := attach.OpenListener("unix:"+path, false)
		if err != nil {
			return err
		}
		go func() { results <- server.Serve(listener) }()
	}
	select {
	case err := <-results:
		return err
	case <-ctx.Done():
		return nil
	}
}
