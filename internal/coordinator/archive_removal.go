package coordinator

import (
	"cmp"
	"maps"
	"slices"

	"connectrpc.com/connect"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/wire"
)

// verifyRemainingArchives precedes the removal of n. It reads the other copies of the lost writes
// that n keeps, since no record shows whether those are intact.
func (c *Coordinator) verifyRemainingArchives(task *eventloop.Task, n *node) error {
	if err := c.checkLostWritesMoved(n, false); err != nil {
		return err
	}
	var groups []*group
	var reports []*wire.FailoverReport
	isNodeStore := func(member *wire.Member) bool { return c.findStore(member) == n }
	for _, id := range slices.Sorted(maps.Keys(n.groups)) {
		for _, report := range n.groups[id].record.Reports {
			stores := append(report.ListArchiveSources(), report.ListRetainingMirrors()...)
			if report.LostWriteCount > 0 && slices.ContainsFunc(stores, isNodeStore) {
				groups, reports = append(groups, n.groups[id]), append(reports, report)
			}
		}
	}
	var firstErr error
	task.RunParallel(len(reports), maxArchiveCallCount, func(task *eventloop.Task, index int) {
		if firstErr == nil {
			err := c.verifyRemainingArchive(task, n, groups[index], reports[index])
			firstErr = cmp.Or(firstErr, err)
		}
	})
	return firstErr
}

func (c *Coordinator) verifyRemainingArchive(task *eventloop.Task, n *node, g *group, report *wire.FailoverReport) error {
	request := &epochvolv1.ListLostWritesRequest{Name: cmp.Or(g.record.Volumes...).GetName()}
	sources := slices.DeleteFunc(c.listArchiveNodes(report), func(source *node) bool { return !source.isReachable(c.getTime()) })
	for {
		page, err := c.readArchivePage(task, g, report, sources, request)
		if err != nil || len(page.Records) == 0 {
			return err
		}
		if volume, sequence := findCorruptWrite(g.record, page); volume != nil {
			return createError(connect.CodeFailedPrecondition,
				"node %s may have the only intact copy of the write with sequence %d that volume %s lost in the failover to epoch %d: "+
					"start and drain it, or give that write up with --abandon-lost-writes",
				n.record.Name, sequence, volume.Name, report.NewEpoch)
		}
		request.AfterSequence = page.Records[len(page.Records)-1].Sequence
		if request.AfterSequence >= page.Range.End {
			return nil
		}
	}
}

// findCorruptWrite returns the volume and the sequence of the first corrupt write of page whose volume exists, or nil.
func findCorruptWrite(record *wire.GroupRecord, page *wire.ArchivePage) (*wire.VolumeRecord, uint64) {
	for _, write := range page.Records {
		if volume := record.FindVolumeByID(write.VolumeId); volume != nil && slices.Contains(page.CorruptSequences, write.Sequence) {
			return volume, write.Sequence
		}
	}
	return nil, 0
}
