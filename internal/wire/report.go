package wire

import "cmp"

// MaxClockRateRatio bounds the ratio of the rates of two clocks that are each within 10% of true.
const MaxClockRateRatio = 1.25

// FindArchiveHolder returns the store that keeps the report's lost writes.
func (r *FailoverReport) FindArchiveHolder() *Member { return cmp.Or(r.ArchiveHolder, r.OldOwner) }

// ListArchiveHolders returns the archive holder, and then the store with the second copy, if there is one.
func (r *FailoverReport) ListArchiveHolders() []*Member {
	if r.ArchiveBackup == nil {
		return []*Member{r.FindArchiveHolder()}
	}
	return []*Member{r.FindArchiveHolder(), r.ArchiveBackup}
}
