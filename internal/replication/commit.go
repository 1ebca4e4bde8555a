package replication

import (
	"time"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/replication/flow"
	"github.com/epochvol/epochvol/internal/store"
)

// commitState is the group commit. One commit runs at a time, and the next collects what arrives meanwhile.
type commitState struct {
	isRunning          bool
	startTime, endTime time.Duration
	durablePosition    store.Position
	startCount         uint64
	rate               flow.ServiceRate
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
	*c = commitState{
		isRunning: true, startTime: now, startCount: c.startCount + 1, durablePosition: c.durablePosition,
		owners: make([]*owner, 0, len(c.owners)), follower: c.follower, pacer: c.pacer,
		takesDeferredWrite: c.hasDeferredWrite, rate: c.rate,
	}
}

func (e *Engine) startCommit(now time.Duration) {
	c := &e.commit
	if c.isRunning || len(c.owners)+len(c.receivers)+len(c.callbacks) == 0 {
		return
	}
	if len(c.owners)+len(c.callbacks) == 0 && e.delayFollowerCommit(now) {
		return
	}
	if len(c.callbacks) == 0 && e.delayPacedCommit(now) {
		return
	}
	e.addPositionsToCommit()
	for _, o := range c.owners {
		o.saveReplyLimit(now)
	}
	totalBytes := uint64(c.pendingBytes + c.mirrorBytes + c.follower.pendingBytes)
	c.follower.recordCommitStart(len(c.owners) > 0, now)
	c.pacer.recordCommitStart()
	owners, receivers, callbacks := c.owners, c.receivers, c.callbacks
	mirrorBytes := c.mirrorBytes
	for _, callback := range c.startCallbacks {
		e.scheduler.PostCallback(callback)
	}
	c.resetForStart(now)
	c.startedLogBytes = int(totalBytes)
	for _, o := range owners {
		o.isAwaitingCommit, o.committing = false, o.appended
		o.mirror.scheduleSend()
		o.mirrorLearner.scheduleSend()
	}
	for _, r := range receivers {
		r.prepareReply()
	}
	e.commitMutations(func(position store.Position, err error) {
		if err != nil {
			e.failStore(err)
		}
		if err != nil || e.isStopped {
			return
		}
		c.isRunning, c.durablePosition = false, e.getReportedPosition(position)
		c.endTime = e.getTime()
		c.rate.RecordSample(totalBytes, c.endTime-now, c.endTime)
		e.mirrors.noteCommit(mirrorBytes, c.endTime-now)
		e.metrics.CommitDurations.addDuration(c.endTime - now)
		for _, o := range owners {
			o.finishCommit()
		}
		for _, r := range receivers {
			r.sendReply()
		}
		for _, callback := range callbacks {
			callback()
		}
		e.startQueuedReads()
		e.scheduleWork()
	})
}

// commitMutations submits the commit from the loop if the store can, and otherwise uses a thread.
// Either way it calls done under the rules of runDiskWork.
func (e *Engine) commitMutations(done func(store.Position, error)) {
	isStarted := e.store.StartCommit(func(position store.Position, err error) {
		e.scheduler.PostUrgent(func() {
			if e.health.filesError == nil && e.options.Machine.ConfirmFiles() {
				done(position, err)
				return
			}
			e.runDiskWork(func() {}, func() { done(position, err) })
		})
	})
	if isStarted {
		return
	}
	var position store.Position
	var err error
	e.runDiskWork(func() { position, err = e.store.CommitMutations() }, func() { done(position, err) })
}
