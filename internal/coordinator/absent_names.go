package coordinator

import (
	"slices"
	"strings"

	"connectrpc.com/connect"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/quorum"
	"github.com/epochvol/epochvol/internal/security"
	"github.com/epochvol/epochvol/internal/wire"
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
		hasUnrecordedGroup := n.report.unlistingRevision > 0 && !c.hasApplied(n, n.report.unlistingRevision)
		if isSnapshotRecent && isReportPending && n.record.StoreId != 0 || hasUnrecordedGroup {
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

// unlistUnrecordedGroups tells n of each group in copies that has neither a record nor a tombstone.
// A node that has the revision of this coordinator's snapshot gets no complete assignment, which would omit them.
func (c *Coordinator) unlistUnrecordedGroups(n *node, copies *wire.CopyReport) {
	if n.status.Revision < c.snapshotRevision || n.status.Revision > c.revision || !c.hasFormatVersion(3) {
		return
	}
	revision, isFound := c.revision+1, false
	for _, id := range slices.Concat(copies.GetCurrentGroupIds(), copies.GetDetachedGroupIds()) {
		if _, isChanged := n.changedGroups[id]; c.groups[id] == nil && !c.deletions.hasTombstone(id) && !isChanged {
			n.changedGroups[id], n.report.unlistingRevision, isFound = revision, revision, true
		}
	}
	if !isFound {
		return
	}
	// The node ignores an assignment of the revision that it has.
	c.SpawnTask(func(task *eventloop.Task) {
		for c.revision < revision {
			c.commitTransactions(task, createPut(quorum.TableCluster.GetKey(""), c.clusterRevision, c.cluster))
			task.SleepFor(retryInterval)
		}
	})
}

// getCallerTenant returns the tenant that sent request, or "" for another role.
func (c *Coordinator) getCallerTenant(request any) string {
	if role, name, _ := strings.Cut(c.callers[request], ":"); role == string(security.RoleTenant) {
		return name
	}
	return ""
}
