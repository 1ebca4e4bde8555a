// Package capacity allocates the space of a node's store. It defines every fill threshold, the classes
// of data, the rule that admits a transfer (DecideRequest), the order of evictions (SelectEvictions),
// and the Allocator from which each copy reserves its space. It does no I/O.
package capacity

// Percent is a part of a byte count. A threshold is a part of a store's usable bytes.
type Percent uint64

// Usable is the part of a store's configured capacity that live data may take, at most.
// Garbage collection needs the rest.
const Usable Percent = 85

// The thresholds, in ascending order. FurtherCopyLimit, CopyLimit, GrowthLimit and FollowerLimit are
// one levelStep apart. Each eviction starts one evictionMargin before the limit that it protects.
const (
	// PlacementLimit is the fill up to which a node takes any new replica.
	PlacementLimit Percent = 70
	// ExactUsageLimit is the fill above which a node frees overwritten blocks without delay, so that
	// they neither evict a copy nor keep one from starting.
	ExactUsageLimit = FurtherCopyLimit - evictionMargin
	// FurtherCopyLimit is the fill that a mirror's copy or a second remote copy may be planned to reach.
	// It is 72% of the capacity, so it covers a store that is 70% full.
	FurtherCopyLimit Percent = 85
	// EvictionLimit is the fill above which a node drops mirrors' copies. If that is not enough,
	// witnesses and owners leave it. A node at this fill can still take a drained node's replica.
	EvictionLimit = CopyLimit - evictionMargin
	// CopyLimit is the fill that a group's first remote copy may be planned to reach. Second remote
	// copies are evicted above it.
	CopyLimit = FurtherCopyLimit + levelStep
	// LastResortLimit is the fill above which drills, and copies that their groups need, give way to writes.
	LastResortLimit = RefusalLimit - evictionMargin
	// GrowthLimit is the fill at which every new copy pauses, and from which a node refuses new blocks,
	// first those of the fastest writer.
	GrowthLimit = CopyLimit + levelStep
	// FollowerLimit is the fill at which standbys refuse data. The node's own volumes alone may not
	// exceed it either.
	FollowerLimit = GrowthLimit + levelStep
	// OwnerLimit is the fill at which the node's own volumes refuse writes.
	OwnerLimit = FollowerLimit + FollowerReserve
)

// The thresholds of the alerts. No allocation depends on them.
const (
	// WarningAlert is the threshold of EpochvolStoreFilling.
	WarningAlert = FurtherCopyLimit + 1
	// CriticalAlert is the threshold of EpochvolStoreAlmostFull. No write can fail below it.
	CriticalAlert = RefusalLimit
)

// Distances between fill levels.
const (
	// levelStep is the most by which overwritten blocks inflate a store's live bytes, so overwrites
	// alone cannot take a node from one threshold beyond the next.
	levelStep Percent = 3
	// evictionMargin is what writes may add while an eviction runs, before they have to wait for it.
	evictionMargin Percent = 1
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

// GetDigestLimitBytes returns the live bytes above which a node ends a verification that began at
// startBytes. A returned region needs its verifications at any fill, so each gets some space.
func GetDigestLimitBytes(startBytes, usableBytes uint64) uint64 {
	limitBytes := max(RefusalLimit.GetBytes(usableBytes), startBytes+levelStep.GetBytes(usableBytes))
	return max(min(limitBytes, OwnerLimit.GetBytes(usableBytes)), startBytes+evictionMargin.GetBytes(usableBytes))
}

// GetPlacementLimit returns the fill up to which a node has room, given the mean fill of its region.
// Both are parts of 1.
func GetPlacementLimit(meanFill float64) float64 {
	return max(PlacementLimit.GetFraction(), meanFill+PlacementMargin.GetFraction())
}
