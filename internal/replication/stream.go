package replication

import (
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/pool"
	"github.com/epochvol/epochvol/internal/replication/flow"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// stream is an owner's state for one counted follower of any role, or for the learner.
type stream struct {
	owner    *owner
	follower *wire.Follower
	peer     *peer
	// These repeat fields of follower, which saves each request two cache misses.
	followerNumber, storeID uint64
	role                    wire.Role

	// isActive means that the follower is to receive the log. An inactive witness is only asked for its ranges.
	isActive bool
	// isStarted means that the sender's present session has carried a start for the present value of isActive.
	isStarted bool
	// isStopped means that the follower refused records at stopTime.
	isStopped, isClosed bool
	stopTime            time.Duration
	// isWithheld means that the stream is in admissionState.withheldDuplicates.
	isWithheld bool
	// retriedEnd is the follower's end at the last restart after a refusal.
	retriedEnd store.Sequence
	// position is the last record that was sent whole, and fragmentBytes what was sent of the next.
	position      store.Sequence
	fragmentBytes int
	sentHorizon   store.Sequence
	gate          replyGate
	// skipTime is when skipConfirmedLog last advanced position.
	skipTime time.Duration
	// partialBytes is the stream's part of sender.partialBytes, for the record partialSequence.
	partialBytes    int
	partialSequence store.Sequence
	// A record is in flight while the session has confirmed less than lastRecordBytes.
	lastRecordBytes uint64
	// sendFlow holds the stream while it may have something to send.
	sendFlow groupFlow[*stream]
	// share is the stream's part of its link's load.
	share flow.Share
	// catchUpBytes grows with what is sent, and shrinks with what is acknowledged on the witness's pace.
	catchUpBytes int
	// unconfirmedBytes is the stream's part of peer.unconfirmedBytes.
	unconfirmedBytes uint64
	// sentRecord has the volumes and sizes that the stream has carried last.
	sentRecord *wire.GroupRecord
	// sentCopies is the last list that sendCompleteCopies or the stream's start has sent.
	sentCopies *wire.CompleteCopies
	// isStandbySentAsComplete is the last StreamCommand.is_standby_complete.
	isStandbySentAsComplete bool
	// commands precede the next record.
	commands    []*wire.StreamCommand
	releaseTime time.Duration
	// nextBackfillRequestTime applies to the witness.
	nextBackfillRequestTime time.Duration
	// A reply with less than minReceivedBytes precedes the last release, so its confirmation is obsolete.
	minReceivedBytes uint64
	// minResetVersion is the first version of the record that permits the follower's reset, or 0.
	minResetVersion uint64
	// resetEnd is the last sequence that the follower can have held before its latest reset.
	resetEnd store.Sequence

	// The follower's last confirmation in this epoch.
	hasConfirmation  bool
	rangeBounds      []uint64
	end              store.Sequence
	isSynchronized   bool
	isMirrorComplete bool
	backfill         *wire.BackfillProgress
}

func newStream(o *owner, follower *wire.Follower) *stream {
	s := &stream{owner: o, peer: o.engine.getPeer(follower.Member.Node), position: o.logStart}
	s.setFollower(follower)
	s.peer.streamCount++
	if s.peer.leaseLink == nil {
		s.peer.requestLease(o.engine.getTime())
	}
	return s
}

func (s *stream) setFollower(follower *wire.Follower) {
	s.follower, s.role = follower, follower.Role
	s.followerNumber, s.storeID = follower.Number, follower.Member.GetStoreId()
}

func (s *stream) closeStream() {
	s.isClosed, s.isActive = true, false
	s.updateShare()
	s.setUnconfirmedBytes(0)
	s.sendFlow.closeFlow()
	s.peer.streamCount--
}

func (s *stream) isMirror() bool { return s.role == wire.Role_ROLE_MIRROR }

// canConfirm reports whether a write that the follower holds counts as confirmed.
func (s *stream) canConfirm() bool { return !s.isMirror() && s != s.owner.learner }

// isFlowing reports whether the next record that the follower expects is position+1.
func (s *stream) isFlowing() bool { return s.isActive && s.isStarted && !s.isStopped }

// The following four methods accept a nil stream: a follower that the record does not name.

// keepsFullCopy reports whether a record that the follower misses leaves a hole to backfill.
func (s *stream) keepsFullCopy() bool {
	return s != nil && (!s.isWitnessOrSpare() || s.isFullWitness() && s.isActive) && (!s.isMirror() || s.follower.HoldsCopy)
}

func (s *stream) hasLease(now time.Duration) bool {
	return s != nil && now < s.peer.leaseExpiry && s.peer.leaseStoreID == s.storeID
}

// isResponsive reports whether the follower's store answers, as far as the owner can tell.
func (s *stream) isResponsive(now time.Duration) bool {
	return s != nil && !s.isStopped && s.peer.sender.isResponsive(now) &&
		(s.peer.leaseStoreID == 0 || s.peer.leaseStoreID == s.storeID)
}

// isCurrent reports whether the follower keeps up with the live log.
func (s *stream) isCurrent(now time.Duration) bool {
	return s.isResponsive(now) && s.position >= s.owner.logStart && s.owner.getAgeAfter(s.end, now) < flow.MaxFollowerLag
}

// getCompleteEnd returns the end of the follower's range that starts at 0.
func (s *stream) getCompleteEnd() store.Sequence {
	if len(s.rangeBounds) == 0 || s.rangeBounds[0] != 0 || s.isDivergent() {
		return 0
	}
	return store.Sequence(s.rangeBounds[1])
}

func (s *stream) isComplete() bool {
	return s != nil && s.hasConfirmation && s.getCompleteEnd() == s.end
}

// listRanges accepts a nil stream.
func (s *stream) listRanges() (ranges []*wire.SequenceRange) {
	for index := 0; s != nil && !s.isDivergent() && index < len(s.rangeBounds); index += 2 {
		ranges = append(ranges, &wire.SequenceRange{Start: s.rangeBounds[index], End: s.rangeBounds[index+1]})
	}
	return ranges
}

func (s *stream) setActive(isActive bool) {
	s.isActive = isActive
	s.restartStream()
}

// restartStream makes the next entry a start. The follower continues from its end if the log
// still has that, and otherwise gets the tail first: a new range at the horizon.
func (s *stream) restartStream() {
	o := s.owner
	s.isStarted, s.fragmentBytes, s.commands, s.gate.sentFirstHeld, s.gate.sentChangeCount = false, 0, nil, 0, 0
	canContinue := s.hasConfirmation && s.end >= o.logStart
	switch {
	case s.isMirror() && s.keepsFullCopy() && canContinue:
		s.position = min(s.end, o.getHorizon()) // A mirror takes the position to be confirmed.
	case s.isMirror():
		s.position = o.getHorizon()
	case canContinue:
		s.position = min(s.end, o.durable)
	case s.role == wire.Role_ROLE_STANDBY && !s.hasConfirmation:
		s.position = o.logStart
	default:
		s.position = o.getHorizon()
	}
	s.updateShare()
	s.enqueueStream()
}

// retryStream restarts a stream that the follower has stopped.
func (s *stream) retryStream() {
	s.isStopped, s.retriedEnd = false, s.end
	s.restartStream()
}

// sendCommand sends command ahead of the records that are not sent yet. It is lost if the stream restarts.
func (s *stream) sendCommand(command *wire.StreamCommand) {
	if s.isStarted {
		s.commands = append(s.commands, command)
		s.enqueueStream()
	}
}

// getLimit returns the last record that the follower may receive. The mirror gets each commit as it starts,
// in one batch, except for the records of sendEarlyToMirror.
func (s *stream) getLimit() store.Sequence {
	if s.isMirror() {
		return max(s.owner.committing, s.owner.durable, s.owner.earlyMirrorEnd)
	}
	if now := s.owner.engine.getTime(); s.isAwaitingFollowerEnd() || s.mustYieldToTailFetch(now) || s.isDeferred(now) {
		return s.position
	}
	return s.owner.durable
}

// isAwaitingFollowerEnd reports whether the next record is inherited, and the remote follower may
// already have it from the previous owner or from a tail.
func (s *stream) isAwaitingFollowerEnd() bool {
	o := s.owner
	if s.hasConfirmation || s.position >= o.fork || s.isMirror() {
		return false
	}
	// A drained owner leaves its final mark and little log, which is sent again to save a round trip.
	isDrained := o.group.replyMark.epoch == o.epoch-1 && o.countBytesBetween(s.position, min(o.fork, o.appended)) <= maxMovedLogBytes
	return !isDrained
}

// scheduleSend notes that the log has grown.
func (s *stream) scheduleSend() {
	if s == nil || !s.isFlowing() {
		return
	}
	s.enqueueStream()
	if o := s.owner; s == o.standby && !s.peer.sender.isWatchingSilence {
		o.startHedge(o.engine.getTime())
	}
}

func (s *stream) enqueueStream() {
	s.owner.activateOwner()
	sender := &s.peer.sender
	if s.isStopped || s.isClosed || s.owner.isLoading {
		return
	}
	s.sendFlow.scheduleItem(&sender.ready, s.owner.group, s)
	sender.isUrgent = sender.isUrgent || !s.isStarted || s.owner.group.summary.hasSynchronousVolume && !s.isMirror()
	sender.scheduleSend()
}

// appendEntries adds about quantumBytes of the stream to b, and reports whether more remains.
func (s *stream) appendEntries(b *batch, quantumBytes int) (hasMore bool) {
	o := s.owner
	if s.isClosed || s.isStopped {
		return false
	}
	horizon, endWeight := o.getHorizon(), b.weight+quantumBytes
	appendCommand := func(command *wire.StreamCommand) {
		command.GroupId, command.Epoch = uint64(o.group.id), uint64(o.epoch)
		b.appendCommand(command)
	}
	appendFragment := func(fragment wire.Fragment, data []byte, buffer *pool.Buffer) {
		fragment.GroupID, fragment.Epoch, fragment.Horizon = uint64(o.group.id), uint64(o.epoch), uint64(horizon)
		b.appendFragment(fragment, data, buffer)
	}
	if !s.isStarted {
		now := o.engine.getTime()
		if s.position < o.logStart || s.mustSkipConfirmedLog(now) {
			s.position = horizon
		}
		s.isStarted, s.sentHorizon, s.sentRecord = true, 0, o.group.metadata.Record
		s.sentCopies, s.isStandbySentAsComplete = s.listOtherCopies(now), false
		appendCommand(&wire.StreamCommand{CompleteCopies: s.sentCopies, IsStandbyComplete: s.takeStandbyChange(), Start: &wire.StreamStart{
			Record: o.group.metadata.Record, FollowerNumber: s.follower.Number, QuorumId: o.group.epochQuorumID,
			Position: uint64(s.position), OwnerEnd: uint64(o.appended), IsProbe: !s.isActive,
			RequiredThrough: uint64(s.getRequiredEnd(now)), OverdueThrough: uint64(s.getMarginEnd(now)), Confirmed: new(uint64(o.confirmed)),
		}})
	}
	for _, command := range s.commands {
		if command.SkippedPrefix != nil && !s.skipPrefix(command.SkippedPrefix) {
			continue
		}
		if command.ReleaseThrough != 0 {
			if uint64(s.end) > command.ReleaseThrough {
				continue // The witness has confirmed more meanwhile. It would refuse, and the group needs its ranges.
			}
			s.forgetRanges()
		}
		if command.IsReset && s.isDivergent() {
			s.finishReset()
		}
		appendCommand(command)
	}
	s.commands = nil
	if !s.isActive {
		return false
	}
	// A follower stores a volume's record before its writes, so that a rebuild of the quorum finds both.
	if record := o.group.metadata.GetRecord(); record != s.sentRecord {
		if !s.isMirror() && !slices.EqualFunc(record.Volumes, s.sentRecord.GetVolumes(), hasSameExtent) {
			appendCommand(&wire.StreamCommand{Record: record})
		}
		s.sentRecord = record
	}
	limit := s.getLimit()
	if s.position >= limit && s.sentHorizon < horizon {
		appendFragment(wire.Fragment{}, nil, nil)
		s.sentHorizon = horizon
	}
	for s.position < limit && b.weight < endWeight && !s.mustAwaitLargeRecords() {
		record := &o.getEntry(s.position + 1).record
		fragment, data := wire.Fragment{}, record.Data[s.fragmentBytes:]
		if s.fragmentBytes == 0 {
			fragment = createFirstFragment(record)
		}
		// Whole blocks keep the batch's other records aligned, so the follower's store need not copy them.
		blockCount := (max(endWeight-b.weight, minQuantumBytes) + store.BlockSizeBytes - 1) / store.BlockSizeBytes
		if fragmentBytes := blockCount * store.BlockSizeBytes; len(data) > fragmentBytes {
			data = data[:fragmentBytes]
			s.fragmentBytes += fragmentBytes
		} else {
			s.fragmentBytes = 0
			s.position++
		}
		s.lastRecordBytes = s.peer.sender.flow.GetSentBytes() + 1
		// The follower applies a horizon only up to its end.
		s.sentHorizon = min(horizon, s.position)
		s.catchUpBytes = min(s.catchUpBytes+(len(data)+entryOverheadBytes)/2, flow.MinWindowBytes)
		appendFragment(fragment, data, record.Buffer)
	}
	if s == o.mirror {
		o.reportHeldReplies(o.engine.getTime())
	}
	s.updateShare()
	return s.position < limit
}

func hasSameExtent(a, b *wire.VolumeRecord) bool { return a.Id == b.Id && a.SizeBytes == b.SizeBytes }

// findStream returns the stream that a confirmation from p refers to, or nil. Only a counted follower or a learner has one.
func (e *Engine) findStream(p *peer, groupID, epoch, followerNumber uint64) *stream {
	g := e.groups[store.GroupID(groupID)]
	if g == nil || g.owner == nil || g.owner.epoch != store.Epoch(epoch) {
		return nil
	}
	for _, s := range g.owner.getStreamSlots() {
		if s != nil && s.peer == p && s.followerNumber == followerNumber {
			return s
		}
	}
	return nil
}

// forgetRanges counts the follower as empty from the batch that releases or resets its ranges on.
// If a witness became the standby meanwhile, its old ranges would otherwise justify the release of the only other copy.
func (s *stream) forgetRanges() {
	s.rangeBounds, s.end, s.minReceivedBytes = append(s.rangeBounds[:0], 0, 0), 0, s.peer.sender.flow.GetSentBytes()+1
}

// applyConfirmation records what a follower holds.
func (e *Engine) applyConfirmation(p *peer, confirmation *wire.Confirmation, now time.Duration) {
	s, bounds := e.findStream(p, confirmation.GroupID, confirmation.Epoch, confirmation.FollowerNumber), confirmation.RangeBounds
	end := store.Sequence(bounds[len(bounds)-1])
	if s == nil || end > s.owner.appended || p.sender.flow.GetConfirmedBytes() < s.minReceivedBytes {
		return
	}
	o := s.owner
	if s.isAwaitingFollowerEnd() && s.isFlowing() {
		s.position = max(s.position, min(end, o.durable))
		s.updateShare()
		s.enqueueStream()
	}
	s.hasConfirmation, s.rangeBounds, s.end = true, append(s.rangeBounds[:0], bounds...), end
	s.isSynchronized, s.backfill = confirmation.IsMirrorSynchronized, confirmation.Backfill
	s.isMirrorComplete = confirmation.IsMirrorComplete
	if confirmation.IsStopped && !s.isStopped {
		wasRetried := s.hasRefusedRecord()
		s.isStopped, s.stopTime = true, now
		if !wasRetried && s.mustStoreMissedLog(now) {
			s.retryStream() // The witness would otherwise get the record, and its relay would open a hole.
		}
		s.updateShare()
		o.updateStreams(now)
	}
	if s.canConfirm() {
		if end > o.confirmed {
			o.detectBreach(now)
			o.confirmed, o.progressTime = end, now
		}
		o.updateUnconfirmedBytes()
		o.updateExposure()
		if !o.isForkConfirmed && end >= o.fork {
			o.markForkConfirmed()
		}
		o.scheduleAdmission()
	}
	o.scheduleAcknowledge()
}

// hasCopy reports whether the follower's one range reaches the retained log. An empty witness that has just
// become the standby also has one range, until it confirms the start of the next.
func (s *stream) hasCopy() bool { return s.isComplete() && s.end >= s.owner.logStart }
