package capacity

import "fmt"

// Class is the priority of a replica's claim to space. As a store fills, lower classes stop first.
type Class int

// The classes, in ascending order.
const (
	// ClassMirrorCopy is a mirror's full copy. Its node drops it at its limit.
	ClassMirrorCopy Class = iota
	// ClassOptionalCopy is a rebuilt standby whose data the former one still holds. It is dropped too.
	ClassOptionalCopy
	// ClassFirstCopy is the backfill of a standby that starts empty.
	ClassFirstCopy
	// ClassWitness is the log that a witness holds for an absent standby.
	ClassWitness
	// ClassStandby is the log and the catch-up of a standby.
	ClassStandby
	// ClassOwner is the writes to the node's own volumes.
	ClassOwner
	// ClassCount is the number of classes.
	ClassCount
)

// Usage is one measurement of a store. StandbyBytes includes first copies and optional copies.
type Usage struct {
	UsableBytes                            uint64
	OwnerBytes, StandbyBytes, WitnessBytes uint64
}

// GetLimitBytes returns the live bytes of the whole store at which class may add no more.
func (u Usage) GetLimitBytes(class Class) uint64 {
	reserveBytes := FollowerReserve.GetBytes(u.UsableBytes)
	maxBytes := OwnerLimit.GetBytes(u.UsableBytes)
	switch class {
	case ClassMirrorCopy:
		return MirrorCopyLimit.GetBytes(u.UsableBytes)
	case ClassOptionalCopy:
		return OptionalCopyLimit.GetBytes(u.UsableBytes)
	case ClassFirstCopy:
		return CopyLimit.GetBytes(u.UsableBytes)
	case ClassWitness:
		limitBytes := max(CopyLimit.GetBytes(u.UsableBytes), u.OwnerBytes+u.StandbyBytes+reserveBytes)
		return min(limitBytes, u.GetLimitBytes(ClassStandby))
	case ClassStandby:
		return min(max(FollowerLimit.GetBytes(u.UsableBytes), u.OwnerBytes+reserveBytes), maxBytes)
	case ClassOwner:
		unusedReserveBytes := reserveBytes - min(reserveBytes, u.StandbyBytes+u.WitnessBytes)
		return maxBytes - unusedReserveBytes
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
	return liveBytes > (CopyLimit - FollowerReserve).GetBytes(usableBytes)
}
