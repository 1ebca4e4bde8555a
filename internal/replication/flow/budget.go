// Package flow decides when a write may be acknowledged before another region has confirmed it, and
// how much log may be in flight. It has no I/O and no clock: time is a parameter.
//
// A link's backlog is what it must deliver before a write that is acknowledged now: the bytes in
// flight, acknowledged or not, and the acknowledged bytes that are not sent yet. It is never less
// than the whole size of the acknowledged records that are not confirmed. There is one rule:
//
//	A write is acknowledged early only if the backlog, with that write, fits in the link's budget.
//
// The budget is what the link delivers in BudgetTime, or the minimum budget if that is more:
// MinBudgetBytes, or what guarantee.go permits. The rule applies to each link, and to the sum of a
// node's links to one region.
// Bytes that are acknowledged and not confirmed are called exposed. Beside those, the rule also
// decides whether unacknowledged bytes are sent. compression.go applies it to compressed log.
package flow

import (
	"fmt"
	"math"
	"time"
)

// Share is one group's part of a link's load.
type Share struct {
	ExposedBytes uint64
	// UnsentBytes is the part of ExposedBytes that the link has yet to send.
	UnsentBytes uint64
	// UnconfirmedBytes is the log that has sequences and is not confirmed, acknowledged or not.
	UnconfirmedBytes uint64
}

// GetSizeClass returns 0 for a short log. The bound of each further class is twice that of the previous one.
func GetSizeClass(byteCount uint64) (class int) {
	for class < SizeClassCount-1 && byteCount > maxShortLogBytes<<class {
		class++
	}
	return class
}

// Write describes the next write of a group that awaits its acknowledgement.
type Write struct {
	// UnsentBytes is what the acknowledgement would add to the link's backlog.
	UnsentBytes uint64
	// ExposedBytes is the whole record, even if a part has arrived, or 0 if it is confirmed.
	ExposedBytes uint64
	// GroupBytes is the group's unconfirmed log, acknowledged or not. It includes the write.
	GroupBytes uint64
	// BulkBytes is the part of GroupBytes that one earlier bulk write takes, if the write is small.
	BulkBytes uint64
	// IsConfirmed means that the other follower has the write, so this link only sets the pace.
	IsConfirmed bool
	// IsStandbySuspended is IsSuspended of the link to the group's standby. It also counts on the
	// witness's link, which has not carried the group's load yet.
	IsStandbySuspended bool
}

// heaviestWrite gets the smallest budget.
var heaviestWrite = Write{UnsentBytes: 1, GroupBytes: math.MaxUint64}

// ReplaceShare changes one group's part of the link's load.
func (l *Link) ReplaceShare(previous, next Share) {
	l.replaceShare(previous, next)
	l.region.replaceShare(previous, next)
}

// GetExposedBytes returns the sum over the link's shares.
func (l *Link) GetExposedBytes() uint64 { return l.load.ExposedBytes }

// GetUnsentBytes returns the exposed bytes that the link has yet to send.
func (l *Link) GetUnsentBytes() uint64 { return l.load.UnsentBytes }

// CanAcknowledge reports whether write fits in the budget.
func (l *Link) CanAcknowledge(write Write, now time.Duration) bool {
	return l.hasRoomFor(write, now) && (write.IsConfirmed || !l.mustAwaitConfirmation(now))
}

func (l *Link) hasRoomFor(write Write, now time.Duration) bool {
	hasRoom := func(a *account) bool {
		return a.getBacklogBytesWith(write) <= l.getBudgetBytes(a, write, now)
	}
	isIndependent := l.getBacklogBytesWith(write) <= l.getIndependentBytes()
	return hasRoom(&l.account) && (isIndependent || hasRoom(&l.region.account))
}

// IsAwaitingRoom reports whether write does not fit in the budget, but will once the backlog has left.
func (l *Link) IsAwaitingRoom(write Write, now time.Duration) bool {
	linkBytes := l.getPotentialBudgetBytes(&l.account, write, now)
	budgetBytes := min(linkBytes, l.getPotentialBudgetBytes(&l.region.account, write, now))
	return !l.CanAcknowledge(write, now) && !l.IsAwaitingCompression(write, now) && write.ExposedBytes <= budgetBytes
}

// IsBudgetContended reports whether other groups have writes that await the budget, and it cannot take the
// whole unconfirmed log. share is that of the caller's group, whose writes may then wait although they fit now.
func (l *Link) IsBudgetContended(share Share, now time.Duration) bool {
	isContended := func(a *account) bool {
		otherBytes := subtractSaturating(a.load.UnconfirmedBytes+share.ExposedBytes, a.load.ExposedBytes+share.UnconfirmedBytes)
		return otherBytes > MinWindowBytes && a.load.UnconfirmedBytes > l.getPotentialBudgetBytes(a, heaviestWrite, now)
	}
	return isContended(&l.account) || isContended(&l.region.account)
}

