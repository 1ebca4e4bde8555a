package replication

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/wire"
)

// sender multiplexes the streams of all groups to one peer. Streams take turns, so a light group
// never waits behind a heavy one's backlog, and the window keeps the wire's own queue short.
type sender struct {
	peer *peer
	link *link

	ready queue[*stream]
	// overdue holds the ready streams whose acknowledged writes were overdue at the last tick, oldest first.
	overdue []*stream
	// isUrgent means that a client may be waiting for the ready streams.
	isUrgent, isScheduled, isTimerSet bool
	lastSendTime                      time.Duration

	// The weight that the session has sent, and that the peer has made durable.
	sentBytes, receivedBytes uint64
	unconfirmedBatches       queue[sentBatch]
	// progressTime is when receivedBytes last grew, or when sentBytes last left it behind.
	progressTime time.Duration
	// hasFailed means that the last session ended and the present one has not answered yet.
	hasFailed bool
	// exposedBytes is what the streams have acknowledged and the peer has not confirmed.
	exposedBytes uint64

	// lastStripeTime is when a stall last added a stripe to the session.
	lastStripeTime time.Duration

	// drainRate, in bytes per second, saturation and queueDelay are moving averages as of drainTime.
	// saturation is the fraction of the time with a full window. They keep their values while the peer is silent.
	drainRate, saturation float64
	queueDelay, drainTime time.Duration
	// provenRate is the highest sample of the rate since a batch last took longer than the window time.
	provenRate float64
	// unreliableDeadline is unreliableDuration after a batch last waited unreliableLatency for its confirmation.
	unreliableDeadline time.Duration
	// overloadDeadline is overloadDuration after the link was last slow, unreliable and saturated at once.
	overloadDeadline time.Duration
}

type sentBatch struct {
	// startTime is progressTime when the batch was sent.
	sendTime, startTime time.Duration
	// startBytes is receivedBytes before the batch was sent, and endBytes is sentBytes after it.
	startBytes, endBytes uint64
}

func (s *sender) getWindowTime() time.Duration { return 2*s.peer.minRoundTrip + windowSlack }

func (s *sender) getWindowBytes() uint64 {
	if !s.peer.isRemote() {
		return minMirrorWindowBytes + uint64(s.drainRate*mirrorWindowTime.Seconds())
	}
	return minWindowBytes + uint64(s.drainRate*s.getWindowTime().Seconds()+(1-s.saturation)*s.getBurstBytes()*burstWindowFraction)
}

// isSaturated reports whether the window is full for most of the time.
func (s *sender) isSaturated() bool { return s.saturation > 0.5 }

// getBurstBytes returns the part of the budget that does not depend on the present rate.
func (s *sender) getBurstBytes() float64 {
	return min(max(s.provenRate*s.getWindowTime().Seconds(), minBurstBytes), maxBurstBytes)
}

// inheritDrainRate gives a link that takes over another's groups the rate that those had, and their saturation,
// since nothing suggests that it has more capacity. A link that is congested by itself has measured its own.
func (s *sender) inheritDrainRate(previous *sender, now time.Duration) {
	isCongested := s.link != nil && (s.isSaturated() || now < s.unreliableDeadline)
	if previous.drainRate > s.drainRate && !isCongested {
		s.drainRate, s.saturation, s.drainTime = previous.drainRate, max(s.saturation, previous.saturation), now
	}
}

// measureDrain takes a sample: the peer has confirmed byteCount bytes in duration, which ends with one batch's latency and
// starts at the confirmation before that batch. A shorter time would overstate the rate, since a stalled session confirms a whole window at once.
func (s *sender) measureDrain(now time.Duration, byteCount uint64, duration, latency time.Duration) {
	getWeight := func(interval time.Duration) float64 {
		return -math.Expm1(-interval.Seconds() / drainAverageTime.Seconds())
	}
	isWindowFull := s.sentBytes-s.receivedBytes >= s.getWindowBytes()*fullWindowPercent/100
	interval, rate := now-s.drainTime, float64(byteCount)/max(duration, time.Microsecond).Seconds()
	s.drainRate += (rate - s.drainRate) * getWeight(interval)
	// One stall is not a standing queue, so it counts for one tick.
	queueWeight := getWeight(min(interval, tickInterval))
	s.queueDelay += time.Duration(float64(max(latency-s.peer.minRoundTrip, 0)-s.queueDelay) * queueWeight)
	if s.saturation *= 1 - queueWeight; isWindowFull {
		s.saturation += queueWeight
	}
	s.drainTime = now
	if latency > s.getWindowTime() || rate > s.provenRate {
		s.provenRate = rate
	}
}

