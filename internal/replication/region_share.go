package replication

// A node's links to one region share its bandwidth, but each has its own fair queue. A tenant whose
// heavy streams use several links would get a share of each. So each tick divides the tenant's one
// share among those links. journal/fair-shares.md has the measurements.

// regionShare is a link's part of its region. It is zero unless several tenants have heavy streams
// to the region, and one of those uses the link.
type regionShare struct {
	// fraction is the link's part of the region's bytes in flight.
	fraction float64
	// tenantFractions holds the part of each tenant's share that it gets on this link.
	tenantFractions map[string]float64
}

// getCost returns what sending sentBytes costs tenant in the link's queue.
func (r *regionShare) getCost(tenant string, sentBytes int) int64 {
	if fraction, isFound := r.tenantFractions[tenant]; isFound {
		return int64(float64(sentBytes) / fraction)
	}
	return int64(sentBytes)
}

// isHeavy reports whether the stream carries a bulk load, and not only a few large writes.
// On a slow link, most of such a load waits for its sequences.
func (s *stream) isHeavy() bool {
	isAwaitingLink := s.owner.waitingWrites.count > 0 && !s.owner.hasLinkRoom(0)
	return isAwaitingLink || s.countUnsentBytes(s.owner.durable) > heavyStreamBytes
}

func (e *Engine) updateRegionShares() {
	heavyStreams := map[string][]*stream{}
	for _, p := range e.peerList {
		p.sender.regionShare = regionShare{}
		for turn := range p.sender.ready.IterateReadyFlows {
			if s, region := turn.PeekItem(), p.record.GetRegion(); p.isRemote() && s.isHeavy() {
				heavyStreams[region] = append(heavyStreams[region], s)
			}
		}
	}
	for _, streams := range heavyStreams {
		divideRegion(streams)
	}
}

// divideRegion sets the shares of the links of streams, which are the heavy ones to one region.
func divideRegion(streams []*stream) {
	streamCounts := map[string]int{}
	for _, s := range streams {
		streamCounts[s.owner.group.summary.tenant]++
	}
	if len(streamCounts) == 1 {
		return
	}
	for _, s := range streams {
		share, tenant := &s.peer.sender.regionShare, s.owner.group.summary.tenant
		if share.tenantFractions == nil {
			share.tenantFractions = map[string]float64{}
		}
		fraction := 1 / float64(streamCounts[tenant])
		share.tenantFractions[tenant] += fraction
		share.fraction += fraction / float64(len(streamCounts))
	}
}
