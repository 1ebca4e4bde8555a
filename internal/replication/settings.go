package replication

import (
	"github.com/epochvol/epochvol/internal/blockio"
	"github.com/epochvol/epochvol/internal/wire"
)

// applySettings makes open connections follow the present catalog.
func (g *group) applySettings() {
	g.closeInvalidHandles()
	g.applyLimits()
	g.publishTenant()
	if g.owner == nil {
		return
	}
	catalog := g.getCatalog()
	for _, h := range g.handles.all {
		h.isSynchronous = catalog.FindVolume(uint32(h.volume)).GetIsSynchronous()
	}
	g.owner.upgradeHeldFlushes(catalog)
	g.owner.upgradePendingWrites(catalog)
	g.owner.noteAttachments(catalog)
	g.owner.applyFlushPermissions(catalog)
}

func (g *group) publishTenant() { g.publishedTenant.Store(new(g.summary.tenant)) }

// GetTenant returns the volume's present tenant. It may run on any goroutine.
func (h *Handle) GetTenant() string { return *h.group.publishedTenant.Load() }

// upgradePendingWrites makes the unanswered FUA writes of a volume that has become synchronous
// wait for their confirmation, so that `acknowledged` bounds what was flushed asynchronously.
func (o *owner) upgradePendingWrites(catalog *wire.ExportCatalog) {
	for sequence := o.acknowledged + 1; sequence <= o.appended; sequence++ {
		entry := o.getEntry(sequence)
		isFUA := entry.request != nil && entry.request.IsFUA
		if isFUA && catalog.FindVolume(uint32(entry.record.Volume)).GetIsSynchronous() {
			entry.needsConfirmation = true
		}
	}
}

// upgradeHeldFlushes makes the flushes that wait for a lease synchronous. They may have arrived
// after the update returned, since the owner learns of that only with its next lease.
func (o *owner) upgradeHeldFlushes(catalog *wire.ExportCatalog) {
	for index, held := range o.heldReplies {
		// A held FUA write is a resent one, whose first attempt is acknowledged or inherited.
		isResentFUA := held.request.IsFUA && held.request.Command.IsModification()
		isAsynchronousFlush := (held.request.Command == blockio.CommandFlush || isResentFUA) && held.requiredSequence == 0
		if isAsynchronousFlush && catalog.FindVolume(held.request.VolumeID).GetIsSynchronous() {
			o.heldReplies[index].requiredSequence = o.acknowledged
		}
	}
}
