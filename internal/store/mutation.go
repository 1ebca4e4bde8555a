package store

import (
	"fmt"
	"slices"

	"github.com/epochvol/epochvol/internal/receipt"
	"github.com/epochvol/epochvol/internal/store/codec"
	"github.com/epochvol/epochvol/internal/store/segment"
)

// Mutations never block and do no I/O. Readers see them at once. A crash keeps a prefix of them
// that includes everything before the last CommitMutations. A violated precondition panics.

type mutationKind uint8

const (
	mutationAppend mutationKind = iota + 1
	mutationSetHorizon
	mutationAddRange
	mutationInsertVersions
	mutationSetPins
	mutationCut
	mutationDeleteArchive
	mutationDeleteVolume
	mutationDeleteReplica
	mutationSetMetadata
	mutationRepairBlock
	mutationMergeReceipts
	mutationUnpinRanges
	mutationDropPrefix
	mutationRestoreVolume
	mutationAttachBase
	mutationReleaseBase
)

// mutationOverheadBytes is what a mutation or a record counts for in a size limit, besides its data.
const mutationOverheadBytes = 64

type mutation struct {
	kind     mutationKind
	group    GroupID
	sequence Sequence
	// argument is the range's start, the archive's epoch, the volume or the base's source.
	argument uint64
	entry    *entry
	details  *mutationDetails
	// current is the replica of the current state that was mutated; nil during recovery.
	current *replica
}

type mutationDetails struct {
	entries  []*entry
	pins     []Sequence
	volumes  []VolumeID
	metadata []byte
	receipts *receipt.Table
}

// AppendRecord adds record, whose Sequence must follow the replica's end, to the tail.
// The store retains record.Buffer, and the caller must not modify the data or the checksums.
func (s *Store) AppendRecord(group GroupID, record *Record) {
	s.addMutation(mutation{kind: mutationAppend, group: group, entry: newCheckedEntry(group, record)})
}

// SetHorizon raises the horizon to min(horizon, end). If that changes nothing, it is not a mutation.
func (s *Store) SetHorizon(group GroupID, horizon Sequence) {
	s.addMutation(mutation{kind: mutationSetHorizon, group: group, sequence: horizon})
}

// AddRange declares r covered. Either r.End is at most the horizon, or r is empty and above the
// end. In the second case the tail moves to the index, and the horizon becomes r.End.
func (s *Store) AddRange(group GroupID, r Range) {
	s.addMutation(mutation{kind: mutationAddRange, group: group, sequence: r.End, argument: uint64(r.Start)})
}

// InsertVersions adds versions, each at or below the horizon, in any order. It ignores those that
// are already present, and those whose sequence is in a covered range. The store keeps their data.
func (s *Store) InsertVersions(group GroupID, versions []Version) {
	entries := make([]*entry, len(versions))
	for index, version := range versions {
		entries[index] = newVersionEntry(group, version)
	}
	s.addMutation(mutation{kind: mutationInsertVersions, group: group, details: &mutationDetails{entries: entries}})
}

// SetPins replaces the explicit pins. A new pin below the horizon must be inside a hole.
func (s *Store) SetPins(group GroupID, pins []Sequence) {
	if len(pins) > maxPinCount {
		panic(fmt.Sprintf("set pins: group=%d pinCount=%d exceeds %d", group, len(pins), maxPinCount))
	}
	sortedPins := slices.Compact(slices.Sorted(slices.Values(pins)))
	s.addMutation(mutation{kind: mutationSetPins, group: group, details: &mutationDetails{pins: sortedPins}})
}

// CutReplica removes everything above sequence. Unless archive is 0, the removed tail records are added
// to the archive of that epoch. If sequence is below the horizon, the replica ends at the highest
// covered pin or range end at or below sequence, or becomes empty. Pins and metadata remain.
// With unpinned ranges it becomes empty, unless sequence is a pin in the first range. It also becomes
// empty instead of ending below a state that is another replica's base.
func (s *Store) CutReplica(group GroupID, sequence Sequence, archive Epoch) {
	s.addMutation(mutation{kind: mutationCut, group: group, sequence: sequence, argument: uint64(archive)})
}

// DeleteArchive frees an archive, if it exists.
func (s *Store) DeleteArchive(group GroupID, archive Epoch) {
	s.addMutation(mutation{kind: mutationDeleteArchive, group: group, argument: uint64(archive)})
}

// DeleteVolume frees a volume. It then reads as zeros, and its tail records, even later ones, read
// back as KindMarker with Offset 0. Archives keep their records.
func (s *Store) DeleteVolume(group GroupID, volume VolumeID) {
	s.addMutation(mutation{kind: mutationDeleteVolume, group: group, argument: uint64(volume)})
}

