package flow

import (
	"slices"
	"sort"
	"time"
)

// A batch's latency beyond the round trip is either a queue on the path, or a delay at the follower:
// its process waits for a CPU or for its store. The window must not cover a queue, in which the
// exposed writes of other nodes wait too. It must cover the follower's delay: a window that is
// shorter than the latency lowers the rate, and the next window with it, until MinWindowBytes remain.
//
// A follower at its own maximum rate has a delay that grows with the window, and covering that gains
// nothing. The link therefore stops covering the delay after coverageTime with a backlog, and resumes
// if its rate falls. journal/late-followers.md has the measurements.

const (
	// These keep the latency of a full window below StallTimeout.
	maxFollowerDelay = 650 * time.Millisecond
	maxWindowTime    = 900 * time.Millisecond
	// minFollowerDelay is the lowest delay that is covered. QueueTime leaves room for a lower one.
	minFollowerDelay = QueueTime / 2
	// provenCoverageTime applies if the rate has fallen as soon as the coverage ended.
	coverageTime, provenCoverageTime = 4 * time.Second, 30 * time.Second
	// A rate below collapsedFraction of the peak shows that the window limits it.
	// peakTime is the time constant of the peak's decay.
	collapsedFraction = 0.75
	peakTime          = 10 * time.Second
)

// followerState holds the measurements of a follower's delay.
type followerState struct {
	// holdTime is a moving average of the time from the arrival of a reply's last batch until that reply.
	holdTime time.Duration
	// leaseDelay holds moving averages.
	leaseDelay LeaseDelay
	// followerDelay is what the window covers. It is 0 from coverageDeadline.
	followerDelay, coverageDeadline time.Duration
	peakBytesPerSecond              float64
	// reportedArrivedBytes is the link's term in the arrivedBytes of its region.
	reportedArrivedBytes uint64
}

// RecordHoldTime follows RecordConfirmation, and notes for how long the follower had the last batch of that call.
func (l *Link) RecordHoldTime(holdTime time.Duration) { l.holdTime += (holdTime - l.holdTime) / 4 }

// LeaseDelay is what a lease has taken beyond the round trip of the route.
type LeaseDelay struct {
	Total time.Duration
	// InProcesses is the part that TCP's round trip does not include, or a longer pause that either process has measured.
	InProcesses time.Duration
}

// RecordLeaseDelay follows each grant of a lease.
func (l *Link) RecordLeaseDelay(delay LeaseDelay) {
	l.leaseDelay.Total = addDelaySample(l.leaseDelay.Total, delay.Total)
	l.leaseDelay.InProcesses = addDelaySample(l.leaseDelay.InProcesses, delay.InProcesses)
}

// addDelaySample raises average faster than it lowers it, since the window must span the longer pauses.
func addDelaySample(average, sample time.Duration) time.Duration {
	if sample = min(sample, maxFollowerDelay); sample > average {
		return (average + sample) / 2
	}
	return average + (sample-average)/8
}

// getDelayOutsideStore includes a pause of the follower's whole machine, which TCP cannot tell from
// a queue, as far as the region's other links do not share it. A queue of this link alone delays no lease.
func (l *Link) getDelayOutsideStore() time.Duration {
	return max(l.leaseDelay.InProcesses, min(l.leaseDelay.Total, l.overtakenTime))
}

// GetFollowerDelay returns by how much the follower would confirm a batch late, or 0 if it is timely.
// The leases also show that on an idle link.
func (l *Link) GetFollowerDelay() time.Duration {
	if l.leaseDelay.Total < QueueTime {
		return l.followerDelay
	}
	return max(l.followerDelay, l.leaseDelay.Total)
}

// IsOvertaken reports whether the region's other links confirm their batches much sooner.
func (l *Link) IsOvertaken() bool { return l.overtakenTime > minFollowerDelay }

