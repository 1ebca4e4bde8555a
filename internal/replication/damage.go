package replication

import (
	"slices"

	"github.com/epochvol/epochvol/internal/wire"
)

// getDamage combines the corrupt blocks of the owner and its followers. It returns nil if there are none.
func (o *owner) getDamage() *wire.Damage {
	combined := o.group.transfer.GetDamage()
	for _, s := range o.getStreamSlots() {
		if s != nil && s.backfill.GetDamage() != nil {
			combined = &wire.Damage{
				BlockCount:   max(combined.GetBlockCount(), s.backfill.Damage.BlockCount),
				AwaitedNodes: slices.Concat(combined.GetAwaitedNodes(), s.backfill.Damage.AwaitedNodes),
			}
		}
	}
	if combined != nil {
		slices.Sort(combined.AwaitedNodes)
		combined.AwaitedNodes = slices.Compact(combined.AwaitedNodes)
	}
	return combined
}

// isAwaitedForRepair reports whether the follower may have the last good copy of a block.
func (s *stream) isAwaitedForRepair() bool {
	return slices.Contains(s.owner.getDamage().GetAwaitedNodes(), s.peer.name)
}

// describeDamage adds the corrupt blocks to status. The loss of the region could cost a block that the
// standby has yet to repair, so the group is not protected until no node may have a good copy of it.
func (o *owner) describeDamage(status *wire.GroupStatus) {
	status.Damage = o.getDamage()
	if status.Protection == wire.Protection_PROTECTION_PROTECTED && len(o.standby.backfill.GetDamage().GetAwaitedNodes()) > 0 {
		status.Protection = wire.Protection_PROTECTION_DEGRADED
	}
}

func (r transferReplica) ReportDamage() {
	if r.engine.isStopped {
		return
	}
	r.scheduleConfirmation()
	if r.owner != nil {
		r.owner.activateOwner()
	}
}
