package replication

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/replication/flow"
	"github.com/epochvol/epochvol/internal/replication/flow/fairqueue"
	"github.com/epochvol/epochvol/internal/wire"
)

// sender multiplexes the streams of all groups to one peer. They get fair shares, so a light group
// never waits behind a heavy one's backlog, and the window keeps the wire's own queue short.
type sender struct {
	// hasStarvedWrite means that an unacknowledged write has waited flow.StallTimeout to be sent.
	hasStarvedWrite bool
	// Before starvedAdmissionEndTickCount, a starved group waits for room in the unconfirmed log.
	starvedAdmissionEndTickCount uint64
	// Before inheritedLogEndTickCount, the peer is the recipient of a group's inherited log (tail_recipient.go).
	inheritedLogEndTickCount uint64

	peer *peer
	link *link

	ready fairqueue.Queue[*stream]
	// overdue holds the ready streams whose acknowledged writes were overdue at the last tick, oldest first.
	overdue []*stream
	// overdueAge was the lag of the first of them, or 0.
	overdueAge time.Duration
	// starved holds the writes of the groups that were starved at the last tick, oldest first.
	starved []starvedWrite
	// The state of the peer's region, as of the last tick.
	regionBacklog     flow.RegionBacklog
	regionShare       regionShare
	isRegionCongested bool
	// carriesStandbyLog means that the peer was the standby of a group with unconfirmed writes at the last tick.
	carriesStandbyLog bool
	// isYielding means that the link leaves its bandwidth to the older writes of regionBacklog.
	isYielding bool
	// isUrgent means that a client may be waiting for the ready streams.
	isUrgent, isScheduled bool
	// timerDeadline is when the last timer of delayBatch expires.
	lastSendTime, timerDeadline time.Duration

	flow *flow.Link
	// partialBytes is the whole size of the large records that are sent in part, for each size class.
	partialBytes [flow.SizeClassCount]int
	// hasFailed means that the last session ended and the present one has not answered yet.
	hasFailed bool
	// isFetchingTail is that of the session's last reply.
	isFetchingTail bool
	// isWatchingSilence means that the timer of watchSilence is set.
	isWatchingSilence bool
	// lateMirrorEndTickCount ends hasLateMirror.
	lateMirrorEndTickCount uint64
	// lastStripeTime is when a stall last added a stripe to the session.
	lastStripeTime time.Duration
}

func (s *sender) getPath() flow.Path {
	p := s.peer
	return flow.Path{RoundTrip: p.route.GetRoundTrip(), IsLocal: !p.isRemote(), IsShared: p.engine.isShared(), HasLateMirror: s.hasLateMirror()}
}

func (s *sender) isResponsive(now time.Duration) bool {
	return !s.hasFailed && s.peer.isReachable(now) &&
		s.flow.GetSilence(now) < flow.SilenceTimeout+2*s.peer.minRoundTrip
}

// addStripeIfStalled is the first action on a session that confirms nothing although its peer grants leases.
// The peer's transport can send its replies again on another stripe, but cannot open one.
func (s *sender) addStripeIfStalled(now time.Duration) {
	if s.peer.isReachable(now) && min(s.flow.GetSilence(now), now-s.lastStripeTime) > flow.StallTimeout {
		s.lastStripeTime = now
		s.link.session.AddStripe()
	}
}

// reopenIfStalled is the second action, and only where it is cheap: a handshake takes seconds on a saturated link,
// and a new session sends the backlog again in slow start. It gets all of LossWindow for its first confirmation.
func (s *sender) reopenIfStalled(now time.Duration) {
	if s.shouldReopen(now) {
		s.peer.engine.closeLink(s.link)
	}
}

func (s *sender) shouldReopen(now time.Duration) bool {
	isCheap := s.flow.GetExposedBytes() <= flow.MinBudgetBytes && s.flow.GetQueueDelay() < flow.QueueTime
	isStalled := s.flow.GetSilence(now) > flow.MaxFollowerLag+2*s.peer.minRoundTrip
	return isCheap && isStalled && !s.hasFailed && s.peer.isReachable(now) && !s.isRegionCongested
}

func (s *sender) scheduleSend() {
	if e := s.peer.engine; !s.isScheduled {
		s.isScheduled = true
		e.activeSenders = append(e.activeSenders, s)
		e.scheduleWork()
	}
}

