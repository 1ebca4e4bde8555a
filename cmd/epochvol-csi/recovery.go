package main

import (
	"fmt"
	"log/slog"
	"net/netip"

	"github.com/spf13/cobra"
	"k8s.io/client-go/kubernetes"

	"github.com/epochvol/epochvol/client"
	"github.com/epochvol/epochvol/internal/podrecovery"
)

func newRecoveryCommand(logger *slog.Logger) *cobra.Command {
	command := &cobra.Command{Use: "recovery", Short: "Make pods follow their volumes", Args: cobra.NoArgs}
	configPath, flags := addConfigFlag(command), command.Flags()
	namespace := flags.String("namespace", "epochvol", "`name` of the namespace with the driver's manifests")
	addressText := flags.String("pod-ip", "", "`address` at which the API server reaches this process (required)")
	port := flags.Uint16("webhook-port", 9443, "`port` of the admission webhook")
	command.RunE = func(command *cobra.Command, _ []string) error {
		address, err := netip.ParseAddr(*addressText)
		if err != nil {
			return fmt.Errorf("invalid --pod-ip: %w", err)
		}
		cluster, err := client.OpenClient(*configPath)
		if err != nil {
			return err
		}
		defer cluster.Close()
		return podrecovery.RunController(command.Context(), podrecovery.Options{
			Cluster: cluster, OpenAPI: func() (kubernetes.Interface, error) { return openKubernetesClient() },
			Namespace: *namespace, WebhookAddress: netip.AddrPortFrom(address, *port), Logger: logger,
		})
	}
	return command
}
