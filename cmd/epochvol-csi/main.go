// Command epochvol-csi is the Kubernetes driver of epochvol. It is a separate program, so that
// `epochvol` links nothing of Kubernetes.
package main

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
	"k8s.io/klog/v2"

	"github.com/epochvol/epochvol/internal/buildinfo"
)

func main() {
	ctx, stopNotifications := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal cancels the command. A second one terminates the process.
	context.AfterFunc(ctx, stopNotifications)
	logger := slog.New(slog.NewTextHandler(os.Stderr, nil))
	klog.SetSlogLogger(logger)
	root := &cobra.Command{
		Use: "epochvol-csi", Short: "The Kubernetes driver of epochvol", Version: buildinfo.GetVersion(),
		SilenceUsage: true, SilenceErrors: true, CompletionOptions: cobra.CompletionOptions{DisableDefaultCmd: true},
	}
	root.AddCommand(newControllerCommand(logger), newNodeCommand(logger), newRecoveryCommand(logger))
	root.AddCommand(newWaitCommand(), newShutdownUnitCommand(logger))
	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "epochvol-csi:", err)
		os.Exit(1)
	}
}

func addConfigFlag(command *cobra.Command) *string {
	return command.Flags().String("config", "/etc/epochvol/cluster.yaml", "`path` of the cluster's configuration")
}
