package client

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/clock"
)

const (
	// roundInterval separates the listings of a device that is outdated or has no connection.
	roundInterval = 500 * time.Millisecond
	// A device with requests or unconfirmed writes is listed once in busyRoundCount rounds.
	busyRoundCount = 4
	// delayPerVolume holds a Client's load on the controller to 10,000 volumes per second.
	delayPerVolume = 100 * time.Microsecond
	listTimeout    = 10 * time.Second
	// Beyond maxFilterNameCount devices the watcher reads all events, since a tenant's request has at most 64 KiB.
	maxFilterNameCount = 512
)

// volumeWatchers holds the watcher of each Client that has an open device.
var volumeWatchers = struct {
	mutex    sync.Mutex
	byClient map[*Client]*volumeWatcher
}{byClient: map[*Client]*volumeWatcher{}}

// volumeWatcher tells all devices of one Client about their volumes. One stream of events reports
// the changes, and batched listings add what events omit. An idle device causes no call.
type volumeWatcher struct {
	client      *Client
	cancel      context.CancelFunc
	recordCount atomic.Int64
	// isListingFailing belongs to runRounds.
	isListingFailing bool
	// volumeWatchers.mutex guards devices.
	devices map[*Device]watchState
}

type watchState int

const (
	// stateUnsubscribed: the stream may skip the device's events.
	stateUnsubscribed watchState = iota
	// stateOutdated: the stream has all later changes, but a listing must supply the earlier ones.
	stateOutdated
	stateCurrent
)

func watchDevice(device *Device) {
	volumeWatchers.mutex.Lock()
	defer volumeWatchers.mutex.Unlock()
	watcher := volumeWatchers.byClient[device.client]
	if watcher == nil {
		ctx, cancel := context.WithCancel(context.Background())
		watcher = &volumeWatcher{client: device.client, cancel: cancel, devices: map[*Device]watchState{}}
		volumeWatchers.byClient[device.client] = watcher
		go watcher.followEvents(ctx)
		go watcher.runRounds(ctx)
	}
	device.watcher, device.journal.sharedRecordCount = watcher, &watcher.recordCount
	watcher.devices[device] = stateUnsubscribed
}

func unwatchDevice(device *Device) {
	volumeWatchers.mutex.Lock()
	defer volumeWatchers.mutex.Unlock()
	delete(device.watcher.devices, device)
	if len(device.watcher.devices) == 0 {
		device.watcher.cancel()
		delete(volumeWatchers.byClient, device.client)
	}
}

// followEvents applies each event to its devices. After any error it continues from the present,
// and listings replace the events in between.
func (w *volumeWatcher) followEvents(ctx context.Context) {
	for cursor := epochvolv1.CursorNow; ctx.Err() == nil; {
		devicesByName := w.subscribeDevices(cursor != epochvolv1.CursorNow)
		request := &epochvolv1.ListEventsRequest{Cursor: cursor, Wait: true}
		if len(devicesByName) <= maxFilterNameCount {
			request.Volumes = slices.Collect(maps.Keys(devicesByName))
		}
		page, err := w.client.ListEvents(ctx, request)
		if err != nil {
			cursor = epochvolv1.CursorNow
			clock.SleepFor(ctx, roundInterval)
			continue
		}
		for _, event := range page.GetEvents() {
			for _, device := range devicesByName[event.GetVolume()] {
				device.applyEvent(event)
				w.markOutdated(device)
			}
		}
		cursor = page.GetNextCursor()
	}
}

// subscribeDevices returns the devices by name. The next call has their events only if it has a cursor.
func (w *volumeWatcher) subscribeDevices(hasCursor bool) map[string][]*Device {
	volumeWatchers.mutex.Lock()
	defer volumeWatchers.mutex.Unlock()
	devicesByName := make(map[string][]*Device, len(w.devices))
	for device, state := range w.devices {
		devicesByName[device.name] = append(devicesByName[device.name], device)
		if !hasCursor {
			w.devices[device] = stateUnsubscribed
		} else if state == stateUnsubscribed {
			w.devices[device] = stateOutdated
		}
	}
	return devicesByName
}

func (w *volumeWatcher) markOutdated(devices ...*Device) {
	volumeWatchers.mutex.Lock()
	defer volumeWatchers.mutex.Unlock()
	for _, device := range devices {
		if w.devices[device] == stateCurrent {
			w.devices[device] = stateOutdated
		}
	}
}

func (w *volumeWatcher) runRounds(ctx context.Context) {
	for roundNumber, delay := 1, roundInterval; clock.SleepFor(ctx, delay); roundNumber++ {
		devices := w.selectDueDevices(roundNumber%busyRoundCount == 0)
		if len(devices) > 0 {
			w.refreshDevices(ctx, devices)
		}
		delay = max(roundInterval, time.Duration(len(devices))*delayPerVolume)
	}
}

func (w *volumeWatcher) selectDueDevices(includesBusy bool) (dueDevices []*Device) {
	volumeWatchers.mutex.Lock()
	defer volumeWatchers.mutex.Unlock()
	for device, state := range w.devices {
		if state != stateCurrent || device.needsListing(includesBusy) {
			dueDevices = append(dueDevices, device)
		}
		// An event that arrives during the listing makes the device outdated again.
		if state == stateOutdated {
			w.devices[device] = stateCurrent
		}
	}
	return dueDevices
}

func (w *volumeWatcher) refreshDevices(ctx context.Context, devices []*Device) {
	volumesByName := map[string]*epochvolv1.Volume{}
	for _, device := range devices {
		volumesByName[device.name] = nil
	}
	listContext, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	listing, err := w.client.listKnownVolumes(listContext, slices.Collect(maps.Keys(volumesByName)))
	if err != nil && !w.isListingFailing && ctx.Err() == nil {
		slog.Warn("listing the open volumes failed, and is repeated", "volume_count", len(volumesByName), "error", err)
	}
	w.isListingFailing = err != nil
	if err != nil {
		w.markOutdated(devices...) // Each continues with its last known owner.
		return
	}
	for _, volume := range listing.GetVolumes() {
		volumesByName[volume.GetName()] = volume
	}
	for _, name := range listing.GetUnavailableNames() {
		delete(volumesByName, name) // A nil value would mean a deletion.
	}
	for _, device := range devices {
		volume, isKnown := volumesByName[device.name]
		if isKnown {
			device.applyVolume(volume)
		}
		// No event says that the owner has begun to serve a new size.
		if !volume.GetIsServing() {
			w.markOutdated(device)
		}
	}
}

func (d *Device) needsListing(includesBusy bool) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	isBusy := d.pending.Len() > 0 || len(d.journal.records) > 0
	return d.connection == nil || d.window.exportSizeBytes < d.sizeBytes || includesBusy && isBusy
}

// applyEvent follows the event of the next epoch at once. The forks of several epochs need a listing.
func (d *Device) applyEvent(event *epochvolv1.Event) {
	d.mutex.Lock()
	isNextEpoch := event.GetVolumeId() == d.volumeID && event.GetEpoch() == d.epoch+1
	d.mutex.Unlock()
	if isNextEpoch {
		d.applyVolume(event.DescribeEpoch())
	}
}
