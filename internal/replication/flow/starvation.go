package flow

import "time"

// The window takes any delay for a queue. A follower that waits for its disk or for a CPU therefore
// shrinks it, and with it the link's rate, although the link has spare bandwidth. While a group
// starves on such a link, it has a larger window and sends behind a late batch, within the budget.
// journal/progress-under-overload.md has the measurements.

const (
	// StarvationTimeout is how long a group with a pending write may get no reply before it is starved.
	StarvationTimeout = time.Second
	// The window then grows until a batch takes starvedLatency, which is below StallTimeout.
	starvedLatency = 750 * time.Millisecond
	// maxStarvedWindowBytes leaves a third of the minimum budget to the light groups.
	maxStarvedWindowBytes = MinBudgetBytes * 2 / 3
)

// RecordStarvation notes that a starved group waits for the link, with or without a sequence.
func (l *Link) RecordStarvation(now time.Duration) { l.starvationDeadline = now + StarvationTimeout }

// updateStarvedWindow takes a batch that was confirmed after latency, with inFlightBytes in flight
// at its start. If the latency does not depend on those, the window grows with each sample.
// On a link that lacks bandwidth it settles at starvedLatency of that bandwidth.
func (l *Link) updateStarvedWindow(inFlightBytes uint64, latency, interval time.Duration) {
	sampleBytes := float64(inFlightBytes) * starvedLatency.Seconds() / max(latency, time.Microsecond).Seconds()
	l.starvedWindowBytes *= 1 - getSampleWeight(interval, StarvationTimeout)
	l.starvedWindowBytes = min(max(l.starvedWindowBytes, sampleBytes), maxStarvedWindowBytes)
}

// updateOvertakenTime follows the confirmation of a batch of sendTime. If another link to the region
// has already confirmed a later batch, the difference was not spent in a queue that both share.
func (l *Link) updateOvertakenTime(sendTime time.Duration) {
	l.overtakenTime += (max(l.region.confirmedSendTime-sendTime, 0) - l.overtakenTime) / 4
	l.region.confirmedSendTime = max(l.region.confirmedSendTime, l.confirmedSendTime)
}

// isMostOfDelay reports whether part explains most of a queue delay that shrinks the window.
func (l *Link) isMostOfDelay(part time.Duration) bool { return part > max(QueueTime, l.queueDelay/2) }

// isStarvedByFollower reports whether a group starves, and the follower causes most of the link's
// delay. A larger window would otherwise lengthen the queue of the region's path, in which the
// exposed writes of other nodes wait too.
func (l *Link) isStarvedByFollower(now time.Duration) bool {
	return now < l.starvationDeadline && l.isMostOfDelay(max(l.holdTime, l.overtakenTime))
}

// hasStarvationRoom reports whether the link takes another batch because of isStarvedByFollower.
// Beside an exposed write the batch must fit in the budget, where it precedes all but light groups.
func (l *Link) hasStarvationRoom(now time.Duration) bool {
	if !l.isStarvedByFollower(now) {
		return false
	}
	windowBytes, minBudgetBytes := max(l.GetWindowBytes(Path{}), uint64(l.starvedWindowBytes)), uint64(0)
	if l.isMostOfDelay(l.holdTime) {
		// Each commit of the follower takes what has arrived, so a larger window adds no queue.
		windowBytes, minBudgetBytes = l.GetWindowBytes(Path{})+maxShortLogBytes, MinBudgetBytes
	}
	hasRoom := func(a *account) bool {
		budgetBytes := max(l.getBudgetBytes(a, Write{GroupBytes: MinWindowBytes}, now), minBudgetBytes)
		return a.load.ExposedBytes == 0 || a.getBacklogBytes() < budgetBytes
	}
	return l.inFlightBytes < windowBytes && hasRoom(&l.account) && hasRoom(&l.region.account)
}
