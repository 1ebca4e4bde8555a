package store

const (
	// idleWindowPollCount is about 2.5 s of calls of RunIndexStep.
	idleWindowPollCount = 128
	// smallCommitBytes is the mean commit size below which a new segment is zero-filled. The zeros
	// then cost the disk no more than the metadata write that they save each commit.
	smallCommitBytes = 16 << 10
)

// pollState is guarded by Store.pollMutex. Calls of RunIndexStep are the store's only measure of time.
type pollState struct {
	position                          Position
	pollCount                         uint64
	windowLogBytes, windowCommitCount uint64
}

// RunIndexStep applies committed mutations to the index, frees deleted data and writes checkpoints.
// Call it about every 20 ms, and again at once while it returns true. It commits the mutations that
// nobody has committed since the previous poll.
func (s *Store) RunIndexStep() (hasMoreWork bool, err error) {
	s.pollMutex.Lock()
	defer s.pollMutex.Unlock()
	if hasMoreWork, err = s.runIndexWork(); hasMoreWork || err != nil {
		return hasMoreWork, err
	}
	if err := s.pool.CheckNextFiles(); err != nil {
		return false, s.failStore(err)
	}
	s.measureActivity()
	hasUncommittedMutations := Position(s.durablePosition.Load()) < s.poll.position
	s.poll.position = s.GetPosition()
	if !hasUncommittedMutations || !s.commitMutex.TryLock() {
		return false, nil
	}
	defer s.commitMutex.Unlock()
	err = s.commitPendingMutations()
	return err == nil, err
}

func (s *Store) measureActivity() {
	poll := &s.poll
	logBytes, commitCount := s.counters.logBytes.Load(), s.counters.commitCount.Load()
	windowBytes, windowCommitCount := logBytes-poll.windowLogBytes, commitCount-poll.windowCommitCount
	isBusy := windowBytes+windowCommitCount*BlockSizeBytes > min(s.options.SegmentBytes, 8<<20)
	if isBusy {
		s.space.isIdle.Store(false)
	}
	if windowCommitCount > 0 {
		s.space.hasSmallCommits.Store(windowBytes/windowCommitCount < smallCommitBytes)
	}
	if poll.pollCount++; poll.pollCount%idleWindowPollCount == 0 {
		s.space.isIdle.Store(!isBusy)
		poll.windowLogBytes, poll.windowCommitCount = logBytes, commitCount
	}
}

func (s *Store) runIndexWork() (hasMoreWork bool, err error) {
	err = s.runMaintenance(func() (err error) {
		if hasMoreWork, err = s.applyBatches(); err != nil {
			return err
		}
		if err := s.runDeferredIndexWork(); err != nil {
			return err
		}
		if err := s.rebuildBitmaps(); err != nil {
			return err
		}
		if err := s.serveCollectionQueue(); err != nil {
			return err
		}
		if err := s.writeDueCheckpoint(); err != nil {
			return err
		}
		err = s.limitIndexMemory()
		isRebuildUrgent := s.isRebuildingBitmaps() && s.getCollectionDeficit() > 0
		hasMoreWork = hasMoreWork || s.hasDeferredIndexWork() || isRebuildUrgent
		return err
	})
	return hasMoreWork && err == nil, err
}
