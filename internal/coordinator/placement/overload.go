package placement

func (g *group) getRecentTraffic() float64 { return g.recentTraffic }

// RelieveOverload is called for a node that appears slow, and reports whether to treat it as
// overloaded instead of taking all its groups. That requires traffic above its share, and either
// groups that fit on their mirrors, which SelectHotGroups then returns, or a mirror that all the
// groups together would make much busier than the node itself.
func (f *Fleet) RelieveOverload(name string, observer Observer) bool {
	s := f.newHotNodeSearch(observer, (*group).getRecentTraffic)
	for _, g := range f.groups {
		s.traffic[g.record.Owner.Node] += g.recentTraffic
	}
	n := s.candidates[name]
	s.computeShares(n.record.Region)
	traffic, share := s.traffic[name], s.shares[name]
	if !n.IsAvailable || traffic <= max(relievedFactor*share, share+minExcessBytesPerSecond) {
		return false
	}
	isEvacuationHarmful := s.getPeakAfterEvacuation(n) > relievedFactor*traffic
	for _, g := range n.groups {
		preferred := g.record.PreferredOwner
		if g.record.Owner.Node == name && preferred != "" && preferred == s.findCompleteMirror(g) {
			s.traffic[name] -= g.recentTraffic
			s.traffic[preferred] += g.recentTraffic
		}
	}
	s.relieveNode(n)
	return s.traffic[name] < traffic || isEvacuationHarmful
}

// getPeakAfterEvacuation returns the highest traffic of a mirror after the handover of all groups of n.
func (s *hotNodeSearch) getPeakAfterEvacuation(n *candidate) (peak float64) {
	added := map[string]float64{}
	for _, g := range n.groups {
		if mirror := s.findCompleteMirror(g); mirror != "" && g.record.Owner.Node == n.record.Name {
			added[mirror] += g.recentTraffic
			peak = max(peak, s.traffic[mirror]+added[mirror])
		}
	}
	return peak
}
