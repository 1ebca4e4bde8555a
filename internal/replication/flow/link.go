package flow

import (
	"math"
	"slices"
	"time"
)

// Link is the state of the log that a node sends to one peer.
type Link struct {
	account
	region *Region

	// confirmedBytes is what the peer has made durable in the present session.
	confirmedBytes uint64
	// wireBytes is confirmedBytes without savedBytes, which compression has removed from them.
	wireBytes, savedBytes uint64
	// logBytesPerSecond is bytesPerSecond before compression. It sizes the window.
	logBytesPerSecond float64
	// batches are in flight, oldest first. The window bounds them.
	batches []batch
	// duplicates are the parts of batches that RecordDuplicate has described.
	duplicates []duplicate
	// progressTime is when confirmedBytes last grew, or when the link last ceased to be idle.
	progressTime time.Duration
	// confirmedSendTime is when the last confirmed batch was sent.
	confirmedSendTime time.Duration
	// These are Region.deliveredBytes and Region.deliveredLogBytes at progressTime.
	progressRegionBytes, progressRegionLogBytes uint64

	// queueDelay is a moving average as of sampleTime, and measuredWindowBytes is a decaying maximum.
	queueDelay          time.Duration
	measuredWindowBytes float64
	followerState
	// overtakenTime is a moving average of the part that the region's other links do not share.
	overtakenTime time.Duration
	// roundTrip is Path.RoundTrip at sampleTime.
	roundTrip          time.Duration
	saturationDeadline time.Duration
	// Until suspensionDeadline the link has no minimum budget.
	suspensionDeadline time.Duration
	// Until starvationDeadline the link has the window of starvation.go.
	starvationDeadline time.Duration
	starvedWindowBytes float64
	// Log has waited for the link from queueStartTime to queueEndTime, and still does if hasQueue.
	queueStartTime, queueEndTime time.Duration
	hasQueue                     bool
}

// Path describes the network between a node and a peer.
type Path struct {
	// RoundTrip excludes queues.
	RoundTrip time.Duration
	// IsLocal means that the peer is in the node's own region.
	IsLocal bool
	// IsShared means that the bytes in flight may delay the writes of another group.
	IsShared bool
	// HasLateMirror means that other regions overtake a local link, so its window must not limit its rate.
	HasLateMirror bool
}

type batch struct {
	// startTime is progressTime when the batch was sent.
	sendTime, startTime time.Duration
	// startBytes is confirmedBytes before the batch was sent, and endBytes is GetSentBytes after it.
	startBytes, endBytes uint64
	// These are wireBytes, Region.deliveredBytes and Region.deliveredLogBytes at startTime.
	startWireBytes, startRegionBytes, startRegionLogBytes uint64
	// savedBytes is the batch's part of inFlightSavedBytes.
	savedBytes uint64
}

// NewLink returns an idle link, which shares its budget with no other until SetRegion.
func NewLink() *Link { return &Link{region: &Region{}} }

// SetRegion moves the link and its shares to region. A link with bytes in flight stays where it is.
func (l *Link) SetRegion(region *Region) {
	if l.inFlightBytes > 0 {
		return
	}
	l.region.replaceSums(l.shareSums, shareSums{})
	region.replaceSums(shareSums{}, l.shareSums)
	l.region.links = slices.DeleteFunc(l.region.links, func(other *Link) bool { return other == l })
	region.links = append(region.links, l)
	l.region = region
}

func (l *Link) setInFlightBytes(byteCount uint64) {
	replaceTerm(&l.region.inFlightBytes, l.inFlightBytes, byteCount)
	l.inFlightBytes = byteCount
	l.region.dropFinishedBatches()
	l.dropFinishedDuplicates()
	l.updateArrivedBytes()
}

// GetSentBytes returns what the present session has sent.
func (l *Link) GetSentBytes() uint64 { return l.confirmedBytes + l.inFlightBytes }

// GetConfirmedBytes returns what the peer has confirmed in the present session.
func (l *Link) GetConfirmedBytes() uint64 { return l.confirmedBytes }

// GetInFlightBytes returns what is sent and not confirmed.
func (l *Link) GetInFlightBytes() uint64 { return l.inFlightBytes }

