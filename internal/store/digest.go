package store

import "github.com/epochvol/epochvol/internal/store/log"

const (
	// stepBlockCount and stepReadBlockCount bound the blocks with data in one step.
	stepBlockCount     = 8192
	stepReadBlockCount = 1024
)

// ComputeDigest hashes the next blocks of cursor.Volume that have data at the sequence at, which
// must be pinned or stay at or above the horizon. The sums of all steps add up to the same value
// on every replica. If readsData is true, it also reads the blocks and verifies their checksums.
func (s *Store) ComputeDigest(group GroupID, at Sequence, cursor Cursor, readsData bool) (Digest, error) {
	return s.ComputeDigestAfter(group, 0, at, cursor, readsData)
}

// ComputeDigestAfter is ComputeDigest for a caller that has read the state at the earlier sequence
// after. It gives the same digest, and does not read the blocks that both states share.
func (s *Store) ComputeDigestAfter(group GroupID, after, at Sequence, cursor Cursor, readsData bool) (digest Digest, err error) {
	maxCount := stepBlockCount
	if readsData {
		maxCount = stepReadBlockCount
	}
	err = s.readReplica(group, viewRequirement{usesIndex: true}, func(view *replicaView, plan *readPlan) error {
		visible, end, err := s.listVisibleBlocks(view, cursor.Volume, blockRange{cursor.Block, maxBlockCount}, at, maxCount)
		digest = Digest{BlockCount: uint64(len(visible)), Next: Cursor{cursor.Volume, end}, IsDone: end == maxBlockCount}
		for _, found := range visible {
			digest.Sum += hashBlock(cursor.Volume, found.block, found.sequence, found.Checksum)
			if readsData && found.data == nil && found.sequence > after {
				plan.addBlock(log.BlockIdentity{Group: group, Volume: cursor.Volume, Block: found.block, Sequence: found.sequence}, found.blockSource, len(plan.reads))
			}
		}
		plan.allocateBuffer(len(plan.reads))
		plan.queueBytes = scanQueueBytes
		return err
	})
	if err != nil {
		return Digest{}, err
	}
	return digest, nil
}

// hashBlock chains the SplitMix64 finalizer. Nodes compare its sums, so it is part of the wire format.
func hashBlock(volume VolumeID, block uint64, sequence Sequence, checksum uint32) (hash uint64) {
	for _, value := range [...]uint64{uint64(volume)<<32 | uint64(checksum), block, uint64(sequence)} {
		hash += value + 0x9e3779b97f4a7c15
		hash = (hash ^ hash>>30) * 0xbf58476d1ce4e5b9
		hash = (hash ^ hash>>27) * 0x94d049bb133111eb
		hash ^= hash >> 31
	}
	return hash
}
