package attach

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	"github.com/epochvol/epochvol/client"
	"github.com/epochvol/epochvol/internal/clock"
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

// entry keeps one attachment of a Host served. Host.mutex guards the fields that change, and only
// the entry's goroutine changes them.
type entry struct {
	record
	host   *Host
	cancel context.CancelFunc
	done   chan struct{}
	// proxy is nil unless the entry is serving.
	proxy *Proxy
	// lastError is why proxy is nil.
	lastError string
}

// startEntry requires h.mutex. Without a proxy, the entry resumes its attachment.
func (h *Host) startEntry(saved record, proxy *Proxy) *entry {
	ctx, cancel := context.WithCancel(context.Background())
	e := &entry{record: saved, host: h, cancel: cancel, done: make(chan struct{}), proxy: proxy}
	h.entries[e.Name] = e
	go e.runProxies(ctx)
	return e
}

// getStatus requires Host.mutex.
func (e *entry) getStatus() Status {
	switch {
	case e.Failure != "":
		return Status{Name: e.Name, State: stateFailed, Error: e.Failure}
	case e.proxy == nil:
		return Status{Name: e.Name, State: stateAttaching, Error: e.lastError}
	}
	connectionCount := e.proxy.server.GetConnectionCount()
	if e.proxy.snapshot != nil {
		if err := e.proxy.snapshot.notFoundError.Load(); err != nil {
			return Status{Name: e.Name, State: stateFailed, ConnectionCount: connectionCount, Error: (*err).Error()}
		}
	}
	return Status{Name: e.Name, State: stateServing, URI: e.proxy.URI, ConnectionCount: connectionCount}
}

func (e *entry) runProxies(ctx context.Context) {
	defer close(e.done)
	for e.Failure == "" && ctx.Err() == nil {
		err := e.serveProxy(ctx)
		switch {
		case isPermanent(err):
			e.recordFailure(err)
		case errors.Is(err, client.ErrGenerationChanged):
			// The device adds its lost writes to the failover's report by itself.
			e.recordError(err, func() { e.EndedGeneration = e.proxy.Device.GetGeneration() })
		case ctx.Err() == nil:
			e.recordError(err, nil)
			clock.SleepFor(ctx, resumeRetryDelay)
		}
	}
}

// isPermanent reports whether only an operator may attach the volume again after err.
func isPermanent(err error) bool {
	return errors.Is(err, client.ErrFenced) || errors.Is(err, client.ErrHeld) ||
		errors.Is(err, client.ErrOutcomeUnknown) || errors.Is(err, errSameGeneration) ||
		connect.CodeOf(err) == connect.CodeNotFound
}

// serveProxy returns nil only if ctx has ended.
func (e *entry) serveProxy(ctx context.Context) error {
	if e.proxy == nil {
		proxy, err := e.host.opener.OpenProxy(ctx, e.Target, e.getResumeOptions())
		if err != nil {
			return err
		}
		if proxy.Device != nil && proxy.Device.GetGeneration() <= e.EndedGeneration {
			return errors.Join(errSameGeneration, proxy.Close())
		}
		if proxy.Device != nil {
			e.saveAttachmentID(proxy.Device.GetAttachmentID())
		}
		e.host.mutex.Lock()
		e.proxy, e.lastError = proxy, ""
		e.host.mutex.Unlock()
	}
	e.host.opener.logger.Info("serving", "attachment", e.Name, "uri", e.proxy.URI)
	if e.proxy.snapshot != nil {
		watchContext, cancel := context.WithCancel(ctx)
		defer cancel()
		go e.proxy.snapshot.watchSnapshot(watchContext, snapshotCheckInterval)
	}
	err := e.proxy.ServeClients(ctx)
	if e.proxy.Device != nil {
		e.host.followEndedDevice(e.proxy.Device)
	}
	return err
}

// saveAttachmentID has an effect only at the first resumption after an upgrade.
func (e *entry) saveAttachmentID(id uint64) {
	if id == e.AttachmentID {
		return
	}
	e.host.mutex.Lock()
	e.AttachmentID = id
	e.host.mutex.Unlock()
	e.logError("saving the state failed", e.host.saveState())
}

// recordFailure ends the entry permanently.
func (e *entry) recordFailure(err error) {
	e.recordError(err, func() { e.Failure = err.Error() })
	// A fenced attachment is gone, or is a reservation that must stay for this host.
	if !errors.Is(err, client.ErrFenced) {
		e.logError("release failed", e.releaseVolume())
	}
}

// recordError notes that err has ended the proxy or its opening. It saves the effect of
// changeRecord, unless that is nil.
func (e *entry) recordError(err error, changeRecord func()) {
	if err.Error() != e.lastError {
		e.logError("not serving", err)
	}
	e.host.mutex.Lock()
	if changeRecord != nil {
		changeRecord()
	}
	e.proxy, e.lastError = nil, err.Error()
	e.host.mutex.Unlock()
	if changeRecord != nil {
		e.logError("saving the state failed", e.host.saveState())
	}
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
