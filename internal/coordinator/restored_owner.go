package coordinator

import (
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/wire"
)

// After a crash of a cut-off region, only the positions that its mirrors have stored show that an
// owner's disk was restored. If a mirror answers first, the owner registers with a new store ID.
// Otherwise the owner registers, which keeps its region alive, and its groups wait for their mirrors.

// noteOwnerPositions accepts the status of a process that is not registered yet.
func (c *Coordinator) noteOwnerPositions(status *wire.NodeStatus) {
	for _, heard := range status.OwnerPositions {
		c.nodes[heard.Node].noteStorePosition(heard.StoreId, heard.Position)
	}
}

// findRestartedOwner returns the owner's node if a later process than the epoch's answers, or nil.
func (c *Coordinator) findRestartedOwner(record *wire.GroupRecord, now time.Duration) *node {
	n := c.nodes[record.Owner.Node]
	if !n.isReachable(now) || n.record.Incarnation == record.OwnerIncarnation {
		return nil
	}
	return n
}

// isAwaitingMirrorReport reports whether the owner has restarted less than node_timeout ago, and its
// mirror has not reported since.
func (c *Coordinator) isAwaitingMirrorReport(record *wire.GroupRecord, now time.Duration) bool {
	owner := c.findRestartedOwner(record, now)
	mirror := c.findStore(record.FindCountedFollower(wire.Role_ROLE_MIRROR).GetMember())
	return owner != nil && mirror != nil && mirror.groupRequestTime < owner.processTime &&
		now-owner.processTime < c.options.Cluster.Timeouts.NodeTimeout
}

// hasHeardBeyond reports whether n, which may be nil, has stored a higher position of that process.
func (n *node) hasHeardBeyond(storeID, incarnation, position uint64) bool {
	return n != nil && slices.ContainsFunc(n.status.GetOwnerPositions(), func(heard *wire.OwnerPosition) bool {
		return heard.StoreId == storeID && heard.Incarnation == incarnation && heard.Position > position
	})
}

// markRestoredOwner marks the owner's sealed replica if its store restarted below a position that
// a follower has stored.
func (c *Coordinator) markRestoredOwner(r *recovery) {
	replica, owner := findReplica(r.replicas, r.record.Owner), c.findStore(r.record.Owner)
	storeID, incarnation := r.record.Owner.StoreId, r.record.OwnerIncarnation
	if replica == nil || owner == nil || owner.record.Incarnation == incarnation {
		return
	}
	// Each later process advances the store, so the first one's position decides.
	position := owner.status.GetFound().GetPosition()
	for _, own := range owner.status.GetOwnerPositions() {
		if own.StoreId == storeID && own.Incarnation >= incarnation {
			position = min(position, own.Position)
		}
	}
	replica.isRestored = slices.ContainsFunc(r.record.Followers, func(follower *wire.Follower) bool {
		return c.nodes[follower.Member.Node].hasHeardBeyond(storeID, incarnation, position)
	})
}
