package placement

import (
	"maps"
	"slices"

	"github.com/epochvol/epochvol/internal/wire"
)

// In each balanceInterval, the mirror and the witness of reviewedGroupCount groups are reviewed.
// One moves if that lowers its cost by minGainShare and by minGainCount groups.
const (
	reviewedGroupCount = 1000
	minGainShare       = 0.05
	minGainCount       = 4
)

// maxCopyImbalance is the tolerated ratio between the numbers of one owner's mirror copies on two nodes.
const maxCopyImbalance = 1.25

// reviewGroups selects the misplaced mirrors and idle witnesses among the next groups.
func (s *departureSearch) reviewGroups() {
	groups, state := s.fleet.groups, &s.fleet.balance
	isDegraded := slices.ContainsFunc(s.fleet.regionNames, func(region string) bool {
		return !s.observer.ObserveRegion(region).IsActive
	})
	for range min(reviewedGroupCount, len(groups)) {
		if len(state.unreviewedIDs) == 0 {
			state.unreviewedIDs = slices.Sorted(maps.Keys(groups))
		}
		g := groups[state.unreviewedIDs[0]]
		state.unreviewedIDs = state.unreviewedIDs[1:]
		if g != nil && g.record.TargetRegion == "" && g.record.PreferredOwner == "" && s.canDepart(g) {
			s.reviewGroup(g, isDegraded)
		}
	}
}

// reviewGroup corrects a shared failure domain at any time, and the balance only if nothing is degraded.
func (s *departureSearch) reviewGroup(g *group, isFleetDegraded bool) {
	status := s.observer.ObserveGroup(g.record.Id).Status
	isWitnessSettled := !status.IsWitnessNeeded || status.IsWitnessCurrent && status.IsStandbyComplete
	canBalance := !isFleetDegraded && isWitnessSettled && status.IsStandbyCurrent &&
		status.Protection == wire.Protection_PROTECTION_PROTECTED
	if canBalance && s.selectStandbyMove(g) {
		return
	}
	mirror := s.findAvailableFollower(g.record, wire.Role_ROLE_MIRROR)
	if mirror != nil && mirror.departingMirrorCount+s.mirrorCounts[mirror] < MaxDepartureCount {
		name := mirror.record.Name
		// An unavailable owner needs its present mirror for a handover.
		isOwnerAvailable := s.candidates[g.record.Owner.Node].IsAvailable
		isMovable := canBalance && g.record.FindLearner(wire.Role_ROLE_MIRROR) == nil && isOwnerAvailable
		if s.MustLeaveDomain(g.record, name) || isMovable && s.moveToPartner(g, mirror, wire.Role_ROLE_MIRROR) {
			s.selected[g.record.Id] = name
			s.mirrorCounts[mirror]++
			return
		}
	}
	witness := s.findAvailableFollower(g.record, wire.Role_ROLE_WITNESS)
	isMovable := canBalance && !g.record.NeedsWitnessCopy() // A copy moves only for space.
	if witness != nil && isMovable && s.moveToPartner(g, witness, wire.Role_ROLE_WITNESS) {
		s.selected[g.record.Id] = witness.record.Name
	}
}

// moveToPartner reports whether a partner of the owner should take role from n, and counts that move.
func (s *departureSearch) moveToPartner(g *group, n *candidate, role wire.Role) bool {
	request := Request{Record: g.record, Owner: g.record.Owner.Node, Region: n.record.Region, Role: role}
	partners := s.listPartners(request)
	isOnPartner := slices.Contains(partners, n.record.Name)
	// A group that is away has the witness of its home owner, which a failback needs again.
	if !isOnPartner && g.record.Owner.Region != g.record.HomeRegion {
		return false
	}
	name := s.findSpareNode(request)
	if !slices.Contains(partners, name) {
		return false
	}
	destination := s.candidates[name]
	sharedCount := float64(s.countShared(n, request))
	s.addLoad(n, request, g.load.negateLoad())
	presentCost := s.getCost(n, request, s.countShared(n, request)-minGainCount)
	nextCost := s.getCost(destination, request, s.countShared(destination, request))
	isGain := !isOnPartner || nextCost < (1-minGainShare)*presentCost
	if g.record.FindFollower(n.record.Name).HoldsCopy {
		// A copy moves only if n would take over too many of the owner's groups, and never for load.
		isGain = sharedCount > maxCopyImbalance*float64(s.countShared(destination, request))+minGainCount &&
			s.canStoreMirrorCopy(destination, g.record)
	}
	if !isGain {
		destination = n
	}
	s.addLoad(destination, request, g.load)
	return destination != n
}
