package store

import (
	"fmt"
	"math"
	"slices"

	"github.com/epochvol/epochvol/internal/pool"
	"github.com/epochvol/epochvol/internal/store/index"
	"github.com/epochvol/epochvol/internal/store/log"
)

// ReadBlocks returns the newest version at or below at of each block, committed or not, or zeros.
// If at is below the horizon and is not pinned, each block has a state between at and the horizon.
// It returns a *CorruptionError if a block is unreadable or fails its checksum.
// It returns ErrNotRetained unless the replica holds the whole state at that sequence.
func (s *Store) ReadBlocks(group GroupID, volume VolumeID, block, blockCount uint64, at Sequence) ([]byte, error) {
	return getBufferData(s.ReadBuffer(group, volume, block, blockCount, at))
}

// InspectBlocks is ReadBlocks for a check of a replica that may have holes. It returns an older
// version or zeros for a block that the replica lacks, so its result must never reach a client.
func (s *Store) InspectBlocks(group GroupID, volume VolumeID, block, blockCount uint64, at Sequence) ([]byte, error) {
	return getBufferData(s.readBuffer(group, volume, block, blockCount, at, requireState(0)))
}

func getBufferData(buffer *pool.Buffer, err error) ([]byte, error) {
	if err != nil {
		return nil, err
	}
	return buffer.Data, nil
}

// ReadBuffer is ReadBlocks for a caller that releases the result.
func (s *Store) ReadBuffer(group GroupID, volume VolumeID, block, blockCount uint64, at Sequence) (*pool.Buffer, error) {
	return s.readBuffer(group, volume, block, blockCount, at, requireState(at))
}

func (s *Store) readBuffer(
	group GroupID, volume VolumeID, block, blockCount uint64, at Sequence, requirement viewRequirement,
) (*pool.Buffer, error) {
	blocks, err := checkBlockRange(block, blockCount)
	if err != nil {
		return nil, fmt.Errorf("read blocks: %w", err)
	}
	if blockCount > maxRecordBytes/BlockSizeBytes {
		return nil, fmt.Errorf("read blocks: blockCount=%d exceeds %d", blockCount, maxRecordBytes/BlockSizeBytes)
	}
	buffer := pool.AllocateDirtyBuffer(int(blockCount) * BlockSizeBytes)
	err = s.readReplica(group, requirement, func(view *replicaView, plan *readPlan) error {
		plan.buffer = buffer.Data
		return s.planBlocks(view, &blockWindow{volume: volume, blocks: blocks}, at, plan)
	})
	if err != nil {
		return nil, err
	}
	return buffer, nil
}

// planBlocks looks up the blocks of window, and adds them to plan. It clears the holes in plan.buffer,
// which may hold any data.
func (s *Store) planBlocks(view *replicaView, window *blockWindow, at Sequence, plan *readPlan) error {
	if window.blocks.Start == window.blocks.End || containsVolume(view.deletedVolumes, window.volume) {
		clear(plan.buffer)
		return nil
	}
	window.sources = append(window.sources[:0], make([]blockSource, window.blocks.End-window.blocks.Start)...)
	window.mergeTail(view, at)
	if slices.ContainsFunc(window.sources, func(source blockSource) bool { return source.sequence == 0 }) {
		if err := window.mergeIndex(view.reader, view.applied.findTree(window.volume), view.getIndexLimit(at)); err != nil {
			return err
		}
		if err := window.mergeBase(view, at); err != nil {
			return err
		}
		plan.reads = slices.Grow(plan.reads, len(window.sources))
	}
	for index, source := range window.sources {
		if !source.hasData() {
			clear(getBlockData(plan.buffer, index))
		}
		plan.addBlock(log.BlockIdentity{Group: view.group, Volume: window.volume, Block: window.blocks.Start + uint64(index), Sequence: source.sequence}, source, index)
	}
	return nil
}

// mergeIndex takes the versions at or below limit of t, which can be nil.
func (w *blockWindow) mergeIndex(reader *index.Reader, t *index.Tree, limit Sequence) error {
	walk := index.Walk{Blocks: w.blocks, MaxLeafCount: math.MaxInt, NewestThrough: limit}
	walk.VisitLeaf = func(versions []index.Version, bounds index.Range) uint64 {
		for _, version := range versions {
			if version.Sequence <= limit {
				w.mergeVersion(&version)
			}
		}
		return bounds.End
	}
	return reader.WalkTree(t, &walk)
}

