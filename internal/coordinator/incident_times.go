package coordinator

import (
	"cmp"

	"github.com/epochvol/epochvol/internal/wire"
)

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

// getCommitBound returns a time, in Unix nanoseconds, that the commit of report does not follow. A record
// cannot hold the time of its own commit. This coordinator has seen the present epoch begin, or has started after it.
func (c *Coordinator) getCommitBound(g *group, report *wire.FailoverReport) int64 {
	bound := cmp.Or(c.getEpochStart(g), c.getUnixNanoseconds()-int64(c.getTime()-c.observationStart))
	writableTime := report.WritableUnixNanoseconds
	if incident := c.incidents.FindIncident(report.IncidentId); incident != nil {
		writableTime = cmp.Or(writableTime, incident.FindGroup(g.record.Id, report).GetWritableUnixNanoseconds())
	}
	return min(bound, cmp.Or(writableTime, bound))
}
