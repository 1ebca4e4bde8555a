package coordinator

import "github.com/epochvol/epochvol/internal/wire"

// Lost writes belong to the tenant that wrote them. A report can hold those of an earlier tenant if
// it precedes the change of the tenant, or if its fork does.

// markTenantChange marks the reports and the log of next, whose tenant has changed.
func markTenantChange(next *wire.GroupRecord) {
	next.LastFormerTenantSequence = wire.UnknownSequence
	for _, report := range next.Reports {
		// A lossless report keeps its mark, since a mismatch can make it that of a loss.
		report.HasFormerTenantWrites = report.HasFormerTenantWrites || report.IsLossPossible
	}
}

// planFormerTenantSequence requires a status of the record's version, whose tenant the owner serves.
func planFormerTenantSequence(edit *recordEdit, status *wire.GroupStatus) {
	if edit.record.LastFormerTenantSequence == wire.UnknownSequence && status.IsServing {
		edit.editRecord().LastFormerTenantSequence = status.Appended
	}
}

// cutFormerTenantSequence moves the mark of the log beyond the fork from next to report.
// It marks a lossless report too, which addLateReport can make that of a loss.
func cutFormerTenantSequence(next *wire.GroupRecord, report *wire.FailoverReport) {
	report.HasFormerTenantWrites = next.LastFormerTenantSequence > report.Fork
	next.LastFormerTenantSequence = min(next.LastFormerTenantSequence, report.Fork)
}

// mayHaveFormerTenantWrites reports whether the list of report requires an administrator.
func (c *Coordinator) mayHaveFormerTenantWrites(record *wire.GroupRecord, report *wire.FailoverReport) bool {
	switch {
	case !report.IsLossPossible:
		return false
	case report.HasFormerTenantWrites || c.findReportTenant(record, report) != record.Tenant:
		return true
	}
	return report.Tenant == nil && c.mayHaveChangedTenant(record, report.SurvivedBeforeUnixNanoseconds)
}

// findReportTenant returns the group's tenant at the failover, or its present one if nothing has recorded that.
func (c *Coordinator) findReportTenant(record *wire.GroupRecord, report *wire.FailoverReport) string {
	if report.Tenant != nil {
		return *report.Tenant
	}
	if incident := c.incidents.FindIncident(report.IncidentId); incident != nil {
		if entry := incident.FindGroup(record.Id, report); entry != nil {
			return entry.Tenant
		}
	}
	return record.Tenant
}

// planReportTenant completes a report from before format version 3, while the events about it are still stored.
func (c *Coordinator) planReportTenant(edit *recordEdit, index int) {
	if edit.record.Reports[index].Tenant == nil {
		next := edit.editRecord().Reports[index]
		next.HasFormerTenantWrites = next.HasFormerTenantWrites || c.mayHaveFormerTenantWrites(edit.record, next)
		next.Tenant = new(c.findReportTenant(edit.record, next))
	}
}
