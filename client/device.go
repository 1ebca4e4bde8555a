package client

import (
	"container/list"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/clock"
	"github.com/epochvol/epochvol/internal/nbd"
)

// Request is one asynchronous operation of a Device. The caller sets Command, Offset, Length,
// OnComplete, and optionally IsFUA. Data is a write's payload, and a read's buffer or nil.
// The results are Err, Data for a read, Extents for block status, and Epoch and Sequence for a
// write, trim or write-zeroes. A Device ignores WriteNumber and OldestUnanswered.
type Request = nbd.Request

// Command is the operation of a Request.
type Command = nbd.Command

// Extent is one run of a block status result: LengthBytes, and IsZero if it is unallocated.
type Extent = nbd.Extent

// The commands of a Request.
const (
	CommandRead        = nbd.CommandRead
	CommandWrite       = nbd.CommandWrite
	CommandFlush       = nbd.CommandFlush
	CommandTrim        = nbd.CommandTrim
	CommandWriteZeroes = nbd.CommandWriteZeroes
	CommandBlockStatus = nbd.CommandBlockStatus
)

const (
	// MaxPayloadBytes is the largest read or write of one Request.
	MaxPayloadBytes = nbd.MaxPayloadBytes
	// MaxPendingRequestCount bounds the incomplete requests of one Device.
	MaxPendingRequestCount = nbd.MaxPendingRequestCount / 2
	// DefaultOwnerTimeout bounds the wait of OpenDevice for an owner. It is the promised recovery time.
	DefaultOwnerTimeout = 2 * time.Minute
)

var (
	// ErrGenerationChanged means that acknowledged writes may be missing from the volume, or that it
	// was deleted. It ends the Device. Discard everything cached from it before opening it again.
	ErrGenerationChanged = errors.New("the volume's generation has changed")
	// ErrDeviceClosed is the result of every request that is incomplete at Close, or follows it.
	ErrDeviceClosed = errors.New("the device is closed")
	// ErrOutcomeUnknown ends a Device whose unanswered writes could take effect twice if it resent them,
	// because so many other clients have written meanwhile that the owner has discarded their receipts.
	ErrOutcomeUnknown = nbd.ErrOutcomeUnknown
	// ErrNoSpace means that a write extends past the end of the volume, or that its store is full.
	ErrNoSpace = nbd.ErrNoSpace
	// ErrInvalid means that a request is malformed, or that a read or trim extends past the end.
	ErrInvalid = nbd.ErrInvalid
	// ErrIO means that the owner could not perform the request, for example because of corruption.
	ErrIO = nbd.ErrIO
	// ErrQueueFull means that MaxPendingRequestCount requests are incomplete.
	ErrQueueFull = nbd.ErrQueueFull
)

