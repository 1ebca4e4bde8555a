package coordinator

import (
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/wire"
)

// A standby that replaces an unreachable one is optional until that one returns or is lost. Meanwhile
// the record keeps every retired follower, and the new standby's node may evict what it has copied.

// isAway reports whether follower, which may be nil, has its data and is out of the owner's reach.
func (c *Coordinator) isAway(record *wire.GroupRecord, follower *wire.Follower, p *placementBatch) bool {
	n := c.findStore(follower.GetMember())
	switch {
	case n == nil || isLeaving(record, n):
		return false
	case !p.isAvailable(n):
		return true
	case follower.State != wire.FollowerState_FOLLOWER_STATE_COUNTED:
		return false // The owner does not contact it.
	}
	contacts := c.nodes[record.Owner.Node].status.GetContacts()
	return !slices.ContainsFunc(contacts, func(contact *wire.PeerContact) bool {
		return contact.Node == n.record.Name && time.Duration(contact.SilenceNanoseconds) < witnessTimeout
	})
}

// mayHoldOnlyRemoteRange reports whether an optional copy must become permanent,
// because it may have sequences that no other remote store has.
func (c *Coordinator) mayHoldOnlyRemoteRange(record *wire.GroupRecord) bool {
	return c.hasLostRemoteStore(record, record.Owner.Region) || c.hasFormatVersion(4) && !record.IsRemotePrefixWhole
}

// hasOptionalCopy stays true until the standby has confirmed that it will evict nothing.
func hasOptionalCopy(record *wire.GroupRecord, status *wire.GroupStatus) bool {
	standby := record.FindCountedFollower(wire.Role_ROLE_STANDBY)
	return standby.GetReplacedNode() != "" || status.OptionalCopy != nil
}

// planOptionalCopy undoes a rebuild whose copy is evicted, or whose former standby returns and
// lacks less or is in the chosen region. It makes a copy permanent once the former standby is no
// longer away or a move needs the copy.
func (c *Coordinator) planOptionalCopy(g *group, status *wire.GroupStatus, edit *recordEdit, p *placementBatch) {
	standby := edit.record.FindCountedFollower(wire.Role_ROLE_STANDBY)
	if standby.GetReplacedNode() == "" {
		return
	}
	former := edit.record.FindFollower(standby.ReplacedNode)
	n := c.findStore(former.GetMember())
	isNeeded := n == nil || isLeaving(edit.record, n) || edit.record.TargetRegion == standby.Member.Region
	isNeeded = isNeeded || c.mayHoldOnlyRemoteRange(g.record)
	isAway := c.isAway(edit.record, former, p)
	isFormerUseful := isFormerStandbyAhead(status) || isReferenceCopy(edit.record, former) ||
		former.GetMember().GetRegion() == edit.record.GetTargetStandbyRegion()
	switch {
	case !isNeeded && (status.OptionalCopy.GetIsEvicted() || !isAway && isFormerUseful):
		edit.restoreStandby(standby, former)
		g.standbyFailTime = 0
	case isNeeded || !isAway:
		edit.editFollower(standby).ReplacedNode = ""
	}
}

// findReturningStandbyRegion returns the region of a former standby that has returned, or that would
// get its role back if it did, until planOptionalCopy has decided. That region must not become active
// meanwhile. The result is nil if there is no such standby, or if its region is active.
func (c *Coordinator) findReturningStandbyRegion(g *group, p *placementBatch) *region {
	standby := g.record.FindCountedFollower(wire.Role_ROLE_STANDBY)
	former := g.record.FindFollower(standby.GetReplacedNode())
	n := c.findStore(former.GetMember())
	if n == nil || n.region.isActive() {
		return nil
	}
	status := c.getStatus(g, p.now)
	if status == nil || c.isAway(g.record, former, p) && !isFormerStandbyPreferred(status) {
		return nil
	}
	return n.region
}

// isFormerStandbyPreferred reports whether a former standby that returned now would get its role back.
func isFormerStandbyPreferred(status *wire.GroupStatus) bool {
	return status.OptionalCopy.GetIsEvicted() || isFormerStandbyAhead(status)
}

// restoreStandby makes former the standby again, and standby the witness.
func (e *recordEdit) restoreStandby(standby, former *wire.Follower) {
	switch witness := e.record.FindCountedFollower(wire.Role_ROLE_WITNESS); {
	case former == witness:
		e.editFollower(former).Role = wire.Role_ROLE_STANDBY
	case former.State == wire.FollowerState_FOLLOWER_STATE_RETIRED:
		if witness != nil {
			e.beginRemoval(witness)
		}
		e.addMember(former.Member, wire.Role_ROLE_STANDBY)
	default:
		return // Its removal has to finish first.
	}
	evicted := e.editFollower(standby)
	evicted.Role, evicted.ReplacedNode = wire.Role_ROLE_WITNESS, ""
}
