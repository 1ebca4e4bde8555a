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

// reviewGroups selects the misplaced mirrors and idle witnesses among the next groups.
func (s *departureSearch) reviewGroups() {
	groups, state := s.fleet.groups, &s.fleet.balance
	for range min(reviewedGroupCount, len(groups)) {
		if len(state.unreviewedIDs) == 0 {
			state.unreviewedIDs = slices.Sorted(maps.Keys(groups))
		}
		g := groups[state.unreviewedIDs[0]]
		state.unreviewedIDs = state.unreviewedIDs[1:]
		if g != nil && g.record.TargetRegion == "" && s.canDepart(g) {
			s.reviewGroup(g)
		}
	}
}

func (s *departureSearch) reviewGroup(g *group) {
	status := s.observer.ObserveGroup(g.record.Id).Status
	if status.IsWitnessNeeded || !status.IsStandbyCurrent || status.Protection != wire.Protection_PROTECTION_PROTECTED {
		return
	}
	for _, role := range [...]wire.Role{wire.Role_ROLE_WITNESS, wire.Role_ROLE_MIRROR} {
		if n := s.findAvailableFollower(g.record, role); n != nil && s.moveToPartner(g, n, role) {
			s.selected[g.record.Id] = n.record.Name
			return
		}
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
	s.addLoad(n, request, g.load.negateLoad())
	presentCost := s.getCost(n, request, s.countShared(n, request)-minGainCount)
	nextCost := s.getCost(destination, request, s.countShared(destination, request))
	if isOnPartner && nextCost >= (1-minGainShare)*presentCost {
		destination = n
	}
	s.addLoad(destination, request, g.load)
	return destination != n
}
