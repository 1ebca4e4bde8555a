package coordinator

import (
	"cmp"
	"time"

	"github.com/epochvol/epochvol/internal/coordinator/placement"
	"github.com/epochvol/epochvol/internal/wire"
)

// Rebalancing is a drain of single groups: the record names the node that its group vacates, and the reconciler
// and handover.go treat that node as draining. The old copy stays until the new one is complete.

// isLeaving reports whether the group of record must give up its role on n.
func isLeaving(record *wire.GroupRecord, n *node) bool {
	if n.record.Name == record.ReferenceCopy.GetNode() {
		return false // Only a standby or a mirror is compared, and the drain waits for that comparison.
	}
	return n.record.IsDraining || record.VacatedNode == n.record.Name
}

// selectHotGroups returns the IDs of the groups that go to their mirrors for load, and logs why.
func (c *Coordinator) selectHotGroups(now time.Duration) map[uint64]bool {
	selected, reliefs := c.fleet.SelectHotGroups(now, placementObserver{coordinator: c, now: now})
	for _, relief := range reliefs {
		c.logger.Warn("a node is overloaded, and hands over what its peers can carry",
			"node", relief.Node, "symptom", relief.Symptom, "group_count", relief.GroupCount,
			"load_share", relief.LoadShare, "next_load_share", relief.NextLoadShare,
			"delay_seconds", relief.Delay.Seconds(), "usual_delay_seconds", relief.UsualDelay.Seconds())
	}
	return selected
}

// planVacating makes the group vacate selected, if that is not nil. It ends the vacating once
// the node has no role and no copy, or if no other node has room any longer.
func (c *Coordinator) planVacating(edit *recordEdit, selected *node, p *placementBatch) {
	record := edit.record
	n := cmp.Or(c.nodes[record.VacatedNode], selected)
	name := ""
	if n != nil && n.record.Name != record.ReferenceCopy.GetNode() {
		role, exists := placement.FindRole(record, n.record.Name)
		isCopying := (role == wire.Role_ROLE_STANDBY || role == wire.Role_ROLE_MIRROR) && record.FindLearner(role) != nil
		isCopying = isCopying || role == roleOwner && record.FindSuccessor() != nil
		canLeave := exists && (isCopying || p.MustLeaveDomain(record, n.record.Name) ||
			p.FindDestination(record, n.record.Name, role) != "")
		if canLeave || !exists && record.FindFollower(n.record.Name) != nil && placement.RequiresCopy(role) {
			name = n.record.Name
		}
	}
	if name == record.VacatedNode {
		return
	}
	edit.editRecord().VacatedNode = name
}
