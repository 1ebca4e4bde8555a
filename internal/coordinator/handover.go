package coordinator

import (
	"time"

	"github.com/epochvol/epochvol/internal/wire"
)

// Planned work within a region is a handover to the mirror. This file decides which groups need
// one, moves.go paces them, and promotion.go performs them.

// A new owner serves once another region has its tail, so the lag adds to the pause.
// A handover that nobody waits for starts only below maxOptionalHandoverLag.
const maxOptionalHandoverLag = 250 * time.Millisecond

// findHandover returns the handover that g needs and that can start now, or nil.
func (c *Coordinator) findHandover(g *group, now time.Duration) *move {
	record, mirror := g.record, c.findHandoverTarget(g, now)
	lag := time.Duration(g.status.GetLagNanoseconds())
	if !mirror.isHealthy(now) || lag >= maxMoveLag {
		return nil
	}
	owner := c.nodes[record.Owner.Node]
	isSuccessor := needsSuccessor(record, owner) && record.FindFollower(mirror.record.Name).IsSuccessor
	isLowRisk := lag < maxOptionalHandoverLag && c.canTakeGroupsBack(mirror, now)
	isPreferred := record.PreferredOwner == mirror.record.Name && !mirror.isOnProbation(now) &&
		(isLowRisk || c.fleet.IsShedding(record.Owner.Node, now))
	var purpose movePurpose
	switch {
	case owner.isStopping():
		purpose = purposeShutdown
	case isLeaving(record, mirror):
		return nil
	case isSuccessor && owner.record.IsDraining:
		purpose = purposeDrain
	case isSuccessor && owner.isSlow():
		purpose = movePurpose(causeSlowOwner)
	case isSuccessor:
		purpose = purposeSpace
	case isPreferred && record.IsPreferredForLoad:
		purpose = purposeHotNode
	case isPreferred:
		purpose = purposeNodeReturn
	default:
		return nil
	}
	return &move{destination: mirror, cause: causeHandover, purpose: purpose}
}

// needsSuccessor reports whether the group must leave owner. A recorded move to another
// region does not replace the handover, since that move can wait without limit.
func needsSuccessor(record *wire.GroupRecord, owner *node) bool {
	return isLeaving(record, owner) || owner.isSlow()
}
