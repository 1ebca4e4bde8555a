package coordinator

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"connectrpc.com/connect"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator/incidents"
	"github.com/epochvol/epochvol/internal/coordinator/rebuild"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/wire"
)

// describeFailure returns the header of the incident that caused a failover.
func (c *Coordinator) describeFailure(report *wire.FailoverReport) *wire.IncidentHeader {
	header := &wire.IncidentHeader{
		Id: report.IncidentId, Reason: report.Reason, Region: report.OldOwner.Region,
		StartUnixNanoseconds:    cmp.Or(report.LastContactUnixNanoseconds, report.DetectedUnixNanoseconds),
		DetectedUnixNanoseconds: report.DetectedUnixNanoseconds, EndUnixNanoseconds: report.IncidentEndUnixNanoseconds,
	}
	if recoveryCause(report.Reason) != causeRegionLoss {
		header.Node, header.FailureDomain = report.OldOwner.Node, c.getFailureDomain(report.OldOwner.Node)
	}
	if n := c.nodes[header.Node]; recoveryCause(report.Reason) == causeSlowOwner && n.isSlow() {
		header.StartUnixNanoseconds = min(header.StartUnixNanoseconds, n.record.SlowStartUnixNanoseconds)
	}
	return header
}

// getFailureDomain returns the empty string if no node is called nodeName.
func (c *Coordinator) getFailureDomain(nodeName string) string {
	if n := c.nodes[nodeName]; n != nil {
		return n.record.FailureDomain
	}
	return ""
}

