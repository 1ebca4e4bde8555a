package coordinator

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/wire"
)

// groupReport is a node's last report of all its groups, to which an incremental one refers.
type groupReport struct {
	// id is 0 if the node sends only complete reports.
	id   uint64
	time time.Duration
	// statuses are sorted by group ID, unless id is 0.
	statuses []*wire.GroupStatus
	// copies is from the process processID. It is nil if that is not ready, or is of 77829a80.
	copies    *wire.CopyReport
	processID uint64
	// unlistingRevision is the revision from which the node reports the groups of copies that lack a record, or 0.
	unlistingRevision int64

	busiestVolumes, slowestVolumes []*wire.VolumeActivity
}

// mergeStatus applies the answer to a request whose BaseReportId was r.id.
func (r *groupReport) mergeStatus(status *wire.NodeStatus, now time.Duration) {
	r.id, r.time = status.GroupReport.GetId(), now
	r.busiestVolumes = status.GroupReport.GetBusiestVolumes()
	r.slowestVolumes = status.GroupReport.GetSlowestVolumes()
	if !status.GroupReport.GetAreCopiesUnchanged() {
		r.copies, r.processID = status.GroupReport.GetCopies(), status.ProcessId
	}
	if !status.GroupReport.GetIsIncremental() {
		r.statuses = status.Groups
		return
	}
	for _, previous := range r.statuses {
		if previous.Load != nil {
			previous.Load.MonotonicNanoseconds = status.GroupReport.LoadNanoseconds
		}
	}
	compareID := func(s *wire.GroupStatus, id uint64) int { return cmp.Compare(s.Id, id) }
	for _, changed := range status.Groups {
		if index, exists := slices.BinarySearchFunc(r.statuses, changed.Id, compareID); exists {
			r.statuses[index] = changed
		} else {
			r.id = 0 // The next report is complete.
		}
	}
}

// applyGroupReport applies a status that describes all groups of n.
func (c *Coordinator) applyGroupReport(n *node, status *wire.NodeStatus, now time.Duration) {
	n.report.mergeStatus(status, now)
	c.unlistUnrecordedGroups(n, status.GroupReport.GetCopies())
	if c.applyGroupStatuses(n.report.statuses, now) == len(n.ownedGroups) {
		return
	}
	for _, g := range n.ownedGroups {
		if g.statusTime != now {
			c.activateGroup(g)
		}
	}
}

// applyGroupStatuses ignores the statuses of other epochs than the records'.
func (c *Coordinator) applyGroupStatuses(statuses []*wire.GroupStatus, now time.Duration) (appliedCount int) {
	for _, status := range statuses {
		g := c.groups[status.Id]
		if g == nil || g.record.Epoch != status.Epoch {
			continue
		}
		appliedCount++
		g.status, g.statusTime = status, now
		g.writes.applySequence(status.Appended, now)
		c.noteProtection(g)
		c.noteWritableTime(g)
		c.raiseFloor(g, status.Confirmed)
		c.fleet.ApplyMeasurement(g.record.Id, status.Load)
		isStandbyUnusable := !status.IsStandbyCurrent || status.IsStandbyOutOfSpace
		g.standbyFailTime = trackFailure(g.standbyFailTime, isStandbyUnusable, now)
		g.mirrorFailTime = trackFailure(g.mirrorFailTime, status.IsMirrorUnresponsive, now)
		if !isStatusSteady(status, g.record) {
			c.activateGroup(g)
		}
	}
	return appliedCount
}