// Device performs block I/O on one generation of a volume, wherever its owner is. While no owner
// answers, requests wait; they are then resent in their original order, and each write takes effect
// once. It is safe for concurrent use.
type Device struct {
	client     *Client
	watcher    *volumeWatcher
	name       string
	volumeID   string
	generation uint64
	sessionID  uint64
	attachment attachment
	// openedVersion is the volume's attachment version at the opening.
	openedVersion uint64
	// connected is closed by the first connection.
	connected chan struct{}
	// done is closed once failure is set and every request has completed.
	done chan struct{}
	// settled is closed once failure is set and each acknowledged write is known to be confirmed or lost.
	settled chan struct{}

	mutex sync.Mutex
	// uri, ownerName and epoch are the newest that the cluster has reported.
	uri, ownerName string
	epoch          uint64
	// forks are those of the description that has set epoch.
	forks []*epochvolv1.Fork
	// maxIOPS and maxBandwidthBytes are those of the last listing.
	maxIOPS, maxBandwidthBytes uint64
	// sizeBytes is the largest size that a controller or an owner has reported.
	sizeBytes uint64
	// connection is nil between connections.
	connection *nbd.Client
	// lastConnection is that of the last successful handshake.
	lastConnection *nbd.Client
	// connectionCount is the last nbd.DialOptions.ConnectionNumber.
	connectionCount uint64
	// No request is sent while connection has unanswered confirmations.
	unansweredConfirmationCount int
	// replacement receives the result of dialReplacement. It is nil unless that has started for connection.
	replacement chan *nbd.Client
	// attemptContext ends with cancelAttempt.
	attemptContext context.Context
	// ownClient is the client of the requests from SubmitRequest.
	ownClient ForwardedClient
	// cancelAttempt ends the present connection, handshake or retry delay.
	cancelAttempt context.CancelFunc
	// outageTime is when the last connection ended, or when the owner changed after that.
	outageTime    time.Time
	lastDialError error
	// lastUnservedTime is when a controller or the owner last reported that no owner serves the volume.
	lastUnservedTime time.Time
	// lastUnlimitedTime is when a listing last showed no limit. A limit can delay a reply for any time.
	lastUnlimitedTime time.Time
	// pending holds each incomplete *deviceRequest, in the order of submission.
	pending       list.List
	window        writeWindow
	lastReplyTime time.Time
	journal       writeJournal
	failure       error
	// notifyWrite is nil without WatchWrites.
	notifyWrite func(WritePosition)
}

type deviceRequest struct {
	device   *Device
	original *Request
	// attempt is what the present connection holds. The next connection reuses it.
	attempt    Request
	element    *list.Element
	submitTime time.Time
	// minSequence is the lowest sequence that a write can have. It is 0 until the write is first sent.
	minSequence   uint64
	client        *ForwardedClient
	isFirstAccess bool
}

// OpenDevice connects to the volume name. If a failover or a move is under way, it waits for the new
// owner and opens the generation that this owner serves. ctx bounds only the opening. If ctx has no
// deadline, the wait for an owner ends after DefaultOwnerTimeout, and the attempts to connect to a
// serving owner end after the retry timeout.
func (c *Client) OpenDevice(ctx context.Context, name string) (*Device, error) {
	return c.openDevice(ctx, name, attachment{})
}

func (c *Client) openDevice(ctx context.Context, name string, attached attachment) (*Device, error) {
	for {
		device, err := c.openPresentGeneration(ctx, name, attached)
		if err == nil {
			return device, nil
		}
		// The caller has seen no data of a generation that ended before the first connection.
		if !errors.Is(err, ErrGenerationChanged) {
			return nil, fmt.Errorf("open volume %q: %w", name, err)
		}
	}
}

func (c *Client) openPresentGeneration(ctx context.Context, name string, attached attachment) (*Device, error) {
	getVolume := c.GetVolume
	if attached.id != 0 {
		getVolume = c.getVolumeInBatch
	}
	volume, err := getVolume(ctx, name)
	if err != nil {
		return nil, err
	}
	device := newDevice(c, volume)
	device.attachment = attached
	if _, hasDeadline := ctx.Deadline(); !hasDeadline {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, DefaultOwnerTimeout)
		defer cancel()
		go func() {
			device.waitForRetryTimeout(ctx)
			cancel()
		}()
	}
	watchDevice(device)
	go device.followOwner()
	select {
	case <-device.connected:
		return device, nil
	case <-device.done:
		return nil, device.GetError()
	case <-ctx.Done():
		device.stopRequests()
		return nil, errors.Join(context.Cause(ctx), device.lastDialError)
	}
}

// waitForRetryTimeout returns once ctx ends, or the retry timeout has passed without a listing in
// which no owner serves the volume. A failure to connect then has another cause than a failover.
func (d *Device) waitForRetryTimeout(ctx context.Context) {
	for remaining := d.client.retryTimeout; remaining > 0 && clock.SleepFor(ctx, remaining); {
		d.mutex.Lock()
		remaining = time.Until(d.lastUnservedTime.Add(d.client.retryTimeout))
		d.mutex.Unlock()
	}
}

