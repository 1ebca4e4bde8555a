package replication

import (
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/replication/flow"
	"github.com/epochvol/epochvol/internal/store"
)

// commitState is the group commit. While a commit runs, the next collects what arrives meanwhile.
// That one may start before the first ends (commit_overlap.go), but commits finish in order.
type commitState struct {
	// running is oldest first, and isRunning means that it is not empty.
	running   []*runningCommit
	isRunning bool
	// startTime is that of the oldest running commit, or else of the last one. lastStartTime is that of the newest.
	startTime, lastStartTime, endTime time.Duration
	overlap                           commitOverlap
	durablePosition                   store.Position
	startCount                        uint64
	rate                              flow.ServiceRate
	// startedLogBytes is the size of the log records in the commit that started last.
	startedLogBytes int

	// What waits for the next commit.
	pendingBytes int
	owners       []*owner
	receivers    []*receiver
	callbacks    []func()
	// startCallbacks run once the next commit has started.
	startCallbacks []func()
	// hasDeferredWrite means that a large write waits for the commit after the next, and
	// takesDeferredWrite that the next commit is that one.
	hasDeferredWrite, takesDeferredWrite bool
	// mirrorBytes is the weight of the records of mirror copies.
	mirrorBytes         int
	isRequestedByMirror bool
	follower            followerCommit
	pacer               commitPacer
	// hasUnsavedPositions means that the identity has a peer's position that the store lacks.
	hasUnsavedPositions bool
}

// runningCommit holds what waits for a commit that has started.
type runningCommit struct {
	startTime   time.Duration
	totalBytes  uint64
	mirrorBytes int
	owners      []ownerCommit
	receivers   []*receiver
	callbacks   []func()
	// reportedPosition is taken at the start, since the next commit can change how a position is reported.
	reportedPosition store.Position
	isDurable        bool
}

// ownerCommit is what a commit makes durable for one owner.
type ownerCommit struct {
	owner           *owner
	end, replyLimit store.Sequence
}

// callWhenDurable calls callback once every mutation of the store so far is durable.
func (e *Engine) callWhenDurable(callback func()) {
	e.commit.callbacks = append(e.commit.callbacks, callback)
	e.scheduleWork()
}

func (e *Engine) awaitDurable(task *eventloop.Task) { task.AwaitCallback(e.callWhenDurable) }

// getDiskWriteAge returns the age of the running commit or probe. A node that is idle or only reads has no commit.
func (e *Engine) getDiskWriteAge(now time.Duration) time.Duration {
	if e.commit.isRunning {
		return max(now-e.commit.startTime, e.getProbeAge(now))
	}
	return e.getProbeAge(now)
}

// isDiskStalled is false while a write may only be waiting behind reads. Those end, since none starts after readPauseTimeout.
func (e *Engine) isDiskStalled(now time.Duration) bool {
	return e.health.filesError != nil ||
		e.getDiskWriteAge(now) > diskStallTimeout && now-e.health.lastReadTime > diskStallTimeout-readPauseTimeout
}

// resetForStart empties what waits, since the commit that starts at time now has taken it.
func (c *commitState) resetForStart(now time.Duration) {
	if !c.isRunning {
		c.startTime = now
	}
	clear(c.owners)
	*c = commitState{
		running: c.running, isRunning: true, startTime: c.startTime, lastStartTime: now, overlap: c.overlap,
		startCount: c.startCount + 1, durablePosition: c.durablePosition,
		owners: c.owners[:0], follower: c.follower, pacer: c.pacer,
		takesDeferredWrite: c.hasDeferredWrite, rate: c.rate,
	}
}

// isCommitDue reports whether a commit starts at time now. If a delay prevents that, it schedules another attempt.
func (e *Engine) isCommitDue(now time.Duration) bool {
	c := &e.commit
	switch {
	case len(c.owners)+len(c.receivers)+len(c.callbacks) == 0:
		return false
	case c.isRunning:
		return e.isOverlapDue(now)
	case len(c.callbacks) > 0:
		return true
	case len(c.owners) == 0 && e.delayFollowerCommit(now):
		return false
	}
	return !e.delayPacedCommit(now)
}

