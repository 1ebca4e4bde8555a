// Package podrecovery makes Kubernetes pods follow their volumes. It places each new pod in the region
// of its volume's owner, replaces a pod whose mount has failed or whose node is lost, and reports
// each failover's loss as an Event of the claim.
//
// Each pass compares a state of Kubernetes with a later listing of the volumes, and plans actions
// without I/O. What a new leader needs is in annotations. journal/pod-recovery.md has the reasons.
package podrecovery

import (
	"cmp"
	"encoding/json"
	"slices"
	"time"

	corev1 "k8s.io/api/core/v1"
	storagev1 "k8s.io/api/storage/v1"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/component-helpers/storage/ephemeral"
	storagehelpers "k8s.io/component-helpers/storage/volume"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/csi"
)

const (
	// placementName is the name of the scheduling gate, and of the pod's annotation with its placement.
	placementName = csi.DriverName + "/placement"
	// hostAnnotation of a PersistentVolume names the last node of this cluster that held the volume.
	hostAnnotation = csi.DriverName + "/host"
	// deviceAnnotation of a PersistentVolume has the deviceRecord of the last device that a pod mounted.
	deviceAnnotation = csi.DriverName + "/device"
	// unschedulableAnnotation of a PersistentVolume names the owner's region if the scheduler has found
	// no node there for the volume's pod. It is emptied once the volume has left that region.
	unschedulableAnnotation = csi.DriverName + "/unschedulable-region"
	// failoversAnnotation of a PersistentVolume has the state of each report that has had its Event.
	failoversAnnotation = csi.DriverName + "/failovers"
)

// placement is what the volumes of a pod were when the controller first saw them. Later releases
// must decode it.
type placement struct {
	// Region is the one in which the pod was to run, or empty if it had no node for the pod.
	Region string `json:"region,omitempty"`
	// HasSelector means that the controller has added Region to the pod's nodeSelector.
	HasSelector bool `json:"has_selector,omitempty"`
	// Generations are by volume name. The pod has mounted no earlier generation.
	Generations map[string]uint64 `json:"generations,omitempty"`
}

func decodePlacement(pod *corev1.Pod) (decoded placement, isPresent bool) {
	if json.Unmarshal([]byte(pod.Annotations[placementName]), &decoded) != nil {
		return placement{}, false
	}
	return decoded, true
}

// state is the input of one pass. Its objects belong to the informers, and are immutable.
type state struct {
	pods              []*corev1.Pod
	claims            map[types.NamespacedName]*corev1.PersistentVolumeClaim
	persistentVolumes map[string]*corev1.PersistentVolume
	classes           map[string]*storagev1.StorageClass
	nodes             map[string]*corev1.Node
	// leases is by node name.
	leases   map[string]leaseState
	refusals map[refusal]time.Time
	// webhookStartTime is when this leader began to gate new pods.
	webhookStartTime time.Time
	// volumes was listed after the other fields were read. It is nil if no epochvol controller has answered.
	volumes map[csi.Handle]*epochvolv1.Volume
	// unavailableNames are omitted from volumes, although their volumes may exist and accept writes.
	unavailableNames []string
	// isSilenceCredible is the result of hasRenewingMajority. Only planActions sets it.
	isSilenceCredible bool
}

// podVolume is one epochvol claim that a container of a pod uses.
type podVolume struct {
	claim *corev1.PersistentVolumeClaim
	// persistentVolume and handle are zero until the claim is bound.
	persistentVolume *corev1.PersistentVolume
	handle           csi.Handle
	// volume is nil until the claim is bound, and if the listing lacks it.
	volume *epochvolv1.Volume
	// region is the owner's, or the home region of a volume that is yet to be created.
	region string
}

// getHandle returns false for a PersistentVolume of another driver.
func getHandle(persistentVolume *corev1.PersistentVolume) (csi.Handle, bool) {
	source := persistentVolume.Spec.CSI
	if source == nil || source.Driver != csi.DriverName {
		return csi.Handle{}, false
	}
	handle, err := csi.ParseHandle(source.VolumeHandle)
	return handle, err == nil
}

