package transfer

import (
	"math"
	"time"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/wire"
)

// A relay and a backfill read the same versions from the hole's cursor on, so they take turns. The
// backfill pauses while a relay runs, unless the witness stalls.

// supplierChangeTimeout is how long the next supplier waits for the previous one's replies in flight.
const supplierChangeTimeout = 2 * time.Second

// StartRelay queues a fetch from witness, which runs only if isNeeded still holds at its turn.
// It requires that no relay is pending.
func (g *Group) StartRelay(witness *Source, fetch *wire.GroupFetch, isNeeded func() bool) {
	m, now := g.manager, g.manager.getTime()
	job := witness.createBackgroundFetch(func(task *eventloop.Task, queue *FetchQueue) error {
		if g.fetch.isRunning || !isNeeded() {
			return ErrReplicaChanged
		}
		g.fetch.backfillPauseDeadline = math.MaxInt64
		err := g.fetchThroughFork(task, fetch, queue)
		if err != nil {
			m.options.Logger.Debug("a relay ended early", "group", g.id, "error", err)
		}
		return err
	})
	g.fetch.relayJob, g.fetch.backfillPauseDeadline = job, 0
	if !g.backfill.isRunning || m.node.GetSource(g.selectBackfillSource()).getStallTime(now) >= supplierChangeTimeout {
		witness.backgroundFetches.addJob(job)
		return
	}
	// The wait precedes the queue, since the witness's rate is measured while a job runs.
	g.fetch.backfillPauseDeadline = now + supplierChangeTimeout
	m.options.Scheduler.SpawnTask(func(task *eventloop.Task) {
		task.WaitUntil(&g.fetch.backfillEnded, supplierChangeTimeout, func() bool { return !g.backfill.isRunning })
		witness.backgroundFetches.addJob(job)
	})
}

// StopFetch ends the running relay or prefetch before its next request.
func (g *Group) StopFetch() {
	g.fetch.isStopping = g.fetch.isRunning
	g.fetch.backfillPauseDeadline = min(g.fetch.backfillPauseDeadline, g.manager.getTime()+supplierChangeTimeout)
}

// IsRelayPending reports whether the fetch of StartRelay is queued or running.
func (g *Group) IsRelayPending() bool { return g.fetch.relayJob.isPending() }

// isPausedForRelay reports whether the backfill must request no further chunk.
func (g *Group) isPausedForRelay() bool {
	now := g.manager.getTime()
	return g.IsRelayPending() && now < g.fetch.backfillPauseDeadline &&
		g.fetch.relayJob.source.getStallTime(now) < supplierChangeTimeout
}
