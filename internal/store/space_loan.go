package store

// A burst that outruns garbage collection borrows space that only makes the store faster: half of the
// batch that a checkpoint releases, and the reserve for a restart. The segments that checkpoints and
// relocations need are not lent. The additional garbage also makes collection cheaper.

// maxLoanBytes keeps the restart reserve of a large store, whose burstBytes hold a burst.
const maxLoanBytes = 1 << 30

// computeLoanBytes needs maintenanceMutex. The maxDeficitBytes of a small store include some of that space.
func (s *Store) computeLoanBytes() int64 {
	limits := s.getLimits()
	batchBytes := limits.releaseBatchCount / 2 * int64(s.options.SegmentBytes)
	lentBytes := min(batchBytes+limits.restartBytes-s.applied.rebuild.creditBytes, maxLoanBytes)
	return max(limits.burstBytes+lentBytes-limits.maxDeficitBytes, 0)
}

// GetRemainingLoan returns what callers can add before they are throttled, if they have started to
// borrow. They should then slow down gradually. It only loads atomic variables.
func (s *Store) GetRemainingLoan() (remainingBytes int64, isBorrowing bool) {
	borrowedBytes := s.getFreeDeficit() - s.getLimits().maxDeficitBytes - s.space.inheritedDeficit.Load()
	return s.space.loanBytes.Load() - borrowedBytes, borrowedBytes > 0 && !s.space.isExhausted.Load()
}
