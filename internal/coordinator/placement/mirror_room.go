package placement

import (
	"cmp"
	"maps"
	"slices"

	"github.com/epochvol/epochvol/internal/wire"
)

// A region's free space can be divided so that a mirror's copy fits nowhere, or only on the owner's node.
// Other copies then leave one node to make room. They do so only if that suffices, so each set of moves
// ends a shortage. That is a repair, so it waits for no region.

// makeRoomForMirrors takes one mirror without room in each region, and another in the next search.
func (s *departureSearch) makeRoomForMirrors() {
	records := map[string][]*wire.GroupRecord{}
	for _, id := range slices.Sorted(maps.Keys(s.fleet.shortages)) {
		record := s.fleet.groups[id].record
		if region := s.fleet.shortages[id].mirrorRegion; region == record.Owner.Region {
			records[region] = append(records[region], record)
		}
	}
	for _, region := range s.fleet.regionNames {
		if count := uint64(len(records[region])); count > 0 {
			record := records[region][s.fleet.balance.searchNumber%count]
			if n := s.findNodeToRelieve(record); n != nil {
				s.selectCopiesToMove(n, -s.getSpareMirrorBytes(n, record))
			}
		}
	}
}

// findNodeToRelieve returns the possible mirror of record that lacks the least space. The result is nil
// while a copy is leaving a node of the region.
func (s *departureSearch) findNodeToRelieve(record *wire.GroupRecord) (best *candidate) {
	request := Request{Record: record, Owner: record.Owner.Node, Region: record.Owner.Region, Role: wire.Role_ROLE_MIRROR}
	for _, listed := range s.fleet.regionNodes[request.Region] {
		switch n := s.candidates[listed.record.Name]; {
		case n.IsAvailable && (n.departingMirrorCount > 0 || n.releasingBytes > 0):
			return nil
		case !s.mayTakeCopy(n, request):
		case best == nil || s.getSpareMirrorBytes(n, record) > s.getSpareMirrorBytes(best, record):
			best = n
		}
	}
	return best
}

// selectCopiesToMove selects copies on n of at least missingBytes that fit on other nodes, or none.
func (s *departureSearch) selectCopiesToMove(n *candidate, missingBytes int64) {
	selected := map[uint64]string{}
	for _, g := range s.listMovableCopies(n) {
		if missingBytes <= 0 || len(selected) == MaxDepartureCount {
			break
		}
		destination := s.FindDestination(g.record, n.record.Name, g.record.FindFollower(n.record.Name).Role)
		if destination != "" && s.CanStartMirrorCopy(destination, g.record) {
			s.CountMirrorCopy(destination, g.record) // A standby takes the same space.
			selected[g.record.Id], missingBytes = n.record.Name, missingBytes-g.load.DataBytes
		}
	}
	if missingBytes <= 0 {
		maps.Copy(s.selected, selected)
	}
}

// listMovableCopies returns the groups with a mirror's copy on n, and then those with a standby there,
// each from the largest to the smallest. It omits second copies, whose moves would evict others.
func (s *departureSearch) listMovableCopies(n *candidate) (groups []*group) {
	for _, g := range n.groups {
		follower := g.record.FindFollower(n.record.Name)
		isCounted := follower != nil && follower.State == wire.FollowerState_FOLLOWER_STATE_COUNTED
		isCopy := isCounted && (follower.HoldsCopy || follower.Role == wire.Role_ROLE_STANDBY && follower.ReplacedNode == "")
		isSettled := g.record.PreferredOwner == "" && g.record.TargetRegion == "" && g.record.FindLearner(wire.Role_ROLE_MIRROR) == nil
		if isCopy && isSettled && g.load.DataBytes > 0 && s.canDepart(g) && s.hasRemoteCopy(g.record) {
			groups = append(groups, g)
		}
	}
	getRole := func(g *group) wire.Role { return g.record.FindFollower(n.record.Name).Role }
	slices.SortFunc(groups, func(a, b *group) int {
		return cmp.Or(cmp.Compare(getRole(b), getRole(a)),
			cmp.Compare(b.load.DataBytes, a.load.DataBytes), cmp.Compare(a.record.Id, b.record.Id))
	})
	return groups
}
