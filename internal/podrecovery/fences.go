package podrecovery

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/csi"
)

// A fence discards what a node has cached and not yet written, and Kubernetes does not show whether a
// node is still unmounting. So a node that renews its Lease is not fenced from a volume that accepts
// its writes. Its plugin releases the volume. planFence is the only constructor of a fence.

// fence removes the attachments of one host from one volume.
type fence struct {
	volume csi.Handle
	// attachmentIDs are those that planFence has judged. Without any, the fence waits for an earlier one.
	attachmentIDs []uint64
	// requiresSilence means that the volume may still accept the host's writes.
	requiresSilence bool
}

// deviceRecord is the value of deviceAnnotation. Later releases must decode it.
type deviceRecord struct {
	// Lineage is the part of Attachment.id that a resumption keeps. With BootID it identifies one device.
	Lineage uint32 `json:"lineage"`
	BootID  uint64 `json:"boot_id,string"`
	// Generation is the volume's at a time when the device existed. The device serves no later one.
	Generation uint64 `json:"generation"`
	// MachineID is that of the Node at that time.
	MachineID string `json:"machine_id,omitempty"`
}

func getLineage(attachment *epochvolv1.Attachment) uint32 { return uint32(attachment.Id >> 32) }

// findDeviceRecord returns nil unless deviceAnnotation describes the device of attachment.
func findDeviceRecord(persistentVolume *corev1.PersistentVolume, attachment *epochvolv1.Attachment) *deviceRecord {
	var recorded deviceRecord
	err := json.Unmarshal([]byte(persistentVolume.Annotations[deviceAnnotation]), &recorded)
	if err != nil || recorded.Lineage != getLineage(attachment) || recorded.BootID != attachment.BootId {
		return nil
	}
	return &recorded
}

// hasFailed reports whether the device can never write to volume again. machineID is that of its Node
// now, which differs after a reinstallation. r may be nil.
func (r *deviceRecord) hasFailed(volume *epochvolv1.Volume, machineID string) bool {
	if r == nil {
		return false
	}
	isOtherMachine := r.MachineID != "" && machineID != "" && r.MachineID != machineID
	return r.Generation < volume.Generation || isOtherMachine
}

func (s *state) getMachineID(nodeName string) string {
	if node := s.nodes[nodeName]; node != nil {
		return node.Status.NodeInfo.MachineID
	}
	return ""
}

// planFence returns isPermitted=false if the fence could discard the writes of a live node.
func (s *state) planFence(
	nodeName string, persistentVolume *corev1.PersistentVolume, volume *epochvolv1.Volume,
) (planned fence, isPermitted bool) {
	planned.volume = csi.GetHandle(volume)
	for _, attachment := range volume.Attachments {
		if attachment.Host != csi.GetHostName(nodeName) {
			continue
		}
		// A rebuild of the quorum leaves the ID 0 in each attachment that it has fenced.
		hasFailed := attachment.Id == 0 ||
			findDeviceRecord(persistentVolume, attachment).hasFailed(volume, s.getMachineID(nodeName))
		planned.attachmentIDs = append(planned.attachmentIDs, attachment.Id)
		planned.requiresSilence = planned.requiresSilence || !hasFailed
	}
	return planned, !planned.requiresSilence || s.isNodeSilent(nodeName)
}

func (a action) requiresSilence() bool {
	return slices.ContainsFunc(a.fences, func(planned fence) bool { return planned.requiresSilence })
}

// planConfirmedActions reads the Leases from the API server before it relies on a node's silence.
// When the informer stalls, the Lease that it saw first looks silent while others still look renewed.
func (c *Controller) planConfirmedActions(ctx context.Context, s *state) []action {
	planned := planActions(s)
	if !slices.ContainsFunc(planned, action.requiresSilence) {
		return planned
	}
	ctx, cancel := context.WithTimeout(ctx, listingTimeout)
	defer cancel()
	leases, err := c.informers.leases.refreshStates(ctx, c.leaseAPI)
	if err != nil {
		c.options.Logger.Warn("failed", "operation", "listing the Leases", "error", err)
		return slices.DeleteFunc(planned, action.requiresSilence)
	}
	confirmed := *s
	confirmed.leases = leases
	return planActions(&confirmed)
}

// executeFences returns nil once no volume of next.fences accepts a write of next.host. The Event comes
// first, because a fence can take effect although its call fails.
func (c *Controller) executeFences(ctx context.Context, next action) error {
	event := createWarningEvent(next.getEventSubject(), eventReasons[next.kind], next.message)
	digest := sha256.Sum256(fmt.Append(nil, next.getKey(), next.fences))
	event.Name = fmt.Sprintf("epochvol-fence-%x", digest[:12]) // A repetition adds no Event.
	_, err := c.eventAPI.CoreV1().Events(event.Namespace).Create(ctx, event, metav1.CreateOptions{})
	switch {
	case apierrors.IsForbidden(err), apierrors.IsNotFound(err): // The namespace is being deleted, or is gone.
		c.options.Logger.Warn("failed", "operation", "recording the Event of "+next.getKey(), "error", err)
	case err != nil && !apierrors.IsAlreadyExists(err):
		return fmt.Errorf("record the Event: %w", err)
	}
	for _, planned := range next.fences {
		if err := c.executeFence(ctx, planned, next.host); err != nil {
			return fmt.Errorf("fence host %s from volume %s: %w", next.host, planned.volume.Name, err)
		}
	}
	return nil
}

// executeFence leaves an attachment that host has added or resumed since the plan to the next pass.
func (c *Controller) executeFence(ctx context.Context, planned fence, host string) error {
	_, err := c.cluster.ChangeAttachments(ctx, &epochvolv1.AttachmentChange{
		Name: planned.volume.Name, VolumeId: planned.volume.ID, RemovedIds: planned.attachmentIDs,
	})
	if err != nil {
		return err
	}
	volume, err := c.cluster.GetVolume(ctx, planned.volume.Name)
	isOwn := func(attachment *epochvolv1.Attachment) bool { return attachment.Host == host }
	if slices.ContainsFunc(volume.GetAttachments(), isOwn) {
		return errors.New("the host has attached the volume again")
	}
	return err
}
