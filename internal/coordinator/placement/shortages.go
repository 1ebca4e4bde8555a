package placement

import (
	"cmp"

	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/wire"
)

// A group whose copy fits on no node has a shortage, which each of its plans renews. If that copy
// would be its second, it claims space on a node whose second remote copies can provide it.
// If it is a mirror's, standbys leave the region as far as it has more than its half of them.

// shortageSearchCount is the number of searches for departures after which a shortage expires.
const shortageSearchCount = 5

type shortage struct {
	// mirrorRegion is the region that has no room for the mirror's copy, or empty.
	mirrorRegion string
	// claimedNode is to free claimedBytes, unless it is nil.
	claimedNode  *node
	claimedBytes int64
	searchNumber uint64
}

// SetShortages replaces the shortage of the group with id. requests are its copies that fit on no node.
func (b *Batch) SetShortages(id uint64, requests []Request) {
	previousNode := b.fleet.shortages[id].claimedNode
	b.fleet.deleteShortage(id)
	if len(requests) == 0 {
		return
	}
	next := shortage{searchNumber: b.fleet.balance.searchNumber}
	for _, request := range requests {
		if request.Role == wire.Role_ROLE_MIRROR {
			next.mirrorRegion = request.Region
		}
		if next.claimedNode == nil && b.hasOnlyOwnerCopy(request.Record) {
			next.claimedNode = b.findNodeToClaim(request, previousNode)
		}
	}
	if next.claimedNode != nil {
		next.claimedBytes = b.fleet.GetGroupLoad(id).DataBytes
		next.claimedNode.claimedBytes += next.claimedBytes
	}
	b.fleet.shortages[id] = next
}

func (f *Fleet) deleteShortage(id uint64) {
	if s := f.shortages[id]; s.claimedNode != nil {
		s.claimedNode.claimedBytes -= s.claimedBytes
	}
	delete(f.shortages, id)
}

// sumOtherClaims returns the claims on n without that of the group with id.
func (f *Fleet) sumOtherClaims(n *node, id uint64) int64 {
	if s := f.shortages[id]; s.claimedNode == n {
		return n.claimedBytes - s.claimedBytes
	}
	return n.claimedBytes
}

// HasClaims reports whether a group's second copy needs the space of the named node's second remote copies.
func (f *Fleet) HasClaims(name string) bool { return f.nodes[name].claimedBytes > 0 }

func (b *Batch) hasOnlyOwnerCopy(record *wire.GroupRecord) bool {
	hasMirrorCopy := record.FindCountedFollower(wire.Role_ROLE_MIRROR).GetHoldsCopy() ||
		record.FindLearner(wire.Role_ROLE_MIRROR) != nil
	return !hasMirrorCopy && !b.hasRemoteCopy(record)
}

// findNodeToClaim returns a node that has room for the copy of request without its evictable second
// remote copies, or nil. It prefers previous, which may have evicted some already.
func (b *Batch) findNodeToClaim(request Request, previous *node) *node {
	var best, fallback *node
	var bestFraction float64
	for _, listed := range b.fleet.regionNodes[request.Region] {
		n := b.candidates[listed.record.Name]
		if !b.mayTakeCopy(n, request) {
			continue
		}
		plan := b.planStandby(n, request.Record, capacity.CopyLimit)
		if request.Role == wire.Role_ROLE_MIRROR {
			plan = b.planMirrorCopy(request.Record)
		}
		plan.basis = basisStored
		if listed == previous { // Its live bytes include the copies that it is still freeing.
			plan.basis = basisAssigned
		}
		decision, witnessBytes := b.decidePlan(n, plan), b.sumCopyBytes(n).furtherWitnessBytes
		switch spareFraction := float64(decision.SpareBytes+witnessBytes) / n.getCapacity(); {
		case decision.Verdict == capacity.Refuse:
		case listed == previous && witnessBytes > 0:
			return listed
		case listed == previous:
			fallback = listed // No other group may take the space that it has freed.
		case witnessBytes > 0 && (best == nil || spareFraction > bestFraction):
			best, bestFraction = listed, spareFraction
		}
	}
	return cmp.Or(best, fallback)
}

// mayTakeCopy is IsEligible, and also accepts a node whose log-only role in the group can get the copy.
func (b *Batch) mayTakeCopy(n *candidate, request Request) bool {
	role, isCounted := FindRole(request.Record, n.record.Name)
	hasLog := isCounted && !RequiresCopy(role)
	return hasLog && n.IsAvailable || b.IsEligible(n.record.Name, request)
}

// collectShortRegions removes the expired shortages, and returns the regions that lack room for a mirror's copy.
func (f *Fleet) collectShortRegions() map[string]bool {
	isShort := map[string]bool{}
	for id, s := range f.shortages {
		if f.balance.searchNumber > s.searchNumber+shortageSearchCount {
			f.deleteShortage(id)
		} else if s.mirrorRegion != "" {
			isShort[s.mirrorRegion] = true
		}
	}
	return isShort
}

// selectStandbyMove selects g if its standby should exchange roles with its witness. An outage beyond
// rebuild_delay leaves all standbys in two regions, whose mirrors then have no room.
func (s *departureSearch) selectStandbyMove(g *group) bool {
	record := g.record
	standby := s.findAvailableFollower(record, wire.Role_ROLE_STANDBY)
	witness := s.findAvailableFollower(record, wire.Role_ROLE_WITNESS)
	if standby == nil || witness == nil || !s.isRegionShort[standby.record.Region] || s.isRegionShort[witness.record.Region] {
		return false
	}
	isFree := record.ChosenStandbyRegion == "" && record.Owner.Region == record.HomeRegion && !record.NeedsWitnessCopy()
	from, to := regionPair{record.Owner.Region, standby.record.Region}, regionPair{record.Owner.Region, witness.record.Region}
	getBytes := func(pair regionPair) int64 {
		return s.fleet.standbyLoads[pair].DataBytes + s.standbyLoads[pair].DataBytes
	}
	if !isFree || g.load.DataBytes == 0 || getBytes(from)-getBytes(to) <= g.load.DataBytes ||
		!s.canStoreMirrorCopy(witness, record) || s.countFirstCopies(witness) >= MaxDepartureCount {
		return false
	}
	s.CountChoice(witness.record.Name, Request{Record: record, Owner: record.Owner.Node, Region: to.standby, Role: wire.Role_ROLE_STANDBY})
	s.standbyLoads[from] = s.standbyLoads[from].AddLoad(g.load.negateLoad())
	s.fleet.balance.standbyMoves[record.Id] = record.Version
	return true
}

// countFirstCopies returns the number of n's standbys that are not complete yet, with those of this search.
func (s *departureSearch) countFirstCopies(n *candidate) int64 {
	if _, isKnown := s.firstCopyCounts[n]; !isKnown {
		s.firstCopyCounts[n] = 0
		for _, g := range n.groups {
			if role, isCounted := FindRole(g.record, n.record.Name); isCounted && role == wire.Role_ROLE_STANDBY && g.record.IsStandbyUnproven {
				s.firstCopyCounts[n]++
			}
		}
	}
	return s.firstCopyCounts[n] + n.chosenLoads[wire.Role_ROLE_STANDBY].GroupCount
}

// GetStandbyMoves returns the groups whose standby the last search has selected for its witness's
// region, each with the version of its record at that time.
func (f *Fleet) GetStandbyMoves() map[uint64]uint64 { return f.balance.standbyMoves }
