package coordinator

import (
	"slices"

	"github.com/epochvol/epochvol/internal/wire"
)

// getMirrorMaxEnd is GroupRecord.GetMirrorMaxEnd, also across planned changes of owner, which have no report.
// None of them can have led into a region that has not been active since it lost the group.
func (c *Coordinator) getMirrorMaxEnd(record *wire.GroupRecord, follower *wire.Follower) uint64 {
	maxEnd, r := record.GetMirrorMaxEnd(follower), c.regions[follower.Member.Region]
	isFormerMirror := follower.Role == wire.Role_ROLE_MIRROR && r != nil && r.name != record.Owner.Region
	if maxEnd > 0 || !isFormerMirror || r.isActive() || len(record.Reports) >= maxReportCount {
		return maxEnd
	}
	for _, report := range slices.Backward(record.Reports) {
		if report.NewOwner.GetRegion() == r.name {
			return 0
		}
		if report.OldOwner.GetRegion() == r.name && c.isLastRegionLoss(report.IncidentId, r) {
			return report.Fork
		}
	}
	return 0
}

// isLastRegionLoss reports whether incidentID is that of the latest failure of r.
func (c *Coordinator) isLastRegionLoss(incidentID uint64, r *region) bool {
	for _, incident := range slices.Backward(c.incidents.Incidents) {
		if incident.Region == r.name && incident.Node == "" {
			return incident.Id == incidentID
		}
	}
	return false
}
