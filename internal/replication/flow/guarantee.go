package flow

import "time"

// An operator can guarantee a bandwidth between regions. Each node then gets a share of it, and may
// expose guaranteeTime of that share without any measurement. The share is one total for all of
// the node's destinations, since a witness's link may have to carry every backlog.
// journal/guaranteed-bandwidth.md has the argument.

// guaranteeTime leaves the rest of LossWindow for a takeover. A mirror sends a crashed owner's writes
// up to 2 s later than the owner would have, and the other nodes keep their shares meanwhile.
const guaranteeTime = 2500 * time.Millisecond

const (
	// A delay shows a full link only if the region receives at least fullShareFraction of the share.
	fullShareFraction = 0.7
	// delayedGuaranteeTime leaves a heavy group, which gets two thirds of it, the latency of a full window.
	delayedGuaranteeTime = 1250 * time.Millisecond
)

// Guarantee is a node's share of the guaranteed bandwidth. The zero value is no guarantee.
type Guarantee struct {
	BytesPerSecond uint64
	// IsWithheld means that other nodes may still use the share. The node then has no minimum budget.
	IsWithheld bool
	// HomeRegion is the node's own region, whose links need no budget.
	HomeRegion string
}

// SetGuarantee applies to every region of the node.
func (n *Node) SetGuarantee(guarantee Guarantee) {
	n.guarantee = guarantee
	for _, region := range n.regions {
		region.guarantee = guarantee
	}
}

// getGuaranteedRate returns the node's share, or 0 while the link must not rely on it.
func (l *Link) getGuaranteedRate(now time.Duration) uint64 {
	if l.region.guarantee.IsWithheld || l.IsSuspended(now) {
		return 0
	}
	return l.region.guarantee.BytesPerSecond
}

// getGuaranteedBytes returns what the node's share delivers in guaranteeTime, for a group with an
// unconfirmed log of groupBytes. A full link keeps that for its light groups, since a longer
// backlog of the others would not raise its rate. On any other delayed link the others get
// at most delayedGuaranteeTime of the measured rate, since the follower may be slower than the share.
func (l *Link) getGuaranteedBytes(groupBytes uint64, now time.Duration) uint64 {
	shareRate := l.getGuaranteedRate(now)
	shareBytes := shareRate * uint64(guaranteeTime.Milliseconds()) / 1000
	switch {
	case shareBytes == 0 || !l.isSaturated() && !l.isFollowerLate() || l.IsLight(groupBytes):
		return shareBytes
	case l.isSaturated() && l.region.bytesPerSecond >= fullShareFraction*float64(shareRate):
		return 0
	}
	return min(shareBytes, MinBudgetBytes+uint64(l.region.bytesPerSecond*delayedGuaranteeTime.Seconds()))
}

// hasGuaranteedWindow reports whether the node's share delivers the region's bytes in flight within BudgetTime.
func (l *Link) hasGuaranteedWindow(now time.Duration) bool {
	return float64(l.region.inFlightBytes) < float64(l.getGuaranteedRate(now))*BudgetTime.Seconds()
}

// getGuaranteedBudgetBytes subtracts what the other regions have exposed, or may expose on their
// measured rates.
func (l *Link) getGuaranteedBudgetBytes(groupBytes uint64, now time.Duration) uint64 {
	budgetBytes := l.getGuaranteedBytes(groupBytes, now)
	for _, other := range l.region.otherRegions {
		if budgetBytes > 0 && other.name != other.guarantee.HomeRegion {
			measuredBytes := min(other.getAverageBudgetBytes(), other.getSustainedBudgetBytes())
			budgetBytes = subtractSaturating(budgetBytes, max(other.load.ExposedBytes, measuredBytes))
		}
	}
	return budgetBytes
}

// hasGuaranteedLogRoom reports whether the guarantee covers the node's unconfirmed log and writeBytes.
func (l *Link) hasGuaranteedLogRoom(writeBytes, groupBytes uint64) bool {
	logBytes := l.region.load.UnconfirmedBytes + writeBytes
	for _, other := range l.region.otherRegions {
		logBytes += other.load.UnconfirmedBytes
	}
	return logBytes <= l.getGuaranteedBytes(groupBytes+writeBytes, l.sampleTime)
}

// IsCongested reports whether the link has recently had a standing queue or a stall.
func (l *Link) IsCongested(now time.Duration) bool { return l.isSaturated() || l.IsSuspended(now) }

// HasDelayedBatch reports whether a batch in flight has waited in a queue.
func (l *Link) HasDelayedBatch(now time.Duration) bool {
	return l.getOldestBatchAge(now) > l.roundTrip+QueueTime/2
}
