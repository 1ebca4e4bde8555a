package replication

import (
	"maps"

	"github.com/epochvol/epochvol/internal/blockio"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// An asynchronous flush waits for nothing, so the holder of an exclusive attachment may answer it.
// A switch to synchronous mode revokes that permission, but a paused or cut-off host can keep using it.
// Its flushes are synchronous all the same if other regions hold every acknowledged write of the group:
//
//  1. The switch returns once they hold the writes that were acknowledged before it.
//  2. Until the host has acknowledged the revocation or is fenced, the owner acknowledges only
//     writes that they hold.
//
// The group's record carries both obligations until an owner reports them as met, so a new owner
// knows them. journal/host-flushes.md compares the designs.

// flushRevocations is an owner's view of the switches that the catalog marks as unfinished.
type flushRevocations struct {
	byVolume map[store.VolumeID]*flushRevocation
	// awaitsHost means that rule 2 applies.
	awaitsHost bool
}

type flushRevocation struct {
	// holderID is the attachment that may still answer flushes, or 0.
	holderID uint64
	// recordedHolderID is VolumeRecord.FlushHolderId.
	recordedHolderID uint64
	// lastEarlierSequence bounds the writes of rule 1.
	lastEarlierSequence store.Sequence
}

// handlePermission is what a connection has been told, and has acknowledged.
type handlePermission struct {
	blockio.FlushPermission
	// notify is nil without WatchFlushPermission.
	notify     func(blockio.FlushPermission)
	isReturned bool
}

// applyCatalog follows each change of the catalog. lastSequence bounds the acknowledged writes.
func (r *flushRevocations) applyCatalog(catalog *wire.ExportCatalog, lastSequence store.Sequence) {
	maps.DeleteFunc(r.byVolume, func(id store.VolumeID, revocation *flushRevocation) bool {
		volume := catalog.FindVolume(uint32(id))
		return !volume.IsRevokingHostFlushes() || volume.FlushHolderId != revocation.recordedHolderID
	})
	for _, volume := range catalog.Volumes {
		if !volume.IsRevokingHostFlushes() {
			continue
		}
		id, holderID := store.VolumeID(volume.Id), volume.FlushHolderId
		if r.byVolume == nil {
			r.byVolume = map[store.VolumeID]*flushRevocation{}
		}
		if r.byVolume[id] == nil {
			r.byVolume[id] = &flushRevocation{holderID, holderID, lastSequence}
		}
		if !volume.HasAttachment(holderID) {
			r.byVolume[id].holderID = 0
		}
	}
	r.updateAwaitsHost()
}

// releaseHolder records that the attachment answers no flush of the volume.
func (r *flushRevocations) releaseHolder(volume store.VolumeID, attachmentID uint64) {
	if revocation := r.byVolume[volume]; revocation != nil && revocation.holderID == attachmentID {
		revocation.holderID = 0
		r.updateAwaitsHost()
	}
}

func (r *flushRevocations) updateAwaitsHost() {
	r.awaitsHost = false
	for _, revocation := range r.byVolume {
		r.awaitsHost = r.awaitsHost || revocation.holderID != 0
	}
}

// applyFlushPermissions requires that the handles which catalog revokes are closed.
func (o *owner) applyFlushPermissions(catalog *wire.ExportCatalog) {
	wasAwaitingHost := o.flushRevocations.awaitsHost
	o.flushRevocations.applyCatalog(catalog, max(o.acknowledged, o.fork))
	if wasAwaitingHost {
		o.scheduleAcknowledge()
	}
	for _, h := range o.group.handles.all {
		h.updateFlushPermission(catalog)
		h.releaseFlushHolder()
	}
}

// WatchFlushPermission is that of nbd.FlushDelegator.
func (h *Handle) WatchFlushPermission(notify func(blockio.FlushPermission)) {
	if h.isOfHolder() && !h.isClosed {
		h.permission.notify = notify
		h.updateFlushPermission(h.group.getCatalog())
	}
}

// isOfHolder reports whether h can be the one connection on which an attachment gets the permission.
func (h *Handle) isOfHolder() bool {
	return h.owner != nil && h.connection.AttachmentID != 0 && h.connection.SessionID != 0
}

// updateFlushPermission also sends a revocation as the first message, since the host may have had
// the permission from another connection or owner.
func (h *Handle) updateFlushPermission(catalog *wire.ExportCatalog) {
	permission := &h.permission
	if permission.notify == nil {
		return
	}
	volume := catalog.FindVolume(uint32(h.volume))
	isGranted := volume.GetPermitsHostFlushes() && volume.IsHeld() && !volume.IsSynchronous
	if permission.Number == 0 || permission.IsGranted != isGranted {
		permission.FlushPermission = blockio.FlushPermission{Number: permission.Number + 1, IsGranted: isGranted}
		permission.isReturned = false
		permission.notify(permission.FlushPermission)
	}
}

// ReturnFlushPermission is that of nbd.FlushDelegator. It ignores a number that a grant has followed.
func (h *Handle) ReturnFlushPermission(number uint64) {
	if !h.isClosed && !h.permission.IsGranted && number == h.permission.Number {
		h.permission.isReturned = true
		h.releaseFlushHolder()
	}
}

// releaseFlushHolder ends the wait for the host of h if that is known to answer no flush. A host of
// an earlier release never does, and each of its processes has an attachment of its own.
func (h *Handle) releaseFlushHolder() {
	forwardsFlushes := h.permission.isReturned || !h.connection.CanAnswerFlushes
	if o := h.owner; forwardsFlushes && h.isOfHolder() && o.flushRevocations.awaitsHost {
		o.flushRevocations.releaseHolder(h.volume, h.connection.AttachmentID)
		o.scheduleAcknowledge()
	}
}

// describeFlushRevocations lets the controller clear the marks of the record.
func (o *owner) describeFlushRevocations(status *wire.GroupStatus) {
	if len(o.flushRevocations.byVolume) == 0 {
		return
	}
	var lastEarlierSequence store.Sequence
	for _, revocation := range o.flushRevocations.byVolume {
		lastEarlierSequence = max(lastEarlierSequence, revocation.lastEarlierSequence)
	}
	status.AreHostFlushesConfirmed = o.getReplicatedEnd() >= lastEarlierSequence
	status.AreFlushPermissionsReturned = !o.flushRevocations.awaitsHost
}
