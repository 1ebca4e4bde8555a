package store

import (
	"math"

	"github.com/epochvol/epochvol/internal/store/index"
	"github.com/epochvol/epochvol/internal/store/log"
)

const (
	// stepBlockCount and stepReadBlockCount bound the blocks with data in one step.
	stepBlockCount     = 8192
	stepReadBlockCount = 1024
	// denseStepLeafCount full leaves hold stepBlockCount blocks.
	denseStepLeafCount = stepBlockCount / index.DefaultLeafVersionCount
)

// ComputeDigest hashes the next blocks of cursor.Volume that have data at the sequence at, which
// must be pinned or stay at or above the horizon. The sums of all steps add up to the same value
// on every replica. If readsData is true, it also reads the blocks and verifies their checksums.
// Otherwise it reads only the leaves that have buffered changes, or changes after at.
func (s *Store) ComputeDigest(group GroupID, at Sequence, cursor Cursor, readsData bool) (Digest, error) {
	return s.ComputeDigestAfter(group, 0, at, cursor, readsData)
}

// ComputeDigestAfter is ComputeDigest for a caller that has read the state at the earlier sequence
// after. It gives the same digest, and does not read the blocks that both states share.
func (s *Store) ComputeDigestAfter(group GroupID, after, at Sequence, cursor Cursor, readsData bool) (digest Digest, err error) {
	query := visibleQuery{
		volume: cursor.Volume, blocks: index.MakeRange(cursor.Block, maxBlockCount), at: at, maxCount: stepReadBlockCount,
	}
	if !readsData {
		query.maxCount = math.MaxInt
		query.visitSummary = func(summary index.Summary) {
			digest.Sum += summary.Digest
			digest.BlockCount += summary.VisibleCount
		}
	}
	err = s.readReplica(group, requireState(at), func(view *replicaView, plan *readPlan) error {
		digest = Digest{}
		visible, end, err := listVisibleBlocks(view, query)
		digest.BlockCount += uint64(len(visible))
		digest.Next, digest.IsDone = Cursor{cursor.Volume, end}, end == maxBlockCount
		for _, found := range visible {
			digest.Sum += index.HashBlock(cursor.Volume, found.block, found.sequence, found.Checksum)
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
