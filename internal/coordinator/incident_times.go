package coordinator

// Incidents are only in the quorum, and a rebuild derives them from the reports that the nodes have.
// A report therefore gets its incident's times, but only at the incident's end: during a region's
// failover a second commit for each group would delay the others.

func (c *Coordinator) planIncidentTimes(edit *recordEdit) {
	for index, report := range edit.record.Reports {
		c.planReportTenant(edit, index)
		incident := c.incidents.FindIncident(report.IncidentId)
		if report.IncidentEndUnixNanoseconds == 0 && incident != nil && incident.EndUnixNanoseconds != 0 {
			next := edit.editRecord().Reports[index]
			next.IncidentEndUnixNanoseconds = incident.EndUnixNanoseconds
			next.WritableUnixNanoseconds = incident.FindGroup(edit.record.Id, report).GetWritableUnixNanoseconds()
		}
	}
}
