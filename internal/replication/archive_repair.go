package replication

import (
	"errors"
	"fmt"
	"slices"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/replication/transfer"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// No replica has a lost write, so only another holder of the report's archive can repair one.

// readLostWrites returns the last sequence and the corrupt blocks of the page after a sequence.
// At the archive's end, last is 0.
func (g *group) readLostWrites(
	task *eventloop.Task, newEpoch uint64, after store.Sequence, maxBytes int,
) (last store.Sequence, corruptions []*store.CorruptionError, err error) {
	e, id := g.engine, g.findArchiveReplica(newEpoch)
	var records []*store.Record
	task.RunBlocking(func() { records, err = e.store.ReadArchive(id, store.Epoch(newEpoch), after, maxBytes) })
	if len(records) == 0 {
		return 0, nil, e.checkStoreError(err)
	}
	// err omits the placeholders of the records that the store has in memory.
	for _, record := range records {
		for _, corruption := range transfer.ListRecordPlaceholders(record) {
			corruption.Group = id
			corruptions = append(corruptions, corruption)
		}
	}
	return records[len(records)-1].Sequence, corruptions, nil
}

// repairArchive repairs every corrupt block of a report's lost writes that one of nodes has.
func (g *group) repairArchive(task *eventloop.Task, newEpoch uint64, nodes []string) error {
	for after := store.Sequence(0); ; {
		last, corruptions, err := g.readLostWrites(task, newEpoch, after, archivePageBytes)
		if last == 0 {
			return err
		}
		if err := g.repairLostBlocks(task, newEpoch, corruptions, nodes); err != nil {
			return err
		}
		after = last
	}
}

// repairLostBlocks returns an error if a block stays corrupt, and one of nodes has not answered.
func (g *group) repairLostBlocks(task *eventloop.Task, newEpoch uint64, corruptions []*store.CorruptionError, nodes []string) error {
	var sequences []store.Sequence
	for _, corruption := range corruptions {
		sequences = append(sequences, corruption.Sequence)
	}
	slices.Sort(sequences)
	for _, sequence := range slices.Compact(sequences) {
		remaining := slices.DeleteFunc(slices.Clone(corruptions), func(c *store.CorruptionError) bool { return c.Sequence != sequence })
		corruptCount := len(remaining)
		remaining = g.repairFromOwnArchive(task, newEpoch, sequence, remaining)
		var errs error
		for index := 0; index < len(nodes) && len(remaining) > 0; index++ {
			if nodes[index] == g.engine.options.NodeName {
				continue
			}
			result, err := g.transfer.CallSource(task, nodes[index], &wire.SourceRequest{
				Operation: wire.SourceOperation_SOURCE_OPERATION_ARCHIVE,
				After:     uint64(sequence - 1), Through: newEpoch, MaxBytes: firstArchiveRequestBytes,
			})
			if errs = errors.Join(errs, err); err == nil && len(result.DecodedRecords) > 0 {
				remaining = g.engine.repairFromRecord(remaining, result.DecodedRecords[0])
			}
		}
		g.engine.transfers.CountCorruptBlocks(corruptCount, len(remaining))
		if len(remaining) > 0 && errs != nil {
			return fmt.Errorf("repair the lost write with sequence %d: %w", sequence, errs)
		}
		if len(remaining) > 0 {
			g.engine.logger.Error("no node could repair a lost write", "group", g.id, "new_epoch", newEpoch, "sequence", sequence)
		}
	}
	return nil
}

// repairFromOwnArchive returns the corruptions of a copy that the writes which this node itself has cut do not repair.
func (g *group) repairFromOwnArchive(
	task *eventloop.Task, newEpoch uint64, sequence store.Sequence, corruptions []*store.CorruptionError,
) []*store.CorruptionError {
	var records []*store.Record
	// repairFromRecord checks each block, and the scrub reports this archive's own errors.
	task.RunBlocking(func() { records, _ = g.engine.store.ReadArchive(g.id, store.Epoch(newEpoch), sequence-1, 1) })
	if len(records) == 0 {
		return corruptions
	}
	return g.engine.repairFromRecord(corruptions, records[0])
}

// repairFromRecord returns the corruptions for which record has no block with the right checksum.
func (e *Engine) repairFromRecord(corruptions []*store.CorruptionError, record *store.Record) []*store.CorruptionError {
	return slices.DeleteFunc(corruptions, func(c *store.CorruptionError) bool {
		data := findBlockData(record, blockAddress{c.Volume, c.Block})
		if record.Sequence != c.Sequence || data == nil || store.ComputeChecksum(data) != c.Checksum {
			return false
		}
		e.store.RepairBlock(c.Group, store.Version{
			Volume: c.Volume, Block: c.Block, BlockCount: 1, Sequence: c.Sequence, Data: data, Checksums: []uint32{c.Checksum},
		})
		e.logger.Warn("repaired a corrupt block of a lost write", "corruption", c.Error())
		return true
	})
}

// repairScrubbedArchive tries to repair a block that the scrub has found, and reports whether that is in a lost write.
func (e *Engine) repairScrubbedArchive(task *eventloop.Task, corruption *store.CorruptionError) bool {
	g := e.findArchiveGroup(corruption.Group)
	if g == nil {
		return false
	}
	for _, archive := range e.store.GetReplica(corruption.Group).Archives {
		newEpoch := uint64(archive.Epoch)
		report := g.metadata.Record.FindReport(newEpoch)
		_, corruptions, _ := g.readLostWrites(task, newEpoch, corruption.Sequence-1, 1)
		if report == nil || !slices.ContainsFunc(corruptions, func(other *store.CorruptionError) bool { return *other == *corruption }) {
			continue
		}
		var nodes []string
		for _, source := range report.ListArchiveSources() {
			nodes = append(nodes, source.Node)
		}
		if err := g.repairLostBlocks(task, newEpoch, []*store.CorruptionError{corruption}, nodes); err != nil {
			e.logger.Error("a lost write stays corrupt until the next scrub", "group", g.id, "error", err)
		}
		e.awaitDurable(task)
		return true
	}
	return false
}

// findArchiveGroup returns the group that has the store replica id, as its own or as a copy of lost writes, or nil.
func (e *Engine) findArchiveGroup(id store.GroupID) *group {
	if g := e.groups[id]; g != nil && g.metadata.Record != nil {
		return g
	}
	for _, g := range e.groups {
		for newEpoch := range g.metadata.ArchiveCopies {
			if g.getArchiveCopyID(newEpoch) == id {
				return g
			}
		}
	}
	return nil
}
