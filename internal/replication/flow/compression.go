package flow

import (
	"sort"
	"time"
)

// Backlogs count log bytes, and a link's bandwidth carries compressed bytes. A backlog must pass two tests:
//
//  1. On the wire: a batch in flight counts with its compressed size once the transport has reported
//     that, and all other log counts whole. The sum fits in the budget of the rate on the wire.
//  2. In the log: the whole backlog fits in the budget of the log's rate, as on a link without compression.
//
// The first test holds the window when the bandwidth falls to a sixteenth of the compressed load,
// whatever the next writes hold. It assumes that a resend, the witness's copy and the mirror's tail
// compress as well. The second needs no assumption: it holds the window at a sixteenth of the log's rate.
// journal/compression.md has the alternatives.

// rateUnit selects the rates of one of the tests.
type rateUnit uint8

const (
	unitWire rateUnit = iota
	unitLog
)

func (a *account) getRates(unit rateUnit) *rates {
	if unit == unitLog {
		return &a.logRates
	}
	return &a.rates
}

// SetCompressionCredited states whether every sender of the node's log compresses it alike.
// While isCredited is false, each write counts whole in both tests.
func (n *Node) SetCompressionCredited(isCredited bool) {
	n.isCompressionCredited = isCredited
	for _, region := range n.regions {
		region.isCompressionCredited = isCredited
	}
}

// IsCompressionCredited returns the last argument of SetCompressionCredited.
func (n *Node) IsCompressionCredited() bool { return n.isCompressionCredited }

// RecordSavedBytes notes that compression has removed savedBytes from the batch after which
// GetSentBytes was endBytes. It ignores a batch that is not in flight.
func (l *Link) RecordSavedBytes(endBytes, savedBytes uint64) {
	index := sort.Search(len(l.batches), func(index int) bool { return l.batches[index].endBytes >= endBytes })
	if index == len(l.batches) || l.batches[index].endBytes != endBytes {
		return
	}
	l.batches[index].savedBytes += savedBytes
	l.inFlightSavedBytes += savedBytes
	l.region.inFlightSavedBytes += savedBytes
}

// removeSavedBytes takes the batches that are no longer in flight.
func (l *Link) removeSavedBytes(batches []batch) {
	for _, finished := range batches {
		replaceTerm(&l.inFlightSavedBytes, finished.savedBytes, 0)
		replaceTerm(&l.region.inFlightSavedBytes, finished.savedBytes, 0)
	}
}

// getCreditBytes returns by how much the backlog of a, any account of the node, is smaller on the wire.
// The backlog omits arrivedBytes already, which may include all that was saved.
func (r *Region) getCreditBytes(a *account) uint64 {
	if !r.isCompressionCredited {
		return 0
	}
	return subtractSaturating(a.inFlightSavedBytes, a.arrivedBytes)
}

// countExposedBytes returns the exposed bytes of a in unit. The credit may come from unacknowledged
// writes, so it lowers them only as far as it lowers the whole backlog.
func (r *Region) countExposedBytes(a *account, unit rateUnit) uint64 {
	exposedBytes := a.load.ExposedBytes
	if unit == unitLog {
		return exposedBytes
	}
	return min(exposedBytes, subtractSaturating(max(exposedBytes, a.getBacklogBytes()), r.getCreditBytes(a)))
}

// getLogLimitBytes returns the largest backlog of a that passes both tests. getLimit computes a limit
// in one unit. The result is never below the limit on the wire, which is safe for any data.
func (l *Link) getLogLimitBytes(a *account, getLimit func(rateUnit) uint64) uint64 {
	wireLimitBytes, creditBytes := getLimit(unitWire), l.region.getCreditBytes(a)
	if creditBytes == 0 {
		return wireLimitBytes
	}
	return max(wireLimitBytes, min(wireLimitBytes+creditBytes, getLimit(unitLog)))
}

// getPotentialBudgetBytes returns the budget that write gets if the backlog compresses well enough.
// A saturated link compresses no more until its window has room, so it has only its present budget.
func (l *Link) getPotentialBudgetBytes(a *account, write Write, now time.Duration) uint64 {
	if !l.region.isCompressionCredited || l.isSaturated() {
		return l.getBudgetBytes(a, write, now)
	}
	return max(l.getRateBudgetBytes(a, unitWire, write, now), l.getRateBudgetBytes(a, unitLog, write, now))
}

// IsAwaitingCompression reports whether write fails only the test on the wire.
// It may then pass once the link has compressed its backlog.
func (l *Link) IsAwaitingCompression(write Write, now time.Duration) bool {
	if !l.region.isCompressionCredited || l.isSaturated() {
		return false
	}
	return l.hasPotentialRoomFor(write, now) && !l.hasRoomFor(write, now)
}

func (l *Link) hasPotentialRoomFor(write Write, now time.Duration) bool {
	hasRoom := func(a *account) bool {
		return a.getBacklogBytesWith(write) <= l.getPotentialBudgetBytes(a, write, now)
	}
	return hasRoom(&l.account) && hasRoom(&l.region.account)
}
