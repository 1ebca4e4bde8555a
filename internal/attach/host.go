package attach

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochvol/epochvol/client"
	"github.com/epochvol/epochvol/internal/clock"
)

const (
	maxAttachmentCount = 4096
	// A removal waits disconnectDelay for the connection of a client that has just exited.
	disconnectDelay = time.Second
)

// Status describes one attachment of a host.
type Status struct {
	Name string `json:"name"`
	// State is "serving", "attaching" or "failed".
	State string `json:"state"`
	// URI is empty unless State is "serving".
	URI             string `json:"uri"`
	ConnectionCount int    `json:"connection_count"`
	Error           string `json:"error"`
}

// Host is the persistent set of one machine's attachments.
type Host struct {
	opener    *Opener
	directory string
	// saveMutex orders the versions of the state file. It is locked before mutex.
	saveMutex sync.Mutex
	// changeCount counts the calls of saveState. The state file covers savedChangeCount, which saveMutex guards.
	changeCount      atomic.Uint64
	savedChangeCount uint64
	// endedDevices has each *client.Device that followEndedDevice follows.
	endedDevices sync.Map

	mutex   sync.Mutex
	entries map[string]*entry
	// reservedNames are being added or removed.
	reservedNames map[string]struct{}
}

// RunHost resumes the attachments that directory lists, calls reportReady, and serves them and the
// control socket until ctx ends. The volumes then stay attached to this machine, for the next run.
func RunHost(ctx context.Context, opener *Opener, directory string, reportReady func()) error {
	lock, err := lockDirectory(directory)
	if err != nil {
		return err
	}
	defer lock.Close()
	records, err := loadRecords(directory)
	if err != nil {
		return err
	}
	listener, err := listenForControl(directory)
	if err != nil {
		return err
	}
	h := &Host{
		opener: opener, directory: directory,
		entries: map[string]*entry{}, reservedNames: map[string]struct{}{},
	}
	if err := h.restoreJournals(); err != nil {
		return errors.Join(err, listener.Close())
	}
	h.mutex.Lock()
	for _, saved := range records {
		h.startEntry(saved, nil)
	}
	h.mutex.Unlock()
	reportReady()
	err = h.serveControl(ctx, listener)
	for _, e := range h.entries {
		e.cancel()
	}
	for _, e := range h.entries {
		<-e.done
	}
	return errors.Join(err, h.saveJournals())
}

// reserveName excludes other changes of name until the caller calls releaseName.
func (h *Host) reserveName(name string) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if _, isReserved := h.reservedNames[name]; isReserved {
		return fmt.Errorf("another command is adding or removing %s", name)
	}
	if h.entries[name] == nil && len(h.entries)+len(h.reservedNames) >= maxAttachmentCount {
		return fmt.Errorf("this host is at its limit of %d attachments", maxAttachmentCount)
	}
	h.reservedNames[name] = struct{}{}
	return nil
}

func (h *Host) releaseName(name string) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	delete(h.reservedNames, name)
}

// findEntry returns nil for an unknown name.
func (h *Host) findEntry(name string) (*entry, Status) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if e := h.entries[name]; e != nil {
		return e, e.getStatus()
	}
	return nil, Status{}
}

// addAttachment replaces a failed attachment of the same name.
func (h *Host) addAttachment(ctx context.Context, request AddRequest) (Status, error) {
	if err := h.reserveName(request.Name); err != nil {
		return Status{}, err
	}
	defer h.releaseName(request.Name)
	if previous, status := h.findEntry(request.Name); previous != nil {
		if status.State != stateFailed {
			return Status{}, fmt.Errorf("%s is already attached on this host", request.Name)
		}
		previous.cancel() // A failed snapshot still listens, to give its clients the reason.
		<-previous.done
	}
	options := client.AttachOptions{IsShared: request.IsShared, IsTakeover: request.IsTakeover, Host: request.Host}
	proxy, err := h.opener.OpenProxy(ctx, request.Target, options)
	if err != nil {
		return Status{}, err
	}
	added := record{Target: proxy.target, IsShared: request.IsShared, Host: request.Host}
	if proxy.Device != nil {
		added.AttachmentID = proxy.Device.GetAttachmentID()
	}
	h.mutex.Lock()
	e := h.startEntry(added, proxy)
	status := e.getStatus()
	h.mutex.Unlock()
	if err := h.saveState(); err != nil {
		return Status{}, errors.Join(err, h.deleteEntry(e))
	}
	return status, nil
}

func (h *Host) removeAttachment(ctx context.Context, request RemoveRequest) (Status, error) {
	if err := h.reserveName(request.Name); err != nil {
		return Status{}, err
	}
	defer h.releaseName(request.Name)
	e, status := h.findEntry(request.Name)
	if e == nil {
		return Status{}, fmt.Errorf("%s is not attached on this host", request.Name)
	}
	if checkUnused(status) != nil && !request.IsForced {
		clock.SleepFor(ctx, disconnectDelay)
		_, status = h.findEntry(request.Name)
		if err := checkUnused(status); err != nil {
			return Status{}, err
		}
	}
	return status, h.deleteEntry(e)
}

func checkUnused(status Status) error {
	switch {
	case status.ConnectionCount > 0:
		return fmt.Errorf("%s is in use (NBD connections: %d); --force disconnects them", status.Name, status.ConnectionCount)
	case status.State == stateAttaching: // A waiting client is not yet accepted, or is between two attempts.
		return fmt.Errorf("%s is attaching, and may be in use by clients that wait for it; --force removes it", status.Name)
	}
	return nil
}

func (h *Host) disconnectClients(_ context.Context, request disconnectRequest) (Status, error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	e := h.entries[request.Name]
	if e == nil || e.proxy == nil || e.proxy.Device == nil {
		return Status{}, fmt.Errorf("%s is not a volume that this host serves", request.Name)
	}
	status := e.getStatus()
	e.proxy.server.CloseConnections()
	return status, nil
}

func (h *Host) deleteEntry(e *entry) error {
	e.cancel()
	<-e.done
	h.mutex.Lock()
	delete(h.entries, e.Name)
	h.mutex.Unlock()
	return errors.Join(e.releaseVolume(), h.saveState())
}

func (h *Host) listAttachments(context.Context, struct{}) ([]Status, error) {
	return mapEntries(h, (*entry).getStatus), nil
}

// saveState returns once the state file has every earlier change. Concurrent calls share one write.
func (h *Host) saveState() error {
	changeNumber := h.changeCount.Add(1)
	h.saveMutex.Lock()
	defer h.saveMutex.Unlock()
	if h.savedChangeCount >= changeNumber {
		return nil
	}
	changeCount := h.changeCount.Load()
	if err := saveRecords(h.directory, mapEntries(h, func(e *entry) record { return e.record })); err != nil {
		return err
	}
	h.savedChangeCount = changeCount
	return nil
}

// mapEntries converts each entry, in the order of their names.
func mapEntries[Value any](h *Host, convertEntry func(*entry) Value) []Value {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	values := make([]Value, 0, len(h.entries))
	for _, name := range slices.Sorted(maps.Keys(h.entries)) {
		values = append(values, convertEntry(h.entries[name]))
	}
	return values
}