// listFailedNodes returns the absent nodes of incident, or all of its region.
func (c *Coordinator) listFailedNodes(incident *incidents.Incident) (nodes []*node) {
	if incident.Node == "" {
		return c.regions[incident.Region].nodes
	}
	for _, name := range incident.ListAbsentNodes() {
		if n := c.nodes[name]; n != nil {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// openIncident returns the incident of a failure that lasts. A new one starts at the last contact with any failed node.
func (c *Coordinator) openIncident(cause recoveryCause, regionName, nodeName string) *incidents.Incident {
	header := &wire.IncidentHeader{
		Reason: string(cause), Region: regionName, Node: nodeName, FailureDomain: c.getFailureDomain(nodeName),
	}
	var contactTime time.Duration
	for _, n := range c.listFailedNodes(&incidents.Incident{IncidentHeader: header}) {
		contactTime = max(contactTime, n.remoteContactTime)
	}
	now := c.getTime()
	header.DetectedUnixNanoseconds = c.getUnixNanoseconds()
	header.StartUnixNanoseconds = header.DetectedUnixNanoseconds - int64(now-cmp.Or(contactTime, now))
	return c.incidents.OpenIncident(header)
}

// assignIncident returns the ID of the incident that report belongs to. It is 0 for a planned
// change, and for an operator's promotion of a volume whose owner works.
func (c *Coordinator) assignIncident(g *group, report *wire.FailoverReport) uint64 {
	cause, owner := recoveryCause(report.Reason), report.OldOwner
	c.copyChangedReports()
	switch {
	case cause.isPlanned():
	case c.regions[owner.Region].isFailed():
		return c.openIncident(causeRegionLoss, owner.Region, "").Id
	case cause != causePromote:
		return c.incidents.OpenIncidentAfter(c.describeFailure(report), c.getEpochStart(g)).Id
	case !c.nodes[owner.Node].isUp(c.getTime()):
		return c.openIncident(causeNodeLoss, owner.Region, owner.Node).Id
	}
	return 0
}

// getEpochStart returns g.epochTime in Unix nanoseconds, or 0 if it is unknown.
func (c *Coordinator) getEpochStart(g *group) int64 {
	if g.epochTime == 0 {
		return 0
	}
	return c.getUnixNanoseconds() - int64(c.getTime()-g.epochTime)
}

// copyChangedReports precedes the choice of an incident's ID, since a report may name an incident
// that the previous coordinator did not store, or that a rebuilt quorum lacks.
func (c *Coordinator) copyChangedReports() {
	for _, id := range slices.Sorted(maps.Keys(c.reportChanges)) {
		c.copyReports(c.reportChanges[id])
	}
	clear(c.reportChanges)
}

// updateIncidents brings the incidents in memory up to date.
func (c *Coordinator) updateIncidents(now time.Duration) {
	c.copyChangedReports()
	for _, r := range c.regionList {
		// A new coordinator knows the last contact only once the other regions have answered.
		if r.isFailed() && c.isRegionUnreachable(r, now) {
			c.openIncident(causeRegionLoss, r.name, "")
		}
	}
	for _, n := range c.nodeList {
		if n.isLostWithRegion(now) {
			// Its downtime belongs to the region's incident, also while it starts.
			n.regionIncidentEndTime = now + connectTimeout
		} else if n.record.StoreId != 0 && !n.record.IsStopping() && c.isTimedOut(n, now) && now >= n.regionIncidentEndTime {
			c.openIncident(causeNodeLoss, n.record.Region, n.record.Name)
		}
	}
	for _, incident := range c.incidents.Incidents {
		if incident.EndUnixNanoseconds == 0 {
			c.recordReturns(incident, now)
		}
		incident.ResumeGroups(func(groupID uint64) (int64, bool) { return c.getResumptionTime(incident, groupID, now) })
	}
}

// recordReturns ends the failure of the incident's region, or of each of its nodes, that has returned.
func (c *Coordinator) recordReturns(incident *incidents.Incident, now time.Duration) {
	if incident.Node == "" && !c.regions[incident.Region].isFailed() {
		incident.EndIncident(c.getUnixNanoseconds())
		for _, n := range c.regions[incident.Region].nodes {
			c.addWaitingGroups(incident, n)
		}
	}
	for _, name := range incident.ListAbsentNodes() {
		if n := c.nodes[name]; n == nil || n.isHealthy(now) {
			incident.EndNodeFailure(name, c.getUnixNanoseconds())
			c.addWaitingGroups(incident, n)
		}
	}
	for _, n := range c.listFailedNodes(incident) {
		if n.region.isFailed() || c.getDowntime(n, now) >= ownerSilenceTimeout {
			n.downIncidentID = incident.Id
		}
	}
}

// addWaitingGroups adds the groups of n, which may be nil, to incident at its return. A node that was
// only slow, or cut off from some followers, has served them meanwhile.
func (c *Coordinator) addWaitingGroups(incident *incidents.Incident, n *node) {
	// A controller of format version 3 would count them as moved.
	if n == nil || n.downIncidentID != incident.Id || !c.hasFormatVersion(4) {
		return
	}
	for _, g := range n.ownedGroups {
		incident.AddWaitingGroup(n.record.Name, g.record.Id, g.record.Tenant, uint32(len(g.record.Volumes)))
	}
}

// getResumptionTime is the argument of incidents.Incident.ResumeGroups.
func (c *Coordinator) getResumptionTime(
	incident *incidents.Incident, groupID uint64, now time.Duration,
) (unixNanoseconds int64, isVoid bool) {
	g := c.groups[groupID]
	isOfIncident := func(report *wire.FailoverReport) bool { return report.IncidentId == incident.Id }
	switch {
	case g == nil || slices.ContainsFunc(g.record.Reports, isOfIncident):
		return 0, true
	case !c.getStatus(g, now).GetIsServing():
		return 0, false
	case g.writableUnixNanoseconds > incident.DetectedUnixNanoseconds:
		return g.writableUnixNanoseconds, false // The owner has restarted, and measured the time.
	}
	return c.getUnixNanoseconds(), false
}

// noteReports queues g, which may be nil, for copyReports.
func (c *cache) noteReports(g *group) {
	if g != nil && len(g.record.Reports) > 0 {
		c.reportChanges[g.record.Id] = g
	}
}

// noteWritableTime takes the time from the status that the owner has just sent. The owner has
// measured it, so neither the interval between polls nor an election makes it later.
func (c *Coordinator) noteWritableTime(g *group) {
	if g.writableEpoch == g.record.Epoch || g.status.ForkConfirmedNanoseconds == 0 {
		return
	}
	g.writableEpoch = g.record.Epoch
	g.writableUnixNanoseconds = c.nodes[g.record.Owner.Node].clock.estimateTime(g.status.ForkConfirmedNanoseconds)
	c.noteReports(g)
}

// copyReports copies the group's reports to their incidents.
func (c *Coordinator) copyReports(g *group) {
	for _, report := range g.record.Reports {
		incident := c.incidents.EnsureIncident(c.describeFailure(report))
		if incident == nil {
			continue
		}
		incident.EditGroup(g.record.Id, report, func(entry *wire.IncidentGroup) {
			c.copyLoss(entry, g, report)
			entry.WritableUnixNanoseconds = cmp.Or(entry.WritableUnixNanoseconds, report.WritableUnixNanoseconds)
			switch {
			case entry.WritableUnixNanoseconds != 0 || g.writableEpoch < report.NewEpoch:
			case g.writableEpoch < report.NewEpoch+rebuild.CounterMargin:
				// The report's epoch can end before its owner has sent a status.
				entry.WritableUnixNanoseconds = g.writableUnixNanoseconds
			default:
				entry.IsWritableTimeLost = true
			}
		})
	}
}

func (c *Coordinator) copyLoss(entry *wire.IncidentGroup, g *group, report *wire.FailoverReport) {
	var volumeCount uint32
	var minWriteCount uint64
	for _, volume := range g.record.Volumes {
		if volume.Id <= report.LastVolumeId {
			volumeCount++
			minWriteCount += c.describeFailover(g, volume, report).GetMinLostWriteCount()
		}
	}
	if entry.VolumeCount == 0 {
		entry.Tenant, entry.VolumeCount = c.findReportTenant(g.record, report), volumeCount
	}
	entry.IsLossPossible, entry.IsLossKnown = report.IsLossPossible, c.isReportComplete(g, report)
	entry.LostWriteCount, entry.LostBytes = max(report.LostWriteCount, minWriteCount), report.LostBytes
	entry.SurvivedBeforeUnixNanoseconds = 0
	if isPromotedCopyProven(report) {
		entry.SurvivedBeforeUnixNanoseconds = report.SurvivedBeforeUnixNanoseconds
	}
	entry.AcknowledgedUntilUnixNanoseconds = report.AcknowledgedUntilUnixNanoseconds
}

// ListIncidents implements AdminService.
func (c *Coordinator) ListIncidents(
	_ *eventloop.Task, request *epochvolv1.ListIncidentsRequest,
) (*epochvolv1.ListIncidentsResponse, error) {
	if err := c.checkReady(); err != nil {
		return nil, err
	}
	c.updateIncidents(c.getTime())
	response := &epochvolv1.ListIncidentsResponse{}
	for _, incident := range slices.Backward(c.incidents.Incidents) {
		isFull := request.MaxCount != 0 && len(response.Incidents) == int(request.MaxCount)
		if isFull || request.Id != 0 && request.Id != incident.Id {
			continue
		}
		summary := incident.SummarizeGroups(request.Tenant)
		summary.WaitingVolumeCount += c.countWaitingVolumes(incident, request.Tenant)
		if request.Tenant == "" || summary.MovedVolumeCount+summary.WaitingVolumeCount+summary.ResumedVolumeCount > 0 {
			response.Incidents = append(response.Incidents, summary)
		}
	}
	if request.Id != 0 && len(response.Incidents) == 0 {
		return nil, createError(connect.CodeNotFound, "incident %d does not exist", request.Id)
	}
	slices.Reverse(response.Incidents)
	return response, nil
}

func (c *Coordinator) findLastRegionIncident(regionName string) *incidents.Incident {
	for _, incident := range slices.Backward(c.incidents.Incidents) {
		if incident.Node == "" && incident.Region == regionName {
			return incident
		}
	}
	return nil
}

// countWaitingVolumes includes the nodes that have not returned with their region, since they get no incident of their own.
func (c *Coordinator) countWaitingVolumes(incident *incidents.Incident, tenant string) (count uint32) {
	hasEnded := incident.EndUnixNanoseconds != 0
	if hasEnded && incident != c.findLastRegionIncident(incident.Region) {
		return 0
	}
	for _, n := range c.listFailedNodes(incident) {
		if hasEnded && !n.isLostWithRegion(c.getTime()) {
			continue
		}
		for _, g := range n.ownedGroups {
			isSummarized := hasEnded && incident.HasWaitingGroup(n.record.Name, g.record.Id)
			if !isSummarized && (tenant == "" || g.record.Tenant == tenant) {
				count += uint32(len(g.record.Volumes))
			}
		}
	}
	return count
}
