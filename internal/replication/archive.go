package replication

import (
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

// readArchives reads the lost writes that this node saved as an old owner.
func (e *Engine) readArchives(task *eventloop.Task, request *wire.ArchiveRequest) *wire.NodeResponse {
	response := &wire.NodeResponse{}
	for _, query := range request.Queries {
		page, epoch := &wire.ArchivePage{}, store.Epoch(query.NewEpoch)
		response.Archives = append(response.Archives, page)
		g := e.groups[store.GroupID(query.GroupId)]
		if page.IsReady = g != nil && g.getEpoch() >= epoch; !page.IsReady {
			continue
		}
		archives := e.store.GetReplica(g.id).Archives
		index := slices.IndexFunc(archives, func(archive store.ArchiveState) bool { return archive.Epoch == epoch })
		if index < 0 {
			if horizon := g.metadata.CutHorizons[query.NewEpoch]; horizon != 0 {
				page.Range = &wire.SequenceRange{Start: horizon, End: horizon}
			}
			continue
		}
		page.WriteCount, page.ByteCount, page.Range = archives[index].WriteCount, archives[index].ByteCount, encodeRange(archives[index].Range)
		if !query.IncludeRecords {
			continue
		}
		pageBytes := archivePageBytes
		if query.IncludeData {
			pageBytes = archiveDataPageBytes
		}
		var err error
		task.RunBlocking(func() {
			var records []*store.Record
			records, err = e.store.ReadArchive(g.id, epoch, store.Sequence(query.AfterSequence), pageBytes)
			for _, record := range records {
				appendLostWrite(page, record, query.IncludeData)
			}
		})
		if e.checkStoreError(err) != nil && store.ListCorruptions(err) == nil {
			page.Error = describeError(err)
		}
	}
	e.awaitDurable(task)
	return response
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
