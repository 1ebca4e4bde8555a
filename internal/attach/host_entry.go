package attach

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	"github.com/epochvol/epochvol/client"
	"github.com/epochvol/epochvol/internal/clock"
	"github.com/epochvol/epochvol/internal/device"
)

// The values of Status.State.
const (
	stateServing   = "serving"
	stateAttaching = "attaching"
	stateFailed    = "failed"
)

const resumeRetryDelay = 2 * time.Second

var errSameGeneration = errors.New("the volume lost acknowledged writes without a new generation: " +
	"reboot or remount its clients, and add it again")

// entry keeps one attachment of a Host served. Host.mutex guards the fields that change. Only the
// entry's goroutine changes them, except for the position bound while isBoundTracked is set.
type entry struct {
	record
	host   *Host
	cancel context.CancelCauseFunc
	done   chan struct{}
	// proxy is nil unless the entry is serving.
	proxy *Proxy
	// lastError is why proxy is nil, or why the last check of device has failed.
	lastError string
	// isBoundTracked is set while proxy.Device can acknowledge writes.
	isBoundTracked bool
	// device is nil unless the kernel has had one for this entry during this run.
	device hostDevice
	// deviceSizeBytes is 0 unless device is connected to proxy.
	deviceSizeBytes uint64
	firstResult     chan deviceResult
}

// startEntry requires h.mutex. Without a proxy, the entry resumes its attachment. The state file must
// have the entry's record, so that a crash leaves no device without one.
func (h *Host) startEntry(e *entry) {
	ctx, cancel := context.WithCancelCause(context.Background())
	e.host, e.cancel, e.done, e.firstResult = h, cancel, make(chan struct{}), make(chan deviceResult, 1)
	h.entries[e.Name] = e
	go e.runProxies(ctx)
}

// getStatus requires Host.mutex.
func (e *entry) getStatus() Status {
	status := Status{Name: e.Name, IsDevice: e.IsDevice, IsShared: e.IsShared, IsReadOnly: e.isSnapshot()}
	if e.device != nil && (e.Failure == "" || !e.device.IsRemoved()) {
		status.Device = e.device.GetPath()
	}
	if e.Failure != "" {
		status.State, status.Error = stateFailed, e.Failure
		return status
	}
	status.State, status.Error = stateAttaching, e.lastError
	if e.proxy == nil || e.IsDevice && e.deviceSizeBytes == 0 {
		return status
	}
	status.ConnectionCount = e.proxy.server.GetConnectionCount()
	if err := e.proxy.getSnapshotError(); err != nil {
		status.State, status.Error = stateFailed, err.Error()
		return status
	}
	status.State, status.URI = stateServing, e.proxy.URI
	if volume := e.proxy.Device; volume != nil {
		status.VolumeID, status.Generation = volume.GetVolumeID(), volume.GetGeneration()
		status.SizeBytes = uint64(volume.GetSize())
	}
	if e.IsDevice {
		status.URI, status.SizeBytes = "", e.deviceSizeBytes
	}
	return status
}

func (e *entry) runProxies(ctx context.Context) {
	defer close(e.done)
	if e.Failure != "" { // The previous run may have ended within recordFailure.
		e.logError("disconnecting the device failed", e.disconnectDevice())
	}
	for e.Failure == "" && ctx.Err() == nil {
		err := e.serveProxy(ctx)
		switch {
		case e.isPermanent(err):
			e.recordFailure(err)
		case errors.Is(err, client.ErrGenerationChanged):
			// The device adds its lost writes to the failover's report by itself.
			e.recordError(err, func() { e.EndedGeneration = e.proxy.Device.GetGeneration() })
		case ctx.Err() == nil:
			e.recordError(err, nil)
			clock.SleepFor(ctx, resumeRetryDelay)
		}
	}
	e.completeRelease(ctx)
}

// completeRelease repeats the release of a failed entry's volume until a controller answers, or ctx ends.
func (e *entry) completeRelease(ctx context.Context) {
	if !e.IsReleasePending {
		return
	}
	err := e.releaseVolume()
	e.logError("release failed", err)
	for ; isClusterUnreachable(err); err = e.releaseVolume() {
		if !clock.SleepFor(ctx, resumeRetryDelay) {
			return
		}
	}
	e.host.mutex.Lock()
	e.IsReleasePending = false
	e.host.mutex.Unlock()
	e.logError("saving the state failed", e.host.saveState())
}

func isClusterUnreachable(err error) bool {
	code := connect.CodeOf(err)
	return code == connect.CodeUnavailable || code == connect.CodeDeadlineExceeded || errors.Is(err, context.DeadlineExceeded)
}