// GetBytesPerSecond returns the average rate of the confirmations, before compression.
func (l *Link) GetBytesPerSecond() float64 { return l.logBytesPerSecond }

// GetQueueDelay returns the average latency of a batch beyond the round trip.
func (l *Link) GetQueueDelay() time.Duration { return l.queueDelay }

// GetSilence returns for how long the peer has confirmed nothing although bytes were in flight.
func (l *Link) GetSilence(now time.Duration) time.Duration {
	if l.GetInFlightBytes() == 0 {
		return 0
	}
	return now - l.progressTime
}

// GetWindowBytes returns the limit of the bytes in flight.
func (l *Link) GetWindowBytes(path Path) uint64 {
	if path.IsLocal && path.HasLateMirror {
		return minLocalWindowBytes + uint64(l.bytesPerSecond*max(2*path.RoundTrip, localWindowTime).Seconds())
	}
	if path.IsLocal && path.IsShared {
		return minSharedWindowBytes + uint64(l.bytesPerSecond*2*path.RoundTrip.Seconds())
	}
	if path.IsLocal {
		return minLocalWindowBytes + uint64(l.bytesPerSecond*localWindowTime.Seconds())
	}
	return MinWindowBytes + uint64(l.measuredWindowBytes)
}

// CanSend reports whether the link takes another batch. Beside an exposed write
// to its region it takes none once a batch is late. A silent peer's link would otherwise fill its
// window, and hold that much of the region's budget until its session ends.
func (l *Link) CanSend(path Path, now time.Duration) bool {
	if l.hasStarvationRoom(now) {
		return true
	}
	if l.region.load.ExposedBytes > 0 && l.hasLateBatch(now) && !l.hasGuaranteedWindow(now) {
		return false
	}
	hasBudget := l.load.UnsentBytes > 0 || l.CanSendUnacknowledged(now)
	return hasBudget && (l.GetInFlightBytes() < l.GetWindowBytes(path) || !path.IsLocal && l.hasGuaranteedWindow(now))
}

// ExceedsRegionShare reports whether a saturated link has more than fraction of its region's bytes
// in flight. It permits most of the queue, which a link with its own bottleneck needs for its rate.
// A fraction of 0 is no limit.
func (l *Link) ExceedsRegionShare(fraction float64) bool {
	if fraction == 0 || !l.isSaturated() {
		return false
	}
	minBytes := MinWindowBytes + l.logBytesPerSecond*(l.roundTrip+QueueTime*3/4).Seconds()
	return float64(l.inFlightBytes) > max(fraction*float64(l.region.inFlightBytes), minBytes)
}

// CanSendOverdue reports whether the link takes a batch of writes that are hedged, or exposed for
// BudgetTime. Those may follow a late batch, and exceed the window, up to the link's budget.
func (l *Link) CanSendOverdue(path Path, now time.Duration) bool {
	budgetBytes := l.getAverageBudgetBytes()
	if !l.hasLateBatch(now) || l.isStarvedByFollower(now) {
		budgetBytes = max(budgetBytes, MinBudgetBytes)
	}
	return l.CanSend(path, now) || l.GetInFlightBytes() < MinWindowBytes+budgetBytes+l.region.getCreditBytes(&l.account)
}

// RecordQueue notes whether log still waits after the sender has sent what the link takes.
// A short break does not end the queue, since a client may write only after its last reply.
func (l *Link) RecordQueue(hasQueue bool, now time.Duration) {
	if l.hasQueue {
		l.queueEndTime = now
	}
	if now-l.queueEndTime > l.roundTrip/2 {
		l.queueStartTime = now
	}
	l.hasQueue = hasQueue
}

// isLimitedByBudget reports whether log has waited for a link with spare bandwidth for too long
// to be a few large writes that arrived together.
func (l *Link) isLimitedByBudget() bool {
	return l.queueEndTime-l.queueStartTime > StallTimeout && !l.isSaturated() && !l.isFollowerLate()
}

// isSaturated reports whether the link has recently had a standing queue.
func (l *Link) isSaturated() bool { return l.sampleTime < l.saturationDeadline }

