package coordinator

import (
	"slices"
	"strings"

	"connectrpc.com/connect"

	"github.com/epochvol/epochvol/internal/quorum"
	"github.com/epochvol/epochvol/internal/security"
)

// checkNameAbsent returns `unavailable` if a volume or group that the quorum lacks may still exist, since a
// client takes `not_found` for a deletion. If tenant is not empty, only its groups count.
func (c *Coordinator) checkNameAbsent(name, tenant string) error {
	now := c.getTime()
	isSnapshotRecent := now-c.snapshotTime < replyTimeout
	var deletedGeneration uint64
	if record := c.names[quorum.TableVolumeNames.GetKey(name)].record; record.GetGroupId() == 0 {
		deletedGeneration = record.GetLastGeneration()
	}
	for _, n := range c.nodeList {
		isReportPending := !n.wasPolled || n.isReachable(now) && !c.hasApplied(n, c.snapshotRevision)
		if isSnapshotRecent && isReportPending && n.record.StoreId != 0 {
			return createError(connect.CodeUnavailable, "the quorum has no record of %q, and node %s has not reported its groups yet", name, n.record.Name)
		}
		for _, unlisted := range n.status.GetUnlistedGroups() {
			isVisible := tenant == "" || tenant == unlisted.Tenant
			isNameReused := deletedGeneration > unlisted.MaxGeneration
			if isVisible && !isNameReused && slices.Contains(unlisted.TargetNames, name) && !c.isObsolete(n, unlisted) {
				return createError(connect.CodeUnavailable, "the quorum lacks the record of %q, whose data node %s keeps: "+
					"rebuild the quorum to restore it", name, n.record.Name)
			}
		}
	}
	return c.checkVolumesKnown()
}

// getCallerTenant returns the tenant that sent request, or "" for another role.
func (c *Coordinator) getCallerTenant(request any) string {
	if role, name, _ := strings.Cut(c.callers[request], ":"); role == string(security.RoleTenant) {
		return name
	}
	return ""
}