// isPermanent reports whether only an operator may attach the volume again after err.
func (e *entry) isPermanent(err error) bool {
	if e.IsDevice && (errors.Is(err, client.ErrGenerationChanged) || errors.Is(err, device.ErrDisconnected)) {
		return true
	}
	return errors.Is(err, client.ErrFenced) || errors.Is(err, client.ErrHeld) ||
		errors.Is(err, client.ErrOutcomeUnknown) || errors.Is(err, errSameGeneration) || errors.Is(err, errPositionLost) ||
		connect.CodeOf(err) == connect.CodeNotFound
}

// serveProxy returns nil only if ctx has ended.
func (e *entry) serveProxy(ctx context.Context) error {
	if e.proxy == nil {
		if e.IsDevice {
			if err := device.PrepareProcess(); err != nil {
				return err
			}
		}
		newestWrite, err := e.loadNewestWrite()
		if err != nil {
			return err
		}
		proxy, err := e.host.opener.OpenProxy(ctx, e.Target, e.getResumeOptions())
		if err != nil {
			return err
		}
		if newestWrite.Sequence == unknownSequence {
			if err := refreshEpoch(ctx, proxy); err != nil {
				return err
			}
		}
		if proxy.Device != nil && proxy.Device.GetGeneration() <= e.EndedGeneration {
			return errors.Join(errSameGeneration, proxy.Close())
		}
		if err := errors.Join(e.checkCachedGeneration(proxy), e.checkNewestWrite(proxy, newestWrite)); err != nil {
			return errors.Join(err, proxy.Close())
		}
		if proxy.Device != nil {
			e.saveAttachmentID(proxy.Device.GetAttachmentID())
		}
		e.host.mutex.Lock()
		e.proxy, e.lastError = proxy, ""
		e.host.mutex.Unlock()
	}
	if e.proxy.snapshot != nil {
		watchContext, cancel := context.WithCancel(ctx)
		defer cancel()
		go e.proxy.snapshot.watchSnapshot(watchContext, snapshotCheckInterval)
	}
	if e.proxy.Device != nil {
		defer e.host.followEndedDevice(e.proxy.Device)
		stopTracking, err := e.trackNewestWrite(e.proxy.Device)
		if err != nil {
			e.proxy.Device.SuspendAttachment()
			return errors.Join(err, e.proxy.listener.Close())
		}
		defer stopTracking()
	}
	if e.IsDevice {
		e.host.opener.logger.Info("serving a device", "attachment", e.Name)
		return e.proxy.serveUntilEnded(ctx, e.serveDevice)
	}
	e.host.opener.logger.Info("serving", "attachment", e.Name, "uri", e.proxy.URI)
	e.reportResult(nil)
	return e.proxy.ServeClients(ctx)
}

// saveAttachmentID has an effect only at the first resumption after an upgrade.
func (e *entry) saveAttachmentID(id uint64) {
	if id == e.AttachmentID {
		return
	}
	e.host.mutex.Lock()
	e.AttachmentID = id
	e.host.mutex.Unlock()
	e.saveRecord()
}

// recordFailure ends the entry permanently.
func (e *entry) recordFailure(err error) {
	// A fenced attachment is gone, or is a reservation that must stay for this host.
	e.applyError(err, func() { e.Failure, e.IsReleasePending = err.Error(), !errors.Is(err, client.ErrFenced) })
	if e.device != nil {
		e.logError("writing the failure file failed", e.writeFailureFile())
		e.logError("disconnecting the device failed", e.disconnectDevice())
	}
	saveError := e.host.saveState()
	e.logError("saving the state failed", saveError)
	if saveError == nil && e.device != nil {
		e.logError("removing the failure file failed", removeIfPresent(e.getFailurePath()))
	}
}

// recordError notes that err has ended the proxy or its opening. It saves the effect of
// changeRecord, unless that is nil.
func (e *entry) recordError(err error, changeRecord func()) {
	e.applyError(err, changeRecord)
	if changeRecord != nil {
		e.logError("saving the state failed", e.host.saveState())
	}
}

// applyError is recordError without the write of the state file.
func (e *entry) applyError(err error, changeRecord func()) {
	if err.Error() != e.lastError {
		e.logError("not serving", err)
	}
	e.host.mutex.Lock()
	if changeRecord != nil {
		changeRecord()
	}
	e.proxy, e.deviceSizeBytes, e.lastError = nil, 0, err.Error()
	e.host.mutex.Unlock()
	e.reportResult(err)
}

func (e *entry) logError(message string, err error) {
	if err != nil {
		e.host.opener.logger.Warn(message, "attachment", e.Name, "error", err)
	}
}

// releaseVolume requires that the entry no longer serves.
func (e *entry) releaseVolume() error {
	if e.isSnapshot() {
		return nil
	}
	return e.host.opener.client.ReleaseSuspendedAttachments(e.Name, e.getResumeOptions())
}