// hasLateBatch reports whether a batch is older than packet loss or a standing queue explains.
func (l *Link) hasLateBatch(now time.Duration) bool {
	lateTime := BudgetTime
	if !l.isSaturated() {
		usualLatency := l.roundTrip + max(5*l.queueDelay, QueueTime/8)
		lateTime = min(max(usualLatency+QueueTime/4, QueueTime), l.roundTrip+QueueTime)
	}
	return l.getOldestBatchAge(now) > lateTime+l.followerDelay
}

// GetHedgeTimeout returns the silence after which the log should also go to another follower.
// A lost packet on a busy link causes a silence of one round trip, which is below it.
func (l *Link) GetHedgeTimeout(path Path) time.Duration {
	return path.RoundTrip + l.queueDelay + QueueTime/3
}

func (l *Link) getOldestBatchAge(now time.Duration) time.Duration {
	if len(l.batches) == 0 {
		return 0
	}
	return now - l.batches[0].sendTime
}

// RecordBatch notes that a batch of byteCount bytes was sent.
func (l *Link) RecordBatch(byteCount uint64, now time.Duration) {
	if l.GetInFlightBytes() == 0 {
		l.recordProgress(now)
	}
	l.setInFlightBytes(l.inFlightBytes + byteCount)
	l.batches = append(l.batches, batch{
		sendTime: now, startTime: l.progressTime,
		startRegionBytes: l.progressRegionBytes, startRegionLogBytes: l.progressRegionLogBytes,
		startBytes: l.confirmedBytes, startWireBytes: l.wireBytes, endBytes: l.GetSentBytes(),
	})
	l.region.batches = append(l.region.batches, regionBatch{l, now})
}

func (l *Link) recordProgress(now time.Duration) {
	l.progressTime, l.progressRegionBytes = now, l.region.deliveredBytes
	l.progressRegionLogBytes = l.region.deliveredLogBytes
}

// RecordCompression precedes RecordConfirmation, and notes that compression has removed savedBytes
// from the confirmedBytes of that call.
func (l *Link) RecordCompression(savedBytes uint64) { l.savedBytes = savedBytes }

// RecordConfirmation notes that the peer holds the session's first confirmedBytes, and returns the
// latency of the oldest batch among them. It ignores a value that ends no batch in flight.
func (l *Link) RecordConfirmation(
	confirmedBytes uint64, path Path, now time.Duration,
) (latency time.Duration, isValid bool) {
	batchCount := 0
	for batchCount < len(l.batches) && l.batches[batchCount].endBytes <= confirmedBytes {
		batchCount++
	}
	if batchCount == 0 || confirmedBytes > l.GetSentBytes() {
		return 0, false
	}
	oldest, newest := l.batches[0], l.batches[batchCount-1]
	l.region.uplink.meter.recordConfirmation(l.batches[:batchCount], l.confirmedBytes, unitLog, path.RoundTrip)
	l.region.uplink.wireMeter.recordConfirmation(l.batches[:batchCount], l.confirmedBytes, unitWire, path.RoundTrip)
	l.region.uplink.confirmationTime = now
	l.removeSavedBytes(l.batches[:batchCount])
	l.batches = l.batches[batchCount:]
	inFlightBytes := l.GetSentBytes() - confirmedBytes
	wireBytes := max(l.wireBytes, subtractSaturating(confirmedBytes, l.savedBytes))
	deliveredBytes, deliveredLogBytes := wireBytes-l.wireBytes, confirmedBytes-l.confirmedBytes
	l.region.deliveredBytes += deliveredBytes
	l.region.deliveredLogBytes += deliveredLogBytes
	l.confirmedBytes, l.wireBytes, l.confirmedSendTime = confirmedBytes, wireBytes, newest.sendTime
	l.setInFlightBytes(inFlightBytes)
	l.recordProgress(now)
	// The sample starts at the confirmation before the batch. A shorter time would overstate the
	// rate, since a stalled session confirms a whole window at once.
	duration := max(now-newest.startTime, time.Microsecond)
	bytesPerSecond := float64(confirmedBytes-newest.startBytes) / duration.Seconds()
	wireRate := float64(wireBytes-newest.startWireBytes) / duration.Seconds()
	interval := now - l.sampleTime
	l.addConfirmation(deliveredBytes, wireRate, path.RoundTrip, now)
	l.logRates.addConfirmation(deliveredLogBytes, bytesPerSecond, path.RoundTrip, now)
	l.updateWindow(bytesPerSecond, interval, max(now-newest.sendTime-path.RoundTrip, 0), path, now)
	l.updateStarvedWindow(newest.endBytes-newest.startBytes, now-newest.sendTime, interval)
	l.updateOvertakenTime(oldest.sendTime)
	for _, other := range l.region.links {
		other.updateArrivedBytes()
	}
	regionRate := float64(l.region.deliveredBytes-newest.startRegionBytes) / duration.Seconds()
	l.region.addConfirmation(deliveredBytes, regionRate, path.RoundTrip, now)
	regionLogRate := float64(l.region.deliveredLogBytes-newest.startRegionLogBytes) / duration.Seconds()
	l.region.logRates.addConfirmation(deliveredLogBytes, regionLogRate, path.RoundTrip, now)
	if l.isLimitedByBudget() {
		l.logBytesPerSecond = max(l.logBytesPerSecond, bytesPerSecond)
		l.raiseRates(wireRate)
		l.region.raiseRates(regionRate)
		l.logRates.raiseRates(bytesPerSecond)
		l.region.logRates.raiseRates(regionLogRate)
	}
	return now - oldest.sendTime, true
}

