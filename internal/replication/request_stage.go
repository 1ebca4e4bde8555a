package replication

import (
	"time"

	"github.com/epochvol/epochvol/internal/blockio"
	"github.com/epochvol/epochvol/internal/store"
)

// The stages that can hold a request. docs/how-to/monitor.md explains them.
const (
	stageLease         = "lease"
	stageDiskRead      = "disk_read"
	stageStoreSpace    = "store_space"
	stageFollowerSpace = "follower_space"
	stageLogMemory     = "log_memory"
	stageLinkBacklog   = "unconfirmed_log"
	stageCommitRoom    = "commit_room"
	stageAdmission     = "admission"
	stageCommitQueue   = "commit_queue"
	stageDiskCommit    = "disk_commit"
	stageMirrorWindow  = "mirror_window"
	stageMirror        = "mirror"
	stageConfirmation  = "remote_confirmation"
	stageLossWindow    = "loss_window"
	stageStandbyPace   = "standby_pace"
	stageEventLoop     = "event_loop"
	// stageUnknown means that the request has just completed, or that no queue holds it.
	stageUnknown = "unknown"
)

// createWaitSeconds returns a zero for each stage that sampleWaits charges, so that each series exists from the start.
func createWaitSeconds() map[string]float64 {
	return map[string]float64{
		stageLease: 0, stageDiskRead: 0, stageStoreSpace: 0, stageFollowerSpace: 0, stageLogMemory: 0, stageLinkBacklog: 0,
		stageCommitRoom: 0, stageAdmission: 0, stageCommitQueue: 0, stageDiskCommit: 0, stageMirrorWindow: 0, stageMirror: 0,
		stageConfirmation: 0, stageLossWindow: 0, stageStandbyPace: 0, stageEventLoop: 0,
	}
}

// FindStage returns the stage that holds request. It searches the owner's queues, so that a
// request that is not slow records nothing.
func (h *Handle) FindStage(request *blockio.Request, command blockio.Command) string {
	switch o := h.owner; {
	case h.isClosed:
		return stageUnknown
	case o == nil && !h.group.checkReadLease(), o != nil && !o.canServe(o.engine.getTime()):
		return stageLease
	case o == nil, command == blockio.CommandRead, command == blockio.CommandBlockStatus:
		return stageDiskRead
	default:
		return o.findStage(request)
	}
}

func (o *owner) findStage(request *blockio.Request) string {
	for _, held := range o.heldReplies {
		if held.request == request {
			return stageConfirmation
		}
	}
	for sequence := o.acknowledged + 1; sequence <= o.appended; sequence++ {
		if o.getEntry(sequence).request == request {
			return o.getLogStage()
		}
	}
	for index := range o.waitingWrites.count {
		if (*o.waitingWrites.getItem(index)).request == request {
			return o.getAdmissionStage()
		}
	}
	return stageUnknown
}

// getLogStage returns the stage of the first unacknowledged record, for which the others wait.
func (o *owner) getLogStage() string {
	sequence := o.acknowledged + 1
	entry, isConfirmed := o.getEntry(sequence), sequence <= o.confirmed
	switch {
	case sequence > o.durable && sequence > o.committing:
		return stageCommitQueue
	case sequence > o.durable:
		return stageDiskCommit
	case !isConfirmed && (o.isMirrorLeaving || entry.needsConfirmation):
		return stageConfirmation
	}
	for _, mirror := range [...]*stream{o.mirror, o.mirrorLearner} {
		switch {
		case isConfirmed || mirror == nil || sequence <= mirror.end:
		case sequence > mirror.position:
			return stageMirrorWindow
		default:
			return stageMirror
		}
	}
	switch {
	case sequence <= o.reserved && o.mustAwaitEcho(sequence):
		return stageMirror
	case o.lastThrottleTime < entry.times.durableTime:
		return stageEventLoop // Nothing has refused its acknowledgement.
	case isConfirmed && o.engine.isMirrorLagExcessive(o.getMirrorLag(sequence, o.engine.lastTickTime)):
		return stageMirror
	case isConfirmed:
		return stageStandbyPace
	}
	return stageLossWindow
}

// getAdmissionStage returns the stage of the first write without a sequence, for which the others wait.
func (o *owner) getAdmissionStage() string {
	e, first := o.engine, *o.waitingWrites.getItem(0)
	switch dataBytes := len(first.record.Data); {
	case !first.hasEdgesLoaded(), first.growth.effect == effectLookupRunning:
		return stageDiskRead
	case e.admission.isWaitingForSpace, o.findLocalSpace(first) != store.SpaceAvailable:
		return stageStoreSpace
	case o.findFollowerSpace(first, e.getTime()) != store.SpaceAvailable:
		return stageFollowerSpace
	case o.isAwaitingMemory:
		return stageLogMemory
	case !o.hasLinkRoom(dataBytes):
		return stageLinkBacklog
	case !e.hasCommitRoom(first):
		return stageCommitRoom
	}
	return stageAdmission
}

// sampleWaits charges elapsedTime to the stage of each pending write and synchronous flush.
// A sample at each tick costs the requests nothing, and converges to the sum of their waits.
func (e *Engine) sampleWaits(elapsedTime, now time.Duration) {
	for _, o := range e.activeOwners {
		if o.isFenced || o.isLoading {
			continue
		}
		addWaits := func(count int, getStage func() string) {
			if count == 0 {
				return
			}
			stage := stageLease
			if o.canServe(now) {
				stage = getStage()
			}
			e.metrics.WaitSeconds[stage] += float64(count) * elapsedTime.Seconds()
		}
		addWaits(len(o.heldReplies), func() string { return stageConfirmation })
		addWaits(int(o.appended-o.acknowledged), o.getLogStage)
		addWaits(o.waitingWrites.count, o.getAdmissionStage)
	}
}
