package replication

import "time"

// With one commit at a time, a write waits for half a commit on average before its own starts. A second
// commit that starts halfway through the first halves that wait. Started at once, it would take almost
// no write and end right after the first. It doubles the fixed costs of commits, so it needs a slow disk
// and a loop with time to spare. journal/overlapping-commits.md has the measurements.

const (
	// A disk whose commits take less than minOverlappedDuration gets one at a time.
	minOverlappedDuration = time.Millisecond
	// A loop whose callbacks wait longer than maxOverlapLoopDelay is near saturation.
	maxOverlapLoopDelay = 150 * time.Microsecond
	// Each sample has a weight of 1/overlapSampleCount in an average.
	overlapSampleCount = 16
	// storeUpgradeFormatVersion is the first cluster version in which no node can return to store format 4.
	storeUpgradeFormatVersion = 5
)

// commitOverlap decides when a commit starts beside a running one.
type commitOverlap struct {
	// meanDuration is that of the commits, and meanLoopDelay that of a callback after each slow one.
	meanDuration, meanLoopDelay time.Duration
	// isRefused means that the store cannot start another commit until the running one has ended.
	isRefused bool
	timer     workTimer
}

// addBoundedSample limits the effect of a single stall on mean to that of 2*mean + marginTime.
func addBoundedSample(mean *time.Duration, sample, marginTime time.Duration) {
	*mean += (min(sample, 2**mean+marginTime) - *mean) / overlapSampleCount
}

func (o *commitOverlap) recordCommitEnd(duration time.Duration) {
	addBoundedSample(&o.meanDuration, duration, minOverlappedDuration)
	o.isRefused = false
}

func (o *commitOverlap) recordLoopDelay(delay time.Duration) {
	addBoundedSample(&o.meanLoopDelay, delay, 4*maxOverlapLoopDelay)
}

func (o *commitOverlap) isDiskSlow() bool { return o.meanDuration >= minOverlappedDuration }

func (o *commitOverlap) isUseful() bool {
	return o.isDiskSlow() && o.meanLoopDelay <= maxOverlapLoopDelay && !o.isRefused
}

// sampleLoopDelay follows each commit of Store.StartCommit. No other can be overlapped.
func (e *Engine) sampleLoopDelay() {
	if e.commit.overlap.isDiskSlow() {
		now := e.getTime()
		e.scheduler.PostCallback(func() { e.commit.overlap.recordLoopDelay(e.getTime() - now) })
	}
}

// isOverlapDue is isCommitDue while a commit runs. Only the writes of an owner's clients justify an overlap.
func (e *Engine) isOverlapDue(now time.Duration) bool {
	c := &e.commit
	if len(c.running) != 1 || len(c.owners) == 0 || !c.overlap.isUseful() {
		return false
	}
	if delay := c.lastStartTime + c.overlap.meanDuration/2 - now; delay > 0 {
		e.scheduleWorkAfter(&c.overlap.timer, delay)
		return false
	}
	c.overlap.isRefused = !e.store.CanOverlapCommit()
	return !c.overlap.isRefused
}

// raiseStoreFormat leaves the store readable by the previous release for as long as the cluster permits that one.
func (e *Engine) raiseStoreFormat() {
	if e.identity.FormatVersion >= storeUpgradeFormatVersion {
		e.store.RaiseFormatVersion()
	}
}
