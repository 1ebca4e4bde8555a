package replication

import (
	"slices"

	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// An owner that hears no controller learns of a deletion or an update as it learns of a failover:
// from a seal in its followers' lease grants. Such a seal carries a catalog, which stays served.

// sealDeletions reports, for each record, when the owner can no longer serve what is being deleted
// under a lease of this node. The reply waits until the seals are durable.
func (e *Engine) sealDeletions(request *wire.SealDeletionsRequest, reply func(*wire.NodeResponse)) {
	now := e.getTime()
	results := make([]*wire.SealResult, len(request.Records))
	for index, record := range request.Records {
		g := e.adoptRecord(record)
		if g == nil || g.metadata.Record.Epoch != record.Epoch {
			results[index] = &wire.SealResult{IsSuperseded: true}
			continue
		}
		if !g.isSealed() && g.sealedVersion < record.Version {
			g.sealCatalog()
		}
		results[index] = &wire.SealResult{LeaseRemainingNanoseconds: int64(max(0, g.leaseExpiry-now))}
	}
	e.replyWithSeals(results, reply)
}

// sealCatalog makes every later grant to the owner carry the catalog of the present record.
func (g *group) sealCatalog() {
	record := g.metadata.Record
	// A catalog covers all earlier ones, so an owner that stays away costs one seal for each group.
	isReplaced := func(seal *wire.PendingSeal) bool {
		return seal.Catalog != nil && seal.OwnerNode == record.Owner.Node
	}
	g.metadata.PendingSeals = slices.DeleteFunc(g.metadata.PendingSeals, isReplaced)
	p := g.engine.getPeer(record.Owner.Node)
	p.seals = slices.DeleteFunc(p.seals, func(pending pendingSeal) bool {
		return pending.group == g && isReplaced(pending.seal)
	})
	g.sealedVersion = record.Version
	g.addPendingSeal(record.CreateCatalog())
	g.saveMetadata()
}

// applyCatalogSeal ends the exports that catalog omits, now or when this process adopts the group.
func (e *Engine) applyCatalogSeal(id store.GroupID, catalog *wire.ExportCatalog) {
	if catalog.Version <= e.sealedCatalogs[id].GetVersion() {
		return
	}
	e.sealedCatalogs[id] = catalog
	if g := e.groups[id]; g != nil {
		g.applySettings()
	}
}

// getCatalog returns what the node may serve of the group, by its record or by a later seal.
func (g *group) getCatalog() *wire.ExportCatalog {
	if sealed := g.engine.sealedCatalogs[g.id]; sealed.GetVersion() > g.metadata.Record.Version {
		return sealed
	}
	return g.metadata.Record.CreateCatalog()
}

// isRevoked reports whether the handle's export is deleted, has left the client's tenant, or has
// attachments that exclude the client.
func (h *Handle) isRevoked() bool {
	if h.group.metadata.Record == nil {
		return true
	}
	catalog := h.group.getCatalog()
	isForeign := h.clientTenant != "" && h.clientTenant != catalog.Tenant
	isExcluded := !h.isDraining &&
		h.owner != nil && !catalog.FindVolume(uint32(h.volume)).AdmitsClient(h.connection.AttachmentID)
	return isForeign || isExcluded || !catalog.HasExport(uint32(h.volume), h.snapshotID)
}
