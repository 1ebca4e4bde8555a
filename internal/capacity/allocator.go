package capacity

// Allocator divides the free space of one store among the copies that are being built on it.
//
// A copy reserves all that it will add before it starts. It may count on the space of further copies,
// which the node evicts as the data arrives, and on what lower classes have reserved, which then pause. Client writes
// reserve nothing, and no reservation limits them. An Allocator is not safe for concurrent use.
type Allocator struct {
	getUsage      func() Usage
	reservedBytes [ClassCount]uint64
}

// NewAllocator returns an allocator without reservations. It calls getUsage for each decision.
func NewAllocator(getUsage func() Usage) *Allocator { return &Allocator{getUsage: getUsage} }

// Reservation is the space that one copy has yet to fill. A nil Reservation is valid and empty.
type Reservation struct {
	allocator      *Allocator
	class          Class
	remainingBytes uint64
}

// SumReservedBytes returns what the reservations of minClass and the higher classes have yet to fill.
func (a *Allocator) SumReservedBytes(minClass Class) (sum uint64) {
	for _, reservedBytes := range a.reservedBytes[minClass:] {
		sum += reservedBytes
	}
	return sum
}

// HasReservation reports whether a copy of class has space that it has yet to fill.
func (a *Allocator) HasReservation(class Class) bool { return a.reservedBytes[class] > 0 }

// GetReservableBytes returns the largest reservation that class would get. It is negative if the store
// is already beyond the limit of such a reservation.
func (a *Allocator) GetReservableBytes(class Class) int64 {
	usage := a.getUsage()
	retainedBytes := usage.getRetainedBytes(class)
	if class == ClassRemoteCopy && !a.HasReservation(class) {
		// A second copy becomes evictable once its group has a remote copy. Two regions that are
		// full of second copies would wait for each other, so one remote copy at a time takes their space.
		retainedBytes -= min(retainedBytes, usage.SecondCopyBytes)
	}
	takenBytes := retainedBytes + usage.UnappliedBytes + a.SumReservedBytes(class)
	return int64(usage.getReservationLimitBytes(class)) - int64(takenBytes)
}

// ReserveBytes reserves sizeBytes for a copy of class. If they do not fit, it returns nil and the bytes
// that are missing. A copy that adds nothing always fits.
func (a *Allocator) ReserveBytes(class Class, sizeBytes uint64) (reservation *Reservation, missingBytes uint64) {
	if excessBytes := int64(sizeBytes) - a.GetReservableBytes(class); sizeBytes > 0 && excessBytes > 0 {
		return nil, uint64(excessBytes)
	}
	return a.AddReservation(class, sizeBytes), 0
}

// AddReservation is ReserveBytes without a check, for a transfer that has compared its result with
// the free space. It may first free a part of sizeBytes itself.
func (a *Allocator) AddReservation(class Class, sizeBytes uint64) *Reservation {
	a.reservedBytes[class] += sizeBytes
	return &Reservation{allocator: a, class: class, remainingBytes: sizeBytes}
}

// GetFetchableBytes is GetReservableBytes for a recovery's fetch, whose limit the controller chooses.
func (a *Allocator) GetFetchableBytes(limit Percent) int64 {
	usage := a.getUsage()
	takenBytes := usage.getRetainedBytes(ClassOwner) + usage.UnappliedBytes + a.SumReservedBytes(ClassOwner)
	return int64(limit.GetBytes(usage.UsableBytes)) - int64(takenBytes)
}

// GetWritableBytes returns what the copies of class may insert now. It is 0 while client writes or a
// higher class have taken their space, and until an eviction has freed it.
func (a *Allocator) GetWritableBytes(class Class) uint64 {
	usage := a.getUsage()
	return usage.GetFreeBytes(class, usage.LiveBytes+usage.UnappliedBytes+a.SumReservedBytes(class+1))
}

// GetExcessBytes returns how much of its further copies the node should evict. They give way to all
// other data, but only once it arrives: a reservation is an upper bound, and can be many times too large.
// settledBytes are the live bytes without those that are about to be freed.
func (a *Allocator) GetExcessBytes(settledBytes uint64) uint64 {
	return settledBytes - min(settledBytes, EvictionLimit.GetBytes(a.getUsage().UsableBytes))
}

// NeedsExactUsage reports whether the overwritten blocks among liveBytes could decide on a copy.
func (a *Allocator) NeedsExactUsage(liveBytes uint64) bool {
	return liveBytes+a.SumReservedBytes(ClassFurtherCopy+1) > ExactUsageLimit.GetBytes(a.getUsage().UsableBytes)
}

// GetRemainingBytes returns what the copy has yet to fill.
func (r *Reservation) GetRemainingBytes() uint64 {
	if r == nil {
		return 0
	}
	return r.remainingBytes
}

// LimitBytes returns all but maxBytes to the allocator, once the copy has no more than that to fill.
func (r *Reservation) LimitBytes(maxBytes uint64) {
	if maxBytes < r.GetRemainingBytes() {
		r.allocator.reservedBytes[r.class] -= r.remainingBytes - maxBytes
		r.remainingBytes = maxBytes
	}
}

// ReleaseBytes returns the remaining bytes to the allocator. It may be called repeatedly.
func (r *Reservation) ReleaseBytes() { r.LimitBytes(0) }

// SetClass moves the reservation to class, after its group has gained or lost another copy.
func (r *Reservation) SetClass(class Class) {
	if r != nil {
		r.allocator.reservedBytes[r.class] -= r.remainingBytes
		r.allocator.reservedBytes[class] += r.remainingBytes
		r.class = class
	}
}
