package replication

import (
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// A follower gives up data only if a reachable store has all of it, and the last remote copy stays.
// canDiscard applies that rule to each discard that no committed record orders. The proof is the
// store of the owner or, for a witness, of the standby. An owner discards nothing, and a standby
// nothing that lets a witness discard, so no two discards rely on each other.

// discardKind is the part of a replica that a follower gives up.
type discardKind uint8

const (
	// discardMirrorCopy is a mirror's copy, or a part of it. The mirror keeps its tail.
	discardMirrorCopy discardKind = iota
	// discardRebuiltCopy is what a rebuilt standby has received of its incomplete first copy.
	discardRebuiltCopy
	// discardRangeStates is the states at the ends of the ranges of a standby or a permanent witness, which it unpins.
	discardRangeStates
	// discardReleasedLog is a witness's ranges, which the owner has found on the standby.
	discardReleasedLog
	// discardRelayedLog is a witness's ranges, which the standby has reported itself.
	discardRelayedLog
	// discardDivergentCopy is a replica whose digest has just differed from the owner's.
	discardDivergentCopy
	// discardAbandonedFetch is the versions that precede the ranges of a witness, and belong to none.
	discardAbandonedFetch
)

// canDiscard reports whether the remaining copies are proven to replace the part kind of the replica.
func (g *group) canDiscard(kind discardKind) bool {
	e, record := g.engine, g.metadata.Record
	switch {
	case record.FindFollower(e.options.NodeName) == nil || g.isSealed(): // A recovery may rely on its ranges.
		return false
	case (g.mirror != nil || kind == discardMirrorCopy) && !g.isMirrorCopyConfirmed():
		return false
	case kind == discardDivergentCopy: // It is no copy of the group, and must not count as one.
		return true
	case g.isSuccessor() || g.isReferenceCopy():
		return false
	}
	switch kind {
	case discardMirrorCopy: // After a failover, a former mirror can be the last remote copy.
		return record.FindFollower(e.options.NodeName).Member.Region == record.Owner.Region && g.isOwnerProven()
	case discardRebuiltCopy:
		isConfirmed := store.Sequence(g.metadata.OptionalCopy.GetEnd()) <= g.horizon
		isEvictable := g.hasOptionalData() && isConfirmed && !e.store.HasUnpinnedRanges(g.id) // No relay reads those.
		return isEvictable && g.getCompleteEnd() == 0 && g.isOwnerProven() && !g.hasLostRemoteStore()
	case discardRangeStates: // The owner's reply to the standby's request adds that its holes are covered.
		mayUnpin := g.isStandby() ||
			g.isPermanentWitness() && g.hasCompleteStandby() && e.isStoreHeard(record.FindCompleteStandby().Member)
		return mayUnpin && g.hasOwnerStream() && !g.needsRangeStates()
	case discardReleasedLog: // The owner may not know yet that the standby's disk is lost.
		standby := record.FindCountedFollower(wire.Role_ROLE_STANDBY).GetMember()
		isStandbyLost := standby != nil && e.isStoreLost(standby)
		isWitness := g.membership.GetLoadRole() == wire.Role_ROLE_WITNESS
		return g.hasOwnerStream() && !g.inbound.isFlowing && isWitness && !isStandbyLost
	case discardAbandonedFetch:
		return g.membership.GetLoadRole() == wire.Role_ROLE_WITNESS && !g.holdsRemoteCopy()
	default:
		standby := record.FindCountedFollower(wire.Role_ROLE_STANDBY).GetMember()
		isWitness := g.membership != nil && !g.holdsRemoteCopy() // A retired one cannot tell the owner.
		return isWitness && !g.getRelayProgress().GetIsWitnessAwaited() && e.hasLeaseFromStore(standby)
	}
}

// needsRangeStates reports whether a drill or a clone reads the state at the end of a range.
func (g *group) needsRangeStates() bool { return g.hasDrill() || g.engine.store.IsBaseSource(g.id) }

// isMirrorCopyConfirmed reports whether each record of the copy is confirmed or also in the tail.
func (g *group) isMirrorCopyConfirmed() bool {
	coveredEnd := max(g.horizon, store.Sequence(g.metadata.Record.Floor))
	if g.mirror != nil {
		coveredEnd = max(coveredEnd, g.mirror.getEnd())
	}
	return g.end > 0 && g.end <= coveredEnd
}

// hasOwnerStream reports whether the last known process of the owner's node serves the epoch.
func (g *group) hasOwnerStream() bool {
	r := g.inbound.receiver
	return r != nil && !r.link.isClosed && r.link.incarnation == r.link.peer.incarnation
}

// isOwnerProven reports whether the epoch's process is heard, and awaits no block from this node.
// A rebuilt record names no process, so only its stream identifies it.
func (g *group) isOwnerProven() bool {
	record := g.metadata.Record
	p := g.engine.getPeer(record.Owner.Node)
	isEpochProcess := p.incarnation == record.OwnerIncarnation || g.hasOwnerStream()
	needsNoRepair := p.heartbeats.needsNoRepair
	if standby := record.FindCompleteStandby(); p.heartbeats.omitsRepairState && standby != nil {
		needsNoRepair = g.engine.isStoreHeard(standby.Member) // An earlier release can repair from that copy.
	}
	return isEpochProcess && needsNoRepair && g.engine.isStoreHeard(record.Owner)
}

// isStandbyProven reports whether the standby, or the full witness of a group without a complete one,
// is heard, and has a whole copy by the owner and the record.
func (g *group) isStandbyProven() bool {
	remote := g.metadata.Record.FindRemoteCopy()
	return remote != nil && g.inbound.isStandbyComplete && g.engine.isStoreHeard(remote.Member)
}

// isStoreHeard reports whether the store of member is registered, and has sent a recent heartbeat.
func (e *Engine) isStoreHeard(member *wire.Member) bool {
	p := e.getPeer(member.Node)
	return !e.isStoreLost(member) && p.storeID == member.StoreId &&
		p.isHeardWithin(contactTimeout+p.minRoundTrip, e.getTime())
}

// hasLeaseFromStore reports whether the registered store of member, which may be nil, has answered a
// request of the last LeaseDuration. Unlike a heartbeat, a delayed grant cannot pass for a recent one.
func (e *Engine) hasLeaseFromStore(member *wire.Member) bool {
	p := e.peers[member.GetNode()]
	return p != nil && !e.isStoreLost(member) && p.leaseStoreID == member.StoreId && e.getTime() < p.leaseExpiry
}

func (p *peer) isHeardWithin(duration, now time.Duration) bool {
	return p.hasContact && p.getSilence(now) <= duration
}

// hasLostRemoteStore reports whether the store of another remote follower is lost. The coordinator
// makes a rebuilt copy permanent only after an owner's report, so it may not have done so yet.
func (g *group) hasLostRemoteStore() bool {
	e, record := g.engine, g.metadata.Record
	return slices.ContainsFunc(record.Followers, func(follower *wire.Follower) bool {
		isOtherRemote := follower.Member.Region != record.Owner.Region && follower.Member.Node != e.options.NodeName
		return isOtherRemote && e.isStoreLost(follower.Member)
	})
}

// isSuccessor reports whether the copy is about to become an owner's, and so gives way to nothing.
func (g *group) isSuccessor() bool {
	return g.metadata.Record.FindFollower(g.engine.options.NodeName).GetIsSuccessor()
}

// isReferenceCopy reports whether the replica may be the only correct one, and so frees no block in any role.
func (g *group) isReferenceCopy() bool {
	return g.metadata.Record.GetReferenceCopy().GetNode() == g.engine.options.NodeName
}

// takeStandbyChange returns StreamCommand.is_standby_complete if that differs from the last one sent,
// and otherwise nil. It does not depend on the time, so an idle owner has none to send.
func (s *stream) takeStandbyChange() *bool {
	remote := s.owner.standby
	if witness := s.owner.witness; s.isMirror() && witness.isFullWitness() && s.owner.appliedRecord.FindRemoteCopy() == witness.follower {
		remote = witness
	}
	isComplete := remote.hasCopy() && remote.backfill.GetDamage() == nil
	if !s.isMirror() { // A witness learns whether an eviction can free its copy.
		mayHaveCopy := s.role == wire.Role_ROLE_WITNESS && s.owner.appliedRecord.NeedsWitnessCopy()
		isComplete = isComplete && mayHaveCopy && !remote.hasRefusedRecord()
	}
	if isComplete == s.isStandbySentAsComplete {
		return nil
	}
	s.isStandbySentAsComplete = isComplete
	return new(isComplete)
}

func (s *stream) sendStandbyChange() {
	if !s.isStarted {
		return // The start carries it.
	}
	if isComplete := s.takeStandbyChange(); isComplete != nil {
		s.sendCommand(&wire.StreamCommand{IsStandbyComplete: isComplete})
	}
}

// areStandbyHolesReachable reports whether the standby and the other responsive remote followers
// together have every confirmed sequence. The standby may have stopped its stream for lack of space.
func (o *owner) areStandbyHolesReachable(now time.Duration) bool {
	reachable, _ := o.listRemoteRanges(now)
	if learner := o.findCopyingLearner(); learner.isResponsive(now) && o.standby.getCompleteEnd() == 0 {
		reachable = append(reachable, learner.listRanges()...) // Only the learner has a state to unpin.
	}
	return wire.GetChainEnd(append(reachable, o.standby.listRanges()...)) >= uint64(o.confirmed)
}
