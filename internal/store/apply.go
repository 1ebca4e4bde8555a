package store

import (
	"fmt"
	"maps"
	"slices"

	"github.com/epochvol/epochvol/internal/store/index"
	"github.com/epochvol/epochvol/internal/store/log"
	"github.com/epochvol/epochvol/internal/store/segment"
)

const (
	// maxStepMutationCount ends a RunIndexStep at the next commit boundary. Callers that the backlog
	// throttles wait for one step.
	maxStepMutationCount = 4096
	// foldChunkBlockCount bounds how long the writer keeps readers out of the index.
	foldChunkBlockCount   = 256
	prefetchMutationCount = 64
)

// appliedState is guarded by Store.maintenanceMutex.
type appliedState struct {
	replicas       map[GroupID]*replica
	receiptLimiter receiptLimiter
	// logEnd is the cursor after the last applied commit.
	logEnd log.Cursor
	// coldSegment is the segment that receives relocated blocks.
	coldSegment *segment.Segment
	// victim is the segment whose first collectedBytes garbage collection has finished, or nil.
	victim         *segment.Segment
	collectedBytes uint64
	isRecovering   bool

	superblock    superblock
	manifestPages []index.PageReference
	pages         pageWriter

	liveBytes, indexBytes uint64
	// uncheckpointedBytes counts the log and the pages since the checkpoint; payloadBytes, its mutations.
	uncheckpointedBytes, payloadBytes uint64
	// surchargeBytes adds getSurchargeBytes of those mutations.
	surchargeBytes uint64
	lastSealNumber uint64
	// sealedCount includes the emptyCount segments without live bytes, which a checkpoint releases.
	sealedCount, emptyCount int64
	// victimCount counts the segments collected since the last change of live data.
	victimCount int64

	rebuild bitmapRebuild
	baseTrees

	summaryBuffer []byte
	foldQueue     []foldedEntry
	// prefetchSum only keeps the compiler from removing the reads that prefetch.
	prefetchSum uint64
	// reuseTargets is what remains of the result of selectReuseTargets.
	reuseTargets []reuseTarget
}

// ApplyCommittedMutations returns once the live bytes reflect every committed mutation.
func (s *Store) ApplyCommittedMutations() error {
	return s.waitUntilApplied(Position(s.durablePosition.Load()))
}

// waitUntilApplied commits and applies the mutations through position, for a reader that needs them.
func (s *Store) waitUntilApplied(position Position) error {
	if Position(s.durablePosition.Load()) < position {
		if _, err := s.CommitMutations(); err != nil {
			return err
		}
	}
	return s.runMaintenance(func() error { return s.applyThrough(position) })
}

