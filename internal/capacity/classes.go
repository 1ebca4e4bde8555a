package capacity

import "fmt"

// Class is the priority of a replica's claim to space. As a store fills, lower classes stop first.
type Class int

// The classes, in ascending order.
const (
	// ClassFurtherCopy is a copy without which its group keeps two, one of them remote. It takes only
	// free space, and is evicted for every other class.
	ClassFurtherCopy Class = iota
	// ClassRemoteCopy is a group's first reachable copy outside its owner's region.
	ClassRemoteCopy
	// ClassSecondCopy is the mirror's copy of a group that has no reachable remote copy.
	ClassSecondCopy
	// ClassWitness is the log that a witness holds for an absent standby.
	ClassWitness
	// ClassStandby is the log and the catch-up of a standby.
	ClassStandby
	// ClassOwner is the writes to the node's own volumes, and a recovery's fetch.
	ClassOwner
	// ClassAdmittedLog is writes that have a sequence, and that no other node can store.
	ClassAdmittedLog
	// ClassCount is the number of classes.
	ClassCount
)

// Usage is one measurement of a store.
type Usage struct {
	UsableBytes uint64
	// UnappliedBytes are the mutations that LiveBytes does not reflect yet.
	LiveBytes, UnappliedBytes uint64
	// These are parts of LiveBytes. StandbyBytes includes every remote copy.
	OwnerBytes, StandbyBytes, WitnessBytes uint64
	// EvictableBytes are the parts of LiveBytes that the node can evict.
	EvictableBytes [KindCount]uint64
	// FreeingBytes is the size of the evicted data that is not wholly free yet. TransientBytes is
	// the part of LiveBytes that is about to be freed, for that reason or another.
	FreeingBytes, TransientBytes uint64
	// ReservedBytes is what the copies of each class have yet to add.
	ReservedBytes [ClassCount]uint64
	// KeptRebuiltBytes is the rebuilt standbys that the node may not evict.
	KeptRebuiltBytes uint64
}

// GetWitnessOverwriteBytes returns what the overwrites of groups without a reachable standby may add
// to their witnesses' logs. Such a log is the region's only version of its blocks, and the rebuilt
// standbys were planned in its space. It takes the space of the node's growth instead.
func (u Usage) GetWitnessOverwriteBytes() uint64 {
	limitBytes := min(u.GetLimitBytes(ClassWitness)+u.KeptRebuiltBytes, OwnerLimit.GetBytes(u.UsableBytes))
	return limitBytes - min(limitBytes, u.LiveBytes)
}

// GetLimitBytes returns the live bytes of the whole store at which class may add no more.
func (u Usage) GetLimitBytes(class Class) uint64 {
	reserveBytes := FollowerReserve.GetBytes(u.UsableBytes)
	maxBytes := OwnerLimit.GetBytes(u.UsableBytes)
	switch class {
	case ClassFurtherCopy, ClassRemoteCopy, ClassSecondCopy:
		return GrowthLimit.GetBytes(u.UsableBytes)
	case ClassWitness:
		limitBytes := max(GrowthLimit.GetBytes(u.UsableBytes), u.OwnerBytes+u.StandbyBytes+reserveBytes)
		return min(limitBytes, u.GetLimitBytes(ClassStandby))
	case ClassStandby:
		// Rebuilt standbys are evicted only at FollowerLimit, and writes continue meanwhile.
		limitBytes := FollowerLimit.GetBytes(u.UsableBytes) + u.EvictableBytes[KindRebuiltCopy]
		return min(max(limitBytes, u.OwnerBytes+reserveBytes), maxBytes)
	case ClassOwner:
		unusedReserveBytes := reserveBytes - min(reserveBytes, u.StandbyBytes+u.WitnessBytes)
		return maxBytes - unusedReserveBytes
	case ClassAdmittedLog:
		return u.UsableBytes
	default:
		panic(fmt.Sprintf("capacity: class=%d is not below %d", class, ClassCount))
	}
}

// GetFreeBytes returns what class may add to a store that holds liveBytes.
func (u Usage) GetFreeBytes(class Class, liveBytes uint64) uint64 {
	limitBytes := u.GetLimitBytes(class)
	return limitBytes - min(limitBytes, liveBytes)
}

// DependsOnClasses reports whether a limit can depend on how liveBytes divide among the classes.
// Until then a caller may count them all as OwnerBytes.
func DependsOnClasses(liveBytes, usableBytes uint64) bool {
	return liveBytes > (GrowthLimit - FollowerReserve).GetBytes(usableBytes)
}
