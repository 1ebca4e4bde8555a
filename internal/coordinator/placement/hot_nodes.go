package placement

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/wire"
)

// A node's traffic is what clients read from and write to the groups that it owns. Its share is the
// part of its region's traffic that corresponds to its capacity. journal/handover.md explains the values.
const (
	// A node is hot once its traffic has exceeded both hotFactor times its share, and its share plus
	// minExcessBytesPerSecond, for minHotDuration.
	hotFactor               = 1.5
	minExcessBytesPerSecond = 8 << 20
	minHotDuration          = time.Minute
	// A hot node hands groups over until it is within relievedFactor times its share, to mirrors
	// that stay within that too. So no handover makes another node hot.
	relievedFactor    = 1.2
	hotSearchInterval = 10 * time.Second
)

// hotNodeState is the progress of the periodic search for hot nodes.
type hotNodeState struct {
	nextTime time.Duration
	// startTimes holds since when each node has exceeded the thresholds.
	startTimes map[string]time.Duration
}

// hotNodeSearch is one run of SelectHotGroups. Its rates are bytes per second, by node.
type hotNodeSearch struct {
	*Batch
	traffic, shares map[string]float64
	selected        map[uint64]bool
}

// SelectHotGroups returns the IDs of the groups that should be handed to their mirrors now.
func (f *Fleet) SelectHotGroups(now time.Duration, observer Observer) map[uint64]bool {
	previous := f.hotNodes
	if now < previous.nextTime {
		return nil
	}
	f.hotNodes = hotNodeState{nextTime: now + hotSearchInterval, startTimes: map[string]time.Duration{}}
	s := hotNodeSearch{
		Batch: f.NewBatch(observer), selected: map[uint64]bool{},
		traffic: map[string]float64{}, shares: map[string]float64{},
	}
	for _, g := range f.groups {
		// A group counts where it is going, so a restart of its node makes no other node hot.
		s.traffic[cmp.Or(g.record.PreferredOwner, g.record.Owner.Node)] += g.getTraffic()
	}
	for _, region := range f.regionNames {
		for _, n := range s.computeShares(region) {
			name := n.record.Name
			if share := s.shares[name]; s.traffic[name] <= max(hotFactor*share, share+minExcessBytesPerSecond) {
				continue
			}
			startTime := cmp.Or(previous.startTimes[name], now)
			f.hotNodes.startTimes[name] = startTime
			if now-startTime >= minHotDuration {
				s.relieveNode(n)
			}
		}
	}
	return s.selected
}

func (g *group) getTraffic() float64 {
	return float64(g.load.WriteBytesPerSecond + g.readBytesPerSecond)
}

// computeShares sets the shares of the available nodes of region, and returns those nodes.
func (s *hotNodeSearch) computeShares(region string) (nodes []*candidate) {
	var traffic, capacityBytes float64
	for _, listed := range s.fleet.regionNodes[region] {
		if n := s.candidates[listed.record.Name]; n.IsAvailable {
			nodes = append(nodes, n)
			traffic += s.traffic[n.record.Name]
			capacityBytes += n.getCapacity()
		}
	}
	for _, n := range nodes {
		s.shares[n.record.Name] = traffic * n.getCapacity() / capacityBytes
	}
	return nodes
}

// relieveNode selects the busiest groups that fit, so that few groups pause.
func (s *hotNodeSearch) relieveNode(n *candidate) {
	name := n.record.Name
	var groups []*group
	for _, g := range n.groups {
		if g.record.Owner.Node == name && g.getTraffic() >= MinUnitBytesPerSecond && s.canHandOver(g) {
			groups = append(groups, g)
		}
	}
	slices.SortFunc(groups, func(a, b *group) int {
		return cmp.Or(cmp.Compare(b.getTraffic(), a.getTraffic()), cmp.Compare(a.record.Id, b.record.Id))
	})
	for _, g := range groups {
		if s.traffic[name] <= relievedFactor*s.shares[name] {
			return
		}
		mirror := g.record.FindCountedFollower(wire.Role_ROLE_MIRROR).Member.Node
		request := Request{Record: g.record, Role: RoleOwner}
		if s.traffic[mirror]+g.getTraffic() > relievedFactor*s.shares[mirror] ||
			!s.isWithinFillLimit(s.candidates[mirror], request) {
			continue
		}
		s.traffic[name] -= g.getTraffic()
		s.traffic[mirror] += g.getTraffic()
		s.CountSuccessor(mirror, g.record)
		s.selected[g.record.Id] = true
	}
}

// canHandOver reports whether g has a complete, available mirror and no other move.
func (s *hotNodeSearch) canHandOver(g *group) bool {
	record := g.record
	if record.PreferredOwner != "" || record.VacatedNode != "" || record.TargetRegion != "" {
		return false
	}
	return s.observer.ObserveGroup(record.Id).Status.GetIsMirrorComplete() &&
		s.findAvailableFollower(record, wire.Role_ROLE_MIRROR) != nil
}
