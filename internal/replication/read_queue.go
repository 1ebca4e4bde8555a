package replication

import (
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/replication/flow/fairqueue"
)

const (
	// A read starts while less than maxReadBytes are running.
	maxReadBytes = 8 << 20
	// One read counts as at most maxReadWeightBytes of those, so that it does not stop the others.
	maxReadWeightBytes = 1 << 20
	// minBlockingReadBytes is the least cost of a read that occupies a thread, and so bounds the threads.
	minBlockingReadBytes = 64 << 10
	// maintenanceStepBytes is about what one step of scrubbing or garbage collection reads.
	maintenanceStepBytes = 1 << 20
	// No read starts while a commit or a probe has run for readPauseTimeout.
	readPauseTimeout = diskStallTimeout / 2
)

// readQueue shares the disk's reads. The NBD server's limits on requests in flight bound it.
type readQueue struct {
	waiting        fairqueue.Queue[queuedRead]
	backgroundFlow groupFlow[queuedRead]
	runningBytes   int
	runningCount   int
}

type queuedRead struct {
	// group is nil for background work.
	group     *group
	costBytes int
	// start must lead to one later call of finishQueuedRead with costBytes.
	start func()
}

func (g *group) queueRead(costBytes int, start func()) {
	e := g.engine
	e.recordClientActivity()
	g.readFlow.openFlow(&e.reads.waiting, g.summary.tenant).PushItem(queuedRead{g, costBytes, start})
	e.startQueuedReads()
}

// awaitReadTurn returns in the turn of backgroundTenant, to which it charges costBytes. The caller's
// read does not count as running, since it may wait for a lock or a repair.
func (e *Engine) awaitReadTurn(task *eventloop.Task, costBytes int) {
	task.AwaitCallback(func(resumeTask func()) {
		flow := e.reads.backgroundFlow.openFlow(&e.reads.waiting, backgroundTenant)
		flow.PushItem(queuedRead{costBytes: costBytes, start: resumeTask})
		e.startQueuedReads()
	})
	e.finishQueuedRead(costBytes)
}

func (e *Engine) finishQueuedRead(costBytes int) {
	e.health.lastReadTime = e.getTime()
	e.health.window.readCount++
	e.reads.runningCount--
	e.reads.runningBytes -= min(costBytes, maxReadWeightBytes)
	e.startQueuedReads()
}

func (e *Engine) startQueuedReads() {
	q := &e.reads
	if q.waiting.GetItemCount() == 0 {
		return
	}
	// A write to missing files never finishes.
	if e.health.filesError == nil && e.getDiskWriteAge(e.getTime()) > readPauseTimeout {
		return
	}
	for q.runningBytes < maxReadBytes && q.waiting.GetItemCount() > 0 {
		flow := q.waiting.GetNextFlow()
		next := flow.PopItem(int64(flow.PeekItem().costBytes))
		q.runningCount++
		q.runningBytes += min(next.costBytes, maxReadWeightBytes)
		if next.group != nil {
			next.group.closeUnusedReadFlow()
		}
		next.start()
	}
}

// closeUnusedReadFlow closes the flow of a removed group once its last read has started.
func (g *group) closeUnusedReadFlow() {
	if g.getEpoch() == 0 && g.readFlow.isEmpty() {
		g.readFlow.closeFlow()
	}
}
