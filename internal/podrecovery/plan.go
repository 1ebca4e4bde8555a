package podrecovery

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/csi"
)

const (
	// skewTimeout covers the delay between a change of an attachment and that of its pod's status.
	skewTimeout = 10 * time.Second
	// completionTimeout covers a renewal of a node's Lease, and then the kubelet's next report of its pods.
	completionTimeout = leaseTimeout + skewTimeout
	// deletionTimeout is how long a live node has to remove a pod, or release a volume, whose mount has failed.
	deletionTimeout = 30 * time.Second
	// schedulingTimeout is how long a pod waits for a node in its volume's region.
	schedulingTimeout = 20 * time.Second
)

type actionKind string

const (
	// actionPlace removes the gate, and records the placement.
	actionPlace actionKind = "place"
	// actionEvict respects the pod's disruption budget and grace period.
	actionEvict actionKind = "evict"
	// actionDelete has a short grace period. The kubelet releases the volumes.
	actionDelete actionKind = "delete"
	// actionForceDelete fences the node, and then deletes the pod without the kubelet.
	actionForceDelete actionKind = "force-delete"
	// actionWarn only records an Event.
	actionWarn actionKind = "warn"
	// actionRecordHost sets hostAnnotation, and deviceAnnotation unless device is nil.
	actionRecordHost actionKind = "record-host"
	// actionRecordRegion sets unschedulableAnnotation to placement.Region.
	actionRecordRegion actionKind = "record-region"
	// actionRelease fences a host that has no pod with the volume.
	actionRelease actionKind = "release"
)

type action struct {
	kind actionKind
	// delay is how long every pass must have planned the action before it runs.
	delay time.Duration
	// Exactly one of pod and persistentVolume is set.
	pod              *corev1.Pod
	persistentVolume *corev1.PersistentVolume
	// host is the subject of fences, or is recorded.
	host      string
	fences    []fence
	device    *deviceRecord
	placement placement
	// refusal is recorded before actionDelete, unless it is nil.
	refusal *refusal
	// message is the text of an Event, or empty.
	message string
}

// getKey identifies the action across passes.
func (a action) getKey() string {
	if a.pod != nil {
		return fmt.Sprintf("%s pod %s/%s %s", a.kind, a.pod.Namespace, a.pod.Name, a.pod.UID)
	}
	key := fmt.Sprintf("%s volume %s %s", a.kind, a.persistentVolume.Name, cmp.Or(a.host, a.placement.Region))
	if a.device != nil {
		key += fmt.Sprintf(" device %x", a.device.Lineage)
	}
	return key
}

// planner is one pass.
type planner struct {
	*state
	// users has the scheduled pods that have not ended, by volume. Several PersistentVolumes can name one.
	users   map[csi.Handle][]*corev1.Pod
	actions []action
}

func planActions(observed *state) []action {
	s := new(*observed) // The webhook reads observed.
	s.isSilenceCredible = s.hasRenewingMajority()
	p := &planner{state: s, users: map[csi.Handle][]*corev1.Pod{}}
	volumesByPod := make([][]podVolume, len(s.pods))
	for index, pod := range s.pods {
		volumes, isComplete := s.listPodVolumes(pod)
		volumesByPod[index] = volumes
		if isComplete && (len(volumes) == 0 || s.volumes != nil) {
			p.planPlacement(pod, volumes)
		}
		for _, used := range volumes {
			if used.persistentVolume != nil && pod.Spec.NodeName != "" && !hasEnded(pod) && !isForceDeleted(pod) {
				p.users[used.handle] = append(p.users[used.handle], pod)
			}
		}
	}
	if s.volumes == nil {
		return p.actions
	}
	for index, pod := range s.pods {
		if len(volumesByPod[index]) > 0 && !isGated(pod) && !isForceDeleted(pod) {
			p.planReplacement(pod, volumesByPod[index])
		}
	}
	for _, persistentVolume := range s.persistentVolumes {
		if handle, isOwn := getHandle(persistentVolume); isOwn {
			p.planRelease(persistentVolume, s.volumes[handle])
			p.planRegionReset(persistentVolume, s.volumes[handle])
		}
	}
	return p.actions
}

// chooseRegion returns the owner's region, or "" if that has no node for pod.
func (s *state) chooseRegion(pod *corev1.Pod, volumes []podVolume) string {
	region := getOwnerRegion(volumes)
	hasFailedThere := func(used podVolume) bool {
		return used.persistentVolume != nil && used.persistentVolume.Annotations[unschedulableAnnotation] == region
	}
	if slices.ContainsFunc(volumes, hasFailedThere) || !s.hasNodeForPod(region, pod) {
		return ""
	}
	return region
}