// GetUnconfirmedLimitBytes returns the limit of CanAssignSequence.
func (l *Link) GetUnconfirmedLimitBytes() uint64 {
	return l.getLatencyBytes() + l.getLogLimitBytes(&l.account, func(unit rateUnit) uint64 {
		return max(uint64(l.getRates(unit).bytesPerSecond*unconfirmedLogTime.Seconds()), MinBudgetBytes)
	})
}

// CanAssignSequence reports whether a write of writeBytes may join the link's unconfirmed log, which
// a new owner must deliver before it serves. groupBytes is the unconfirmed log of the write's group.
// A write of any size fits below the limit. Above it, light groups get equal shares of a quarter of it.
func (l *Link) CanAssignSequence(writeBytes, groupBytes uint64) bool {
	limitBytes := l.GetUnconfirmedLimitBytes()
	countedBytes := l.load.UnconfirmedBytes
	var longerBytes uint64
	for _, byteCount := range l.classBytes[GetSizeClass(groupBytes+writeBytes)+1:] {
		longerBytes += byteCount
	}
	// A large record exceeds the limit for its whole transfer, so it leaves half of it to the logs of lower classes.
	if longerBytes > limitBytes+maxShortLogBytes {
		countedBytes = countedBytes - longerBytes + limitBytes/2
	}
	return countedBytes < limitBytes || l.IsLight(groupBytes+writeBytes) ||
		l.hasGuaranteedLogRoom(writeBytes, groupBytes)
}

// CanPaceConfirmedLog reports whether a group may be unsentBytes ahead of a link with a long latency,
// once the other follower has confirmed that log. The bytes in flight may already exceed the budget.
func (l *Link) CanPaceConfirmedLog(unsentBytes uint64) bool {
	return l.hasLongLatency() && l.getBacklogBytes()+unsentBytes <= l.GetUnconfirmedLimitBytes()
}

// IsLight reports whether an unconfirmed log of groupBytes is within an equal share of a quarter of the limit.
func (l *Link) IsLight(groupBytes uint64) bool {
	return groupBytes <= l.GetUnconfirmedLimitBytes()/4/(l.groupCount+1)
}

// GetAverageBudgetBytes returns what the link has recently delivered in BudgetTime.
func (l *Link) GetAverageBudgetBytes() uint64 { return l.getAverageBudgetBytes() }

// CanSendUnacknowledged reports whether bytes that are not in the backlog yet may be sent. A session
// has several connections, and a region several sessions, so later bytes also delay an exposed
// write. They are therefore admitted like a write of the heaviest group.
func (l *Link) CanSendUnacknowledged(now time.Duration) bool {
	if l.region.load.ExposedBytes == 0 || l.inFlightBytes == 0 || l.hasStarvationRoom(now) {
		return true
	}
	if region := &l.region.account; l.hasLongLatency() && l.load.ExposedBytes == 0 {
		// The bytes can delay only the exposed writes of other links, which the region's budget covers.
		if region.getBacklogBytes() < l.getBudgetBytes(region, heaviestWrite, now) {
			return true
		}
	}
	return l.hasRoomFor(heaviestWrite, now)
}

// getBudgetBytes returns write's budget in a, which is the account of the link or of its region.
func (l *Link) getBudgetBytes(a *account, write Write, now time.Duration) uint64 {
	return l.getLogLimitBytes(a, func(unit rateUnit) uint64 { return l.getRateBudgetBytes(a, unit, write, now) })
}

// getRateBudgetBytes returns the budget in one unit.
// A group leaves headroom in proportion to its outstanding bytes, so heavy groups wait first.
func (l *Link) getRateBudgetBytes(a *account, unit rateUnit, write Write, now time.Duration) uint64 {
	measuredBytes, minBytes := l.getMeasuredBudgetBytes(a, unit, now), l.getMinBudgetBytes(unit, write.GroupBytes, now)
	if a != &l.account && !write.IsConfirmed {
		measuredBytes = min(measuredBytes, l.getMaxRegionBudgetBytes(unit))
	}
	if l.IsSuspended(now) || write.IsStandbySuspended {
		measuredBytes, minBytes = min(measuredBytes, a.getRates(unit).getAverageBudgetBytes()), 0
	}
	measuredBytes -= min(write.GroupBytes/4, measuredBytes/8)
	// A small write gets as much of the minimum as the bulk write before it did.
	otherWriteBytes := subtractSaturating(write.GroupBytes, write.UnsentBytes+write.BulkBytes)
	minBytes -= min(max(write.GroupBytes/4, otherWriteBytes), minBytes/3)
	return max(measuredBytes, minBytes)
}