func (e *Engine) startCommit(now time.Duration) {
	if !e.isCommitDue(now) {
		return
	}
	c := &e.commit
	e.addPositionsToCommit()
	started := &runningCommit{
		startTime: now, totalBytes: uint64(c.pendingBytes + c.mirrorBytes + c.follower.pendingBytes),
		mirrorBytes: c.mirrorBytes, owners: make([]ownerCommit, len(c.owners)), callbacks: c.callbacks,
	}
	for index, o := range c.owners {
		o.saveReplyLimit(now)
		o.isAwaitingCommit, o.committing = false, o.appended
		started.owners[index] = ownerCommit{o, o.committing, o.replyLimit.committing}
		o.mirror.scheduleSend()
		o.mirrorLearner.scheduleSend()
	}
	started.reportedPosition = e.getReportedPosition(e.store.GetPosition())
	var deferredReceivers []*receiver
	started.receivers, deferredReceivers = c.partitionReceivers()
	c.follower.recordCommitStart(len(c.owners) > 0, len(deferredReceivers) > 0, now)
	c.pacer.recordCommitStart()
	for _, callback := range c.startCallbacks {
		e.scheduler.PostCallback(callback)
	}
	c.resetForStart(now)
	c.running, c.receivers, c.startedLogBytes = append(c.running, started), deferredReceivers, int(started.totalBytes)
	for _, r := range started.receivers {
		r.prepareReply()
	}
	e.commitMutations(func(err error) {
		if err != nil {
			e.failStore(err)
		}
		if err != nil || e.isStopped {
			return
		}
		started.isDurable = true
		for c.isRunning && c.running[0].isDurable {
			e.finishOldestCommit()
		}
	})
}

// partitionReceivers defers the receivers whose reply belongs to the running commit, since each has one reply.
// The commit that follows the running one's end takes them, as it would without an overlap.
func (c *commitState) partitionReceivers() (ready, deferred []*receiver) {
	if !c.isRunning {
		return c.receivers, nil
	}
	for _, r := range c.receivers {
		if slices.Contains(c.running[0].receivers, r) {
			deferred = append(deferred, r)
		} else {
			ready = append(ready, r)
		}
	}
	return ready, deferred
}

func (e *Engine) finishOldestCommit() {
	c := &e.commit
	finished := c.running[0]
	c.running = slices.Delete(c.running, 0, 1)
	c.isRunning, c.endTime = len(c.running) > 0, e.getTime()
	c.durablePosition = finished.reportedPosition
	duration := c.endTime - finished.startTime
	c.rate.RecordSample(finished.totalBytes, duration, c.endTime)
	c.overlap.recordCommitEnd(duration)
	e.mirrors.noteCommit(finished.mirrorBytes, duration)
	e.metrics.CommitDurations.addDuration(duration)
	for _, part := range finished.owners {
		part.owner.finishCommit(part.end, part.replyLimit)
	}
	for _, r := range finished.receivers {
		r.sendReply()
	}
	for _, callback := range finished.callbacks {
		callback()
	}
	if c.isRunning {
		c.startTime = c.running[0].startTime
	}
	e.startQueuedReads()
	e.scheduleWork()
}

// commitMutations submits the commit from the loop if the store can, and otherwise uses a thread.
// Either way it calls done under the rules of runDiskWork.
func (e *Engine) commitMutations(done func(error)) {
	isStarted := e.store.StartCommit(func(_ store.Position, err error) {
		e.scheduler.PostUrgent(func() {
			e.sampleLoopDelay()
			if e.health.filesError == nil && e.options.Machine.ConfirmFiles() {
				done(err)
				return
			}
			e.runDiskWork(func() {}, func() { done(err) })
		})
	})
	if isStarted {
		return
	}
	var err error
	e.runDiskWork(func() { _, err = e.store.CommitMutations() }, func() { done(err) })
}
