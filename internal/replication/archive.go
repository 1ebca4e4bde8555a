package replication

import (
	"maps"
	"slices"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

const (
	// archivePageBytes bounds the data that is read for one page of lost writes.
	archivePageBytes = 8 << 20
	// archiveDataPageBytes bounds a page that carries the data, which must cross a busy link within a client's timeout.
	archiveDataPageBytes = 512 << 10
)

// recordOwnerCut notes the replica's state before it is cut to the fork of report. The caller saves the metadata.
func (g *group) recordOwnerCut(report *wire.FailoverReport, forgottenFork *uint64) {
	cut := &wire.OwnerCut{End: uint64(g.end), ForgottenFork: forgottenFork}
	if e := g.engine; e.identity.Incarnation > report.OldOwnerIncarnation {
		cut.StartPosition = new(e.found.Position)
	}
	if g.metadata.OwnerCuts == nil {
		g.metadata.OwnerCuts = map[uint64]*wire.OwnerCut{}
	}
	g.metadata.OwnerCuts[report.NewEpoch] = cut
}

// findForgottenFork returns the lowest fork of the epochs that previous has and next lacks, or nil.
func findForgottenFork(previous, next *wire.GroupRecord) (fork *uint64) {
	for _, entry := range previous.GetHistory() {
		isSameEpoch := func(other *wire.EpochEntry) bool { return other.Epoch == entry.Epoch }
		isForgotten := entry.Epoch > next.History[0].Epoch && !slices.ContainsFunc(next.History, isSameEpoch)
		if isForgotten && (fork == nil || entry.Fork < *fork) {
			fork = new(entry.Fork)
		}
	}
	return fork
}

// deleteArchive frees all that the node keeps for report. The caller saves the metadata.
func (g *group) deleteArchive(report *wire.FailoverReport) {
	g.deleteArchiveCopy(report.NewEpoch)
	if e := g.engine; report.OldOwner.Node == e.options.NodeName {
		e.store.DeleteArchive(g.id, store.Epoch(report.NewEpoch))
		delete(g.metadata.CutHorizons, report.NewEpoch)
		delete(g.metadata.OwnerCuts, report.NewEpoch)
	}
}

// readArchives reads the lost writes that this node saved as an old owner, or has copied.
func (e *Engine) readArchives(task *eventloop.Task, request *wire.ArchiveRequest) *wire.NodeResponse {
	response := &wire.NodeResponse{}
	for _, query := range request.Queries {
		page := &wire.ArchivePage{}
		if g := e.groups[store.GroupID(query.GroupId)]; g != nil && g.getEpoch() >= store.Epoch(query.NewEpoch) {
			if query.IncludeRecords {
				page = g.readArchivePage(task, query)
			} else {
				page = g.describeArchive(query.NewEpoch)
				g.addVolumeLosses(page, query.NewEpoch)
			}
		}
		response.Archives = append(response.Archives, page)
	}
	e.awaitDurable(task)
	return response
}

func (g *group) describeArchive(newEpoch uint64) *wire.ArchivePage {
	page := &wire.ArchivePage{IsReady: true}
	if horizon := g.metadata.CutHorizons[newEpoch]; horizon != 0 {
		page.Range = &wire.SequenceRange{Start: horizon, End: horizon}
	}
	for _, archive := range g.engine.store.GetReplica(g.findArchiveReplica(newEpoch)).Archives {
		if archive.Epoch == store.Epoch(newEpoch) {
			page.WriteCount, page.ByteCount, page.Range = archive.WriteCount, archive.ByteCount, encodeRange(archive.Range)
		}
	}
	if cut := g.metadata.OwnerCuts[newEpoch]; cut != nil {
		// After a crash between the cut and the saving of the metadata, cut.End is that of the cut replica.
		page.OwnerCut = &wire.OwnerCut{End: max(cut.End, page.Range.GetEnd()), StartPosition: cut.StartPosition, ForgottenFork: cut.ForgottenFork}
	}
	return page
}

func (g *group) addVolumeLosses(page *wire.ArchivePage, newEpoch uint64) {
	totals := g.engine.store.CountArchivedWrites(g.findArchiveReplica(newEpoch), store.Epoch(newEpoch))
	for _, volume := range slices.Sorted(maps.Keys(totals)) {
		page.VolumeLosses = append(page.VolumeLosses, &wire.VolumeLoss{
			VolumeId: uint32(volume), WriteCount: totals[volume].WriteCount, ByteCount: totals[volume].ByteCount,
		})
	}
}

func (g *group) readArchivePage(task *eventloop.Task, query *wire.ArchiveQuery) *wire.ArchivePage {
	pageBytes := archivePageBytes
	if query.IncludeData {
		pageBytes = archiveDataPageBytes
	}
	records, err := g.readArchive(task, query.NewEpoch, store.Sequence(query.AfterSequence), pageBytes)
	// An archive that is deleted during the read yields no records, so its page must have no range.
	page := g.describeArchive(query.NewEpoch)
	if err != nil {
		page.Error = wire.DescribeError(err)
	}
	task.RunBlocking(func() {
		for _, record := range records {
			appendLostWrite(page, record, query.IncludeData)
		}
	})
	return page
}

// readArchive returns the lost writes after a sequence, with placeholders for corrupt blocks.
func (g *group) readArchive(task *eventloop.Task, newEpoch uint64, after store.Sequence, maxBytes int) (records []*store.Record, err error) {
	e, id := g.engine, g.findArchiveReplica(newEpoch)
	task.RunBlocking(func() { records, err = e.store.ReadArchive(id, store.Epoch(newEpoch), after, maxBytes) })
	if store.ListCorruptions(err) != nil {
		return records, nil
	}
	return records, e.checkStoreError(err)
}

// appendLostWrite adds record to page. Its data are the bytes that the client wrote, not whole blocks.
func appendLostWrite(page *wire.ArchivePage, record *store.Record, includesData bool) {
	encoded := &wire.LogRecord{
		Sequence: uint64(record.Sequence), Epoch: uint64(record.Epoch), Kind: uint32(record.Kind), VolumeId: uint32(record.Volume),
		Offset: record.Offset, Length: record.Length, UnixNanoseconds: record.UnixNanoseconds,
	}
	var checksum uint32
	if record.Kind == store.KindWrite && record.HasPlaceholder() {
		page.CorruptSequences = append(page.CorruptSequences, uint64(record.Sequence))
	} else if record.Kind == store.KindWrite {
		data := record.Data[record.Offset%store.BlockSizeBytes:][:record.Length]
		if checksum = store.ComputeChecksum(data); includesData {
			encoded.Data = data
		}
	}
	page.Records, page.WriteChecksums = append(page.Records, encoded), append(page.WriteChecksums, checksum)
}
