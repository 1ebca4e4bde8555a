package coordinator

import (
	"fmt"
	"slices"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/replicaset"
	"github.com/epochvol/epochvol/internal/wire"
)

// While a group has a reference copy, its owner's blocks may differ from those that clients wrote.
// The reports of that period stay open until the reference matches. A mismatch, the loss of the
// reference, and each change of the owner that may change the content again, begin a new generation.

// These are the reasons in the report of a planned recovery that begins such a generation.
const (
	causeCopyMismatch   recoveryCause = "copy_mismatch"
	causeCopyUncompared recoveryCause = "copy_uncompared"
)

// settlePendingReports gives result to each report of record that awaits the comparison.
// Without a match, two copies that may differ have served its snapshots, so those get new IDs.
func settlePendingReports(record *wire.GroupRecord, result wire.CopyComparison) {
	if result != wire.CopyComparison_COPY_COMPARISON_MATCHED {
		replaceSnapshotIDs(record)
	}
	for _, report := range record.Reports {
		if report.CopyComparison != wire.CopyComparison_COPY_COMPARISON_PENDING {
			continue
		}
		report.CopyComparison = result
		if result == wire.CopyComparison_COPY_COMPARISON_MISMATCHED {
			report.IsLossPossible = true
		}
	}
}

// hasUnreportedMismatch reports whether a comparison in this epoch has found the group's first
// mismatch since it has a reference. After an election, the comparison is repeated.
func (c *Coordinator) hasUnreportedMismatch(g *group) bool {
	record := g.record
	if record.ReferenceCopy == nil || record.HasCopyMismatch || !c.hasFormatVersion(4) {
		return false
	}
	return g.mismatch.epoch == record.Epoch && !g.mismatch.isReferenceIdentical
}

// hasUnprovenGeneration reports whether an uncompared copy has taken over within the present
// generation, and its reference no longer exists.
func hasUnprovenGeneration(record *wire.GroupRecord) bool {
	for _, report := range slices.Backward(record.Reports) {
		if report.IsLossPossible {
			return false
		}
		if report.CopyComparison == wire.CopyComparison_COPY_COMPARISON_IMPOSSIBLE {
			return true
		}
	}
	return false
}

// isMismatchRestartDue requires a serving owner. Otherwise the restart could be blocked, and would
// keep the planner from replacing the followers that it waits for.
func (c *Coordinator) isMismatchRestartDue(g *group, now time.Duration) bool {
	needsGeneration := c.hasUnreportedMismatch(g) || hasUnprovenGeneration(g.record)
	return needsGeneration && c.getStatus(g, now).GetIsServing()
}

// reportUncomparedOwner updates the reports and generations of next, which begins the epoch of the
// candidate of r. Either r.record or next has a reference.
func (c *Coordinator) reportUncomparedOwner(r *recovery, next *wire.GroupRecord) {
	if !c.hasFormatVersion(4) {
		return // An earlier controller would drop the reference and leave the reports pending.
	}
	r.report.CopyComparison = wire.CopyComparison_COPY_COMPARISON_PENDING
	isMismatchNew := c.hasUnreportedMismatch(r.group)
	mayChangeContent := r.record.ReferenceCopy != nil && c.usesUncomparedCopy(r)
	if isMismatchNew || mayChangeContent {
		beginGeneration(next, r.report, causeCopyMismatch)
	} else if r.record.ReferenceCopy == nil && c.getStoreState(next.ReferenceCopy) == replicaset.StoreLost {
		beginGeneration(next, r.report, causeCopyUncompared) // No comparison will follow.
	}
	next.HasCopyMismatch = next.HasCopyMismatch || isMismatchNew
	switch {
	case next.HasCopyMismatch && !r.report.IsLossPossible:
		// The new owner equals the old one, whose mismatch an earlier report has.
		r.report.CopyComparison = wire.CopyComparison_COPY_COMPARISON_MATCHED
	case next.HasCopyMismatch:
		settlePendingReports(next, wire.CopyComparison_COPY_COMPARISON_MISMATCHED)
	case mayChangeContent:
		// A match of the new owner would prove nothing about the earlier ones.
		settlePendingReports(next, wire.CopyComparison_COPY_COMPARISON_IMPOSSIBLE)
	}
}

// beginGeneration makes report, which begins the epoch of next, that of a possible loss.
// A lossless fork has no lost writes to itemize, so report.IsComplete stays set.
func beginGeneration(next *wire.GroupRecord, report *wire.FailoverReport, cause recoveryCause) {
	if report.IsLossPossible {
		return
	}
	report.IsLossPossible = true
	for _, volume := range next.Volumes {
		volume.Generation++
	}
	if recoveryCause(report.Reason).isPlanned() {
		report.Reason = string(cause)
		next.Reports = append(next.Reports, report)
	}
	next.Reports = pruneReports(next.Reports)
}

// isComparisonFinal reports whether the comparison keeps report open permanently.
func isComparisonFinal(report *wire.FailoverReport) bool {
	return report.CopyComparison == wire.CopyComparison_COPY_COMPARISON_IMPOSSIBLE ||
		report.CopyComparison == wire.CopyComparison_COPY_COMPARISON_MISMATCHED
}

// isPromotedCopyProven reports whether the new owner of report has every write through the fork.
func isPromotedCopyProven(report *wire.FailoverReport) bool {
	return report.CopyComparison == wire.CopyComparison_COPY_COMPARISON_MATCHED
}

// describeComparison withdraws the claims of failover that need a proven copy.
func describeComparison(failover *epochvolv1.Failover, report *wire.FailoverReport) {
	if isPromotedCopyProven(report) {
		return
	}
	failover.AreFlushedWritesPreserved = false
	failover.SurvivedBeforeTime, failover.MayExceedLossWindow = nil, nil
	failover.IsStandbyUncompared = report.CopyComparison != wire.CopyComparison_COPY_COMPARISON_MISMATCHED
	if !isComparisonFinal(report) {
		return
	}
	cause := "the volume's copies have differed"
	if failover.IsStandbyUncompared {
		cause = fmt.Sprintf("the copy on node %s can no longer be compared with the old owner's", report.NewOwner.Node)
	}
	if failover.ItemizationNote != "" {
		failover.ItemizationNote += "; "
	}
	failover.ItemizationNote += fmt.Sprintf("%s, so writes through sequence %d may be missing", cause, report.Fork)
}
