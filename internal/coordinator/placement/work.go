package placement

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/wire"
)

// A node's work is the traffic of all its roles, in bytes per second that a follower would store
// with the same effort. Its share is the part of its region's work that corresponds to its capacity.
// A handover moves the difference between an owner's and a mirror's work, and copies nothing.
// journal/load-shedding.md explains the values.
const (
	// ownerWriteCost is an owner's work for a written byte. A read byte and a follower's cost 1.
	ownerWriteCost = 2.5
	// minExcessWork is the least excess over a share that is worth a handover. Half of it can explain a verdict.
	minExcessWork = 16 << 20
)

// getHandoverWork returns the work that a handover of g moves to its mirror.
func (g *group) getHandoverWork() float64 {
	return (ownerWriteCost-1)*g.recentWriteRate + g.recentReadRate
}

// workSearch is one search for groups of one region to hand over.
type workSearch struct {
	*Batch
	now time.Duration
	// nodes holds the region's available nodes, which are the keys of the maps.
	nodes        []*candidate
	work, shares map[*candidate]float64
	// Both are the lower median of the nodes.
	usualDelay, usualMeanDelay time.Duration
}

// newWorkSearch counts a group that is being handed over for load at its mirror. If countsReturns
// is true, it also counts a displaced group at the node to which it will return.
func (b *Batch) newWorkSearch(region string, now time.Duration, countsReturns bool) *workSearch {
	s := &workSearch{Batch: b, now: now, work: map[*candidate]float64{}, shares: map[*candidate]float64{}}
	var totalWork, capacityBytes float64
	for _, listed := range b.fleet.regionNodes[region] {
		if n := b.candidates[listed.record.Name]; n.IsAvailable {
			s.nodes, s.work[n] = append(s.nodes, n), b.sumWork(n, countsReturns)
			totalWork, capacityBytes = totalWork+s.work[n], capacityBytes+n.getCapacity()
		}
	}
	for _, n := range s.nodes {
		s.shares[n] = totalWork * n.getCapacity() / capacityBytes
	}
	s.usualDelay = b.getLowerMedian(region, (*candidate).getDelay)
	s.usualMeanDelay = b.getLowerMedian(region, func(n *candidate) time.Duration { return n.meanDelay })
	return s
}

func (b *Batch) sumWork(n *candidate, countsReturns bool) float64 {
	name := n.record.Name
	var work int64 // The sum of integers does not depend on the map's order.
	for _, g := range n.groups {
		role, isCounted := FindRole(g.record, name)
		if isCounted && role != wire.Role_ROLE_WITNESS {
			work += int64(g.recentWriteRate)
		}
		if b.findNextOwner(g, countsReturns) == name {
			work += int64(g.getHandoverWork())
		}
	}
	return float64(work)
}

func (b *Batch) findNextOwner(g *group, countsReturns bool) string {
	record := g.record
	switch {
	case record.TargetRegion != "" && countsReturns:
		return "" // It is about to leave the region.
	case record.PreferredOwner != "" && (record.IsPreferredForLoad || countsReturns):
		return record.PreferredOwner
	case b.fleet.hotNodes.selected[record.Id]:
		return record.FindCountedFollower(wire.Role_ROLE_MIRROR).GetMember().GetNode()
	}
	return record.Owner.Node
}

func (n *candidate) getDelay() time.Duration { return n.Delay }

// getLowerMedian omits the nodes of region that are unavailable, or for which getDelay returns 0.
func (b *Batch) getLowerMedian(region string, getDelay func(*candidate) time.Duration) time.Duration {
	var delays []time.Duration
	for _, listed := range b.fleet.regionNodes[region] {
		if n := b.candidates[listed.record.Name]; n.IsAvailable && getDelay(n) > 0 {
			delays = append(delays, getDelay(n))
		}
	}
	if len(delays) == 0 {
		return 0
	}
	slices.Sort(delays)
	return delays[(len(delays)-1)/2]
}

// handoverPlan bounds the handovers of one node.
type handoverPlan struct {
	// Groups leave until the node's work is at most targetWork, and none takes it below minWork.
	targetWork, minWork float64
	// getLimit returns the most work that mirror may have afterwards.
	getLimit func(mirror *candidate) float64
}

// selectHandovers gives the least loaded mirror its busiest group, so that few groups pause, and
// repeats that. isLimited means that n is above its target because a mirror has no room.
func (s *workSearch) selectHandovers(n *candidate, plan handoverPlan) (groupCount int, isLimited bool) {
	if s.work[n] <= plan.targetWork {
		return 0, false
	}
	groups := s.listMovableGroups(n)
	mirrors := slices.SortedFunc(maps.Keys(groups), func(a, b *candidate) int { return cmp.Compare(a.record.Name, b.record.Name) })
	for s.work[n] > plan.targetWork && len(mirrors) > 0 {
		mirror := slices.MinFunc(mirrors, func(a, b *candidate) int {
			return cmp.Compare(s.work[a]/a.getCapacity(), s.work[b]/b.getCapacity())
		})
		g := groups[mirror][0]
		if groups[mirror] = groups[mirror][1:]; len(groups[mirror]) == 0 {
			mirrors = slices.DeleteFunc(mirrors, func(other *candidate) bool { return other == mirror })
		}
		switch work := g.getHandoverWork(); {
		case s.work[mirror]+work > plan.getLimit(mirror):
			isLimited = true
		case s.work[n]-work < plan.minWork:
		case s.isWithinFillLimit(mirror, Request{Record: g.record, Role: RoleOwner}) && s.leavesLogSpace(mirror, g.record):
			s.work[n] -= work
			s.work[mirror] += work
			s.CountSuccessor(mirror.record.Name, g.record)
			s.fleet.hotNodes.selectGroup(g)
			groupCount++
		}
	}
	return groupCount, isLimited && s.work[n] > plan.targetWork
}

// listMovableGroups returns by mirror the busy groups of n that have no other move, the busiest first.
func (s *workSearch) listMovableGroups(n *candidate) map[*candidate][]*group {
	groups := map[*candidate][]*group{}
	for _, g := range n.groups {
		record := g.record
		hasMove := record.PreferredOwner != "" || record.VacatedNode != "" || record.TargetRegion != "" ||
			s.fleet.hotNodes.selected[record.Id]
		if record.Owner.Node != n.record.Name || hasMove || g.getHandoverWork() < MinUnitBytesPerSecond {
			continue
		}
		if mirror := s.findCompleteMirror(g); mirror != nil {
			groups[mirror] = append(groups[mirror], g)
		}
	}
	for _, mirrored := range groups {
		slices.SortFunc(mirrored, func(a, b *group) int {
			return cmp.Or(cmp.Compare(b.getHandoverWork(), a.getHandoverWork()), cmp.Compare(a.record.Id, b.record.Id))
		})
	}
	return groups
}

// findCompleteMirror returns the node of the mirror of g if that may take g over for load, or nil.
func (b *Batch) findCompleteMirror(g *group) *candidate {
	mirror := b.findAvailableFollower(g.record, wire.Role_ROLE_MIRROR)
	if mirror == nil || mirror.IsOnProbation || !b.observer.ObserveGroup(g.record.Id).Status.GetIsMirrorComplete() {
		return nil
	}
	return mirror
}