func (p *planner) planPlacement(pod *corev1.Pod, volumes []podVolume) {
	if pod.DeletionTimestamp != nil || hasEnded(pod) || len(volumes) == 0 && !isGated(pod) {
		return
	}
	recorded, isRecorded := decodePlacement(pod)
	next := action{kind: actionPlace, pod: pod}
	switch {
	case isGated(pod):
		next.placement.Region = p.chooseRegion(pod, volumes)
		_, hasOwnSelector := pod.Spec.NodeSelector[corev1.LabelTopologyRegion]
		// A refused pod still records the region, so that it is evicted only after a move.
		_, isRefused := p.refusals[createRefusal(pod, next.placement.Region)]
		next.placement.HasSelector = next.placement.Region != "" && !hasOwnSelector && !isRefused
		next.message = describeSeparateGroups(volumes)
	case isRecorded:
		next.placement = recorded
	case pod.CreationTimestamp.After(p.webhookStartTime):
		// The replacement of an evicted pod could miss the gate too, so this one stays until its volume moves.
		next.placement.Region = getOwnerRegion(volumes)
		next.message = "The pod has missed the webhook of epochvol, and may run outside the region of its volume"
	}
	generations := map[string]uint64{}
	for _, used := range volumes {
		if used.volume != nil {
			generations[used.volume.Name] = used.volume.Generation
		}
	}
	maps.Copy(generations, next.placement.Generations)
	if len(volumes) > 0 {
		next.placement.Generations = generations
	}
	if isGated(pod) || !isRecorded || len(generations) > len(recorded.Generations) {
		p.actions = append(p.actions, next)
	}
}

// describeSeparateGroups returns "" unless a failover could return the volumes to different times.
func describeSeparateGroups(volumes []podVolume) string {
	for _, used := range volumes {
		first, group := volumes[0], used.claim.Annotations[csi.GroupAnnotation]
		isSameGroup := group != "" && group == first.claim.Annotations[csi.GroupAnnotation]
		if used.volume != nil && first.volume != nil {
			isSameGroup = used.volume.Group != "" && used.volume.Group == first.volume.Group
		}
		if used.claim != first.claim && !isSameGroup {
			return fmt.Sprintf("The claims %s and %s are not in one consistency group, so they fail over separately",
				first.claim.Name, used.claim.Name)
		}
	}
	return ""
}

// describeMountFailure returns "" unless a mount of pod has failed. delay is that of action.
func (s *state) describeMountFailure(pod *corev1.Pod, volumes []podVolume) (cause string, delay time.Duration) {
	recorded, _ := decodePlacement(pod)
	host := csi.GetHostName(pod.Spec.NodeName)
	// A rebuild of the quorum leaves the ID 0 in each attachment that it has fenced.
	isOwn := func(attachment *epochvolv1.Attachment) bool { return attachment.Host == host && attachment.Id != 0 }
	for _, used := range volumes {
		switch generation, isRecorded := recorded.Generations[used.volume.GetName()]; {
		case used.volume == nil || hasEnded(pod):
		case isRecorded && generation != used.volume.Generation:
			return fmt.Sprintf("Volume %s has failed over from generation %d to %d",
				used.volume.Name, generation, used.volume.Generation), 0
		case hasMounted(pod) && !slices.ContainsFunc(used.volume.Attachments, isOwn):
			cause = fmt.Sprintf("Volume %s is no longer attached to node %s", used.volume.Name, pod.Spec.NodeName)
		}
	}
	if pod.Spec.RestartPolicy != corev1.RestartPolicyNever && pod.Spec.RestartPolicy != corev1.RestartPolicyOnFailure {
		return cause, skewTimeout
	}
	// A kubelet releases the volumes of a pod that has completed, even while it cannot report that.
	if s.leases[pod.Spec.NodeName] == leaseSilent {
		return "", 0
	}
	return cause, completionTimeout
}

// isReplaceable reports whether a workload controller creates another pod, which may run elsewhere.
func isReplaceable(pod *corev1.Pod) bool {
	owner := metav1.GetControllerOfNoCopy(pod)
	return owner != nil && owner.Kind != "Node"
}

