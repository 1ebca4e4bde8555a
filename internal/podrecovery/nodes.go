package podrecovery

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/client-go/kubernetes"
	corev1helpers "k8s.io/component-helpers/scheduling/corev1"
	"k8s.io/component-helpers/scheduling/corev1/nodeaffinity"
	storagehelpers "k8s.io/component-helpers/storage/volume"
	"k8s.io/klog/v2"
)

// leaseTimeout is two of the kubelet's renewal intervals.
const leaseTimeout = 20 * time.Second

// leaseState describes a node's Lease.
type leaseState int

const (
	// leaseSilent is a Lease that is absent, or was not renewed for leaseTimeout.
	leaseSilent leaseState = iota
	// leaseRenewed is a Lease whose renewals began less than leaseTimeout ago.
	leaseRenewed
	// leaseStable proves that the API server and this process could have noticed a renewal of any
	// other Lease within the last leaseTimeout.
	leaseStable
)

// leaseTracker times the nodes' renewals on the local clock. The zero value is ready for use.
type leaseTracker struct {
	mutex    sync.Mutex
	renewals map[string]renewalSeries
}

// renewalSeries has no gap of leaseTimeout.
type renewalSeries struct {
	startTime, lastTime time.Time
	// renewTime is the last one in the Lease, on the node's clock.
	renewTime time.Time
}

func (t *leaseTracker) recordLease(nodeName string, renewTime, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	series, isKnown := t.renewals[nodeName]
	if isKnown && series.renewTime.Equal(renewTime) {
		return
	}
	if !isKnown || now.Sub(series.lastTime) >= leaseTimeout {
		series.startTime = now
	}
	series.lastTime, series.renewTime = now, renewTime
	if t.renewals == nil {
		t.renewals = map[string]renewalSeries{}
	}
	t.renewals[nodeName] = series
}

func (t *leaseTracker) removeLease(nodeName string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.renewals, nodeName)
}

// refreshStates records the present Leases of the API server, and returns the states that result.
func (t *leaseTracker) refreshStates(ctx context.Context, api kubernetes.Interface) (map[string]leaseState, error) {
	requestTime := time.Now()
	listing, err := api.CoordinationV1().Leases(corev1.NamespaceNodeLease).List(ctx, metav1.ListOptions{})
	if err != nil {
		return nil, err
	}
	for _, lease := range listing.Items {
		if lease.Spec.RenewTime != nil {
			t.recordLease(lease.Name, lease.Spec.RenewTime.Time, time.Now())
		}
	}
	return t.getStates(requestTime), nil
}

func (t *leaseTracker) getStates(now time.Time) map[string]leaseState {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	states := make(map[string]leaseState, len(t.renewals))
	for name, series := range t.renewals {
		switch {
		case now.Sub(series.lastTime) >= leaseTimeout:
		case now.Sub(series.startTime) < leaseTimeout:
			states[name] = leaseRenewed
		default:
			states[name] = leaseStable
		}
	}
	return states
}

// hasRenewingMajority reports whether at least half of the nodes have a stable Lease. Otherwise the
// fault is probably the control plane's. A region can be lost whatever its size, so the largest one
// without a stable Lease is not counted.
func (s *state) hasRenewingMajority() bool {
	nodeCounts, hasStableLease := map[string]int{}, map[string]bool{}
	stableCount, lostCount := 0, 0
	for name := range s.nodes {
		region := s.getNodeRegion(name)
		nodeCounts[region]++
		if s.leases[name] == leaseStable {
			hasStableLease[region] = true
			stableCount++
		}
	}
	for region, nodeCount := range nodeCounts {
		if !hasStableLease[region] {
			lostCount = max(lostCount, nodeCount)
		}
	}
	return stableCount > 0 && 2*stableCount >= len(s.nodes)-lostCount
}

func (s *state) isNodeSilent(name string) bool {
	return s.leases[name] == leaseSilent && s.isSilenceCredible
}

// isNodeLost also requires that Kubernetes has marked the node unreachable, or has deleted it.
func (s *state) isNodeLost(name string) bool {
	return s.isNodeSilent(name) && getReadyStatus(s.nodes[name]) == corev1.ConditionUnknown
}

// getReadyStatus accepts a nil node.
func getReadyStatus(node *corev1.Node) corev1.ConditionStatus {
	if node != nil {
		for _, condition := range node.Status.Conditions {
			if condition.Type == corev1.NodeReady {
				return condition.Status
			}
		}
	}
	return corev1.ConditionUnknown
}

func (s *state) getNodeRegion(name string) string {
	if node := s.nodes[name]; node != nil {
		return node.Labels[corev1.LabelTopologyRegion]
	}
	return ""
}

// hasNodeForPod reports whether region has a working node that the selectors and tolerations of pod
// allow, apart from the controller's own selector, and that its bound volumes allow. Only the
// scheduler considers free resources and other pods.
func (s *state) hasNodeForPod(region string, pod *corev1.Pod) bool {
	selector := pod.Spec.NodeSelector
	if recorded, _ := decodePlacement(pod); recorded.HasSelector {
		selector = maps.Clone(selector)
		delete(selector, corev1.LabelTopologyRegion)
	}
	affinity := nodeaffinity.NewRequiredNodeAffinity(selector, pod.Spec.Affinity)
	isBlocking := func(taint corev1.Taint) bool {
		return taint.Effect != corev1.TaintEffectPreferNoSchedule && !isTolerated(pod.Spec.Tolerations, taint)
	}
	for name, node := range s.nodes {
		if region == "" || node.Labels[corev1.LabelTopologyRegion] != region {
			continue
		}
		isWorking := getReadyStatus(node) == corev1.ConditionTrue && !s.isNodeSilent(name)
		if !isWorking || node.Spec.Unschedulable || slices.ContainsFunc(node.Spec.Taints, isBlocking) {
			continue
		}
		isMatching, _ := affinity.Match(node) // An invalid term matches no node.
		if isMatching && s.canMountVolumes(node, pod) {
			return true
		}
	}
	return false
}

// canMountVolumes reports whether node has the node affinity of each PersistentVolume of pod.
func (s *state) canMountVolumes(node *corev1.Node, pod *corev1.Pod) bool {
	return !slices.ContainsFunc(listClaimNames(pod), func(name string) bool {
		claim := s.claims[types.NamespacedName{Namespace: pod.Namespace, Name: name}]
		if claim == nil {
			return false
		}
		persistentVolume := s.persistentVolumes[claim.Spec.VolumeName]
		return persistentVolume != nil && storagehelpers.CheckNodeAffinity(persistentVolume, node.Labels) != nil
	})
}

func isTolerated(tolerations []corev1.Toleration, taint corev1.Taint) bool {
	return corev1helpers.TolerationsTolerateTaint(klog.Background(), tolerations, &taint, true)
}

// staysOnLostNode reports whether pod tolerates an unreachable node without a time limit.
func staysOnLostNode(pod *corev1.Pod) bool {
	unlimited := slices.DeleteFunc(slices.Clone(pod.Spec.Tolerations), func(toleration corev1.Toleration) bool {
		return toleration.TolerationSeconds != nil
	})
	return isTolerated(unlimited, corev1.Taint{Key: corev1.TaintNodeUnreachable, Effect: corev1.TaintEffectNoExecute})
}