func (s *sender) getSilence(now time.Duration) time.Duration {
	if s.sentBytes == s.receivedBytes {
		return 0
	}
	return now - s.progressTime
}

func (s *sender) isResponsive(now time.Duration) bool {
	return !s.hasFailed && s.peer.isReachable(now) && s.getSilence(now) < silenceTimeout+2*s.peer.minRoundTrip
}

// addStripeIfStalled is the first action on a session that confirms nothing although its peer grants leases.
// The peer's transport can send its replies again on another stripe, but cannot open one.
func (s *sender) addStripeIfStalled(now time.Duration) {
	if s.peer.isReachable(now) && min(s.getSilence(now), now-s.lastStripeTime) > stripeTimeout+2*s.peer.minRoundTrip {
		s.lastStripeTime = now
		s.link.session.AddStripe()
	}
}

// reopenIfStalled is the second action, and only where it is cheap: a handshake takes seconds on a saturated link,
// and a new session sends the backlog again in slow start. It gets all of logSessionTimeout for its first confirmation.
func (s *sender) reopenIfStalled(now time.Duration) {
	if s.exposedBytes <= maxBurstBytes && !s.isSaturated() && !s.hasFailed && s.peer.isReachable(now) && s.getSilence(now) > stalledSessionTimeout+2*s.peer.minRoundTrip {
		s.peer.engine.closeLink(s.link)
	}
}

func (s *sender) detectOverload(now time.Duration) {
	if s.unconfirmedBatches.count > 0 && now-s.unconfirmedBatches.getItem(0).sendTime > unreliableLatency {
		s.unreliableDeadline = now + unreliableDuration
	}
	if now < s.unreliableDeadline && s.isSaturated() && s.drainRate < slowLinkBytesPerSecond {
		s.overloadDeadline = now + overloadDuration
	}
}

func (s *sender) scheduleSend() {
	if e := s.peer.engine; !s.isScheduled {
		s.isScheduled = true
		e.activeSenders = append(e.activeSenders, s)
		e.scheduleWork()
	}
}

func (s *sender) runTick(now time.Duration) {
	if s.getSilence(now) > logSessionTimeout || s.peer.getSilence(now) > logSessionTimeout {
		s.peer.engine.closeLink(s.link)
	}
	s.addStripeIfStalled(now)
	s.detectOverload(now)
	if s.link == nil && now-s.progressTime > standbyRetentionTime || s.link != nil && s.sentBytes == s.receivedBytes {
		s.measureDrain(now, 0, 0, 0)
	}
	if s.link == nil {
		for range s.ready.count { // Without a session nothing else removes the streams that have closed.
			if next := s.ready.popFront(); !next.isClosed {
				s.ready.pushBack(next)
			}
		}
	}
	s.collectOverdueStreams(now)
	if s.ready.count > 0 {
		s.scheduleSend()
	}
}

// collectOverdueStreams finds the streams for which turns are too slow. One stream can hold most
// of the budget, which is sized for the whole link, while its turns give it only a share of the link.
func (s *sender) collectOverdueStreams(now time.Duration) {
	getAge := func(next *stream) time.Duration { return next.owner.getAgeAfter(next.position, now) }
	s.overdue = nil
	for index := range s.ready.count {
		if next := *s.ready.getItem(index); next.isActive && next != next.owner.learner && getAge(next) >= overdueAge {
			s.overdue = append(s.overdue, next)
		}
	}
	slices.SortStableFunc(s.overdue, func(a, b *stream) int { return cmp.Compare(getAge(b), getAge(a)) })
}

// appendOverdueEntries fills b to about limitBytes with the acknowledged writes of the overdue streams.
func (s *sender) appendOverdueEntries(b *batch, limitBytes int) {
	for len(s.overdue) > 0 && b.weight < limitBytes {
		next := s.overdue[0]
		if o := next.owner; next.position >= o.acknowledged ||
			!next.appendEntries(b, min(limitBytes-b.weight, int(o.getEndBytes(o.acknowledged)-o.getEndBytes(next.position)))) {
			s.overdue = s.overdue[1:]
		}
	}
}

