package main

import (
	"context"
	"log/slog"
	"sync"

	spec "github.com/container-storage-interface/spec/lib/go/csi"
	"github.com/spf13/cobra"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/tools/clientcmd"

	"github.com/epochvol/epochvol/client"
	"github.com/epochvol/epochvol/internal/csi"
)

// maxRequestsPerSecond lets one Kubernetes client delete the pods of a lost region within seconds.
const maxRequestsPerSecond = 300

func newControllerCommand(logger *slog.Logger) *cobra.Command {
	command := &cobra.Command{
		Use: "controller", Short: "Create, grow and delete volumes and snapshots for the CSI sidecars", Args: cobra.NoArgs,
	}
	configPath := addConfigFlag(command)
	socketPath := command.Flags().String("socket", "/run/csi/socket", "`path` of the CSI socket")
	command.RunE = func(command *cobra.Command, _ []string) error {
		cluster, err := client.OpenClient(*configPath)
		if err != nil {
			return err
		}
		defer cluster.Close()
		server := csi.NewServer(logger)
		controller := csi.NewController(cluster, getClaimGroup, listVolumeAttributes)
		spec.RegisterControllerServer(server, controller)
		go controller.DeleteAbandonedRestores(command.Context(), logger)
		return serveSockets(command.Context(), server, *socketPath)
	}
	return command
}

// openKubernetesClient uses $KUBECONFIG, or the pod's service account. Each client has its own rate limit.
func openKubernetesClient() (*kubernetes.Clientset, error) {
	rules := clientcmd.NewDefaultClientConfigLoadingRules()
	settings, err := clientcmd.NewNonInteractiveDeferredLoadingClientConfig(rules, nil).ClientConfig()
	if err != nil {
		return nil, err
	}
	settings.QPS, settings.Burst = maxRequestsPerSecond, maxRequestsPerSecond
	return kubernetes.NewForConfig(settings)
}

// getClaimClient is first called for a request that names a claim. Other requests need no Kubernetes.
var getClaimClient = sync.OnceValues(openKubernetesClient)

func getClaimGroup(ctx context.Context, namespace, name string) (string, error) {
	api, err := getClaimClient()
	if err != nil {
		return "", err
	}
	claim, err := api.CoreV1().PersistentVolumeClaims(namespace).Get(ctx, name, metav1.GetOptions{})
	if apierrors.IsNotFound(err) {
		return "", csi.ErrClaimDeleted
	} else if err != nil {
		return "", err
	}
	return claim.Annotations[csi.GroupAnnotation], nil
}

func listVolumeAttributes(ctx context.Context, handle string) (attributes []map[string]string, _ error) {
	api, err := getClaimClient()
	if err != nil {
		return nil, err
	}
	volumes, err := api.CoreV1().PersistentVolumes().List(ctx, metav1.ListOptions{})
	if err != nil {
		return nil, err
	}
	for _, volume := range volumes.Items {
		if source := volume.Spec.CSI; source != nil && source.Driver == csi.DriverName && source.VolumeHandle == handle {
			attributes = append(attributes, source.VolumeAttributes)
		}
	}
	return attributes, nil
}
