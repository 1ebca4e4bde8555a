package csi

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/epochvol/epochvol/client"
	"github.com/epochvol/epochvol/internal/attach"
	"github.com/epochvol/epochvol/internal/clock"
	"github.com/epochvol/epochvol/internal/device"
)

// The values of attach.Status.State.
const (
	stateServing = "serving"
	stateFailed  = "failed"
)

// A call retries by itself, because the kubelet's delay between calls doubles up to two minutes.
// retryTimeout is below the kubelet's timeout of two minutes, so that the pod's Event has the cause.
const (
	retryInterval = time.Second
	retryTimeout  = 90 * time.Second
)

// retryOperation returns the last error of runAttempt, once that is nil or permanent or the time is over.
func retryOperation(ctx context.Context, runAttempt func() error) error {
	ctx, cancel := context.WithTimeout(ctx, retryTimeout)
	defer cancel()
	for {
		err := runAttempt()
		if err == nil || isNotFound(err) || errors.Is(err, device.ErrUnsupported) || !clock.SleepFor(ctx, retryInterval) {
			return err
		}
	}
}

// getAttachment returns the zero Status if this node has no attachment of that name.
func (n *Node) getAttachment(ctx context.Context, name string) (attach.Status, error) {
	return attach.FindAttachment(ctx, n.attachmentDirectory, name)
}

// checkServing returns an error unless attachment is a working device of the volume of handle.
func checkServing(attachment attach.Status, handle Handle) error {
	switch {
	case attachment.State != stateServing || !attachment.IsDevice:
		return status.Errorf(codes.Unavailable, "volume %s has no working device: state=%q error=%q",
			handle.Name, attachment.State, attachment.Error)
	case attachment.VolumeID != handle.ID:
		return status.Errorf(codes.NotFound,
			"volume %s has the ID %s, expected %s", handle.Name, attachment.VolumeID, handle.ID)
	}
	return nil
}

// attachVolume waits while another host holds the volume. It fences only a former machine with this
// node's name.
func (n *Node) attachVolume(ctx context.Context, handle Handle, isEncrypted bool) (attachment attach.Status, err error) {
	err = retryOperation(ctx, func() (err error) {
		attachment, err = n.getAttachment(ctx, handle.Name)
		if err == nil && (attachment.Name == "" || attachment.State == stateFailed) {
			attachment, err = attach.AddAttachment(ctx, n.attachmentDirectory, attach.AddRequest{
				Target: attach.Target{Name: handle.Name, IsDevice: true, IsBlockAligned: isEncrypted},
				Host:   GetHostName(n.name), VolumeID: handle.ID, IsHostUnique: true,
			})
		}
		if err != nil {
			return err
		}
		return checkServing(attachment, handle)
	})
	switch {
	case errors.Is(err, client.ErrHeld):
		description, _, _ := strings.Cut(err.Error(), "; --takeover") // A pod has no such flag.
		err = status.Error(codes.FailedPrecondition, description)
	case errors.Is(err, attach.ErrNotFound):
		err = fmt.Errorf("%w (a node with a tenant's certificate finds only that tenant's volumes)", err)
	}
	return attachment, err
}

// detachUnusedVolume releases the volume unless its present device is mounted. A mount of an
// earlier device, which has failed, does not count.
func (n *Node) detachUnusedVolume(ctx context.Context, handle Handle) error {
	if err := n.rawDevices.closeUnmounted(handle.Name); err != nil {
		return err
	}
	attachment, err := n.getAttachment(ctx, handle.Name)
	if err == nil {
		err = closeUnusedMappings(handle.Name, attachment.Device)
	}
	isOtherVolume := attachment.VolumeID != "" && attachment.VolumeID != handle.ID
	if err != nil || !attachment.IsDevice || isOtherVolume {
		return err
	}
	if mounts, err := listDeviceMounts(attachment.Device); err != nil || len(mounts) > 0 {
		return err
	}
	removal := attach.RemoveRequest{Name: handle.Name, IsForced: attachment.State == stateFailed}
	_, err = attach.RemoveAttachment(ctx, n.attachmentDirectory, removal)
	return err
}