// getMaxRegionBudgetBytes lets a load that is still queued raise the budget ahead of its mean.
func (l *Link) getMaxRegionBudgetBytes(unit rateUnit) uint64 {
	regionRates := l.region.getRates(unit)
	sustainedBytes := regionRates.getSustainedBudgetBytes()
	if !l.isLimitedByBudget() {
		return sustainedBytes
	}
	return max(sustainedBytes, uint64(sustainedFraction*float64(regionRates.getLoadBudgetBytes())))
}

func (l *Link) getMinBudgetBytes(unit rateUnit, groupBytes uint64, now time.Duration) uint64 {
	if l.region.guarantee.IsWithheld {
		return 0
	}
	return max(l.getDefaultMinBudgetBytes(unit, now), l.getGuaranteedBudgetBytes(groupBytes, now))
}

func (l *Link) getDefaultMinBudgetBytes(unit rateUnit, now time.Duration) uint64 {
	// The node's regions share the minimum, because a witness's region may have to receive all backlogs.
	minBytes := uint64(MinBudgetBytes)
	for _, other := range l.region.otherRegions {
		coveredBytes := other.getRates(unit).getAverageBudgetBytes()
		if l.hasLateBatch(now) {
			coveredBytes = l.getMeasuredBudgetBytes(&other.account, unit, now)
		}
		exposedBytes := l.region.countExposedBytes(&other.account, unit)
		minBytes = subtractSaturating(minBytes, subtractSaturating(exposedBytes, coveredBytes))
	}
	return minBytes
}

// getMeasuredBudgetBytes returns BudgetTime of the rate of a that the link's state justifies.
func (l *Link) getMeasuredBudgetBytes(a *account, unit rateUnit, now time.Duration) uint64 {
	switch measured := a.getRates(unit); {
	case l.isSaturated(): // The rate is the bandwidth, which large writes do not move.
		return measured.getAverageBudgetBytes()
	case l.hasLateBatch(now):
		return measured.getLateBudgetBytes()
	case a == &l.account:
		// A link's part of the load varies more than the sum, which the region's budget bounds.
		// It therefore has no reserve, and its headroom is added to its budget.
		budgetBytes := uint64(max(measured.bytesPerSecond, measured.loadBytesPerSecond) * BudgetTime.Seconds())
		return budgetBytes + budgetBytes/8
	default:
		return measured.getLoadBudgetBytes()
	}
}

// getIndependentBytes returns the backlog that the link may hold although its region's budget is
// used up, so that a silent peer does not stop the writes to the others. The link must have
// delivered a later batch than the region's oldest, which shows that they wait in no common queue.
func (l *Link) getIndependentBytes() uint64 {
	if !l.region.hasBatchBefore(l.confirmedSendTime) {
		return 0
	}
	unusedMinBytes := subtractSaturating(MinBudgetBytes, l.region.load.ExposedBytes)
	lateBytes := l.getLogLimitBytes(&l.account, func(unit rateUnit) uint64 {
		return l.getRates(unit).getLateBudgetBytes()
	})
	return lateBytes + min(unusedMinBytes, MinWindowBytes)
}

// DetectStall suspends the minimum budget if a batch had waited StallTimeout at contactTime, when
// the peer was last heard. The link then lacks the bandwidth on which that budget relies.
func (l *Link) DetectStall(contactTime time.Duration) {
	if l.getOldestBatchAge(contactTime) > StallTimeout {
		l.suspensionDeadline = max(l.suspensionDeadline, contactTime+suspensionTime)
	}
}

// IsSuspended reports whether a recent stall denies the link its minimum budget.
func (l *Link) IsSuspended(now time.Duration) bool { return now < l.suspensionDeadline }

func replaceTerm(sum *uint64, previous, next uint64) {
	if previous > *sum {
		panic(fmt.Sprintf("flow: term=%d exceeds sum=%d", previous, *sum))
	}
	*sum = *sum - previous + next
}

func subtractSaturating(minuend, subtrahend uint64) uint64 {
	return minuend - min(minuend, subtrahend)
}

// GetWorstDrainTime returns how long the budget of the link's region needs at the lowest bandwidth
// for which the loss window is promised.
func (l *Link) GetWorstDrainTime() time.Duration {
	loadRate, guaranteedRate := max(l.region.bytesPerSecond, l.region.loadBytesPerSecond), float64(l.region.guarantee.BytesPerSecond)
	budgetBytes := max(loadRate*BudgetTime.Seconds(), guaranteedRate*guaranteeTime.Seconds(), MinBudgetBytes)
	return time.Duration(budgetBytes / max(loadRate/maxFallFactor, guaranteedRate, minPairRate) * float64(time.Second))
}
