package flow

import (
	"math"
	"time"
)

// Link is the state of the log that a node sends to one peer.
type Link struct {
	node *Node
	// load is the sum of the groups' shares.
	load Share

	// The bytes that the present session has sent, and that the peer has made durable.
	sentBytes, confirmedBytes uint64
	// batches are in flight, oldest first. The window bounds them.
	batches []batch
	// progressTime is when confirmedBytes last grew, or when sentBytes last left it behind.
	progressTime time.Duration

	// bytesPerSecond and queueDelay are moving averages as of sampleTime, and measuredWindowBytes
	// is a decaying maximum. All keep their values while the peer is silent.
	bytesPerSecond         float64
	queueDelay, sampleTime time.Duration
	measuredWindowBytes    float64
	// roundTrip is Path.RoundTrip at sampleTime.
	roundTrip          time.Duration
	saturationDeadline time.Duration
	// measuredBudgetBytes is the link's part of Node.measuredBudgetBytes.
	measuredBudgetBytes uint64
	// sampleBudgetBytes is BudgetTime of the last sample, which exceeds the average while the load grows.
	sampleBudgetBytes uint64
	// unexposedBytes is the link's part of Node.unexposedBytes. It is 0 until a sample sets isRemote.
	unexposedBytes uint64
	isRemote       bool
	// Until suspensionDeadline the link has no minimum budget.
	suspensionDeadline time.Duration
}

// Path describes the network between a node and a peer.
type Path struct {
	// RoundTrip excludes queues.
	RoundTrip time.Duration
	// IsLocal means that the peer is in the node's own region.
	IsLocal bool
}

type batch struct {
	// startTime is progressTime when the batch was sent.
	sendTime, startTime time.Duration
	// startBytes is confirmedBytes before the batch was sent, and endBytes is sentBytes after it.
	startBytes, endBytes uint64
}

// NewLink returns an idle link of node.
func NewLink(node *Node) *Link { return &Link{node: node} }

// GetSentBytes returns what the present session has sent.
func (l *Link) GetSentBytes() uint64 { return l.sentBytes }

// GetConfirmedBytes returns what the peer has confirmed in the present session.
func (l *Link) GetConfirmedBytes() uint64 { return l.confirmedBytes }

// GetInFlightBytes returns what is sent and not confirmed.
func (l *Link) GetInFlightBytes() uint64 { return l.sentBytes - l.confirmedBytes }

// GetBytesPerSecond returns the average rate of the confirmations.
func (l *Link) GetBytesPerSecond() float64 { return l.bytesPerSecond }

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
	if path.IsLocal {
		return minLocalWindowBytes + uint64(l.bytesPerSecond*localWindowTime.Seconds())
	}
	return MinWindowBytes + uint64(l.measuredWindowBytes)
}

// CanSend reports whether the link takes another batch of any records. A session has several
// connections, so later bytes also delay an exposed write. They therefore wait once a batch is late,
// or the link holds BudgetTime of its rate. The window alone remembers the rate of an earlier burst.
func (l *Link) CanSend(path Path, now time.Duration) bool {
	safeBytes := MinWindowBytes + max(l.measuredBudgetBytes, l.sampleBudgetBytes)
	if l.load.ExposedBytes > 0 && (l.hasLateBatch(now) || l.GetInFlightBytes() >= safeBytes) {
		return false
	}
	// Sending exposed bytes does not raise the backlog. Other bytes delay the writes of every link.
	nodeBytes := subtractSaturating(l.node.getBacklogBytes(), l.load.UnsentBytes)
	if l.node.exposedBytes > 0 && l.exceedsNodeLimit(l.GetInFlightBytes(), nodeBytes) {
		return false
	}
	return l.GetInFlightBytes() < l.GetWindowBytes(path)
}

// CanSendOverdue reports whether the link takes a batch of writes that are hedged, or exposed for
// BudgetTime. Those may follow a late batch, and exceed the window, up to the link's budget.
func (l *Link) CanSendOverdue(path Path, now time.Duration) bool {
	budgetBytes := l.measuredBudgetBytes
	if !l.hasLateBatch(now) {
		budgetBytes = max(budgetBytes, MinBudgetBytes)
	}
	return l.CanSend(path, now) || l.GetInFlightBytes() < MinWindowBytes+budgetBytes
}

// isSaturated reports whether the link has recently had a standing queue.
func (l *Link) isSaturated() bool { return l.sampleTime < l.saturationDeadline }

