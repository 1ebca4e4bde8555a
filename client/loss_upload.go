package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/clock"
)

const (
	// lossUploadTimeout exceeds the time in which a controller stores the lists of a whole region.
	lossUploadTimeout = 3 * time.Minute
	// The delay between two calls of one upload doubles within these bounds. Jitter adds up to the same amount.
	minLossUploadDelay = 200 * time.Millisecond
	maxLossUploadDelay = 8 * time.Second
)

// lossUpload adds one device's lost writes to the failover reports. err is set before done is closed.
type lossUpload struct {
	done           chan struct{}
	cancel         context.CancelFunc
	err            error
	failedRequests []*epochvolv1.AddLostWritesRequest
	// isErrorReturned is guarded by Device.mutex.
	isErrorReturned bool
}

// AddLostWrites queues a client's list for a failover report. A Device calls it by itself.
func (c *Client) AddLostWrites(ctx context.Context, request *epochvolv1.AddLostWritesRequest) (*epochvolv1.AddLostWritesResponse, error) {
	return callHedged(ctx, c, adminService.AddLostWrites, request)
}

// WaitUntilLossReported waits until the device's lost writes are in the failover's report, or returns why they
// are not. If an error other than a failover has ended the device, it first waits, for DefaultOwnerTimeout
// at most, until each acknowledged write is confirmed or lost. If ctx ends, the upload is abandoned.
// After an error of the upload, the next call repeats it.
func (d *Device) WaitUntilLossReported(ctx context.Context) error {
	if failure := d.GetError(); failure != nil && !errors.Is(failure, ErrDeviceClosed) {
		select {
		case <-d.settled:
		case <-d.client.closed:
		case <-ctx.Done():
		case <-time.After(DefaultOwnerTimeout):
		}
		if !isClosed(d.settled) {
			return fmt.Errorf("the last acknowledged writes to volume %q are not known to be in a second region", d.name)
		}
	}
	d.mutex.Lock()
	if previous := d.journal.upload; previous != nil && previous.isErrorReturned {
		d.startLossUpload(previous.failedRequests)
	}
	upload := d.journal.upload
	d.mutex.Unlock()
	if upload == nil {
		return nil
	}
	defer context.AfterFunc(ctx, upload.cancel)()
	<-upload.done
	d.mutex.Lock()
	defer d.mutex.Unlock()
	upload.isErrorReturned = upload.err != nil
	return upload.err
}

// reportLostWrites determines the device's lost writes, and starts their upload. It requires d.mutex.
func (d *Device) reportLostWrites(volume *epochvolv1.Volume) {
	if !isClosed(d.connected) {
		return // The device was no client of the old owner, so the report must not count it.
	}
	d.journal.collectLostWrites(volume.GetForks())
	if d.journal.hasWritten() && !d.hasEveryFork(volume) {
		d.journal.hasUnlistedLoss = true
	}
	d.startLossUpload(d.createLossRequests(volume.GetForks()))
}

// startLossUpload requires d.mutex.
func (d *Device) startLossUpload(requests []*epochvolv1.AddLostWritesRequest) {
	ctx, cancel := context.WithCancel(context.Background())
	upload := &lossUpload{done: make(chan struct{}), cancel: cancel}
	d.journal.upload = upload
	d.client.lossUploads.Store(upload, nil)
	go func() {
		for _, request := range requests {
			if err := d.client.uploadLostWrites(ctx, request); err != nil {
				err = fmt.Errorf("add lost writes to the report: volume=%s newEpoch=%d: %w", d.name, request.NewEpoch, err)
				upload.err = errors.Join(upload.err, err)
				upload.failedRequests = append(upload.failedRequests, request)
			}
		}
		cancel()
		d.client.lossUploads.Delete(upload)
		close(upload.done)
	}()
}

// hasEveryFork reports whether volume lists the fork of each generation after the device's.
func (d *Device) hasEveryFork(volume *epochvolv1.Volume) bool {
	generation := d.generation
	for _, fork := range volume.GetForks() {
		if fork.GetEpoch() > d.epoch && !fork.GetIsLossless() {
			generation++
		}
	}
	return generation >= volume.GetGeneration()
}

// createLossRequests assigns each lost write to the first failover that lost it. The failover
// that ended the device also gets an empty list, which says that this client lost nothing.
// A closed device sends no empty list, since a report counts only a few clients.
func (d *Device) createLossRequests(forks []*epochvolv1.Fork) (requests []*epochvolv1.AddLostWritesRequest) {
	remaining := slices.Clone(d.journal.lostWrites)
	sendsEmptyList := !d.journal.hasUnlistedLoss && !errors.Is(d.failure, ErrDeviceClosed)
	for _, fork := range forks {
		request := &epochvolv1.AddLostWritesRequest{Name: d.name, VolumeId: d.volumeID, NewEpoch: fork.GetEpoch(), ClientId: d.sessionID}
		remaining = slices.DeleteFunc(remaining, func(write LostWrite) bool {
			isLost := writeRecord{epoch: write.Epoch, sequence: write.Sequence}.isLost([]*epochvolv1.Fork{fork})
			if isLost {
				appendLostWrite(request, write)
			}
			return isLost
		})
		hasEndedDevice := len(requests) == 0 && fork.GetEpoch() > d.epoch
		if request.LostWriteCount > 0 || hasEndedDevice && sendsEmptyList {
			requests = append(requests, request)
		}
	}
	return requests
}

func appendLostWrite(request *epochvolv1.AddLostWritesRequest, write LostWrite) {
	request.LostWriteCount++
	request.LastSequence = write.Sequence
	if len(request.LostWrites) < epochvolv1.MaxClientWriteCount {
		request.LostWrites = append(request.LostWrites, &epochvolv1.LostWrite{
			Sequence: write.Sequence, Epoch: write.Epoch, Offset: write.Offset, Length: write.Length, Time: timestamppb.New(write.Time),
		})
	}
}

func (c *Client) uploadLostWrites(ctx context.Context, request *epochvolv1.AddLostWritesRequest) error {
	deadline := time.Now().Add(lossUploadTimeout)
	for _, page := range splitItems(request.LostWrites, func(write *epochvolv1.LostWrite) int { return proto.Size(write) }) {
		request = proto.CloneOf(request)
		request.LostWrites = page
		if err := c.uploadLossPage(ctx, request, deadline); err != nil {
			return err
		}
	}
	return nil
}

// uploadLossPage gives ctx no deadline, so that the client's retry timeout ends it if no controller answers.
func (c *Client) uploadLossPage(ctx context.Context, request *epochvolv1.AddLostWritesRequest, deadline time.Time) error {
	for delay := minLossUploadDelay; time.Now().Before(deadline); delay = min(2*delay, maxLossUploadDelay) {
		response, err := c.AddLostWrites(ctx, request)
		if err != nil || response.GetIsStored() {
			return err
		}
		clock.SleepFor(ctx, delay+rand.N(delay))
	}
	return connect.NewError(connect.CodeUnavailable, fmt.Errorf("the quorum did not store the list within %s", lossUploadTimeout))
}

func (c *Client) waitForLossUploads() {
	for upload := range c.lossUploads.Range {
		<-upload.(*lossUpload).done
	}
}