// resetSession restarts every stream, since the peer may lack anything that it has not confirmed.
func (s *sender) resetSession() {
	s.link, s.sentBytes, s.receivedBytes, s.hasFailed = nil, 0, 0, s.peer.streamCount > 0
	s.unconfirmedBatches = queue[sentBatch]{}
	for _, o := range s.peer.engine.owners {
		for _, next := range o.getStreamSlots() {
			if next != nil && next.peer == s.peer && !next.isClosed {
				next.isSynchronized, next.minReceivedBytes = false, 0
				next.restartStream()
			}
		}
	}
}

func (s *sender) sendBatches(now time.Duration) {
	if s.ready.count == 0 {
		return
	}
	if s.link == nil {
		if !s.peer.isReachable(now) || s.hasFailed && now-s.lastSendTime < tickInterval {
			return
		}
		s.link = s.peer.openLink(LaneLog)
	}
	if delay := s.lastSendTime + batchInterval - now; delay > 0 && s.peer.isRemote() && !s.isUrgent && s.exposedBytes < s.sentBytes-s.receivedBytes+maxBatchBytes/2 {
		if !s.isTimerSet {
			s.isTimerSet = true
			s.peer.engine.scheduler.PostAfter(delay, func() {
				s.isTimerSet, s.isUrgent = false, true
				s.scheduleSend()
			})
		}
		return
	}
	s.isUrgent = false
	windowBytes := s.getWindowBytes()
	batchBytes := int(min(max(windowBytes/8, minBatchBytes), maxBatchBytes))
	// A stall shrinks the window, and what was acknowledged before it must not wait for the window to grow again.
	// A saturated link would not carry it any sooner.
	windowBytes += uint64((1 - s.saturation) * float64(max(windowBytes, s.exposedBytes)-windowBytes))
	for s.ready.count > 0 && s.sentBytes-s.receivedBytes < windowBytes {
		b := s.peer.engine.batch.resetBatch()
		s.appendOverdueEntries(b, batchBytes*overdueBatchPercent/100)
		sharedBytes := batchBytes - b.weight
		for s.ready.count > 0 && b.weight < batchBytes {
			quantumBytes := max(sharedBytes/s.ready.count, minQuantumBytes)
			next := s.ready.popFront()
			if next.isReady = next.appendEntries(b, quantumBytes); next.isReady {
				s.ready.pushBack(next)
			}
		}
		if b.weight == 0 {
			return
		}
		if s.sentBytes == s.receivedBytes {
			s.progressTime = now
		}
		s.sentBytes += uint64(b.weight)
		s.lastSendTime = now
		s.unconfirmedBatches.pushBack(sentBatch{now, s.progressTime, s.receivedBytes, s.sentBytes})
		b.sendBatch(s.link, s.sentBytes)
	}
}

func (s *sender) applyReply(reply *wire.LogReply) {
	e := s.peer.engine
	now := e.getTime()
	if reply.ReceivedBytes > s.receivedBytes && reply.ReceivedBytes <= s.sentBytes {
		confirmed := sentBatch{sendTime: now, startTime: now, startBytes: reply.ReceivedBytes}
		for s.unconfirmedBatches.count > 0 && s.unconfirmedBatches.getItem(0).endBytes <= reply.ReceivedBytes {
			if confirmed = s.unconfirmedBatches.popFront(); !s.peer.isRemote() {
				e.metrics.MirrorDurations.addDuration(now - confirmed.sendTime)
			}
		}
		s.measureDrain(now, reply.ReceivedBytes-confirmed.startBytes, now-confirmed.startTime, now-confirmed.sendTime)
		s.receivedBytes, s.progressTime, s.hasFailed = reply.ReceivedBytes, now, false
	}
	s.peer.space = reply.Space
	if err := reply.VisitConfirmations(func(confirmation wire.Confirmation) { e.applyConfirmation(s.peer, &confirmation, now) }); err != nil {
		e.logger.Error("a peer sent an invalid message", "peer", s.peer.name, "error", err)
		e.closeLink(s.link)
	}
	if s.ready.count > 0 {
		s.scheduleSend()
	}
}
