package attach

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochvol/epochvol/client"
	"github.com/epochvol/epochvol/internal/clock"
	"github.com/epochvol/epochvol/internal/device"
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
	// URI is empty for a device, and unless State is "serving".
	URI string `json:"uri"`
	// Device is /dev/nbdN, or empty if the kernel has no device for the attachment.
	Device string `json:"device"`
	// IsDevice, IsShared and IsReadOnly stay as they were added. A snapshot is read-only.
	IsDevice   bool `json:"is_device"`
	IsShared   bool `json:"is_shared"`
	IsReadOnly bool `json:"is_read_only"`
	// VolumeID and Generation are set for a volume that is "serving".
	VolumeID   string `json:"volume_id"`
	Generation uint64 `json:"generation"`
	// SizeBytes is that of a device or a volume that is "serving".
	SizeBytes       uint64 `json:"size_bytes"`
	ConnectionCount int    `json:"connection_count"`
	Error           string `json:"error"`
}

// Host is the persistent set of one machine's attachments.
type Host struct {
	opener    *Opener
	directory string
	// serviceName is client.AttachOptions.ServiceName.
	serviceName string
	bootID      string
	// positionDirectory has a position file for each volume. positionMutex guards it, and is locked last.
	positionMutex     sync.Mutex
	positionDirectory string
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
	// isSaveDue makes the next update of the bounds save the state.
	isSaveDue bool
}

// RunHost resumes the attachments that directory lists, calls reportReady, and serves them and the
// control socket until ctx ends. The volumes then stay attached to this machine, for the next run.
func RunHost(ctx context.Context, opener *Opener, directory string, reportReady func()) error {
	lock, err := lockDirectory(directory)
	if err != nil {
		return err
	}
	defer lock.Close()
	serviceName, err := getServiceName(lock)
	if err != nil {
		return err
	}
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return err
	}
	records, err := loadRecords(directory)
	if err != nil {
		return err
	}
	var devices map[uint64]*device.Device
	if slices.ContainsFunc(records, func(saved record) bool { return saved.IsDevice }) {
		if devices, err = device.ListDevices(); err != nil {
			return err
		}
	}
	listener, err := listenForControl(directory)
	if err != nil {
		return err
	}
	h := &Host{
		opener: opener, directory: directory, serviceName: serviceName, bootID: strings.TrimSpace(string(bootID)),
		entries: map[string]*entry{}, reservedNames: map[string]struct{}{},
	}
	_, linkError := os.Readlink(filepath.Join(directory, positionLinkName))
	isAfterKill := linkError == nil
	if h.positionDirectory, err = openPositionDirectory(directory); err != nil {
		return errors.Join(err, listener.Close())
	}
	if err := h.restoreJournals(); err != nil {
		return errors.Join(err, listener.Close())
	}
	h.mutex.Lock()
	for _, saved := range records {
		e := &entry{record: saved, host: h}
		if survivor := devices[saved.DeviceID]; survivor != nil {
			e.device = survivor
		}
		if isAfterKill && e.IsDevice {
			e.restoreDeviceRecord()
		}
		h.startEntry(e)
	}
	h.mutex.Unlock()
	reportReady()
	stopUpdates := h.startBoundUpdates()
	err = h.serveControl(ctx, listener)
	return errors.Join(err, h.stopAndSave(stopUpdates))
}

// stopAndSave ends every entry, and moves the positions and the journals to the host's directory.
// After an error, the next run finds their files, as after a kill. No handler may run.
func (h *Host) stopAndSave(stopUpdates func()) error {
	for _, e := range h.entries {
		e.cancel(nil)
	}
	defer h.startDiscardingRequests()()
	stopUpdates()
	for _, e := range h.entries {
		<-e.done
	}
	if err := errors.Join(h.saveJournals(), h.saveNewestWrites()); err != nil {
		return err
	}
	return errors.Join(os.Remove(filepath.Join(h.directory, positionLinkName)), os.RemoveAll(h.getPositionDirectory()))
}