// RecordIdleTime lowers the rate of a link with nothing in flight. It is called periodically.
func (l *Link) RecordIdleTime(path Path, now time.Duration) {
	if l.GetInFlightBytes() == 0 {
		l.addSample(0, 0, path, now)
	}
	if l.region.inFlightBytes == 0 {
		l.region.addRateSample(0, now)
		l.region.logRates.addRateSample(0, now)
	}
}

// ResetSession forgets the bytes in flight. The measurements and the shares remain.
func (l *Link) ResetSession() {
	l.removeSavedBytes(l.batches)
	l.confirmedBytes, l.wireBytes, l.savedBytes, l.batches = 0, 0, 0, nil
	l.setInFlightBytes(0)
}

// addSample records a rate without any queue.
func (l *Link) addSample(bytesPerSecond, wireRate float64, path Path, now time.Duration) {
	interval := now - l.sampleTime
	l.addRateSample(wireRate, now)
	l.logRates.addRateSample(bytesPerSecond, now)
	l.updateWindow(bytesPerSecond, interval, 0, path, now)
}

// updateWindow takes a sample before compression, which follows the previous one by interval.
func (l *Link) updateWindow(bytesPerSecond float64, interval, queueDelay time.Duration, path Path, now time.Duration) {
	l.applyRoundTrip(path.RoundTrip)
	l.logBytesPerSecond += (bytesPerSecond - l.logBytesPerSecond) * getSampleWeight(interval, averagingTime)

	// One stall is not a standing queue, so its weight is limited.
	weight := getSampleWeight(min(interval, QueueTime), averagingTime)
	l.queueDelay += time.Duration(float64(queueDelay-l.queueDelay) * weight)
	if !path.IsLocal {
		l.updateFollowerDelay(interval, now)
	}
	// The threshold is halfway between the delay of packet loss and that of a full window.
	if l.queueDelay-l.followerDelay > min((path.RoundTrip+QueueTime)/2, QueueTime) {
		l.saturationDeadline = now + 4*averagingTime
	}
	// A link without a queue keeps a window that sends a large write in one round trip.
	if queueDelay > QueueTime || l.measuredWindowBytes > MinBudgetBytes {
		l.measuredWindowBytes *= 1 - weight
	}
	// A sample, and a second round trip for lost packets, let the window grow within a few round trips.
	// On a saturated link they would only lengthen the queue, and take the light groups' budget.
	windowTime := path.RoundTrip + QueueTime + l.followerDelay
	if l.isSaturated() {
		l.measuredWindowBytes = l.logBytesPerSecond * windowTime.Seconds()
	} else {
		sampleBytes := bytesPerSecond * max(min(windowTime+path.RoundTrip+l.followerDelay, maxWindowTime), windowTime).Seconds()
		l.measuredWindowBytes = max(l.measuredWindowBytes, sampleBytes)
	}
}

// getSampleWeight returns the weight in a moving average of a sample that covers interval.
func getSampleWeight(interval, timeConstant time.Duration) float64 {
	return -math.Expm1(-interval.Seconds() / timeConstant.Seconds())
}
