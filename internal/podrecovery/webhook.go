package podrecovery

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"time"

	admissionv1 "k8s.io/api/admission/v1"
	corev1 "k8s.io/api/core/v1"
	discoveryv1 "k8s.io/api/discovery/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"
	discoveryapply "k8s.io/client-go/applyconfigurations/discovery/v1"
	"k8s.io/client-go/util/cert"
)

// The webhook adds the scheduling gate to a new pod. Its Service has no selector: the leader makes
// itself the only endpoint, and its own certificate the only trusted one. So the replacements of the
// pods that it deletes never reach a lost replica, and no key is stored.

const (
	// webhookName is the name of the entry in the MutatingWebhookConfiguration componentName.
	webhookName = "placement.csi.epochvol.io"
	// maxReviewBytes is twice the API server's limit for an object.
	maxReviewBytes      = 6 << 20
	webhookReadTimeout  = 10 * time.Second
	certificateLifetime = 100 * 365 * 24 * time.Hour
)

// newWebhookServer returns a server with a new key, and the certificates that the API server must trust.
func (c *Controller) newWebhookServer() (_ *http.Server, certificatePEM []byte, _ error) {
	certificatePEM, keyPEM, err := cert.GenerateSelfSignedCertKeyWithOptions(cert.SelfSignedCertKeyOptions{
		Host: componentName + "." + c.options.Namespace + ".svc", MaxAge: certificateLifetime,
	})
	if err != nil {
		return nil, nil, fmt.Errorf("generate the webhook's certificate: %w", err)
	}
	certificate, err := tls.X509KeyPair(certificatePEM, keyPEM)
	return &http.Server{
		Addr: c.options.WebhookAddress.String(), Handler: http.HandlerFunc(c.reviewPod), ReadTimeout: webhookReadTimeout,
		TLSConfig: &tls.Config{Certificates: []tls.Certificate{certificate}, MinVersion: tls.VersionTLS12},
	}, certificatePEM, err
}

// registerWebhook changes nothing if this process is already registered.
func (c *Controller) registerWebhook(ctx context.Context, certificatePEM []byte) error {
	patch, err := json.Marshal(object{
		"webhooks": []object{{"name": webhookName, "clientConfig": object{"caBundle": certificatePEM}}},
	})
	if err != nil {
		return err
	}
	_, patchErr := c.api.AdmissionregistrationV1().MutatingWebhookConfigurations().Patch(
		ctx, componentName, types.StrategicMergePatchType, patch, metav1.PatchOptions{})
	_, err = c.api.DiscoveryV1().EndpointSlices(c.options.Namespace).Apply(ctx,
		createEndpoints(c.options.Namespace, c.options.WebhookAddress),
		metav1.ApplyOptions{FieldManager: componentName, Force: true})
	return errors.Join(patchErr, err)
}

func createEndpoints(namespace string, address netip.AddrPort) *discoveryapply.EndpointSliceApplyConfiguration {
	addressType := discoveryv1.AddressTypeIPv4
	if address.Addr().Is6() {
		addressType = discoveryv1.AddressTypeIPv6
	}
	return discoveryapply.EndpointSlice(componentName, namespace).
		WithLabels(map[string]string{discoveryv1.LabelServiceName: componentName, discoveryv1.LabelManagedBy: componentName}).
		WithAddressType(addressType).
		WithPorts(discoveryapply.EndpointPort().WithName("webhook").WithPort(int32(address.Port()))).
		WithEndpoints(discoveryapply.Endpoint().WithAddresses(address.Addr().String()).
			WithConditions(discoveryapply.EndpointConditions().WithReady(true)))
}

func (c *Controller) reviewPod(writer http.ResponseWriter, request *http.Request) {
	var review admissionv1.AdmissionReview
	var pod corev1.Pod
	err := json.NewDecoder(http.MaxBytesReader(writer, request.Body, maxReviewBytes)).Decode(&review)
	if err != nil || review.Request == nil || json.Unmarshal(review.Request.Object.Raw, &pod) != nil {
		http.Error(writer, "the body is not an AdmissionReview of a pod", http.StatusBadRequest)
		return
	}
	pod.Namespace = review.Request.Namespace
	review.Request, review.Response = nil, &admissionv1.AdmissionResponse{UID: review.Request.UID, Allowed: true}
	if c.latestState.Load().needsGate(&pod) {
		pod.Spec.SchedulingGates = append(pod.Spec.SchedulingGates, corev1.PodSchedulingGate{Name: placementName})
		patch := []object{{"op": "add", "path": "/spec/schedulingGates", "value": pod.Spec.SchedulingGates}}
		review.Response.Patch, _ = json.Marshal(patch) // These types always have an encoding.
		review.Response.PatchType = new(admissionv1.PatchTypeJSONPatch)
	}
	writer.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(writer).Encode(review) // The API server handles a missing response.
}

// needsGate is also true if a claim of pod is newer than s, and so may be of this driver. s may be nil.
func (s *state) needsGate(pod *corev1.Pod) bool {
	if s == nil || pod.Spec.NodeName != "" || isGated(pod) {
		return false
	}
	volumes, isComplete := s.listPodVolumes(pod)
	return len(volumes) > 0 || !isComplete
}
