package coordinator

import "github.com/epochvol/epochvol/internal/wire"

// Lost writes belong to the tenant that wrote them. A report can hold those of an earlier tenant if
// it precedes the change of the tenant, or if its fork does.

// markTenantChange marks the reports and the log of next, whose tenant has changed.
func markTenantChange(next *wire.GroupRecord) {
	next.LastFormerTenantSequence = wire.UnknownSequence
	for _, report := range next.Reports {
		report.HasFormerTenantWrites = report.IsLossPossible
	}
}

// planFormerTenantSequence requires a status of the record's version, whose tenant the owner serves.
func planFormerTenantSequence(edit *recordEdit, status *wire.GroupStatus) {
	if edit.record.LastFormerTenantSequence == wire.UnknownSequence && status.IsServing {
		// A node of format version 2 reports only Acknowledged.
		edit.editRecord().LastFormerTenantSequence = max(status.Appended, status.Acknowledged)
	}
}

// cutFormerTenantSequence moves the mark of the log beyond the fork from next to report.
func cutFormerTenantSequence(next *wire.GroupRecord, report *wire.FailoverReport) {
	report.HasFormerTenantWrites = report.IsLossPossible && next.LastFormerTenantSequence > report.Fork
	next.LastFormerTenantSequence = min(next.LastFormerTenantSequence, report.Fork)
}
