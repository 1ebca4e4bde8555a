package replication

import (
	"github.com/epochvol/epochvol/internal/blockio"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// A write that had its sequence when its client was fenced still takes effect, and reads see it only
// once it is acknowledged. Until then the owner accepts no connection to, and starts no read of, that
// volume, or the volume would change under its remaining clients and its next holder or tenant.
// The same holds for the write of a client that has closed, which the owner may not have noticed.
// So a read also waits for the writes that overlap it and had sequences when its connection opened.

type attachmentState struct {
	// version is the highest attachment version that the owner has applied.
	version uint64
	// tenant is the tenant of the last catalog that the owner has applied.
	tenant string
	// fencedSequences holds each volume's last write before a change of its clients, until that is acknowledged.
	fencedSequences map[store.VolumeID]store.Sequence
	// drainingCounts holds each volume's number of draining handles, unless that is 0.
	drainingCounts map[store.VolumeID]int
	// The NBD server's limits on requests in flight bound deferredReads.
	deferredReads []deferredRead
}

type deferredRead struct {
	handle  *Handle
	request *blockio.Request
	// overlappingSequence is the result of findOverlappingWrite.
	overlappingSequence store.Sequence
}

// noteAttachments requires that the handles which catalog revokes are closed.
func (o *owner) noteAttachments(catalog *wire.ExportCatalog) {
	a := &o.attachments
	version := max(wire.GetAttachmentVersion(catalog.Volumes), a.version)
	if version == a.version && catalog.Tenant == a.tenant {
		return
	}
	if a.fencedSequences == nil {
		a.fencedSequences = map[store.VolumeID]store.Sequence{}
	}
	for sequence := o.acknowledged + 1; sequence <= o.appended; sequence++ {
		volumeID := o.getEntry(sequence).record.Volume
		if catalog.Tenant != a.tenant || catalog.FindVolume(uint32(volumeID)).GetAttachmentVersion() > a.version {
			a.fencedSequences[volumeID] = sequence
		}
	}
	a.version, a.tenant = version, catalog.Tenant
}

// SetDrainCheck is that of nbd.Drainer.
func (h *Handle) SetDrainCheck(isDraining func() bool) { h.isClientDraining = isDraining }

// startDrainIfExcluded lets a direct client that has disconnected before an exclusive attachment
// finish its writes. The volume accepts no connection until they are readable.
func (h *Handle) startDrainIfExcluded() {
	isDirect := h.connection.AttachmentID == 0 && h.connection.SessionID == 0
	if h.owner == nil || h.isClosed || h.isDraining || !isDirect || h.isClientDraining == nil {
		return
	}
	isHeld := h.group.metadata.Record != nil && h.group.getCatalog().FindVolume(uint32(h.volume)).IsHeld()
	if !isHeld || !h.isClientDraining() {
		return
	}
	a := &h.owner.attachments
	if a.drainingCounts == nil {
		a.drainingCounts = map[store.VolumeID]int{}
	}
	a.drainingCounts[h.volume]++
	h.isDraining = true
}

// endDrain follows the close of a draining handle, which can leave unacknowledged writes.
func (o *owner) endDrain(volumeID store.VolumeID) {
	a := &o.attachments
	a.drainingCounts[volumeID]--
	if a.drainingCounts[volumeID] == 0 {
		delete(a.drainingCounts, volumeID)
	}
	if a.fencedSequences == nil {
		a.fencedSequences = map[store.VolumeID]store.Sequence{}
	}
	for sequence := o.acknowledged + 1; !o.isFenced && sequence <= o.appended; sequence++ {
		if o.getEntry(sequence).record.Volume == volumeID {
			a.fencedSequences[volumeID] = max(a.fencedSequences[volumeID], sequence)
		}
	}
	o.engine.stateChanged.NotifyWaiters()
}

// endFencedWrite follows the acknowledgement of each record of the volume.
func (o *owner) endFencedWrite(volumeID store.VolumeID) {
	if o.attachments.fencedSequences[volumeID] == o.acknowledged {
		delete(o.attachments.fencedSequences, volumeID)
		o.engine.stateChanged.NotifyWaiters()
	}
}

// deferRead holds request and returns true if a fenced or an earlier overlapping write may not yet be
// readable. An owner without a lease may not know of a fence that has already ended.
func (o *owner) deferRead(h *Handle, request *blockio.Request) bool {
	a := &o.attachments
	overlappingSequence := o.findOverlappingWrite(h, request)
	isDeferred := o.acknowledged < o.appended &&
		(o.acknowledged < max(a.fencedSequences[h.volume], overlappingSequence) || !o.canServe(o.engine.getTime()))
	if isDeferred {
		a.deferredReads = append(a.deferredReads, deferredRead{h, request, overlappingSequence})
	}
	return isDeferred
}

// findOverlappingWrite returns the last unacknowledged sequence through h.openSequence that request would read, or 0.
func (o *owner) findOverlappingWrite(h *Handle, request *blockio.Request) store.Sequence {
	endOffset := request.Offset + uint64(request.Length)
	for sequence := h.openSequence; sequence > o.acknowledged; sequence-- {
		record := &o.getEntry(sequence).record
		if record.Volume == h.volume && max(record.Offset, request.Offset) < min(record.Offset+record.Length, endOffset) {
			return sequence
		}
	}
	return 0
}

// resumeDeferredReads follows each acknowledgement, and the end of the ownership.
func (o *owner) resumeDeferredReads() {
	reads := o.attachments.deferredReads
	o.attachments.deferredReads = nil
	for _, read := range reads {
		switch {
		case o.isFenced || read.handle.isClosed:
			read.request.CompleteRequest(blockio.ErrDisconnected)
		case o.acknowledged < read.overlappingSequence:
			o.attachments.deferredReads = append(o.attachments.deferredReads, read)
		default:
			read.handle.ServeRead(read.request)
		}
	}
}