// RestoreVolume ends the effect of DeleteVolume on records that are not in the index yet, and on later
// ones. The freed blocks keep reading as zeros. It does nothing unless the volume is deleted.
func (s *Store) RestoreVolume(group GroupID, volume VolumeID) {
	s.addMutation(mutation{kind: mutationRestoreVolume, group: group, argument: uint64(volume)})
}

// DeleteReplica frees a replica with its archives, pins and metadata.
func (s *Store) DeleteReplica(group GroupID) {
	s.addMutation(mutation{kind: mutationDeleteReplica, group: group})
}

// SetMetadata replaces the replica's opaque metadata with a copy of value.
func (s *Store) SetMetadata(group GroupID, value []byte) {
	if len(value) > maxMetadataBytes {
		panic(fmt.Sprintf("set metadata: group=%d length=%d exceeds %d", group, len(value), maxMetadataBytes))
	}
	s.addMutation(mutation{kind: mutationSetMetadata, group: group, details: &mutationDetails{metadata: append([]byte(nil), value...)}})
}

// RepairBlock replaces the stored data of a one-block version in the index, the tail or an archive.
// It changes only copies that were written with the same checksum, because an archive can hold
// a different write with the same sequence.
func (s *Store) RepairBlock(group GroupID, version Version) {
	if version.BlockCount != 1 || version.Data == nil {
		panic(fmt.Sprintf("repair block: group=%d blockCount=%d dataBytes=%d is not one block of data", group, version.BlockCount, len(version.Data)))
	}
	s.addMutation(mutation{kind: mutationRepairBlock, group: group, entry: newVersionEntry(group, version)})
	s.insertRepairedBaseBlock(group, version)
}

func newCheckedEntry(group GroupID, record *Record) *entry {
	e := newEntry(record)
	blockCount := e.getLayout().countDataBlocks()
	if !e.isAddressable() || uint64(len(record.Checksums)) != blockCount || uint64(len(record.Data)) != blockCount*BlockSizeBytes {
		panic(fmt.Sprintf("invalid record: group=%d sequence=%d kind=%d offset=%d length=%d dataBytes=%d checksumCount=%d",
			group, record.Sequence, record.Kind, record.Offset, record.Length, len(record.Data), len(record.Checksums)))
	}
	return e
}

// newVersionEntry represents version as the record that would create it.
func newVersionEntry(group GroupID, version Version) *entry {
	if version.Block > maxBlockCount || version.BlockCount > maxBlockCount {
		panic(fmt.Sprintf("invalid version: group=%d block=%d blockCount=%d", group, version.Block, version.BlockCount))
	}
	record := &Record{
		Sequence: version.Sequence, Kind: KindWrite, Volume: version.Volume, Offset: version.Block * BlockSizeBytes,
		Length: version.BlockCount * BlockSizeBytes, Data: version.Data, Checksums: version.Checksums,
	}
	if len(version.Data) == 0 {
		record.Kind = KindZero
	}
	return newCheckedEntry(group, record)
}

func (s *Store) addMutation(m mutation) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	r, exists := s.replicas[m.group]
	if !exists {
		r = newReplica(m.group)
		r.resetPosition = s.lastDeletePosition // The applied state can still hold a deleted predecessor.
	} else if m.kind == mutationSetHorizon && min(m.sequence, r.getEnd()) <= r.horizon {
		return
	}
	if m.kind == mutationRestoreVolume && !containsVolume(r.deletedVolumes, VolumeID(m.argument)) {
		return
	}
	if err := r.checkMutation(&m); err != nil {
		panic(err)
	}
	if !exists {
		s.replicas[m.group] = r
	}
	s.position++
	switch m.kind {
	case mutationInsertVersions:
		m.details.entries = slices.DeleteFunc(m.details.entries, func(e *entry) bool { return r.isCovered(e.sequence) && !r.isBaseCopy(e) })
		if !r.hasBase() || slices.ContainsFunc(m.details.entries, func(e *entry) bool { return !r.isBaseCopy(e) }) {
			r.indexPosition = s.position
		}
	case mutationAttachBase:
		r.resetPosition = s.position
	case mutationCut:
		s.extendCutBelowBase(r, &m)
	case mutationRepairBlock, mutationRestoreVolume:
		r.indexPosition = s.position
	case mutationSetPins:
		if slices.ContainsFunc(m.details.pins, func(pin Sequence) bool { return pin < r.horizon && !slices.Contains(r.pins, pin) }) {
			r.indexPosition = s.position
		}
	case mutationDeleteReplica:
		delete(s.replicas, m.group)
		s.lastDeletePosition = s.position
	}
	if r.applyMutation(&m).isTailReset {
		r.resetPosition = s.position
	}
	r.applyBaseMutation(&m, s.replicas)
	s.receiptLimiter.limitReceipts(&m, s.replicas)
	m.current = r
	s.pendingMutations = append(s.pendingMutations, m)
	s.space.addUnappliedMutation(&m)
}

