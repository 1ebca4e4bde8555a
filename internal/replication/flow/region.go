package flow

import (
	"slices"
	"time"
)

// Node holds the regions of one node's links. The zero value is ready to use.
type Node struct {
	regions   []*Region
	guarantee Guarantee
	// isCompressionCredited is the last argument of SetCompressionCredited.
	isCompressionCredited bool
}

// GetRegion returns the region of that name, and creates it at its first use.
func (n *Node) GetRegion(name string) *Region {
	if index := slices.IndexFunc(n.regions, func(r *Region) bool { return r.name == name }); index >= 0 {
		return n.regions[index]
	}
	region := &Region{name: name, otherRegions: slices.Clone(n.regions), guarantee: n.guarantee}
	region.isCompressionCredited = n.isCompressionCredited
	for _, other := range n.regions {
		other.otherRegions = append(other.otherRegions, region)
	}
	n.regions = append(n.regions, region)
	return region
}

// Region is the sum of a node's links to one region, which share their bandwidth.
// The zero value is ready to use.
type Region struct {
	account
	name         string
	otherRegions []*Region
	links        []*Link
	guarantee    Guarantee
	// isCompressionCredited is that of the Node.
	isCompressionCredited bool
	// deliveredBytes is what all sessions have confirmed, and deliveredLogBytes is that before compression.
	deliveredBytes, deliveredLogBytes uint64
	// confirmedSendTime is the highest Link.confirmedSendTime.
	confirmedSendTime time.Duration
	// batches starts at the oldest batch in flight on any link. The timeout of a session bounds it.
	batches []regionBatch
	uplink  uplinkState
}

// GetDeliveredBytes returns what all sessions have confirmed, after compression.
func (r *Region) GetDeliveredBytes() uint64 { return r.deliveredBytes }

type regionBatch struct {
	link     *Link
	sendTime time.Duration
}

// hasBatchBefore reports whether a batch that was sent before sendTime is in flight on any link.
func (r *Region) hasBatchBefore(sendTime time.Duration) bool {
	return len(r.batches) > 0 && r.batches[0].sendTime < sendTime
}

func (r *Region) dropFinishedBatches() {
	for len(r.batches) > 0 {
		l := r.batches[0].link
		if len(l.batches) > 0 && l.batches[0].sendTime <= r.batches[0].sendTime {
			return
		}
		r.batches = r.batches[1:]
	}
}
