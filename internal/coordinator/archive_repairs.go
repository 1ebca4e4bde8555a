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

// archiveRepair is the repair of one holder of a report from an absent holder.
type archiveRepair struct {
	newEpoch       uint64
	source, holder *node
}

// findAwaitedHolder returns an unreachable holder for whose repair the absent holders are kept, or nil.
func (c *Coordinator) findAwaitedHolder(report *wire.FailoverReport, now time.Duration) *node {
	for _, holder := range c.listHolderNodes(report) {
		if !holder.isReachable(now) && !c.isDownForRebuildDelay(holder) {
			return holder
		}
	}
	return nil
}

// isRepairDue reports whether source can be released after a repair, or has yet to repair a reachable holder.
func (c *Coordinator) isRepairDue(g *group, report *wire.FailoverReport, source *node, now time.Duration) bool {
	canRelease := c.findAwaitedHolder(report, now) == nil
	return source.isUp(now) && slices.ContainsFunc(c.listReachableArchiveNodes(report, now), func(holder *node) bool {
		return canRelease || !g.finishedRepairs[archiveRepair{report.NewEpoch, source, holder}]
	})
}

// findDueAbsentHolder returns an absent holder that a holder can ask now or that no longer exists, or nil.
func (c *Coordinator) findDueAbsentHolder(g *group, report *wire.FailoverReport, now time.Duration) *wire.Member {
	for _, source := range report.AbsentHolders {
		if n := c.findStore(source); n == nil || c.isRepairDue(g, report, n, now) {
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
			source, holders := c.findStore(member), c.listReachableArchiveNodes(report, c.getTime())
			canRelease := source == nil || c.findAwaitedHolder(report, c.getTime()) == nil
			err := c.repairHolders(task, g, report, source)
			if err == nil {
				err = c.adoptLongerArchive(task, g, report, member)
			}
			if err != nil {
				g.archiveMoveError = err
				continue
			}
			if canRelease {
				releaseAbsentHolder(report, member.GetNode())
			}
			if g.finishedRepairs == nil {
				g.finishedRepairs = map[archiveRepair]bool{}
			}
			for _, holder := range holders {
				g.finishedRepairs[archiveRepair{report.NewEpoch, source, holder}] = !canRelease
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