func (p *planner) planReplacement(pod *corev1.Pod, volumes []podVolume) {
	nodeName, isTerminating := pod.Spec.NodeName, pod.DeletionTimestamp != nil
	if hasEnded(pod) && !isTerminating {
		return
	}
	if nodeName == "" {
		p.planUnscheduledPod(pod, volumes)
		return
	}
	cause, delay := p.describeMountFailure(pod, volumes)
	isUnreachable := cause != "" && p.isNodeSilent(nodeName)
	if cause == "" && p.isNodeLost(nodeName) && (isTerminating || !staysOnLostNode(pod)) {
		cause, delay, isUnreachable = fmt.Sprintf("Node %s is unreachable", nodeName), 0, true
	}
	if cause == "" {
		p.planEviction(pod, volumes)
		return
	}
	if !isReplaceable(pod) && !isTerminating {
		message := cause + ". The pod has no workload controller, so delete it and create it again"
		p.actions = append(p.actions, action{kind: actionWarn, delay: delay, pod: pod, message: message})
		return
	}
	mayForce := !slices.ContainsFunc(volumes, forbidsForcedDeletion)
	hasLongGracePeriod := pod.DeletionGracePeriodSeconds == nil || *pod.DeletionGracePeriodSeconds > gracePeriodSeconds
	if hasLongGracePeriod && (!isUnreachable || !mayForce) {
		p.actions = append(p.actions, action{kind: actionDelete, delay: delay, pod: pod, message: cause})
	}
	if !isUnreachable {
		delay += deletionTimeout
	}
	if mayForce {
		p.planForcedDeletion(pod, volumes, cause, delay)
	}
}

// planForcedDeletion leaves pod to its kubelet unless the node may be fenced from all of volumes.
func (p *planner) planForcedDeletion(pod *corev1.Pod, volumes []podVolume, cause string, delay time.Duration) {
	nodeName := pod.Spec.NodeName
	deletion := action{
		kind: actionForceDelete, delay: delay, pod: pod, host: csi.GetHostName(nodeName),
		message: cause + ". Fencing the node, and then deleting the pod",
	}
	for _, used := range volumes {
		if used.volume == nil && slices.Contains(p.unavailableNames, used.handle.Name) {
			message := fmt.Sprintf("%s. The node cannot be fenced while the controllers lack the record of volume %s", cause, used.handle.Name)
			p.actions = append(p.actions, action{kind: actionWarn, delay: delay, pod: pod, message: message})
			return
		}
		if used.volume == nil { // It is deleted, or not yet created.
			continue
		}
		planned, isPermitted := p.planFence(nodeName, used.persistentVolume, used.volume)
		if !isPermitted {
			message := cause + ". " + describeLiveHolder(used.volume.Name, deletion.host)
			p.actions = append(p.actions, action{kind: actionWarn, delay: delay, pod: pod, message: message})
			return
		}
		deletion.fences = append(deletion.fences, planned)
	}
	p.actions = append(p.actions, deletion)
}

func describeLiveHolder(volumeName, host string) string {
	return fmt.Sprintf("Waiting for node %s to unmount and release volume %s. "+
		"`epochvol volume release` ends the wait, and discards the node's unwritten data", host, volumeName)
}

func forbidsForcedDeletion(used podVolume) bool {
	return used.persistentVolume != nil &&
		used.persistentVolume.Spec.CSI.VolumeAttributes[csi.ForcePodDeletionParameter] == "false"
}

// planUnscheduledPod deletes a pod whose selector is outdated, because a selector cannot be changed.
func (p *planner) planUnscheduledPod(pod *corev1.Pod, volumes []podVolume) {
	recorded, _ := decodePlacement(pod)
	if !recorded.HasSelector || !isReplaceable(pod) || pod.DeletionTimestamp != nil {
		return
	}
	if p.chooseRegion(pod, volumes) != recorded.Region {
		message := fmt.Sprintf("Region %s no longer has both the pod's volume and a node for it", recorded.Region)
		p.actions = append(p.actions, action{kind: actionDelete, delay: skewTimeout, pod: pod, message: message})
		return
	}
	if !isUnschedulable(pod) || slices.ContainsFunc(volumes, p.isBlockingScheduler) {
		return
	}
	next := action{
		delay:   schedulingTimeout,
		message: fmt.Sprintf("No node of region %s fits the pod, so its replacement may run in any region", recorded.Region),
	}
	if first := volumes[0]; first.persistentVolume == nil || isEphemeral(pod, first) {
		next.kind, next.pod, next.refusal = actionDelete, pod, new(createRefusal(pod, recorded.Region))
	} else {
		next.kind, next.persistentVolume, next.placement.Region = actionRecordRegion, first.persistentVolume, recorded.Region
	}
	p.actions = append(p.actions, next)
}

