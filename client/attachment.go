package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/nbd"
)

// releaseTimeout bounds the release of an attachment while no controller answers.
const releaseTimeout = 5 * time.Second

var (
	// ErrHeld means that another client has attached the volume. It refuses OpenDevice and
	// AttachDevice, and ends a Device that has no attachment.
	ErrHeld = nbd.ErrHeld
	// ErrFenced ends a Device whose attachment was taken over or released. Its unanswered writes
	// have taken effect before that, or never will.
	ErrFenced = nbd.ErrFenced
)

// AttachOptions configures AttachDevice. The zero value attaches exclusively.
type AttachOptions struct {
	// IsShared admits other shared attachments, and clients without an attachment.
	IsShared bool
	// IsForwarding is for a proxy that submits the requests of other clients; see Device.AddForwardedClient.
	IsForwarding bool
	// IsTakeover fences every other attachment of the volume.
	IsTakeover bool
	// IsResuming continues the attachment ResumedID, which this host has suspended, or whose process
	// has ended. If the volume no longer has it, another client may have written, and the result is
	// ErrFenced. Any other failure leaves the attachment suspended.
	IsResuming bool
	// ResumedID is Device.GetAttachmentID of any device that has had the attachment.
	ResumedID uint64
	// VolumeID, unless it is empty, refuses another volume of the same name with connect.CodeNotFound.
	VolumeID string
	// IsRestore is required for a volume that has a RestoreSource, and refuses any other.
	IsRestore bool
	// Host replaces the kernel's host name.
	Host string
	// IsHostUnique means that Host names one machine at a time, as a Kubernetes node's name does. The
	// attachment then fences those that a service of another machine has made under that name.
	IsHostUnique bool
	// Region is the one in which this host runs, or empty. Commands warn before they move the volume out of it.
	Region string
	// ServiceName, unless it is empty, identifies the service of this host that will resume the
	// attachment if its process ends. Until the host reboots, a process with another ServiceName needs
	// IsTakeover.
	ServiceName string
}

// attachment is a Device's entry in its volume's attachments. The zero value is none.
type attachment struct {
	id uint64
	// version is an attachment version at which the volume had id.
	version uint64
	// lock shows this host that the attachment is in use.
	lock io.Closer
	// release may be called more than once.
	release func() error
	// isForwarding is AttachOptions.IsForwarding, also if id is 0.
	isForwarding bool
	// isExclusive lets the owner permit the device to answer flushes.
	isExclusive bool
}

// AttachDevice is OpenDevice with an attachment, which lasts until Device.Close or a takeover. It
// replaces the attachments of this host's processes that have ended, except those of another
// AttachOptions.ServiceName. Once it has returned, no write of a client that it excludes takes
// effect. If ctx has no deadline, the wait for that ends after DefaultOwnerTimeout, and that of a
// takeover after the retry timeout.
func (c *Client) AttachDevice(ctx context.Context, name string, options AttachOptions) (*Device, error) {
	attached, err := c.attachVolume(ctx, name, options)
	if err != nil {
		return nil, err
	}
	device, err := c.openDevice(ctx, name, attached)
	if err != nil {
		return nil, errors.Join(err, attached.undoAddition(options))
	}
	return device, nil
}

// Attachment holds a volume for a program that makes its own NBD connection.
type Attachment struct{ attached attachment }

// AttachVolume is AttachDevice without the device. The attachment lasts until Release or a takeover.
func (c *Client) AttachVolume(ctx context.Context, name string, options AttachOptions) (*Attachment, error) {
	attached, err := c.attachVolume(ctx, name, options)
	if err != nil {
		return nil, err
	}
	return &Attachment{attached}, nil
}

// GetID returns the value for the NBD attachment option.
func (a *Attachment) GetID() uint64 { return a.attached.id }

// Release removes the attachment. It may be called more than once.
func (a *Attachment) Release() error { return a.attached.release() }

func (c *Client) attachVolume(ctx context.Context, name string, options AttachOptions) (attachment, error) {
	if options.IsResuming && options.ResumedID == 0 {
		return attachment{}, fmt.Errorf("attach volume %q: IsResuming requires ResumedID, from Device.GetAttachmentID", name)
	}
	deadline := getDeadline(ctx, DefaultOwnerTimeout)
	if options.IsTakeover {
		deadline = getDeadline(ctx, c.retryTimeout)
	}
	attached, err := c.addAttachment(ctx, name, options, deadline)
	// After `aborted`, another client's change has come first.
	for connect.CodeOf(err) == connect.CodeAborted && time.Now().Before(deadline) {
		attached, err = c.addAttachment(ctx, name, options, deadline)
	}
	if err != nil {
		return attachment{}, fmt.Errorf("attach volume %q: %w", name, err)
	}
	attached.isForwarding, attached.isExclusive = options.IsForwarding, !options.IsShared
	return attached, nil
}