// hasLateBatch reports whether a batch is older than packet loss or a standing queue explains.
func (l *Link) hasLateBatch(now time.Duration) bool {
	lateTime := BudgetTime
	if !l.isSaturated() {
		lateTime = min(max(2*(l.roundTrip+l.queueDelay), QueueTime), l.roundTrip+QueueTime)
	}
	return l.getOldestBatchAge(now) > lateTime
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
		l.progressTime = now
	}
	l.sentBytes += byteCount
	l.batches = append(l.batches, batch{
		sendTime: now, startTime: l.progressTime, startBytes: l.confirmedBytes, endBytes: l.sentBytes,
	})
	l.updateNodeBacklog()
}

// RecordConfirmation notes that the peer holds the session's first confirmedBytes, and returns the
// latency of the oldest batch among them. It ignores a value that ends no batch in flight.
func (l *Link) RecordConfirmation(
	confirmedBytes uint64, path Path, now time.Duration,
) (latency time.Duration, isValid bool) {
	batchCount := 0
	for batchCount < len(l.batches) && l.batches[batchCount].endBytes <= confirmedBytes {
		batchCount++
	}
	if batchCount == 0 || confirmedBytes > l.sentBytes {
		return 0, false
	}
	oldest, newest := l.batches[0], l.batches[batchCount-1]
	l.batches = l.batches[batchCount:]
	l.confirmedBytes, l.progressTime = confirmedBytes, now
	// The sample starts at the confirmation before the batch. A shorter time would overstate the
	// rate, since a stalled session confirms a whole window at once.
	duration := max(now-newest.startTime, time.Microsecond)
	bytesPerSecond := float64(confirmedBytes-newest.startBytes) / duration.Seconds()
	l.addSample(bytesPerSecond, max(now-newest.sendTime-path.RoundTrip, 0), path, now)
	return now - oldest.sendTime, true
}

// RecordIdleTime lowers the rate of a link with nothing in flight. It is called periodically.
func (l *Link) RecordIdleTime(path Path, now time.Duration) {
	if l.GetInFlightBytes() == 0 {
		l.addSample(0, 0, path, now)
	}
}

// ResetSession forgets the bytes in flight. The measurements and the shares remain.
func (l *Link) ResetSession() {
	l.sentBytes, l.confirmedBytes, l.batches = 0, 0, nil
	l.updateNodeBacklog()
}

func (l *Link) addSample(bytesPerSecond float64, queueDelay time.Duration, path Path, now time.Duration) {
	interval := now - l.sampleTime
	l.sampleTime, l.roundTrip, l.isRemote = now, path.RoundTrip, !path.IsLocal
	l.updateNodeBacklog()
	l.bytesPerSecond += (bytesPerSecond - l.bytesPerSecond) * getSampleWeight(interval)

	// One stall is not a standing queue, so its weight is limited.
	weight := getSampleWeight(min(interval, QueueTime))
	l.queueDelay += time.Duration(float64(queueDelay-l.queueDelay) * weight)
	// The threshold is halfway between the delay of packet loss and that of a full window.
	if l.queueDelay > min((path.RoundTrip+QueueTime)/2, QueueTime) {
		l.saturationDeadline = now + 4*averagingTime
	}
	// A link without a queue keeps a window that sends a large write in one round trip.
	if queueDelay > QueueTime || l.measuredWindowBytes > MinBudgetBytes {
		l.measuredWindowBytes *= 1 - weight
	}
	// A sample, and a second round trip for lost packets, let the window grow within a few round trips.
	// On a saturated link they would only lengthen the queue, and take the light groups' budget.
	windowTime := path.RoundTrip + QueueTime
	if l.isSaturated() {
		l.measuredWindowBytes = l.bytesPerSecond * windowTime.Seconds()
	} else {
		sampleBytes := bytesPerSecond * (windowTime + path.RoundTrip).Seconds()
		l.measuredWindowBytes = max(l.measuredWindowBytes, sampleBytes)
	}

	var budgetBytes uint64
	if !path.IsLocal {
		budgetBytes = uint64(l.bytesPerSecond * BudgetTime.Seconds())
	}
	replaceTerm(&l.node.measuredBudgetBytes, l.measuredBudgetBytes, budgetBytes)
	l.measuredBudgetBytes = budgetBytes
	l.sampleBudgetBytes = uint64(bytesPerSecond * BudgetTime.Seconds())
}

// getSampleWeight returns the weight in a moving average of a sample that covers interval.
func getSampleWeight(interval time.Duration) float64 {
	return -math.Expm1(-interval.Seconds() / averagingTime.Seconds())
}
