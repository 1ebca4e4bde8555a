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

// isAwaitingLocalReplica reports whether the recovery of a restarted owner waits: for the owner to
// serve, since even an old disk may hold writes, or for node_timeout at most for the mirror's report.
func (c *Coordinator) isAwaitingLocalReplica(record *wire.GroupRecord, now time.Duration) bool {
	owner := c.nodes[record.Owner.Node]
	if !owner.hasReplied(now) || owner.record.Incarnation == record.OwnerIncarnation {
		return false
	}
	mirror := c.findStore(record.FindCountedFollower(wire.Role_ROLE_MIRROR).GetMember())
	lacksReport := mirror != nil && mirror.groupRequestTime < owner.processTime
	return owner.isAboutToServe(now) ||
		lacksReport && now-owner.processTime < c.options.Cluster.Timeouts.NodeTimeout
}

// hasHeardBeyond reports whether n, which may be nil, has stored a higher position of that process.
func (n *node) hasHeardBeyond(storeID, incarnation, position uint64) bool {
	return n != nil && slices.ContainsFunc(n.status.GetOwnerPositions(), func(heard *wire.OwnerPosition) bool {
		return heard.StoreId == storeID && heard.Incarnation == incarnation && heard.Position > position
	})
}

// hasMemberHeardBeyond is hasHeardBeyond for the nodes that record names.
func (c *Coordinator) hasMemberHeardBeyond(record *wire.GroupRecord, storeID, incarnation, position uint64) bool {
	return slices.ContainsFunc(record.ListNodes(), func(name string) bool {
		return c.nodes[name].hasHeardBeyond(storeID, incarnation, position)
	})
}

// markRestoredFollowers marks each sealed follower that has had no owner since its store restarted below
// a position that another node has stored. That node may have answered only after the follower registered.
func (c *Coordinator) markRestoredFollowers(r *recovery) {
	for _, follower := range r.record.Followers {
		replica, n := findReplica(r.listSealedReplicas(), follower.Member), c.findStore(follower.Member)
		if replica == nil || n == nil || !replica.IsEndUnproven {
			continue
		}
		replica.isRestored = slices.ContainsFunc(n.status.GetOwnerPositions(), func(own *wire.OwnerPosition) bool {
			return own.StoreId == follower.Member.StoreId && c.hasMemberHeardBeyond(r.record, own.StoreId, own.Incarnation, own.Position)
		})
	}
}

// markRestoredOwner marks the owner's sealed replica if its store restarted below a position that
// a follower has stored.
func (c *Coordinator) markRestoredOwner(r *recovery) {
	position, hasRestarted := c.findRestartPosition(r.record)
	if replica := findReplica(r.replicas, r.record.Owner); replica != nil && hasRestarted {
		replica.isRestored = slices.ContainsFunc(r.record.Followers, func(follower *wire.Follower) bool {
			return c.nodes[follower.Member.Node].hasHeardBeyond(r.record.Owner.StoreId, r.record.GetEpochIncarnation(), position)
		})
	}
}

// findRestartPosition returns the position at which the owner's store was found after the record's incarnation.
func (c *Coordinator) findRestartPosition(record *wire.GroupRecord) (position uint64, hasRestarted bool) {
	owner := c.findStore(record.Owner)
	if owner == nil || owner.record.Incarnation == record.GetEpochIncarnation() {
		return 0, false
	}
	// Each later process advances the store, so the first one's position decides.
	position = owner.status.GetFound().GetPosition()
	for _, own := range owner.status.GetOwnerPositions() {
		if own.StoreId == record.Owner.StoreId && own.Incarnation >= record.GetEpochIncarnation() {
			position = min(position, own.Position)
		}
	}
	return position, true
}