func newDevice(c *Client, volume *epochvolv1.Volume) *Device {
	device := &Device{
		client:            c,
		name:              volume.GetName(),
		volumeID:          volume.GetId(),
		generation:        volume.GetGeneration(),
		sessionID:         GenerateID(),
		openedVersion:     volume.GetAttachmentVersion(),
		connected:         make(chan struct{}),
		done:              make(chan struct{}),
		settled:           make(chan struct{}),
		window:            writeWindow{knownSequence: volume.GetConfirmedSequence()},
		uri:               volume.GetUri(),
		ownerName:         volume.GetNode(),
		epoch:             volume.GetEpoch(),
		forks:             volume.GetForks(),
		maxIOPS:           volume.GetMaxIops(),
		maxBandwidthBytes: volume.GetMaxBandwidthBytes(),
		ownClient:         ForwardedClient{confirmOpen: func(bool) (bool, error) { return true, nil }},
		cancelAttempt:     func() {},
		outageTime:        time.Now(),
	}
	device.ownClient.device = device
	return device
}

// GetName returns the volume's name.
func (d *Device) GetName() string { return d.name }

// GetVolumeID returns the ID that distinguishes the volume from others that have had its name.
func (d *Device) GetVolumeID() string { return d.volumeID }

// GetGeneration returns the generation that was opened.
func (d *Device) GetGeneration() uint64 { return d.generation }

// GetOwnerName returns the node that the cluster has last reported as the volume's owner.
func (d *Device) GetOwnerName() string {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.ownerName
}

// GetLimits returns the limits that the cluster has last reported for the volume. 0 means no limit.
func (d *Device) GetLimits() (maxIOPS, maxBandwidthBytes uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.maxIOPS, d.maxBandwidthBytes
}

// GetSize returns the size in bytes. It follows a resize within about 1 s; see RefreshSize.
func (d *Device) GetSize() int64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return int64(d.sizeBytes)
}

// GetDoneChannel returns a channel that is closed once the device has ended, by Close or with
// an error, and every request has completed.
func (d *Device) GetDoneChannel() <-chan struct{} { return d.done }

// GetError returns why the device has ended, or nil.
func (d *Device) GetError() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.failure
}

// Close fails the incomplete requests with ErrDeviceClosed, and waits for their OnComplete, which
// therefore must not call it. Such a write may or may not take effect.
// It then releases the device's attachment, if it has one. Only that can fail.
func (d *Device) Close() error {
	d.stopRequests()
	if d.attachment.id == 0 {
		return nil
	}
	return d.attachment.release()
}

func (d *Device) stopRequests() {
	d.mutex.Lock()
	d.failDevice(ErrDeviceClosed)
	d.mutex.Unlock()
	<-d.done
}

// failDevice requires d.mutex. followOwner fails the pending requests once no connection holds them.
func (d *Device) failDevice(cause error) {
	if d.failure == nil {
		d.failure = cause
		d.cancelAttempt()
	}
}

// SubmitRequest starts request without blocking. The device uses request and its Data until it calls
// OnComplete, exactly once and possibly inside SubmitRequest. OnComplete may call SubmitRequest, but must not block.
func (d *Device) SubmitRequest(request *Request) { d.ownClient.SubmitRequest(request) }

func (d *Device) enqueueRequest(request *Request, client *ForwardedClient) error {
	pending := &deviceRequest{device: d, client: client, original: request, attempt: *request, submitTime: time.Now()}
	pending.attempt.OnComplete = pending.handleReply
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.failure != nil {
		return d.failure
	}
	if err := validateDeviceRequest(request, d.sizeBytes); err != nil {
		return err
	}
	if d.pending.Len() == MaxPendingRequestCount {
		return ErrQueueFull
	}
	if nbd.AccessesData(request.Command) && !client.hasAccessedData {
		pending.isFirstAccess, client.hasAccessedData = true, true
	}
	pending.element = d.pending.PushBack(pending)
	d.window.addRequest(pending)
	d.sendRequests()
	return nil
}