// applyThrough applies at least the mutations through position, which must be durable.
func (s *Store) applyThrough(position Position) error {
	for Position(s.appliedPosition.Load()) < position {
		hasMoreBatches, err := s.applyBatches()
		if err == nil && hasMoreBatches { // Only a checkpoint frees the pages that the next batches need.
			err = s.writeDueCheckpoint()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// applyBatches applies a bounded number of commits, and reports whether it left any.
func (s *Store) applyBatches() (hasMoreBatches bool, err error) {
	s.mutex.Lock()
	batchCount, mutationCount := 0, 0
	for ; batchCount < len(s.committedBatches) && mutationCount < maxStepMutationCount; batchCount++ {
		mutationCount += len(s.committedBatches[batchCount].mutations)
	}
	batches := s.committedBatches[:batchCount]
	s.committedBatches = s.committedBatches[batchCount:]
	hasMoreBatches = len(s.committedBatches) > 0
	s.mutex.Unlock()

	var sizeBytes, surchargeBytes uint64
	for _, batch := range batches {
		addedBytes, err := s.recordExtents(s.applied.logEnd.Segment, batch.extents)
		if err != nil {
			return false, err
		}
		s.applied.uncheckpointedBytes += addedBytes
		s.applied.logEnd = batch.end
		s.applied.payloadBytes += batch.payloadBytes
		for index := range batch.mutations {
			if index%prefetchMutationCount == 0 {
				s.prefetchMutations(batch.mutations[index:min(index+prefetchMutationCount, len(batch.mutations))])
			}
			sizeBytes += batch.mutations[index].getSizeBytes()
			surchargeBytes += batch.mutations[index].getSurchargeBytes()
			if err := s.applyLoggedMutation(&batch.mutations[index]); err != nil {
				return false, err
			}
		}
	}
	s.recycleMutationArrays(batches)
	clear(batches)
	if mutationCount == 0 {
		return hasMoreBatches, nil
	}
	if err := s.foldEntries(); err != nil {
		return false, err
	}
	s.applied.victimCount = 0
	s.applied.surchargeBytes += surchargeBytes
	s.publishSpaceGauges()
	s.space.unappliedBytes.Add(-int64(sizeBytes))
	s.space.surchargeBytes.Add(-int64(surchargeBytes))
	s.appliedPosition.Add(uint64(mutationCount))
	return hasMoreBatches, nil
}

func (s *Store) applyLoggedMutation(m *mutation) error {
	r := s.applied.replicas[m.group]
	if r == nil {
		r = newReplica(m.group)
		s.indexMutex.Lock()
		s.applied.replicas[m.group] = r
		s.indexMutex.Unlock()
	}
	err := r.checkMutation(m)
	if err == nil && m.kind == mutationAttachBase {
		err = checkBaseSource(s.applied.replicas[GroupID(m.argument)], m)
	}
	if err != nil {
		return fmt.Errorf("%w: replay log: %w", ErrInconsistent, err)
	}
	// Insertions into the index commute, so they are batched until a mutation needs their result.
	isBatched := m.kind == mutationAppend || m.kind == mutationSetHorizon || m.kind == mutationInsertVersions || m.kind == mutationSetMetadata
	if !isBatched {
		if err := s.foldEntries(); err != nil {
			return err
		}
	}
	for e := range m.iterateEntries {
		s.addEntryLiveBytes(e, BlockSizeBytes)
		if m.kind == mutationInsertVersions {
			s.applied.foldQueue = append(s.applied.foldQueue, foldedEntry{entry: e, applied: r})
		}
	}
	effect := r.applyMutation(m)
	r.applyBaseMutation(m, s.applied.replicas)
	s.applied.receiptLimiter.limitReceipts(m, s.applied.replicas)
	for _, e := range effect.foldedEntries {
		s.applied.foldQueue = append(s.applied.foldQueue, foldedEntry{e, r, m.current})
	}
	if m.kind == mutationSetHorizon {
		r.dropFoldedPrefix(len(effect.foldedEntries))
	}
	for _, e := range effect.droppedEntries {
		s.addEntryLiveBytes(e, -BlockSizeBytes)
	}
	if isBatched {
		return nil
	}
	if m.kind == mutationRepairBlock {
		return s.applyRepair(r, m.entry)
	}
	if m.kind == mutationCut && effect.isTailReset {
		s.cutIndex(r)
	}
	s.updateIndex(r, m)
	return nil
}

// updateIndex performs the rest of a mutation that is not batched.
func (s *Store) updateIndex(r *replica, m *mutation) {
	s.indexMutex.Lock()
	defer s.indexMutex.Unlock()
	s.updateBaseLayers(r, m)
	switch m.kind {
	case mutationDeleteVolume:
		if index, exists := r.searchTrees(VolumeID(m.argument)); exists {
			s.deleteTrees(r, index, index+1)
			s.updateRetentionPins(r) // A detached tree takes the pins of its layers along.
		}
	case mutationDeleteReplica:
		s.deleteTrees(r, 0, len(r.trees))
		delete(s.applied.replicas, r.group)
	default:
		s.updateRetentionPins(r)
	}
}

// applyRepair points the references to a version that have the checksum of repair at its block.
func (s *Store) applyRepair(r *replica, repair *entry) error {
	repaired := repair.blocks[0]
	identity := log.BlockIdentity{Group: r.group, Volume: repair.volume, Block: repair.getLayout().start, Sequence: repair.sequence}
	s.addBlockLiveBytes(repaired, -BlockSizeBytes)
	dropCachedData := func(entries []*entry) { // It can be a placeholder.
		if index, exists := searchEntries(entries, identity.Sequence); exists {
			entries[index].record.Store(nil)
		}
	}
	dropCachedData(r.tail)
	for _, archive := range r.archives {
		dropCachedData(archive.entries)
	}
	var moves []referenceMove
	err := s.findReferences([]log.StoredBlock{{BlockIdentity: identity}}, func(_ int, found heldReference) {
		if found.Checksum == repaired.Checksum {
			moves = append(moves, referenceMove{found, repaired.Location})
		}
	})
	if err != nil {
		return err
	}
	return s.moveReferences(moves)
}

// listAppliedReplicas returns the replicas of the applied state in the order of their groups.
func (s *Store) listAppliedReplicas() []*replica {
	replicas := make([]*replica, 0, len(s.applied.replicas))
	for _, group := range slices.Sorted(maps.Keys(s.applied.replicas)) {
		replicas = append(replicas, s.applied.replicas[group])
	}
	return replicas
}