// reserveName excludes other changes of name until the caller calls releaseName.
func (h *Host) reserveName(name string) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if _, isReserved := h.reservedNames[name]; isReserved {
		return fmt.Errorf("%w %s", ErrChangeInProgress, name)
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
	if err := ValidateName(request.Name); err != nil {
		return Status{}, err
	}
	if err := h.reserveName(request.Name); err != nil {
		return Status{}, err
	}
	defer h.releaseName(request.Name)
	if request.IsDevice { // This comes first, so that an unsupported device fences no other host.
		if err := cmp.Or(device.PrepareProcess(), h.checkLinkName(request.Name)); err != nil {
			return Status{}, err
		}
	}
	if previous, status := h.findEntry(request.Name); previous != nil {
		if status.State != stateFailed {
			return Status{}, fmt.Errorf("%s is %w", request.Name, ErrAlreadyAttached)
		}
		previous.cancel(errRemoved) // A failed snapshot still listens, to give its clients the reason.
		<-previous.done
		defer h.resumeRelease(previous)
		if err := previous.disconnectDevice(); err != nil {
			return Status{}, err
		}
	}
	options := client.AttachOptions{
		IsShared: request.IsShared, IsTakeover: request.IsTakeover, Host: request.Host, VolumeID: request.VolumeID,
		ServiceName: h.serviceName, IsHostUnique: request.IsHostUnique,
	}
	// This comes before the attachment, which may fence another host.
	if err := h.resetPosition(request.Name); err != nil {
		return Status{}, err
	}
	proxy, err := h.opener.OpenProxy(ctx, request.Target, options)
	if err != nil {
		return Status{}, errors.Join(err, h.removePosition(request.Name))
	}
	added := record{Target: proxy.target, IsShared: request.IsShared, Host: request.Host}
	if proxy.Device != nil {
		added.AttachmentID = proxy.Device.GetAttachmentID()
		added.setPositionBound(proxy.Device, h.bootID)
	}
	if added.IsDevice {
		added.DeviceID = client.GenerateID()
	}
	return h.addEntry(&entry{record: added, proxy: proxy})
}

// addEntry returns once e is saved and serving.
func (h *Host) addEntry(e *entry) (Status, error) {
	h.mutex.Lock()
	h.entries[e.Name] = e
	h.mutex.Unlock()
	err := h.saveState()
	h.mutex.Lock()
	if err != nil {
		delete(h.entries, e.Name)
		h.mutex.Unlock()
		return Status{}, errors.Join(err, e.proxy.Close(), h.saveState())
	}
	h.startEntry(e)
	h.mutex.Unlock()
	result := <-e.firstResult
	if result.err != nil {
		return Status{}, errors.Join(result.err, h.deleteEntry(e))
	}
	return result.status, nil
}

func (h *Host) removeAttachment(ctx context.Context, request RemoveRequest) (Status, error) {
	if err := h.reserveName(request.Name); err != nil {
		return Status{}, err
	}
	defer h.releaseName(request.Name)
	e, status := h.findEntry(request.Name)
	if e == nil {
		return Status{}, fmt.Errorf("%s is %w", request.Name, ErrNotAttached)
	}
	switch {
	case request.IsForced:
	case status.Device != "" && status.State != stateAttaching:
		if err := e.disconnectUnusedDevice(ctx); err != nil {
			return Status{}, err
		}
	case checkUnused(status) != nil:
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
	case status.ConnectionCount > 0, status.IsDevice && status.State == stateServing:
		return fmt.Errorf("%s is %w (NBD connections: %d); --force disconnects them",
			status.Name, ErrInUse, status.ConnectionCount)
	case status.State == stateAttaching: // A waiting client is not yet accepted, or is between two attempts.
		return fmt.Errorf("%s is attaching, and may be %w by clients that wait for it; --force removes it",
			status.Name, ErrInUse)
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
	if !e.IsDevice { // A device grows on its connection, and a change of its size needs that to stay open.
		e.proxy.server.CloseConnections()
	}
	return status, nil
}

func (h *Host) deleteEntry(e *entry) error {
	e.cancel(errRemoved)
	<-e.done
	if err := e.disconnectDevice(); err != nil {
		e.recordError(err, func() { e.Failure = err.Error() }) // The removal can be repeated.
		return err
	}
	releaseError := e.releaseVolume()
	if isClusterUnreachable(releaseError) {
		e.recordError(errRemoved, func() { e.Failure, e.IsReleasePending = cmp.Or(e.Failure, errRemoved.Error()), true })
		h.resumeRelease(e)
		return fmt.Errorf("%s has ended, and stays listed as failed while this host repeats its release: %w", e.Name, releaseError)
	}
	h.mutex.Lock()
	delete(h.entries, e.Name)
	h.mutex.Unlock()
	return errors.Join(releaseError, h.saveState(), h.removePosition(e.Name))
}

// resumeRelease starts the goroutine of an ended entry again, if it is still listed and holds its volume.
func (h *Host) resumeRelease(e *entry) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.entries[e.Name] == e && e.IsReleasePending {
		h.startEntry(e)
	}
}

func (h *Host) listAttachments(context.Context, struct{}) ([]Status, error) {
	return mapEntries(h, (*entry).getStatus), nil
}

// saveState returns once the state file has every earlier change. Concurrent calls share one write.
// No device may wait for the caller: see host_waiting_devices.go.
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