func (s *sender) runTick(now time.Duration) {
	if s.flow.GetSilence(now) > LossWindow || s.peer.getSilence(now) > LossWindow {
		s.peer.engine.closeLink(s.link)
	}
	s.addStripeIfStalled(now)
	s.flow.DetectStall(s.peer.lastContactTime)
	s.flow.RecordIdleTime(s.getPath(), now)
	s.peer.engine.resumeWaitingWrites()
	s.collectOverdueStreams(now)
	s.collectStarvedWrites(now)
	s.hasStarvedWrite = s.getUnacknowledgedAge(now) >= flow.StallTimeout
	s.skipConfirmedLog(now)
	s.isYielding = s.link != nil && s.regionBacklog.ShouldYield(s.overdueAge)
	if s.ready.GetItemCount() > 0 {
		s.scheduleSend()
	}
}

// getUnacknowledgedAge returns the age of the oldest unacknowledged record that is next in its stream, or 0.
func (s *sender) getUnacknowledgedAge(now time.Duration) (age time.Duration) {
	for turn := range s.ready.IterateReadyFlows {
		next := turn.PeekItem()
		if o := next.owner; !o.isFenced && next.position >= max(o.acknowledged, o.logStart) && next.position < o.durable {
			age = max(age, now-o.getEntry(next.position+1).times.appendTime)
		}
	}
	return age
}

// collectOverdueStreams finds the streams for which turns are too slow. One stream can hold most
// of the budget, which is sized for the whole link, while its turns give it only a share of the link.
func (s *sender) collectOverdueStreams(now time.Duration) {
	getAge := func(next *stream) time.Duration { return next.owner.getLag(now) }
	s.overdue = nil
	for turn := range s.ready.IterateReadyFlows {
		next := turn.PeekItem()
		if next.share.UnsentBytes > 0 && getAge(next) >= flow.BudgetTime && !next.isDeferred(now) {
			s.overdue = append(s.overdue, next)
		}
	}
	slices.SortStableFunc(s.overdue, func(a, b *stream) int { return cmp.Compare(getAge(b), getAge(a)) })
	s.overdueAge = 0
	if len(s.overdue) > 0 {
		s.overdueAge = getAge(s.overdue[0])
	}
}

// appendOverdueEntries fills b to about limitBytes with the acknowledged writes of the overdue streams.
func (s *sender) appendOverdueEntries(b *batch, limitBytes int) {
	for len(s.overdue) > 0 && b.weight < limitBytes {
		next := s.overdue[0]
		if end := next.owner.getUrgentEnd(); next.position >= end || next.mustAwaitLargeRecords() ||
			!next.takeTurn(b, min(limitBytes-b.weight, int(next.owner.countBytesBetween(next.position, end)))) {
			s.overdue = s.overdue[1:]
		}
	}
}

// appendReadyEntries fills b to about limitBytes from the ready streams, in fair order.
func (s *sender) appendReadyEntries(b *batch, limitBytes int, now time.Duration) {
	defer s.ready.ResumeAll()
	sharedBytes, path := limitBytes-b.weight, s.getPath()
	for s.ready.GetNextFlow() != nil && b.weight < limitBytes && s.flow.CanSend(path, now) {
		turn := s.ready.GetNextFlow()
		next := turn.PeekItem()
		if path.IsLocal && path.IsShared && b.weight > 0 && next.getNextRecordBytes() > limitBytes {
			return // The mirror would confirm the batch's other records only after this one.
		}
		quantumBytes := max(sharedBytes/s.ready.GetItemCount(), minQuantumBytes)
		if path.IsLocal {
			quantumBytes = maxBatchBytes // A mirror would copy and verify a divided record on its loop.
		}
		isOverShare := s.flow.ExceedsRegionShare(s.regionShare.fraction) && next.isHeavy()
		if isOverShare || !s.flow.CanSendUnacknowledged(now) {
			quantumBytes = min(quantumBytes, int(next.share.UnsentBytes))
		}
		if next.mustAwaitLargeRecords() {
			quantumBytes = 0
		}
		partialBytes := next.partialBytes
		if hasMore := next.takeTurn(b, quantumBytes); !hasMore {
			turn.PopItem(0)
		} else if quantumBytes == 0 {
			turn.SuspendFlow()
		}
		if next.partialBytes < partialBytes {
			s.ready.ResumeAll() // The streams that awaited this record precede the stream's next one.
		}
	}
}

