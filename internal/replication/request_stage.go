package replication

import (
	"github.com/epochvol/epochvol/internal/blockio"
	"github.com/epochvol/epochvol/internal/store"
)

// The stages that can hold a request. docs/runbook.md explains them.
const (
	stageLease         = "lease"
	stageDiskRead      = "disk_read"
	stageStoreSpace    = "store_space"
	stageFollowerSpace = "follower_space"
	stageAdmission     = "admission"
	stageCommitQueue   = "commit_queue"
	stageDiskCommit    = "disk_commit"
	stageMirror        = "mirror"
	stageConfirmation  = "remote_confirmation"
	stageLossWindow    = "loss_window"
	// stageUnknown means that the request has just completed, or that no queue holds it.
	stageUnknown = "unknown"
)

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
	isConfirmed := sequence <= o.confirmed
	switch {
	case sequence > o.durable && sequence > o.committing:
		return stageCommitQueue
	case sequence > o.durable:
		return stageDiskCommit
	case !isConfirmed && (o.isMirrorLeaving || o.getEntry(sequence).needsConfirmation):
		return stageConfirmation
	case !isConfirmed && o.mirror != nil && sequence > o.mirror.end:
		return stageMirror
	}
	return stageLossWindow
}

// getAdmissionStage returns the stage of the first write without a sequence, for which the others wait.
func (o *owner) getAdmissionStage() string {
	switch first := *o.waitingWrites.getItem(0); {
	case !first.hasEdgesLoaded(), first.growth.effect == effectLookupRunning:
		return stageDiskRead
	case o.engine.admission.isWaitingForSpace, o.findLocalSpace(first) != store.SpaceAvailable:
		return stageStoreSpace
	case o.findFollowerSpace(first, o.engine.getTime()) != store.SpaceAvailable:
		return stageFollowerSpace
	}
	return stageAdmission
}