// listClaimNames omits each claim that no container uses, because the kubelet does not mount it.
func listClaimNames(pod *corev1.Pod) (names []string) {
	isUsed := map[string]bool{}
	for _, containers := range [][]corev1.Container{pod.Spec.InitContainers, pod.Spec.Containers} {
		for index := range containers {
			for _, mount := range containers[index].VolumeMounts {
				isUsed[mount.Name] = true
			}
			for _, device := range containers[index].VolumeDevices {
				isUsed[device.Name] = true
			}
		}
	}
	for index := range pod.Spec.Volumes {
		switch volume := &pod.Spec.Volumes[index]; {
		case !isUsed[volume.Name]:
		case volume.PersistentVolumeClaim != nil:
			names = append(names, volume.PersistentVolumeClaim.ClaimName)
		case volume.Ephemeral != nil:
			names = append(names, ephemeral.VolumeClaimName(pod, volume))
		}
	}
	return names
}

// listPodVolumes returns isComplete=false while the driver or the volume of a claim is unknown.
// The scheduler would not bind such a pod either.
func (s *state) listPodVolumes(pod *corev1.Pod) (volumes []podVolume, isComplete bool) {
	isComplete = true
	for _, name := range listClaimNames(pod) {
		claim := s.claims[types.NamespacedName{Namespace: pod.Namespace, Name: name}]
		switch {
		case claim == nil || claim.Spec.VolumeName != "" && s.persistentVolumes[claim.Spec.VolumeName] == nil:
			isComplete = false
		case claim.Spec.VolumeName == "":
			class := s.classes[storagehelpers.GetPersistentVolumeClaimClass(claim)]
			if class == nil {
				isComplete = false // It may be bound to a static PersistentVolume of this driver.
			} else if class.Provisioner == csi.DriverName {
				volumes = append(volumes, podVolume{claim: claim, region: class.Parameters[csi.RegionParameter]})
			}
		default:
			persistentVolume := s.persistentVolumes[claim.Spec.VolumeName]
			handle, isOwn := getHandle(persistentVolume)
			if isOwn && !storagehelpers.IsVolumeBoundToClaim(persistentVolume, claim) {
				isComplete = false // Any user can name any PersistentVolume in a claim.
			} else if isOwn {
				volume := s.volumes[handle]
				volumes = append(volumes, podVolume{claim, persistentVolume, handle, volume, volume.GetRegion()})
			}
		}
	}
	return volumes, isComplete
}

// getOwnerRegion returns the region of the first volume that has one.
func getOwnerRegion(volumes []podVolume) (region string) {
	for _, used := range volumes {
		region = cmp.Or(region, used.region)
	}
	return region
}

// isEphemeral reports whether the claim of used ends with pod.
func isEphemeral(pod *corev1.Pod, used podVolume) bool {
	return ephemeral.VolumeIsForPod(pod, used.claim) == nil
}

// isBlockingScheduler reports whether the claim of used keeps the scheduler from choosing any node.
func (p *planner) isBlockingScheduler(used podVolume) bool {
	if used.persistentVolume == nil {
		mode := p.classes[storagehelpers.GetPersistentVolumeClaimClass(used.claim)].VolumeBindingMode
		return mode == nil || *mode != storagev1.VolumeBindingWaitForFirstConsumer
	}
	return slices.Contains(used.claim.Spec.AccessModes, corev1.ReadWriteOncePod) && len(p.users[used.handle]) > 0
}

func isUnschedulable(pod *corev1.Pod) bool {
	return slices.ContainsFunc(pod.Status.Conditions, func(condition corev1.PodCondition) bool {
		return condition.Type == corev1.PodScheduled && condition.Reason == corev1.PodReasonUnschedulable
	})
}

func isGated(pod *corev1.Pod) bool {
	return slices.Contains(pod.Spec.SchedulingGates, corev1.PodSchedulingGate{Name: placementName})
}

func hasEnded(pod *corev1.Pod) bool {
	return pod.Status.Phase == corev1.PodSucceeded || pod.Status.Phase == corev1.PodFailed
}

// isForceDeleted reports whether only a finalizer keeps pod in the API.
func isForceDeleted(pod *corev1.Pod) bool {
	return pod.DeletionGracePeriodSeconds != nil && *pod.DeletionGracePeriodSeconds == 0
}

// hasMounted reports whether a container has started, which follows the mount of every volume.
func hasMounted(pod *corev1.Pod) bool {
	return pod.Status.Phase == corev1.PodRunning ||
		slices.ContainsFunc(pod.Status.InitContainerStatuses, func(status corev1.ContainerStatus) bool {
			return status.ContainerID != ""
		})
}