// iterateEntries yields the entries whose data the mutation adds to the log.
func (m *mutation) iterateEntries(yield func(*entry) bool) {
	if m.entry != nil {
		yield(m.entry)
	} else if m.details != nil {
		slices.Values(m.details.entries)(yield)
	}
}

func (m *mutation) getSizeBytes() uint64 {
	sizeBytes := uint64(mutationOverheadBytes)
	for e := range m.iterateEntries {
		sizeBytes += e.getLayout().countDataBlocks() * BlockSizeBytes
	}
	if m.details != nil {
		sizeBytes += uint64(len(m.details.metadata) + len(m.details.entries)*mutationOverheadBytes)
	}
	return sizeBytes
}

// getSurchargeBytes counts a block for each entry without data. Such an entry takes as much memory,
// replay time and index pages as the write of a block.
func (m *mutation) getSurchargeBytes() (surchargeBytes uint64) {
	for e := range m.iterateEntries {
		if e.getLayout().countDataBlocks() == 0 {
			surchargeBytes += BlockSizeBytes
		}
	}
	return surchargeBytes
}

// appendMutation encodes the integers kind and group, then the arguments of that kind.
// Entries have no locations: their blocks are the commit's blocks, in order.
func appendMutation(buffer []byte, m *mutation) []byte {
	buffer = codec.AppendIntegers(buffer, uint64(m.kind), uint64(m.group))
	switch m.kind {
	case mutationAppend, mutationRepairBlock:
		return appendEntry(buffer, m.entry, false)
	case mutationInsertVersions:
		return appendEntryList(buffer, m.details.entries, false)
	case mutationSetPins:
		return codec.AppendIntegerList(buffer, m.details.pins)
	case mutationSetMetadata:
		return codec.AppendByteString(buffer, m.details.metadata)
	case mutationMergeReceipts:
		return codec.AppendIntegerList(buffer, m.details.receipts.EncodeTable())
	case mutationAttachBase:
		return codec.AppendIntegerList(codec.AppendIntegers(buffer, uint64(m.sequence), m.argument), m.details.volumes)
	default:
		return codec.AppendIntegers(buffer, uint64(m.sequence), m.argument)
	}
}

// decodeMutations decodes the payload of a commit whose blocks are at locations.
func decodeMutations(payload []byte, locations []segment.Location) ([]mutation, error) {
	d := &codec.Decoder{Data: payload}
	var mutations []mutation
	for len(d.Data) > 0 {
		m := mutation{kind: mutationKind(d.ReadInteger()), group: GroupID(d.ReadInteger())}
		switch m.kind {
		case mutationAppend, mutationRepairBlock:
			m.entry = readEntry(d, false)
			d.RequireCondition(m.kind == mutationAppend || len(m.entry.blocks) == 1, "repaired block count")
		case mutationInsertVersions:
			m.details = &mutationDetails{entries: readEntryList(d, false)}
		case mutationSetPins:
			m.details = &mutationDetails{pins: codec.ReadIntegerList[Sequence](d)}
		case mutationSetMetadata:
			m.details = &mutationDetails{metadata: d.ReadByteString()}
		case mutationMergeReceipts:
			m.details = &mutationDetails{receipts: new(readReceipts(d))}
		case mutationAttachBase:
			m.sequence, m.argument = Sequence(d.ReadInteger()), d.ReadInteger()
			m.details = &mutationDetails{volumes: codec.ReadIntegerList[VolumeID](d)}
		default:
			d.RequireCondition(m.kind >= mutationAppend && m.kind <= mutationReleaseBase, "mutation kind")
			m.sequence, m.argument = Sequence(d.ReadInteger()), d.ReadInteger()
		}
		for e := range m.iterateEntries {
			if d.RequireCondition(len(e.blocks) <= len(locations), "block count"); d.Err != nil {
				break
			}
			for index := range e.blocks {
				e.blocks[index].Location = locations[index]
			}
			locations = locations[len(e.blocks):]
		}
		mutations = append(mutations, m)
	}
	d.RequireCondition(len(locations) == 0, "block count")
	return mutations, d.Err
}