// updateFollowerDelay follows a rate sample that covers interval.
func (l *Link) updateFollowerDelay(interval, now time.Duration) {
	l.peakBytesPerSecond *= 1 - getSampleWeight(interval, peakTime)
	if l.isFollowerLate() || l.logBytesPerSecond > l.peakBytesPerSecond {
		l.peakBytesPerSecond = l.logBytesPerSecond
	}
	wasLate := l.isFollowerLate()
	l.followerDelay = 0
	// A lost packet can delay one lease and no batch.
	if min(l.getDelayOutsideStore()+l.holdTime, l.queueDelay) < minFollowerDelay {
		return
	}
	l.coverageDeadline = max(l.coverageDeadline, l.getCoverageDeadline(now))
	if now < l.coverageDeadline {
		// A batch waits for the follower's running commit, and then for its own.
		l.followerDelay = min(l.getDelayOutsideStore()+2*l.holdTime, maxFollowerDelay)
		if slices.ContainsFunc(l.region.links, (*Link).showsFullPath) {
			// That estimate spans the longest pauses, and would take the other link's share of the path.
			// overtakenTime is too short for the pauses.
			l.followerDelay = (l.followerDelay + min(l.followerDelay, l.overtakenTime)) / 2
		}
		if !wasLate {
			l.saturationDeadline = 0 // updateWindow renews it if a queue remains.
		}
	}
}

// showsFullPath reports whether the link has a standing queue although its follower is timely.
func (l *Link) showsFullPath() bool {
	return l.inFlightBytes > 0 && l.isSaturated() && l.getDelayOutsideStore()+l.holdTime < minFollowerDelay
}

// getCoverageDeadline returns until when the link's present state justifies covering a delay, or 0.
func (l *Link) getCoverageDeadline(now time.Duration) time.Duration {
	hasCollapsed := l.logBytesPerSecond < collapsedFraction*l.peakBytesPerSecond
	// Bulk writers use any window, and a follower that never catches up has a delay above maxFollowerDelay.
	isBulk := l.classBytes[0] < l.load.UnconfirmedBytes/4
	hasBacklog := isBulk || l.isSaturated() && l.queueEndTime-l.queueStartTime > StallTimeout
	switch {
	case hasCollapsed && hasBacklog && now < l.coverageDeadline+coverageTime/2:
		return now + provenCoverageTime
	case hasCollapsed || !hasBacklog || l.measuredWindowBytes < maxStarvedWindowBytes:
		return now + coverageTime
	}
	return 0
}

func (l *Link) isFollowerLate() bool { return l.followerDelay > 0 }

// applyRoundTrip removes from the queue delay what has turned out to be a longer route.
func (l *Link) applyRoundTrip(roundTrip time.Duration) {
	if growth := roundTrip - l.roundTrip; growth > QueueTime/4 {
		l.queueDelay = max(l.queueDelay-growth, 0)
	}
	l.roundTrip = roundTrip
}

// hasLongLatency reports whether the link's load can need more bytes in flight than its budget.
func (l *Link) hasLongLatency() bool { return l.isFollowerLate() || l.roundTrip > BudgetTime*3/4 }

// getFollowerBytes returns how much of the link's log is at a late follower.
func (l *Link) getFollowerBytes() uint64 {
	return uint64(l.logBytesPerSecond * l.followerDelay.Seconds())
}

// getLatencyBytes returns what the unconfirmed log of a link with a long latency needs beyond its usual limit.
func (l *Link) getLatencyBytes() uint64 {
	if !l.hasLongLatency() {
		return 0
	}
	return uint64(l.logBytesPerSecond * (l.roundTrip + l.followerDelay).Seconds())
}

// updateArrivedBytes removes from the region's backlog what a late follower has not confirmed yet,
// but has received: another link to the region has confirmed a later batch.
func (l *Link) updateArrivedBytes() {
	var arrivedBytes uint64
	if l.isFollowerLate() {
		count := sort.Search(len(l.batches), func(index int) bool { return l.batches[index].sendTime >= l.region.confirmedSendTime })
		if count > 0 {
			arrivedBytes = min(subtractSaturating(l.batches[count-1].endBytes, l.confirmedBytes), l.getFollowerBytes(), l.inFlightBytes)
		}
	}
	replaceTerm(&l.region.arrivedBytes, l.reportedArrivedBytes, arrivedBytes)
	l.reportedArrivedBytes = arrivedBytes
}

// mustAwaitConfirmation reports whether a write must wait for its confirmation, although it may fit
// in the budget. Beside an exposed write, CanSendUnacknowledged limits the bytes in flight. A link with
// a long latency can need more for its load, so it exposes writes only while that limit delays no log.
func (l *Link) mustAwaitConfirmation(now time.Duration) bool {
	exceedsBudget := func(a *account) bool {
		return subtractSaturating(a.load.UnconfirmedBytes, a.arrivedBytes) > l.getBudgetBytes(a, heaviestWrite, now)
	}
	return l.hasLongLatency() && (l.hasQueue && !l.hasRoomFor(heaviestWrite, now) || exceedsBudget(&l.account) || exceedsBudget(&l.region.account))
}
