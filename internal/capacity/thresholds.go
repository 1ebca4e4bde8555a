// Package capacity defines every fill threshold of a node's store, and how much of the store each
// class of replica may use. It has no state and does no I/O.
package capacity

// Percent is a part of a byte count. A threshold is a part of a store's usable bytes.
type Percent uint64

// Usable is the part of a store's configured capacity that live data may take, at most.
// Garbage collection needs the rest.
const Usable Percent = 85

// The thresholds, in ascending order.
const (
	// PlacementLimit is the fill up to which a node takes any new replica.
	PlacementLimit Percent = 70
	// MirrorCopyRestartLimit replaces MirrorCopyStartLimit on a node that has recently dropped a copy.
	// Overwritten blocks alone cannot take a node from here to MirrorCopyLimit.
	MirrorCopyRestartLimit Percent = 84
	// MirrorCopyStartLimit is the fill that a mirror's full copy may be planned to reach. It is 72% of
	// the capacity, so it covers a store that is 70% full and counts some overwritten blocks as live.
	MirrorCopyStartLimit Percent = 85
	// WarningAlert is the threshold of the alert EpochvolStoreFilling.
	WarningAlert Percent = 86
	// MirrorCopyLimit is the fill above which a node drops mirrors' full copies. It is below every
	// limit of another class of replica.
	MirrorCopyLimit Percent = 87
	// UrgentRebalancing is the fill, without mirrors' copies, from which witnesses and owners leave a
	// node too. The node has dropped all those copies by then.
	UrgentRebalancing = MirrorCopyLimit
	// CopyStartLimit is the fill that a copy may be planned to reach if no node is within its
	// placement limit.
	CopyStartLimit Percent = 88
	// OptionalCopyLimit is the fill at which a node evicts drills, optional copies, and the mirrors' copies
	// that it has kept for a promotion.
	OptionalCopyLimit Percent = 89
	// CriticalAlert is the threshold of the alert EpochvolStoreAlmostFull. It is below every
	// threshold at which a write can fail.
	CriticalAlert Percent = 90
	// CopyLimit is the fill at which a first copy pauses, and witnesses report no free space.
	CopyLimit Percent = 91
	// GrowthLimit is the fill from which a node refuses new blocks, first those of the fastest writer.
	GrowthLimit = CopyLimit
	// FollowerLimit is the fill at which standbys refuse data. The node's own volumes alone may not
	// exceed it either.
	FollowerLimit Percent = 94
	// OwnerLimit is the fill at which the node's own volumes refuse writes.
	OwnerLimit = FollowerLimit + FollowerReserve
)

// Distances between fill levels.
const (
	// PlacementMargin raises the placement limit to this much above the mean fill of a region.
	PlacementMargin Percent = 3
	// RebalancingMargin is how far a node must exceed the placement limit before replicas leave it.
	RebalancingMargin Percent = 5
	// FollowerReserve is what followers may store on a node that other data has filled, so that it
	// still covers a short outage.
	FollowerReserve Percent = 3
)

// GetBytes returns p percent of totalBytes, rounded down.
func (p Percent) GetBytes(totalBytes uint64) uint64 { return totalBytes / 100 * uint64(p) }

// GetFraction returns p as a part of 1.
func (p Percent) GetFraction() float64 { return float64(p) / 100 }

// GetMirrorCopyStartLimit returns the fill that a mirror's full copy may be planned to reach.
func GetMirrorCopyStartLimit(hasEvictedCopy bool) Percent {
	if hasEvictedCopy {
		return MirrorCopyRestartLimit
	}
	return MirrorCopyStartLimit
}

// GetPlacementLimit returns the fill up to which a node has room, given the mean fill of its region.
// Both are parts of 1.
func GetPlacementLimit(meanFill float64) float64 {
	return max(PlacementLimit.GetFraction(), meanFill+PlacementMargin.GetFraction())
}
