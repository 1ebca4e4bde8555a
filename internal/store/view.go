package store

import (
	"cmp"
	"errors"
	"fmt"
	"runtime"

	"github.com/epochvol/epochvol/internal/store/index"
	"github.com/epochvol/epochvol/internal/store/log"
)

// replicaView is a snapshot of a replica's current state, with the index that its tail continues.
type replicaView struct {
	group          GroupID
	horizon        Sequence
	tail           []*entry
	overlay        *overlay
	archives       []*archive
	deletedVolumes []VolumeID
	// applied is nil if the replica has no index.
	applied *replica
	// reader belongs to the request, and keeps its index pages between attempts.
	reader *index.Reader
	// stateError is not nil if the replica does not hold viewRequirement.stateAt.
	stateError error
}

// viewRequirement says what a reader needs of the index.
type viewRequirement struct {
	// usesIndex is false for a reader of whole records.
	usesIndex bool
	// foldedThrough is the sequence through which the records must have left the tail.
	foldedThrough Sequence
	// stateAt is the sequence at which the replica must hold every block. Every replica holds 0.
	stateAt Sequence
}

// blockSource is where one block's data is: in memory if data is not nil, else on disk.
type blockSource struct {
	log.BlockReference
	sequence Sequence
	data     []byte
}

func (b *blockSource) hasData() bool { return b.data != nil || b.Location != 0 }

func (e *entry) getBlockSource(dataIndex int) blockSource {
	if record := e.record.Load(); record != nil {
		return blockSource{log.BlockReference{Checksum: record.Checksums[dataIndex]}, e.sequence, getBlockData(record.Data, dataIndex)}
	}
	return blockSource{e.blocks[dataIndex], e.sequence, nil}
}

func getVersionSource(version *index.Version) blockSource {
	return blockSource{BlockReference: version.GetReference(), sequence: version.Sequence}
}

// lookUpBlocks calls lookUp under the index's read lock. It reads the index pages that lookUp misses
// without the lock, and calls it again. Only under the lock does an invalid page prove corruption, so
// it reads them there after a failure, or if merges keep replacing the pages.
func (s *Store) lookUpBlocks(group GroupID, requirement viewRequirement, lookUp func(*replicaView, *readPlan) error) (*readPlan, error) {
	reader := s.index.NewReader()
	defer reader.ReleaseReader()
	for attemptCount := 1; ; attemptCount++ {
		view, err := s.lockView(group, requirement)
		if err != nil {
			return nil, err
		}
		plan := &readPlan{}
		view.reader = reader
		if err = lookUp(&view, plan); err == nil {
			err = s.resolveSegments(plan.reads)
		}
		s.indexMutex.RUnlock()
		if err != nil || len(plan.reads) > 0 {
			// Readers that waited for a writer all get the lock at once. They must run before this
			// goroutine blocks its processor in a disk read, or the next writer waits for that read.
			runtime.Gosched()
		}
		switch {
		case errors.Is(err, index.ErrPagesMissing):
			reader.IsBlocking = reader.ReadMissingPages() != nil || attemptCount == maxAttemptCount
		case errors.Is(err, ErrCorrupt) || errors.Is(err, ErrUnreadable) || errors.Is(err, ErrInconsistent):
			return nil, s.failStore(err) // No replica can repair an index page.
		default:
			return plan, err
		}
	}
}

// maxUnlockedReadCount bounds the attempts of a read that garbage collection can invalidate.
const maxUnlockedReadCount = 8

// readReplica calls lookUpBlocks, then reads and verifies the blocks that lookUp planned, without a
// lock. It repeats both if one of the blocks was moved in between, and finally calls readLocked.
func (s *Store) readReplica(group GroupID, requirement viewRequirement, lookUp func(*replicaView, *readPlan) error) error {
	for range maxUnlockedReadCount {
		plan, err := s.lookUpBlocks(group, requirement, lookUp)
		if err != nil {
			return err
		}
		if err := s.readPlannedBlocks(plan); !errors.Is(err, errSegmentReleased) {
			return err
		}
	}
	return s.readLocked(group, requirement, lookUp)
}

