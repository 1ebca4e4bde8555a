package coordinator

import (
	"github.com/epochvol/epochvol/internal/coordinator/incidents"
	"github.com/epochvol/epochvol/internal/wire"
)

// Incidents are only in the quorum, and a rebuild derives them from the reports that the nodes have.
// A report therefore gets its incident's times, but only at the incident's end: during a region's
// failover a second commit for each group would delay the others.

// findUncopiedIncident returns the incident of report unless report has its times. Otherwise it returns nil.
func (c *Coordinator) findUncopiedIncident(report *wire.FailoverReport) *incidents.Incident {
	if report.IncidentEndUnixNanoseconds != 0 {
		return nil
	}
	return c.incidents.FindIncident(report.IncidentId)
}

func (c *Coordinator) planIncidentTimes(edit *recordEdit) {
	for index, report := range edit.record.Reports {
		if incident := c.findUncopiedIncident(report); incident != nil && incident.EndUnixNanoseconds != 0 {
			next := edit.editRecord().Reports[index]
			next.IncidentEndUnixNanoseconds = incident.EndUnixNanoseconds
			next.WritableUnixNanoseconds = incident.FindGroup(edit.record.Id, report).GetWritableUnixNanoseconds()
		}
	}
}