// resetSession restarts every stream, since the peer may lack anything that it has not confirmed.
func (s *sender) resetSession() {
	s.link, s.hasFailed, s.isFetchingTail = nil, s.peer.streamCount > 0, false
	s.flow.ResetSession()
	for _, o := range s.peer.engine.owners {
		for _, next := range o.getStreamSlots() {
			if next != nil && next.peer == s.peer && !next.isClosed {
				next.isSynchronized, next.minReceivedBytes = false, 0
				next.lastRecordBytes = 0
				next.restartStream()
			}
		}
	}
}

func (s *sender) sendBatches(now time.Duration) {
	if s.ready.GetItemCount() == 0 || s.isYielding {
		return
	}
	if s.link == nil {
		if !s.peer.isReachable(now) || s.hasFailed && now-s.lastSendTime < tickInterval {
			return
		}
		s.link = s.peer.openLink(LaneLog)
	}
	if s.delayBatch(now) {
		return
	}
	s.isUrgent = false
	path := s.getPath()
	// The last batch may exceed the window, at the expense of the light groups' budget.
	batchBytes := int(min(max(s.flow.GetWindowBytes(path)/32, minBatchBytes), maxBatchBytes))
	if path.IsLocal && path.IsShared {
		batchBytes = sharedMirrorBatchBytes
	}
	for s.ready.GetItemCount() > 0 && s.flow.CanSendOverdue(path, now) {
		b := s.peer.engine.batch.resetBatch()
		s.appendOverdueEntries(b, batchBytes)
		s.appendStarvedEntries(b, batchBytes*3/4, now)
		s.appendReadyEntries(b, batchBytes, now)
		if b.weight == 0 {
			break
		}
		s.lastSendTime = now
		s.flow.RecordBatch(uint64(b.weight), now)
		b.sendBatch(s.link, s.flow.GetSentBytes())
		s.watchSilence(now)
	}
	s.flow.RecordQueue(s.ready.GetItemCount() > 0, now)
}

// getNextRecordBytes returns 0 if the stream may send no record.
func (s *stream) getNextRecordBytes() int {
	return int(s.countUnsentBytes(min(s.position+1, s.getLimit())))
}

// takeTurn is appendEntries, and charges the bytes to the stream's share.
func (s *stream) takeTurn(b *batch, quantumBytes int) (hasMore bool) {
	startWeight := b.weight
	if s == s.owner.witness {
		hasMore = s.appendWitnessEntries(b, quantumBytes)
	} else {
		hasMore = s.appendEntries(b, quantumBytes)
	}
	if b.weight > startWeight {
		sender, tenant := &s.peer.sender, s.owner.group.summary.tenant
		cost := sender.regionShare.getCost(tenant, b.weight-startWeight)
		s.sendFlow.openFlow(&sender.ready, tenant).ChargeCost(cost)
	}
	return hasMore
}

func (s *sender) applyReply(reply *wire.LogReply) {
	e := s.peer.engine
	now := e.getTime()
	s.flow.RecordCompression(reply.SavedBytes)
	if latency, isValid := s.flow.RecordConfirmation(reply.ReceivedBytes, s.getPath(), now); isValid {
		s.hasFailed = false
		s.flow.RecordHoldTime(time.Duration(reply.HoldNanoseconds))
		if !s.peer.isRemote() {
			e.metrics.MirrorDurations.addDuration(latency)
		}
	}
	if s.peer.isRemote() {
		e.resumeWaitingWrites()
	}
	s.watchSilence(now)
	s.peer.applySpace(reply.Space, now)
	s.isFetchingTail = reply.IsFetchingTail
	s.peer.applyHeldPrefixes(reply.HeldPrefixes)
	if err := reply.VisitConfirmations(func(confirmation wire.Confirmation) { e.applyConfirmation(s.peer, &confirmation, now) }); err != nil {
		e.logger.Error("a peer sent an invalid message", "peer", s.peer.name, "error", err)
		e.closeLink(s.link)
	}
	if s.peer.isRemote() {
		e.resumeDuplicates(now)
	}
	if s.ready.GetItemCount() > 0 {
		s.scheduleSend()
	}
}