// ReadVersion returns the one-block version written at exactly sequence, from the tail or the
// index, or ErrNotRetained. It does not search archives, whose sequences belong to another history.
func (s *Store) ReadVersion(group GroupID, volume VolumeID, block uint64, sequence Sequence) (Version, error) {
	blocks, err := checkBlockRange(block, 1)
	if err != nil {
		return Version{}, fmt.Errorf("read version: %w", err)
	}
	var version Version
	err = s.readReplica(group, viewRequirement{usesIndex: true}, func(view *replicaView, plan *readPlan) error {
		window := blockWindow{volume: volume, blocks: blocks, sources: make([]blockSource, 1)}
		if index, isInTail := searchEntries(view.tail, sequence); isInTail {
			window.mergeEntry(view.tail[index], blocks)
		} else if err := window.mergeIndex(view.reader, view.applied.findTree(volume), sequence); err != nil {
			return err
		}
		if sequence == BaseSequence {
			if err := window.mergeBase(view, sequence); err != nil {
				return err
			}
		}
		source := window.sources[0]
		if source.sequence != sequence || sequence == 0 || containsVolume(view.deletedVolumes, volume) {
			return fmt.Errorf("read version: group=%d volume=%d block=%d sequence=%d: %w", group, volume, block, sequence, ErrNotRetained)
		}
		version = Version{Volume: volume, Block: block, BlockCount: 1, Sequence: sequence}
		if source.hasData() {
			plan.allocateBuffer(1)
			plan.addBlock(log.BlockIdentity{Group: group, Volume: volume, Block: block, Sequence: sequence}, source, 0)
			version.Data, version.Checksums = plan.buffer, []uint32{source.Checksum}
		}
		return nil
	})
	if err != nil {
		return Version{}, err
	}
	return version, nil
}

// ReadRecords returns consecutive tail records from after+1 up to through: at least one, and no
// more once their data reaches maxBytes. It returns ErrNotRetained if after is below the horizon,
// or if there is no such record. The caller must not modify the records.
// If ListCorruptions finds blocks in the error, the records are returned too, with placeholders.
func (s *Store) ReadRecords(group GroupID, after, through Sequence, maxBytes int) (records []*Record, err error) {
	err = s.readReplica(group, viewRequirement{}, func(view *replicaView, plan *readPlan) error {
		startIndex, endIndex := countThrough(view.tail, after), countThrough(view.tail, through)
		if after < view.horizon || startIndex >= endIndex {
			return fmt.Errorf("read records: group=%d after=%d through=%d horizon=%d: %w", group, after, through, view.horizon, ErrNotRetained)
		}
		records = plan.addRecords(group, view.tail[startIndex:endIndex], view.deletedVolumes, maxBytes)
		return nil
	})
	if err != nil && ListCorruptions(err) == nil {
		return nil, err
	}
	return records, err
}

// ReadArchive is ReadRecords for an archive. It returns no records at the end, or if there is no such archive.
func (s *Store) ReadArchive(group GroupID, archive Epoch, after Sequence, maxBytes int) (records []*Record, err error) {
	err = s.readReplica(group, viewRequirement{}, func(view *replicaView, plan *readPlan) error {
		records = nil
		if index, exists := searchArchives(view.archives, archive); exists && after < maxSequence {
			entries := view.archives[index].entries
			startIndex, _ := searchEntries(entries, after+1)
			records = plan.addRecords(group, entries[startIndex:], nil, maxBytes)
		}
		return nil
	})
	if err != nil && ListCorruptions(err) == nil {
		return nil, err
	}
	return records, err
}

// addRecords returns the records of the first entries, and plans the reads that fill their data.
func (p *readPlan) addRecords(group GroupID, entries []*entry, deletedVolumes []VolumeID, maxBytes int) (records []*Record) {
	var uncachedIndexes []int
	sizeBytes, blockCount := 0, 0
	for index, e := range entries {
		sizeBytes += int(e.getLayout().countDataBlocks())*BlockSizeBytes + mutationOverheadBytes
		if index > 0 && sizeBytes > maxBytes {
			break
		}
		var record *Record
		if containsVolume(deletedVolumes, e.volume) {
			record = &Record{Sequence: e.sequence, Epoch: e.epoch, Kind: KindMarker, Volume: e.volume, UnixNanoseconds: e.unixNanoseconds}
		} else if cached := e.record.Load(); cached != nil {
			record = new(e.getHeader())
			record.Data, record.Checksums = slices.Clone(cached.Data), slices.Clone(cached.Checksums)
		} else {
			record = new(e.getHeader())
			uncachedIndexes = append(uncachedIndexes, index)
			blockCount += len(e.blocks)
		}
		records = append(records, record)
	}
	p.allocateBuffer(blockCount)
	for _, index := range uncachedIndexes {
		e, record, start := entries[index], records[index], len(p.reads)*BlockSizeBytes
		for dataIndex, block := range e.blocks {
			p.addBlock(log.BlockIdentity{Group: group, Volume: e.volume, Block: e.getLayout().getBlock(dataIndex), Sequence: e.sequence}, blockSource{BlockReference: block}, len(p.reads))
			record.Checksums = append(record.Checksums, block.Checksum)
			record.Data = slices.Clip(p.buffer[start : len(p.reads)*BlockSizeBytes])
		}
	}
	return records
}
