package history

import (
	"maps"
	"slices"
)

// blockBytes is the granularity at which a sectorIndex selects sectors.
const (
	blockBytes      = 4096
	sectorsPerBlock = blockBytes / SectorBytes
)

// sectorIndex numbers the sectors that some read covers, consecutively within each volume.
// No other sector can reveal a violation, so a large trim costs only the part of it that is read.
type sectorIndex struct {
	volumes   map[*volumeRecord]volumeSectors
	slotCount int
}

type volumeSectors struct {
	// blocks holds sorted block numbers.
	blocks    []uint64
	firstSlot int
}

func newSectorIndex(group *groupRecord) *sectorIndex {
	blockSets := map[*volumeRecord]map[uint64]struct{}{}
	for _, volume := range group.volumes {
		blockSets[volume] = map[uint64]struct{}{}
	}
	for index := range group.operations {
		if read := &group.operations[index]; read.kind == KindRead && read.outcome == OutcomeAcknowledged {
			blockSet := blockSets[read.connection.volume]
			for block := read.offset / blockBytes; block*blockBytes < read.offset+uint64(read.length); block++ {
				blockSet[block] = struct{}{}
			}
		}
	}
	sectors := &sectorIndex{volumes: map[*volumeRecord]volumeSectors{}}
	for volume, blockSet := range blockSets {
		sectors.volumes[volume] = volumeSectors{blocks: slices.Sorted(maps.Keys(blockSet)), firstSlot: sectors.slotCount}
		sectors.slotCount += len(blockSet) * sectorsPerBlock
	}
	return sectors
}

// findSlots returns the half-open range of the slots that operation covers.
func (s *sectorIndex) findSlots(operation *operationRecord) (start, end int) {
	volume := s.volumes[operation.connection.volume]
	return volume.findSlot(operation.offset), volume.findSlot(operation.offset + uint64(operation.length))
}

// findSlot returns the slot of the first indexed sector at or after offset.
func (v volumeSectors) findSlot(offset uint64) int {
	index, isFound := slices.BinarySearch(v.blocks, offset/blockBytes)
	slot := v.firstSlot + index*sectorsPerBlock
	if isFound {
		slot += int(offset % blockBytes / SectorBytes)
	}
	return slot
}