func (c *Client) addAttachment(
	ctx context.Context, name string, options AttachOptions, deadline time.Time,
) (attachment, error) {
	volume, err := c.getVolumeInBatch(ctx, name)
	if err != nil {
		return attachment{}, err
	}
	if options.VolumeID != "" && options.VolumeID != volume.GetId() {
		return attachment{}, connect.NewError(connect.CodeNotFound,
			fmt.Errorf("the volume of this name has the ID %s, expected %s", volume.GetId(), options.VolumeID))
	}
	request, err := createAttachRequest(volume, options)
	if err != nil {
		return attachment{}, err
	}
	id := request.Added.Id
	lock, err := lockAttachment(id)
	if err != nil {
		return attachment{}, err
	}
	release := sync.OnceValue(func() error {
		defer lock.Close()
		return c.releaseAttachment(request)
	})
	version, err := c.changeAttachmentsUntil(ctx, request, deadline)
	attached := attachment{id: id, version: version, lock: lock, release: release}
	if err == nil {
		return attached, nil
	}
	if errors.Is(err, ErrFenced) {
		return attachment{}, errors.Join(err, lock.Close())
	}
	refusal, _ := errors.AsType[*connect.Error](err)
	if !connect.IsWireError(err) || refusal.Code() == connect.CodeUnavailable {
		// The request may have taken effect.
		return attachment{}, errors.Join(err, attached.undoAddition(options))
	}
	_ = lock.Close()
	if refusal.Code() == connect.CodeAlreadyExists {
		err = fmt.Errorf("%w: %s; --takeover fences that holder", ErrHeld, refusal.Message())
	}
	return attachment{}, err
}

func (a attachment) undoAddition(options AttachOptions) error {
	if options.IsResuming {
		return a.lock.Close()
	}
	return a.release()
}

func createFencedError(volume *epochvolv1.Volume) error {
	return fmt.Errorf("%w: volume %s is %s",
		ErrFenced, volume.GetName(), epochvolv1.DescribeAttachments(volume.GetAttachments()))
}

func createAttachRequest(volume *epochvolv1.Volume, options AttachOptions) (*epochvolv1.AttachmentChange, error) {
	own, err := createAttachment(options)
	if err != nil {
		return nil, err
	}
	request := &epochvolv1.AttachmentChange{
		Name: volume.GetName(), VolumeId: volume.GetId(),
		Added: own, AttachmentVersion: volume.GetAttachmentVersion(), IsRestore: options.IsRestore,
	}
	keepHostName(volume, own, options.ResumedID)
	replaced, err := listAbandoned(volume, own, options.ResumedID)
	if err == nil && options.IsResuming {
		replaced, err = resumeAttachment(volume, replaced, own, options.ResumedID)
	}
	if err != nil {
		return nil, err
	}
	if options.IsTakeover {
		replaced = volume.GetAttachments()
	}
	request.RemovedIds = listAttachmentIDs(replaced)
	for _, listed := range volume.GetAttachments() {
		isFormerMachine := listed.Host == own.Host && listed.ServiceId != 0 && listed.MachineId != own.MachineId
		if options.IsHostUnique && isFormerMachine && !slices.Contains(request.RemovedIds, listed.Id) {
			request.RemovedIds = append(request.RemovedIds, listed.Id)
		}
	}
	return request, nil
}

func listAttachmentIDs(attachments []*epochvolv1.Attachment) (ids []uint64) {
	for _, listed := range attachments {
		ids = append(ids, listed.GetId())
	}
	return ids
}

// releaseAttachment undoes addition, even if a copy of that has yet to reach a controller.
func (c *Client) releaseAttachment(addition *epochvolv1.AttachmentChange) error {
	ctx, cancel := context.WithTimeout(context.Background(), releaseTimeout)
	defer cancel()
	_, err := c.ChangeAttachments(ctx, &epochvolv1.AttachmentChange{
		Name: addition.Name, VolumeId: addition.VolumeId, RemovedIds: []uint64{addition.Added.Id},
		AttachmentVersion: addition.AttachmentVersion, CancelsAddition: true,
	})
	return convertReleaseError(addition.Name, err)
}

func convertReleaseError(name string, err error) error {
	if err == nil || connect.CodeOf(err) == connect.CodeNotFound {
		return nil
	}
	return fmt.Errorf("volume %q may stay attached until this host attaches it again, "+
		"a takeover, or `epochvol volume release`: %w", name, err)
}

// isRemovedIn reports whether volume, which may be an outdated description, shows a as fenced.
func (a attachment) isRemovedIn(volume *epochvolv1.Volume) bool {
	isOwn := func(listed *epochvolv1.Attachment) bool { return listed.GetId() == a.id }
	return a.id != 0 && volume.GetAttachmentVersion() > a.version &&
		!slices.ContainsFunc(volume.GetAttachments(), isOwn)
}