// answerFlush reports whether the owner has permitted the device to complete the flush request itself.
func (d *Device) answerFlush(request *Request) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	isUsable := d.failure == nil && d.connection != nil
	return isUsable && validateDeviceRequest(request, d.sizeBytes) == nil && d.connection.AnswerFlush()
}

// validateDeviceRequest refuses, among others, every request that nbd.Client.Submit would refuse.
func validateDeviceRequest(request *Request, sizeBytes uint64) error {
	switch request.Command {
	case CommandFlush:
		if request.Offset != 0 || request.Length != 0 {
			return fmt.Errorf("%w: a flush has offset=%d length=%d, expected 0", ErrInvalid, request.Offset, request.Length)
		}
		return nil
	case nbd.CommandPrepay:
		return nil
	case CommandRead, CommandWrite:
		if request.Length > MaxPayloadBytes {
			return fmt.Errorf("%w: length=%d exceeds %d", ErrInvalid, request.Length, MaxPayloadBytes)
		}
	case CommandTrim, CommandWriteZeroes, CommandBlockStatus:
	default:
		return fmt.Errorf("%w: unknown %s", ErrInvalid, request.Command)
	}
	if request.Length == 0 || request.Command == CommandWrite && len(request.Data) != int(request.Length) {
		return fmt.Errorf("%w: %s has length=%d and %d bytes of data", ErrInvalid, request.Command, request.Length, len(request.Data))
	}
	return checkDeviceRange(request.Command, request.Offset, uint64(request.Length), sizeBytes)
}

func checkDeviceRange(command Command, offset, length, sizeBytes uint64) error {
	if offset <= sizeBytes && length <= sizeBytes-offset {
		return nil
	}
	cause := ErrInvalid
	if command == CommandWrite || command == CommandWriteZeroes {
		cause = ErrNoSpace
	}
	return fmt.Errorf("%w: offset=%d length=%d extends past sizeBytes=%d", cause, offset, length, sizeBytes)
}

// removeRequest requires d.mutex.
func (d *Device) removeRequest(request *deviceRequest) {
	d.window.removeRequest(request)
	d.pending.Remove(request.element)
}

// handleReply is the OnComplete of every attempt. A request that it leaves pending is resent.
func (r *deviceRequest) handleReply(attempt *Request) {
	// nbd.Client.Submit reports this error synchronously, while the submitter holds d.mutex.
	if errors.Is(attempt.Err, nbd.ErrDisconnected) {
		return
	}
	d, now := r.device, time.Now()
	d.mutex.Lock()
	// A fenced owner replies EPERM. After a failure the lost writes are final, so nothing more is acknowledged.
	if d.failure != nil || errors.Is(attempt.Err, nbd.ErrNotPermitted) || errors.Is(attempt.Err, nbd.ErrUnavailable) {
		d.cancelAttempt()
		d.mutex.Unlock()
		return
	}
	if errors.Is(attempt.Err, nbd.ErrSkipped) {
		d.window.firstUnsent = r.element
		d.mutex.Unlock()
		return
	}
	if errors.Is(attempt.Err, nbd.ErrDiscarded) {
		attempt.Err = ErrDeviceClosed
	}
	d.removeRequest(r)
	if attempt.Command.IsModification() {
		r.client.hasDeclinedCheck = false
	}
	d.sendRequests()
	d.lastReplyTime = now
	if attempt.Err == nil && attempt.Command.IsModification() {
		d.journal.recordWrite(attempt, now)
		if d.notifyWrite != nil {
			d.notifyWrite(WritePosition{Generation: d.generation, Epoch: attempt.Epoch, Sequence: attempt.Sequence})
		}
	}
	d.mutex.Unlock()
	r.original.Data, r.original.Extents = attempt.Data, attempt.Extents
	r.original.Epoch, r.original.Sequence = attempt.Epoch, attempt.Sequence
	r.original.CompleteRequest(attempt.Err)
}
