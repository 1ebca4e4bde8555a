package client

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/clock"
)

const (
	// stallThreshold is the age of a request from which its device suspects a change of owner.
	stallThreshold = 200 * time.Millisecond
	// writingRefreshInterval applies to a device with unconfirmed writes, idleRefreshInterval to any other.
	writingRefreshInterval = 2 * time.Second
	idleRefreshInterval    = 4 * time.Second
	// scanInterval is how often the watcher looks for stalled devices when none is in an outage.
	scanInterval = 100 * time.Millisecond
	// delayPerVolume holds a Client's load on the controller to 10,000 volumes per second.
	delayPerVolume = 100 * time.Microsecond
	// maxRoutineDeviceCount keeps each round short, so that a device in an outage does not wait for long.
	maxRoutineDeviceCount = 500
	listTimeout           = 10 * time.Second
)

// volumeWatchers holds the watcher of each Client that has an open device.
var volumeWatchers = struct {
	mutex    sync.Mutex
	byClient map[*Client]*volumeWatcher
}{byClient: map[*Client]*volumeWatcher{}}

// volumeWatcher refreshes all devices of one Client with batched calls, one at a time.
type volumeWatcher struct {
	client      *Client
	startTime   time.Time
	wakeSignal  chan struct{}
	cancel      context.CancelFunc
	recordCount atomic.Int64
	// refreshTimes holds when each device was last listed. volumeWatchers.mutex guards it.
	refreshTimes map[*Device]time.Time
}

func watchDevice(device *Device) {
	volumeWatchers.mutex.Lock()
	defer volumeWatchers.mutex.Unlock()
	watcher := volumeWatchers.byClient[device.client]
	if watcher == nil {
		ctx, cancel := context.WithCancel(context.Background())
		watcher = &volumeWatcher{
			client:       device.client,
			startTime:    time.Now(),
			wakeSignal:   make(chan struct{}, 1),
			cancel:       cancel,
			refreshTimes: map[*Device]time.Time{},
		}
		volumeWatchers.byClient[device.client] = watcher
		go watcher.runRounds(ctx)
	}
	device.watcher, device.journal.sharedRecordCount = watcher, &watcher.recordCount
	watcher.refreshTimes[device] = time.Now()
}

func unwatchDevice(device *Device) {
	volumeWatchers.mutex.Lock()
	defer volumeWatchers.mutex.Unlock()
	delete(device.watcher.refreshTimes, device)
	if len(device.watcher.refreshTimes) == 0 {
		device.watcher.cancel()
		delete(volumeWatchers.byClient, device.client)
	}
}

func (w *volumeWatcher) requestRound() {
	select {
	case w.wakeSignal <- struct{}{}:
	default:
	}
}

func (w *volumeWatcher) runRounds(ctx context.Context) {
	for ctx.Err() == nil {
		devices, hasOutage := w.selectDueDevices(time.Now())
		if len(devices) > 0 {
			w.refreshDevices(ctx, devices)
		}
		clock.SleepFor(ctx, max(minReconnectDelay, time.Duration(len(devices))*delayPerVolume))
		if !hasOutage {
			select {
			case <-w.wakeSignal:
			case <-time.After(scanInterval - minReconnectDelay):
			case <-ctx.Done():
			}
		}
	}
}

func (w *volumeWatcher) selectDueDevices(now time.Time) (dueDevices []*Device, hasOutage bool) {
	volumeWatchers.mutex.Lock()
	defer volumeWatchers.mutex.Unlock()
	routineCount := 0
	for device, refreshTime := range w.refreshTimes {
		interval, isInOutage := device.getRefreshInterval(now)
		hasOutage = hasOutage || isInOutage
		// Intervals count from a common start, so that devices become due together and share a call.
		if now.Sub(w.startTime)/interval == refreshTime.Sub(w.startTime)/interval {
			continue
		}
		if !isInOutage {
			if routineCount++; routineCount > maxRoutineDeviceCount {
				continue
			}
		}
		dueDevices = append(dueDevices, device)
		w.refreshTimes[device] = now
	}
	return dueDevices, hasOutage
}

func (w *volumeWatcher) refreshDevices(ctx context.Context, devices []*Device) {
	volumesByName := map[string]*epochvolv1.Volume{}
	for _, device := range devices {
		volumesByName[device.name] = nil
	}
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	volumes, err := w.client.ListExistingVolumes(ctx, slices.Collect(maps.Keys(volumesByName)))
	if err != nil {
		// Each device continues with its last known owner, and is due again after its interval.
		return
	}
	for _, volume := range volumes {
		volumesByName[volume.GetName()] = volume
	}
	for _, device := range devices {
		device.applyVolume(volumesByName[device.name])
	}
}

func (d *Device) getRefreshInterval(now time.Time) (interval time.Duration, isInOutage bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	switch age := d.getOldestRequestAge(now); {
	case d.connection == nil:
		return getReconnectDelay(now.Sub(d.outageTime)).Truncate(minReconnectDelay), true
	case age >= stallThreshold && now.Sub(d.lastReplyTime) >= stallThreshold:
		return max(getReconnectDelay(age).Truncate(scanInterval), scanInterval), true
	case age >= stallThreshold || len(d.journal.records) > 0:
		return writingRefreshInterval, false
	default:
		return idleRefreshInterval, false
	}
}