// readLocked reads the blocks under the index's read lock. No checkpoint can end meanwhile, so none
// of their locations is released or reused.
func (s *Store) readLocked(group GroupID, requirement viewRequirement, lookUp func(*replicaView, *readPlan) error) error {
	var readErr error // lookUpBlocks would take a corrupt block for a corrupt index page.
	_, err := s.lookUpBlocks(group, requirement, func(view *replicaView, plan *readPlan) error {
		if err := lookUp(view, plan); err != nil {
			return err
		}
		// The shared read queue runs on the reactor, which must not be awaited under the lock.
		plan.queueBytes = cmp.Or(plan.queueBytes, scratchBufferBytes)
		if readErr = s.resolveSegments(plan.reads); readErr == nil {
			readErr = s.readPlannedBlocks(plan)
		}
		return nil
	})
	return cmp.Or(err, readErr)
}

// readPlannedBlocks fills plan.buffer, and returns a corruptionList if a block is corrupt.
func (s *Store) readPlannedBlocks(plan *readPlan) (err error) {
	var corruptions corruptionList
	if len(plan.reads) > 0 {
		corruptions, err = s.readVerifiedBlocks(plan)
	}
	if corruptions = append(corruptions, plan.cachedPlaceholders...); err == nil && len(corruptions) > 0 {
		return corruptions
	}
	return err
}

// lockView returns with indexMutex held for reading, unless it fails. Appends are visible through
// the tail. The rare mutations that are visible only through the index are committed and applied first.
func (s *Store) lockView(group GroupID, requirement viewRequirement) (replicaView, error) {
	for isFirstAttempt := true; ; isFirstAttempt = false {
		s.indexMutex.RLock()
		if err := s.getFailure(); err != nil {
			s.indexMutex.RUnlock()
			return replicaView{}, err
		}
		view, requiredPosition := s.captureView(group, requirement, isFirstAttempt)
		if view.stateError != nil {
			s.indexMutex.RUnlock()
			return replicaView{}, view.stateError
		}
		if requiredPosition <= Position(s.appliedPosition.Load()) {
			return view, nil
		}
		s.indexMutex.RUnlock()
		if err := s.waitUntilApplied(requiredPosition); err != nil {
			return replicaView{}, err
		}
	}
}

// captureView also returns the position that must be applied for the view to be valid.
func (s *Store) captureView(group GroupID, requirement viewRequirement, isFirstAttempt bool) (replicaView, Position) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	r := s.replicas[group]
	if r == nil {
		return replicaView{group: group, stateError: newReplica(group).checkStateHeld(requirement.stateAt)}, 0
	}
	if r.overlay == nil && len(r.tail) > maxLinearSearchCount {
		r.overlay = &overlay{}
	}
	view := replicaView{
		group: group, horizon: r.horizon, tail: r.tail, overlay: r.overlay, archives: r.archives,
		deletedVolumes: r.deletedVolumes, applied: s.applied.replicas[group], stateError: r.checkStateHeld(requirement.stateAt),
	}
	requiredPosition := Position(0)
	if isFirstAttempt { // Insertions and repairs that follow the start of the read need not be visible.
		requiredPosition = r.indexPosition
	}
	if requirement.usesIndex {
		requiredPosition = max(requiredPosition, r.resetPosition)
	}
	if countThrough(r.tail, min(requirement.foldedThrough, r.horizon)) > 0 {
		requiredPosition = s.position
	}
	return view, requiredPosition
}

// getIndexLimit returns the highest sequence of the index that a read at the sequence at may see.
// If at is not pinned, the version that it should see may be gone, and an older one would be wrong.
func (v *replicaView) getIndexLimit(at Sequence) Sequence {
	if v.applied == nil {
		return at
	}
	return index.FindNextPin(v.applied.retentionPins, at)
}

// findVisibleVersion returns the newest version of an extent at or below limit, or nil.
func findVisibleVersion(extent []index.Version, limit Sequence) *index.Version {
	for index := range extent {
		if extent[index].Sequence <= limit {
			return &extent[index]
		}
	}
	return nil
}

func checkBlockRange(block, blockCount uint64) (index.Range, error) {
	if block > maxBlockCount || blockCount > maxBlockCount-block {
		return index.Range{}, fmt.Errorf("block=%d blockCount=%d exceeds the limit of %d blocks", block, blockCount, uint64(maxBlockCount))
	}
	return index.MakeRange(block, block+blockCount), nil
}
