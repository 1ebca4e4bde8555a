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
	// MirrorCopyLimit is the fill above which a node drops mirrors' full copies. It is below every
	// alert and every limit of another class of replica.
	MirrorCopyLimit Percent = 78
	// WarningAlert is the threshold of the alert EpochvolStoreFilling.
	WarningAlert Percent = 80
	// UrgentRebalancing is the fill from which witnesses and owners leave a node too.
	UrgentRebalancing Percent = 85
	// CopyStartLimit is the fill that a copy may be planned to reach if no node is within its
	// placement limit.
	CopyStartLimit Percent = 88
	// CriticalAlert is the threshold of the alert EpochvolStoreAlmostFull. It is below every
	// threshold at which a write can fail.
	CriticalAlert Percent = 90
	// CopyLimit is the fill at which a first copy pauses.
	CopyLimit Percent = 91
	// OwnerLimit is the fill above which the node's own volumes refuse writes.
	OwnerLimit Percent = 94
	// FollowerLimit is the fill at which a follower reports no free space.
	FollowerLimit Percent = 97
)

// Distances between fill levels.
const (
	// PlacementMargin raises the placement limit to this much above the mean fill of a region.
	PlacementMargin Percent = 3
	// RebalancingMargin is how far a node must exceed the placement limit before replicas leave it.
	RebalancingMargin Percent = 5
	// WitnessReserve is what witnesses may always store, so that a full node covers a short outage.
	WitnessReserve Percent = 3
)

// GetBytes returns p percent of totalBytes, rounded down.
func (p Percent) GetBytes(totalBytes uint64) uint64 { return totalBytes / 100 * uint64(p) }

// GetFraction returns p as a part of 1.
func (p Percent) GetFraction() float64 { return float64(p) / 100 }

// GetPlacementLimit returns the fill up to which a node has room, given the mean fill of its region.
// Both are parts of 1.
func GetPlacementLimit(meanFill float64) float64 {
	return max(PlacementLimit.GetFraction(), meanFill+PlacementMargin.GetFraction())
}
