package loadgen

import (
	"context"
	"fmt"
	"slices"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/client"
	"github.com/epochvol/epochvol/internal/clock"
	"github.com/epochvol/epochvol/internal/history"
)

const (
	// A volume is listed every pollInterval while it is disconnected, or has been silent for
	// pollingSilence. Otherwise it is listed every idlePollInterval.
	pollInterval     = 100 * time.Millisecond
	idlePollInterval = 2 * time.Second
	pollingSilence   = 300 * time.Millisecond
	// unwritableSilence is the silence after which a connected volume no longer counts as writable.
	unwritableSilence  = time.Second
	regionPollInterval = 250 * time.Millisecond
)

// watchSessions classifies error replies, wakes the supervisors of obsolete sessions, and
// maintains the counts that drive polling. It never waits for the API.
func (r *Run) watchSessions(ctx context.Context) {
	for clock.SleepFor(ctx, pollInterval) {
		now := r.getTime()
		var recoveringCount, silentCount int64
		for _, v := range r.volumes {
			v.mutex.Lock()
			if v.session == nil || v.isRecovering {
				recoveringCount++
			}
			if v.session != nil {
				if v.isSilent(now, pollingSilence) {
					silentCount++
				}
				v.classifyErrorReplies(v.session, now)
				if v.isSessionObsolete(v.session) {
					v.signalListing()
				}
			}
			v.mutex.Unlock()
		}
		r.recoveringCount.Store(recoveringCount)
		r.silentCount.Store(silentCount)
	}
}

func (v *volume) signalListing() {
	select {
	case v.listingSignal <- struct{}{}:
	default:
	}
}

// watchVolumes is the one poll that all volumes share. A failed poll is repeated, because I/O continues without the API.
func (r *Run) watchVolumes(ctx context.Context) {
	ticker := time.NewTicker(pollInterval)
	defer ticker.Stop()
	sliceCount := int(idlePollInterval / pollInterval)
	for lastPollTime, sliceIndex := r.getTime(), 0; ; sliceIndex = (sliceIndex + 1) % sliceCount {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		names := r.names
		switch {
		case r.silentCount.Load() > 0, r.recoveringCount.Load() > 0:
			names = r.selectNames(sliceIndex, sliceCount)
		case r.getTime()-lastPollTime < idlePollInterval:
			continue
		}
		if err := r.pollVolumes(ctx, names); err == nil {
			lastPollTime = r.getTime()
		}
	}
}

// selectNames returns the recovering and the silent volumes, and one slice of the others. The controller makes
// large listings take turns, so a listing of all volumes would lengthen the pause of each planned move.
func (r *Run) selectNames(sliceIndex, sliceCount int) (names []string) {
	now := r.getTime()
	for index, name := range r.names {
		v := r.volumesByName[name]
		v.mutex.Lock()
		if v.session == nil || v.isRecovering || v.isSilent(now, pollingSilence) || index%sliceCount == sliceIndex {
			names = append(names, name)
		}
		v.mutex.Unlock()
	}
	return names
}

func (r *Run) pollVolumes(ctx context.Context, names []string) error {
	r.pollMutex.Lock()
	defer r.pollMutex.Unlock()
	for chunk := range slices.Chunk(names, client.MaxNamesPerRequest) {
		requestTime := r.getTime()
		response, err := r.client.ListVolumes(ctx, &epochvolv1.ListVolumesRequest{Names: chunk})
		if err != nil {
			return err
		}
		replyTime := r.getTime()
		for _, listing := range response.GetVolumes() {
			if v := r.volumesByName[listing.GetName()]; v != nil && v.updateListing(listing) {
				r.recordOwnership(listing, requestTime, replyTime)
			}
		}
	}
	return nil
}

// updateListing returns false for a listing of another volume, and for one of an older epoch, which a deposed controller may return.
func (v *volume) updateListing(listing *epochvolv1.Volume) bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	previous := v.listing
	if listing.GetId() != previous.GetId() {
		v.replacementError.Do(func() {
			v.run.addErrors(1, fmt.Errorf("volume %s was deleted during the run, and another volume has its name", v.name))
		})
		return false
	}
	if listing.GetEpoch() < previous.GetEpoch() {
		return false
	}
	v.listing = listing
	if listing.GetEpoch() != previous.GetEpoch() {
		v.run.hasPendingReports.Store(true)
	}
	if listing.GetUri() != previous.GetUri() && v.cancelDial != nil {
		v.cancelDial()
	}
	if listing.GetUri() != previous.GetUri() || listing.GetEpoch() != previous.GetEpoch() || listing.GetIsServing() != previous.GetIsServing() {
		v.signalListing()
	}
	return true
}

// isSynchronous reports whether every connection of the volume has the synchronous mode.
func isSynchronous(listing *epochvolv1.Volume) bool {
	return listing.GetMode() == "sync" && !listing.GetIsUpdatePending()
}

// recordOwnership records the first and the last observation of each state. It requires r.pollMutex.
func (r *Run) recordOwnership(listing *epochvolv1.Volume, requestTime, replyTime time.Duration) {
	if r.recorder == nil {
		return
	}
	current := history.Ownership{Volume: listing.GetName(), Region: listing.GetRegion(), Epoch: listing.GetEpoch(), Generation: listing.GetGeneration()}
	if listing.GetIsServing() {
		current.ServedSizeBytes = listing.GetSizeBytes()
	}
	current.SnapshotAndResizeCount = listing.GetSnapshotAndResizeCount()
	current.IsModeChanged = isSynchronous(listing) != r.volumesByName[current.Volume].isInitiallySynchronous
	last, isKnown := r.lastOwnerships[current.Volume]
	current.RequestTime, current.ReplyTime = last.RequestTime, last.ReplyTime
	isChanged := current != last
	current.RequestTime, current.ReplyTime = requestTime, replyTime
	r.lastOwnerships[current.Volume] = current
	if isChanged && isKnown {
		r.recordEvent(history.Event{Ownership: &last})
	}
	if isChanged {
		r.recordEvent(history.Event{Ownership: &current})
	}
}

// watchRegions records the region states. A failed poll only leaves a change of owner unchecked.
func (r *Run) watchRegions(ctx context.Context) {
	for isRunning := true; isRunning; isRunning = clock.SleepFor(ctx, regionPollInterval) {
		_ = r.pollRegions(ctx)
	}
}

func (r *Run) pollRegions(ctx context.Context) error {
	observation := &history.Regions{States: map[string]string{}, RequestTime: r.getTime()}
	status, err := r.client.GetStatus(ctx, &epochvolv1.GetStatusRequest{})
	if err != nil {
		return err
	}
	observation.ReplyTime = r.getTime()
	for _, region := range status.GetRegions() {
		observation.States[region.GetName()] = region.GetState()
	}
	r.recordEvent(history.Event{Regions: observation})
	return nil
}
