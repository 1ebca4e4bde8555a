package coordinator

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/wire"
)

// A copy of lost writes does not wait for a node that has been down for rebuild_delay. That node may have the only
// intact copy of a block, so the report keeps it as an absent holder until it has returned, or its store is gone.

// keepAbsentHolders precedes addArchiveHolder. It adds the stores that a copy has not asked.
func (c *Coordinator) keepAbsentHolders(report *wire.FailoverReport, askedNames []string) {
	if !c.hasFormatVersion(3) {
		return
	}
	for _, n := range c.listArchiveStores(report) {
		if slices.Contains(askedNames, n.record.Name) {
			continue
		}
		if hasCopy := slices.Contains(c.listArchiveNodes(report), n); n.record.Name == report.OldMirror.GetNode() {
			report.AbsentMirrorHasCopy = hasCopy
		} else if hasCopy {
			// An absent holder in FallbackMirrors counts as having only its own list.
			report.FallbackMirrors = slices.DeleteFunc(report.FallbackMirrors, func(mirror *wire.Member) bool { return mirror.Node == n.record.Name })
		}
		releaseAbsentHolder(report, n.record.Name)
		report.AbsentHolders = append(report.AbsentHolders, n.getMember())
	}
}

func releaseAbsentHolder(report *wire.FailoverReport, name string) {
	report.AbsentHolders = slices.DeleteFunc(report.AbsentHolders, func(member *wire.Member) bool { return member.Node == name })
}

// listReachableArchiveNodes is listHolderNodes without the nodes that do not answer.
func (c *Coordinator) listReachableArchiveNodes(report *wire.FailoverReport, now time.Duration) []*node {
	return slices.DeleteFunc(c.listHolderNodes(report), func(n *node) bool { return !n.isReachable(now) })
}

// repairSource identifies an absent holder of one of a group's reports.
type repairSource struct {
	newEpoch uint64
	node     *node
}

// canReleaseAbsentHolder reports whether a repair from source would reach each holder that has not
// been down for rebuild_delay. A drain of source does not wait for that.
func (c *Coordinator) canReleaseAbsentHolder(source *node, report *wire.FailoverReport, now time.Duration) bool {
	isAwaited := func(holder *node) bool { return !holder.isReachable(now) && !c.isDownForRebuildDelay(holder) }
	return source == nil || source.record.IsDraining || !slices.ContainsFunc(c.listHolderNodes(report), isAwaited)
}

// findDueAbsentHolder returns an absent holder that a holder can ask now or that no longer exists, or nil.
func (c *Coordinator) findDueAbsentHolder(g *group, report *wire.FailoverReport, now time.Duration) *wire.Member {
	for _, source := range report.AbsentHolders {
		n := c.findStore(source)
		isWaiting := slices.Contains(g.retainedRepairSources, repairSource{report.NewEpoch, n}) && !c.canReleaseAbsentHolder(n, report, now)
		if n == nil || !isWaiting && n.isUp(now) && len(c.listReachableArchiveNodes(report, now)) > 0 {
			return source
		}
	}
	return nil
}

// planArchiveRepair adds g to plan if one of its absent holders is due, and reports whether it did.
func (c *Coordinator) planArchiveRepair(g *group, plan *inspectionPlan, now time.Duration) bool {
	for _, report := range g.record.Reports {
		source := c.findDueAbsentHolder(g, report, now)
		if n := c.findStore(source); source != nil && len(plan.archiveRepairs.items[n]) < maxInspectionBatchSize {
			plan.archiveRepairs.addItem(n, g)
			return true
		}
	}
	return false
}

// repairArchives releases one due absent holder of each report, once the holders have repaired their copies from it.
func (c *Coordinator) repairArchives(task *eventloop.Task, _ *node, groups []*group) {
	records := make([]*wire.GroupRecord, len(groups))
	task.RunParallel(len(groups), maxArchiveCallCount, func(task *eventloop.Task, index int) {
		g := groups[index]
		records[index], g.archiveMoveError = proto.CloneOf(g.record), nil
		for _, report := range records[index].Reports {
			member := c.findDueAbsentHolder(g, report, c.getTime())
			source := repairSource{report.NewEpoch, c.findStore(member)}
			canRelease := c.canReleaseAbsentHolder(source.node, report, c.getTime())
			if err := c.repairHolders(task, g, report, source.node); err != nil {
				g.archiveMoveError = err
				continue
			}
			g.retainedRepairSources = slices.DeleteFunc(g.retainedRepairSources, func(other repairSource) bool { return other == source })
			if canRelease {
				releaseAbsentHolder(report, member.GetNode())
			} else {
				g.retainedRepairSources = append(g.retainedRepairSources, source)
			}
		}
	})
	c.commitReports(task, groups, records)
}

// repairHolders accepts a nil source.
func (c *Coordinator) repairHolders(task *eventloop.Task, g *group, report *wire.FailoverReport, source *node) error {
	if source == nil {
		return nil
	}
	for _, holder := range c.listReachableArchiveNodes(report, c.getTime()) {
		request := &wire.CopyArchivesRequest{Copies: []*wire.ArchiveCopy{{
			Record: g.record, NewEpoch: report.NewEpoch, RepairNodes: []string{source.record.Name}, IsRepairOnly: true,
		}}}
		response, err := c.callNode(task, holder, &wire.NodeRequest{Kind: &wire.NodeRequest_CopyArchives{CopyArchives: request}}, fetchTimeout)
		if err := getResultError(response, err, 0); err != nil {
			return err
		}
	}
	return nil
}

// replaceCorruptWrites takes each corrupt write of page from other, if it is intact there.
func replaceCorruptWrites(page, other *wire.ArchivePage) {
	findIndex := func(page *wire.ArchivePage, sequence uint64) int {
		return slices.IndexFunc(page.Records, func(record *wire.LogRecord) bool { return record.Sequence == sequence })
	}
	page.CorruptSequences = slices.DeleteFunc(page.CorruptSequences, func(sequence uint64) bool {
		index, otherIndex := findIndex(page, sequence), findIndex(other, sequence)
		if index < 0 || otherIndex < 0 || slices.Contains(other.CorruptSequences, sequence) {
			return false
		}
		page.Records[index], page.WriteChecksums[index] = other.Records[otherIndex], other.WriteChecksums[otherIndex]
		return true
	})
}
