package capacity

// Allocator divides the free space of one store among the copies that are being built on it.
//
// A copy reserves all that it will add before it starts, if DecideRequest admits that. It may count on
// the space of evictable data, which the node evicts as the copy arrives, and on what lower classes
// have reserved, which then pause. Client writes reserve nothing, and no reservation limits them.
// An Allocator is not safe for concurrent use.
type Allocator struct {
	getUsage      func() Usage
	reservedBytes [ClassCount]uint64
	// permittedBytes is what remains of the last PermitSecondCopyEviction. The last copy may exceed it.
	permittedBytes int64
	delayCount     uint64
}

// NewAllocator returns an allocator without reservations. It calls getUsage for each decision.
func NewAllocator(getUsage func() Usage) *Allocator { return &Allocator{getUsage: getUsage} }

// Reservation is the space that one copy has yet to fill. A nil Reservation is valid and empty.
type Reservation struct {
	allocator      *Allocator
	class          Class
	remainingBytes uint64
}

// GetReservedBytes returns what the copies of class have yet to fill.
func (a *Allocator) GetReservedBytes(class Class) uint64 { return a.reservedBytes[class] }

// HasReservation reports whether a copy of class has space that it has yet to fill.
func (a *Allocator) HasReservation(class Class) bool { return a.reservedBytes[class] > 0 }

// getUsageWithout returns the usage with all reservations but omitted, which may be nil.
func (a *Allocator) getUsageWithout(omitted *Reservation) Usage {
	usage := a.getUsage()
	usage.ReservedBytes = a.reservedBytes
	if omitted != nil {
		usage.ReservedBytes[omitted.class] -= omitted.remainingBytes
	}
	return usage
}

// CanReserve reports whether request would be admitted in place of previous, which may be nil.
func (a *Allocator) CanReserve(request Request, previous *Reservation) bool {
	return DecideRequest(a.getUsageWithout(previous), request).Verdict == Admit
}

// ReserveBytes replaces previous, which may be nil, by a reservation of sizeBytes if request is
// admitted. Otherwise it returns previous. sizeBytes exceeds request.GrowthBytes if the transfer
// first frees a part of its space itself.
func (a *Allocator) ReserveBytes(request Request, sizeBytes int64, previous *Reservation) (*Reservation, Decision) {
	usage := a.getUsageWithout(previous)
	decision := DecideRequest(usage, request)
	if decision.Verdict == Delay && request.Class == ClassRemoteCopy {
		a.delayCount++
		request.MayEvictSecondCopies = a.permittedBytes > 0
		decision = DecideRequest(usage, request)
		if decision.Verdict == Admit {
			a.permittedBytes -= request.GrowthBytes
		}
	}
	if decision.Verdict != Admit {
		return previous, decision
	}
	previous.ReleaseBytes()
	reservation := &Reservation{allocator: a, class: request.Class, remainingBytes: uint64(max(sizeBytes, 0))}
	a.reservedBytes[request.Class] += reservation.remainingBytes
	return reservation, decision
}

// GetDelayCount returns how often a reservation of ClassRemoteCopy has been delayed.
func (a *Allocator) GetDelayCount() uint64 { return a.delayCount }

// PermitSecondCopyEviction lets delayed remote copies of one evictionMargin, and at least one, count
// on the space of second copies. It has no effect while a remote copy has a reservation.
func (a *Allocator) PermitSecondCopyEviction() {
	if !a.HasReservation(ClassRemoteCopy) {
		a.permittedBytes = int64(evictionMargin.GetBytes(a.getUsage().UsableBytes))
	}
}

// WithdrawPermission ends the effect of PermitSecondCopyEviction on later requests.
func (a *Allocator) WithdrawPermission() { a.permittedBytes = 0 }

// GetWritableBytes returns what the copies of class may insert now. It is 0 while client writes or a
// higher class have taken their space, and until an eviction has freed it.
func (a *Allocator) GetWritableBytes(class Class) uint64 {
	usage := a.getUsageWithout(nil)
	return usage.GetFreeBytes(class, usage.LiveBytes+usage.UnappliedBytes+usage.sumReservedBytes(class+1))
}

// NeedsExactUsage reports whether the overwritten blocks among liveBytes could decide on a copy.
func (a *Allocator) NeedsExactUsage(liveBytes uint64) bool {
	usage := a.getUsageWithout(nil)
	return liveBytes+usage.sumReservedBytes(ClassFurtherCopy+1) > ExactUsageLimit.GetBytes(usage.UsableBytes)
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
