package replication

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/replication/transfer"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// A drain copies the lost writes that a node keeps to another node. Their sequences belong to another
// history than that of the destination's replica, so each copy has a store replica of its own.

// The requests of an attempt double from firstArchiveRequestBytes, so that even a short session makes progress.
const firstArchiveRequestBytes = 64 << 10

// getArchiveCopyID returns the store's key of a copy. Group IDs are random, so a collision is as
// unlikely as one between two groups.
func (g *group) getArchiveCopyID(newEpoch uint64) store.GroupID {
	digest := sha256.Sum256(fmt.Appendf(nil, "archive %d %d", uint64(g.id), newEpoch))
	return store.GroupID(binary.LittleEndian.Uint64(digest[:]))
}

// findArchiveReplica returns the key of the store replica with the lost writes of a report.
func (g *group) findArchiveReplica(newEpoch uint64) store.GroupID {
	if g.metadata.ArchiveCopies[newEpoch] {
		return g.getArchiveCopyID(newEpoch)
	}
	return g.id
}

// deleteArchiveCopy frees a finished or unfinished copy. The caller saves the metadata.
func (g *group) deleteArchiveCopy(newEpoch uint64) {
	if _, exists := g.metadata.ArchiveCopies[newEpoch]; exists {
		copyID := g.getArchiveCopyID(newEpoch)
		g.engine.store.DeleteReplica(copyID)
		delete(g.engine.groups, copyID) // A start loads it as a group without a record.
		delete(g.metadata.ArchiveCopies, newEpoch)
	}
}

// isArchiveCopyObsolete reports whether a report's holders have changed, and do not include this node.
// Until such a change, the controller may still record this node's copy.
func (e *Engine) isArchiveCopyObsolete(previous, current *wire.FailoverReport) bool {
	sources := current.ListArchiveSources()
	isLocal := func(member *wire.Member) bool { return member.GetNode() == e.options.NodeName }
	isSameStore := func(a, b *wire.Member) bool { return a.GetStoreId() == b.GetStoreId() }
	return current.ArchiveBackup != nil && !slices.ContainsFunc(sources, isLocal) &&
		!slices.EqualFunc(previous.ListArchiveSources(), sources, isSameStore)
}

// canContinueArchiveCopy reports whether a copy that began at changeCount may continue.
func (g *group) canContinueArchiveCopy(newEpoch, changeCount uint64) bool {
	_, exists := g.metadata.ArchiveCopies[newEpoch]
	return exists && g.changeCount == changeCount
}

func (e *Engine) copyArchives(task *eventloop.Task, request *wire.CopyArchivesRequest) *wire.NodeResponse {
	results := make([]*wire.GroupResult, len(request.Copies))
	task.RunParallel(len(results), transfer.MaxFetchTaskCount, func(task *eventloop.Task, index int) {
		results[index] = &wire.GroupResult{}
		if err := e.copyArchive(task, request.Copies[index]); err != nil {
			results[index].Error = wire.DescribeError(err)
		}
	})
	e.awaitDurable(task)
	return &wire.NodeResponse{Results: results}
}

