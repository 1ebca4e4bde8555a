package replication

import (
	"time"

	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// fenceGroups ends this process's ownership of each record's epoch, without waiting for the disk.
// It cannot answer for another process, so it reports the epoch of one as superseded.
func (e *Engine) fenceGroups(records []*wire.GroupRecord) *wire.NodeResponse {
	response := &wire.NodeResponse{}
	for _, record := range records {
		e.applySeal(store.GroupID(record.Id), store.Epoch(record.Epoch))
		isSuperseded := record.OwnerIncarnation != e.identity.Incarnation
		response.Seals = append(response.Seals, &wire.SealResult{IsSuperseded: isSuperseded})
	}
	return response
}

// preparePromotions keeps the sessions open that each mirror with a full copy would need as the
// owner. Their heartbeats also tell the failure of the owner's node from that of its region.
func (e *Engine) preparePromotions(now time.Duration) {
	if e.tickCount%offerTickCount != 0 {
		return
	}
	for _, name := range e.getRoleIndex().promotionPeerNames {
		if p := e.peers[name]; p != nil && p.isRemote() {
			p.prepareSessions(now)
		}
	}
}
