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
	// selected holds the IDs of the groups that SelectHotGroups has yet to return.
	selected map[uint64]bool
}

func (h *hotNodeState) selectGroup(g *group) {
	if h.selected == nil {
		h.selected = map[uint64]bool{}
	}
	h.selected[g.record.Id] = true
}

// hotNodeSearch is one search for groups to hand over. Its rates are bytes per second, by node.
type hotNodeSearch struct {
	*Batch
	traffic, shares map[string]float64
	getTraffic      func(*group) float64
}

func (f *Fleet) newHotNodeSearch(observer Observer, getTraffic func(*group) float64) *hotNodeSearch {
	return &hotNodeSearch{
		Batch: f.NewBatch(observer), getTraffic: getTraffic,
		traffic: map[string]float64{}, shares: map[string]float64{},
	}
}

// SelectHotGroups returns the IDs of the groups that should be handed to their mirrors now.
func (f *Fleet) SelectHotGroups(now time.Duration, observer Observer) (selected map[uint64]bool) {
	if now >= f.hotNodes.nextTime {
		f.searchHotNodes(now, observer)
	}
	selected, f.hotNodes.selected = f.hotNodes.selected, nil
	return selected
}

func (f *Fleet) searchHotNodes(now time.Duration, observer Observer) {
	previous := f.hotNodes
	f.hotNodes.nextTime, f.hotNodes.startTimes = now+hotSearchInterval, map[string]time.Duration{}
	s := f.newHotNodeSearch(observer, (*group).getTraffic)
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
				s.relieveNode(n, s.getRelievedTraffic)
			}
		}
	}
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

func (s *hotNodeSearch) getRelievedTraffic(n *candidate) float64 {
	return relievedFactor * s.shares[n.record.Name]
}

// relieveNode selects the busiest groups whose mirrors stay within getLimit, so that few groups pause.
// It reports whether it skipped a group because of that limit.
func (s *hotNodeSearch) relieveNode(n *candidate, getLimit func(*candidate) float64) (isLimited bool) {
	name := n.record.Name
	var groups []*group
	for _, g := range n.groups {
		if g.record.Owner.Node == name && s.getTraffic(g) >= MinUnitBytesPerSecond && s.canHandOver(g) {
			groups = append(groups, g)
		}
	}
	slices.SortFunc(groups, func(a, b *group) int {
		return cmp.Or(cmp.Compare(s.getTraffic(b), s.getTraffic(a)), cmp.Compare(a.record.Id, b.record.Id))
	})
	for _, g := range groups {
		if s.traffic[name] <= s.getRelievedTraffic(n) {
			break
		}
		mirror := g.record.FindCountedFollower(wire.Role_ROLE_MIRROR).Member.Node
		request := Request{Record: g.record, Role: RoleOwner}
		if s.traffic[mirror]+s.getTraffic(g) > getLimit(s.candidates[mirror]) {
			isLimited = true
			continue
		}
		if !s.isWithinFillLimit(s.candidates[mirror], request) || !s.leavesLogSpace(s.candidates[mirror], g.record) {
			continue
		}
		s.traffic[name] -= s.getTraffic(g)
		s.traffic[mirror] += s.getTraffic(g)
		s.CountSuccessor(mirror, g.record)
		s.fleet.hotNodes.selectGroup(g)
	}
	return isLimited
}

// canHandOver reports whether g has a complete, available mirror and no other move.
func (s *hotNodeSearch) canHandOver(g *group) bool {
	record := g.record
	hasMove := record.PreferredOwner != "" || record.VacatedNode != "" || record.TargetRegion != ""
	return !hasMove && !s.fleet.hotNodes.selected[record.Id] && s.findCompleteMirror(g) != ""
}

// findCompleteMirror returns the node of the mirror of g if that may take g over for load, or "".
func (s *hotNodeSearch) findCompleteMirror(g *group) string {
	mirror := s.findAvailableFollower(g.record, wire.Role_ROLE_MIRROR)
	if mirror == nil || mirror.IsOnProbation || !s.observer.ObserveGroup(g.record.Id).Status.GetIsMirrorComplete() {
		return ""
	}
	return mirror.record.Name
}
