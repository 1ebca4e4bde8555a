package coordinator

import (
	"slices"

	"github.com/epochvol/epochvol/internal/wire"
)

// getProtection returns Volume.protection. status may be nil.
func (c *Coordinator) getProtection(g *group, status *wire.GroupStatus) wire.Protection {
	protection := c.getReportedProtection(g, status)
	if protection == wire.Protection_PROTECTION_EXPOSED && c.hasUnreportedRemoteCopy(g.record, status) {
		return wire.Protection_PROTECTION_DEGRADED
	}
	return protection
}

// getReportedProtection returns the state that the owner reports, unless a follower that it relies on has lost its store since,
// a failover could not seal one, or the standby has not been compared since its region failed.
func (c *Coordinator) getReportedProtection(g *group, status *wire.GroupStatus) wire.Protection {
	standby := g.record.FindCountedFollower(wire.Role_ROLE_STANDBY)
	hasStandbyStore := func(follower *wire.Follower) bool {
		isRelevant := follower == standby || standby == nil && follower.Role == wire.Role_ROLE_STANDBY
		return isRelevant && follower.Member.Region != g.record.Owner.Region && c.findStore(follower.Member) != nil
	}
	if status != nil && !status.IsSealed && !slices.ContainsFunc(g.record.Followers, hasStandbyStore) {
		if c.hasCompleteWitness(g.record, status) || c.hasWitnessWithCopy(g.record, status) {
			return wire.Protection_PROTECTION_DEGRADED
		}
		return wire.Protection_PROTECTION_EXPOSED
	}
	if standby != nil && status.GetStandbyNumber() != standby.Number {
		return wire.Protection_PROTECTION_UNKNOWN
	}
	isBlockingFailover := func(follower *wire.Follower) bool {
		n := c.findStore(follower.Member)
		return isRemote(follower) && (n == nil || n.wasPolled && !n.isReachable(c.getTime()))
	}
	if status.GetProtection() == wire.Protection_PROTECTION_PROTECTED && slices.ContainsFunc(g.record.Followers, isBlockingFailover) {
		return wire.Protection_PROTECTION_DEGRADED
	}
	if status.GetProtection() == wire.Protection_PROTECTION_PROTECTED && standby != nil && c.needsComparison(g.record, standby) {
		return wire.Protection_PROTECTION_DEGRADED
	}
	if status.GetProtection() == wire.Protection_PROTECTION_PROTECTED && !c.hasAllRemoteCopies(g.record, status) {
		return wire.Protection_PROTECTION_DEGRADED
	}
	return status.GetProtection()
}

// hasUnreportedRemoteCopy reports whether the record or a remote node's list of copies closes the hole
// that the owner sees. An owner has no stream to a replica that was retired before its epoch.
func (c *Coordinator) hasUnreportedRemoteCopy(record *wire.GroupRecord, status *wire.GroupStatus) bool {
	if status.IsResetPending {
		return false // A copy differs from the owner's, and its node does not know that.
	}
	hasLostStore := c.hasLostRemoteStore(record, record.Owner.Region)
	if status.IsHoleOnUnheardStore && record.IsRemotePrefixWhole && !hasLostStore {
		return true
	}
	minEnd := status.Confirmed
	// Otherwise a store that held the rest of the chain may be gone.
	isChainIntact := status.Version == record.Version && !hasLostStore
	if isChainIntact && status.RemoteChainStart > 0 {
		minEnd = status.RemoteChainStart
	}
	return slices.ContainsFunc(record.Followers, func(follower *wire.Follower) bool {
		n := c.findStore(follower.Member)
		if n == nil || follower.Member.Region == record.Owner.Region {
			return false
		}
		end, isDetached := findDetachedEnd(n.getCopyReport(), record.Id)
		return isDetached && end >= max(minEnd, 1)
	})
}

// hasWitnessWithCopy reports whether the counted witness holds every block, even if it need not.
func (c *Coordinator) hasWitnessWithCopy(record *wire.GroupRecord, status *wire.GroupStatus) bool {
	witness := record.FindCountedFollower(wire.Role_ROLE_WITNESS)
	isDescribed := witness != nil && witness.Number == status.FullWitnessNumber
	return isDescribed && status.IsWitnessComplete && c.findStore(witness.Member) != nil &&
		status.Protection != wire.Protection_PROTECTION_EXPOSED
}