// planRegionReset lets the pod of volume, which may be nil, follow it again after a move or a failover.
func (p *planner) planRegionReset(persistentVolume *corev1.PersistentVolume, volume *epochvolv1.Volume) {
	if region := persistentVolume.Annotations[unschedulableAnnotation]; region != "" && volume != nil && volume.Region != region {
		p.actions = append(p.actions, action{kind: actionRecordRegion, persistentVolume: persistentVolume})
	}
}

// planEviction evicts a pod at most once for each move, since its replacement records the new region.
func (p *planner) planEviction(pod *corev1.Pod, volumes []podVolume) {
	region := getOwnerRegion(volumes)
	if region == p.getNodeRegion(pod.Spec.NodeName) || pod.DeletionTimestamp != nil || !isReplaceable(pod) {
		return
	}
	isMoving := func(used podVolume) bool { return !used.volume.GetIsServing() || used.volume.TargetRegion != "" }
	recorded, isRecorded := decodePlacement(pod)
	if !isRecorded || recorded.Region == region || slices.ContainsFunc(volumes, isMoving) ||
		p.chooseRegion(pod, volumes) == "" {
		return
	}
	message := fmt.Sprintf("Volume %s is served in region %s", volumes[0].volume.Name, region)
	p.actions = append(p.actions, action{kind: actionEvict, pod: pod, message: message})
}

// planRelease handles a node that holds volume without a pod, if that blocks a pod or the volume's
// deletion. It never fences a host outside this cluster.
func (p *planner) planRelease(persistentVolume *corev1.PersistentVolume, volume *epochvolv1.Volume) {
	if len(volume.GetAttachments()) != 1 || volume.Attachments[0].IsShared {
		return
	}
	host, users := volume.Attachments[0].Host, p.users[csi.GetHandle(volume)]
	isOnOtherHost := func(pod *corev1.Pod) bool { return csi.GetHostName(pod.Spec.NodeName) != host }
	if holders := slices.DeleteFunc(slices.Clone(users), isOnOtherHost); len(holders) > 0 {
		p.planHostRecord(persistentVolume, volume, holders)
		return
	}
	isAwaitingDeletion := persistentVolume.Status.Phase == corev1.VolumeReleased &&
		persistentVolume.Spec.PersistentVolumeReclaimPolicy == corev1.PersistentVolumeReclaimDelete
	if len(users) == 0 && !isAwaitingDeletion {
		return
	}
	nodeName, isKnown := host, persistentVolume.Annotations[hostAnnotation] == host
	for name := range p.nodes {
		if csi.GetHostName(name) == host {
			nodeName, isKnown = name, true
		}
	}
	if isKnown {
		next := action{
			kind: actionWarn, delay: deletionTimeout, persistentVolume: persistentVolume, host: host,
			message: describeLiveHolder(volume.Name, host),
		}
		if planned, isPermitted := p.planFence(nodeName, persistentVolume, volume); isPermitted {
			next.kind, next.fences = actionRelease, []fence{planned}
			next.message = fmt.Sprintf("Fencing node %s, which has no pod with the volume", host)
		}
		if p.isNodeSilent(nodeName) {
			next.delay = skewTimeout
		}
		p.actions = append(p.actions, next)
	}
}

// planHostRecord takes the pods on the host of the one attachment of volume. Until one has mounted, the
// attachment may be waiting for a failover, and its device may get a later generation.
func (p *planner) planHostRecord(persistentVolume *corev1.PersistentVolume, volume *epochvolv1.Volume, pods []*corev1.Pod) {
	attachment := volume.Attachments[0]
	next := action{kind: actionRecordHost, persistentVolume: persistentVolume, host: attachment.Host}
	if slices.ContainsFunc(pods, hasMounted) && volume.IsServing && findDeviceRecord(persistentVolume, attachment) == nil {
		next.device = &deviceRecord{
			Lineage: getLineage(attachment), BootID: attachment.BootId, Generation: volume.Generation,
			MachineID: p.getMachineID(pods[0].Spec.NodeName),
		}
	}
	if next.device != nil || persistentVolume.Annotations[hostAnnotation] != attachment.Host {
		p.actions = append(p.actions, next)
	}
}