func (e *Engine) copyArchive(task *eventloop.Task, request *wire.ArchiveCopy) error {
	// With this record adopted, no older assignment can remove the group and its copy.
	g, newEpoch := e.adoptRecord(request.Record), request.NewEpoch
	switch {
	case g == nil || g.metadata.Record.FindReport(newEpoch) == nil:
		return transfer.ErrReplicaChanged
	// An unrecorded copy of the old owner's list can be shorter than the mirror's list, which the report has taken since.
	case request.IsRepairOnly, g.metadata.ArchiveCopies[newEpoch] && g.checkArchiveCopy(e.options.NodeName, newEpoch) == nil:
		return g.repairArchive(task, newEpoch, request.RepairNodes)
	case g.isCopyingArchive:
		return fmt.Errorf("node %s is still copying", e.options.NodeName)
	}
	g.isCopyingArchive = true
	defer func() { g.isCopyingArchive = false }()
	if len(e.store.GetReplica(g.getArchiveCopyID(newEpoch)).Archives) > 0 {
		g.deleteArchiveCopy(newEpoch) // An earlier attempt has failed after its cut.
	}
	g.saveArchiveCopyState(newEpoch, false)
	source := cmp.Or(request.SourceNode, request.Record.FindReport(newEpoch).FindArchiveHolder().Node)
	changeCount := g.changeCount
	runFetch := func(task *eventloop.Task, queue *transfer.FetchQueue) error {
		if !g.canContinueArchiveCopy(newEpoch, changeCount) {
			return transfer.ErrReplicaChanged
		}
		err := g.fetchArchive(task, source, newEpoch, queue)
		if err == nil {
			g.saveArchiveCopyState(newEpoch, true)
		}
		return err
	}
	if err := e.getPeer(source).source.RunBackgroundFetch(task, runFetch); err != nil {
		return err
	}
	return g.repairArchive(task, newEpoch, request.RepairNodes)
}

func (g *group) saveArchiveCopyState(newEpoch uint64, isFinished bool) {
	if g.metadata.ArchiveCopies == nil {
		g.metadata.ArchiveCopies = map[uint64]bool{}
	}
	g.metadata.ArchiveCopies[newEpoch] = isFinished
	g.saveMetadata()
}

// fetchArchive appends the source's records to the copy's replica, and then cuts them into its archive.
// It continues after the records that an earlier attempt has stored.
func (g *group) fetchArchive(task *eventloop.Task, source string, newEpoch uint64, queue *transfer.FetchQueue) error {
	e, copyID, changeCount := g.engine, g.getArchiveCopyID(newEpoch), g.changeCount
	ranges := e.store.GetReplica(copyID).Ranges
	start, end := ranges[len(ranges)-1].Start, ranges[len(ranges)-1].End
	for maxBytes := firstArchiveRequestBytes; ; maxBytes = min(2*maxBytes, transfer.MaxSourceBytes) {
		result, err := g.transfer.CallSource(task, source, &wire.SourceRequest{
			Operation: wire.SourceOperation_SOURCE_OPERATION_ARCHIVE,
			After:     uint64(end), Through: newEpoch, MaxBytes: uint32(min(maxBytes, queue.GetRequestBytes())),
		})
		if err != nil {
			return err
		}
		e.awaitSpace(task)
		switch {
		case !g.canContinueArchiveCopy(newEpoch, changeCount):
			return transfer.ErrReplicaChanged
		case len(result.DecodedRecords) == 0:
			e.store.CutReplica(copyID, start, store.Epoch(newEpoch))
			return g.checkArchiveCopy(source, newEpoch)
		case e.isFull():
			return fmt.Errorf("node %s is full", e.options.NodeName)
		case end == 0:
			start = result.DecodedRecords[0].Sequence - 1
			end = start
			e.store.AddRange(copyID, store.Range{Start: start, End: start})
		}
		for _, record := range result.DecodedRecords {
			if record.Sequence != end+1 {
				return fmt.Errorf("node %s sent sequence %d after sequence %d", source, record.Sequence, end)
			}
			e.store.AppendRecord(copyID, record)
			end++
		}
	}
}

// checkArchiveCopy returns an error unless the copy has as many writes as the report.
func (g *group) checkArchiveCopy(source string, newEpoch uint64) error {
	var writeCount uint64
	for _, archive := range g.engine.store.GetReplica(g.getArchiveCopyID(newEpoch)).Archives {
		writeCount += archive.WriteCount
	}
	if expected := g.metadata.Record.FindReport(newEpoch).LostWriteCount; writeCount < expected {
		return fmt.Errorf("node %s has %d lost writes, expected %d", source, writeCount, expected)
	}
	return nil
}
