package replication

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/eventloop"
)

const (
	// A queue has in flight what its source delivers in fetchWindowTime, up to maxFetchBytes.
	fetchWindowTime   = 500 * time.Millisecond
	maxFetchBytes     = 4 * maxSourceBytes
	maxFetchTaskCount = 256
	minRequestBytes   = 8 << 10
)

// fetchJob is the fetch of one group.
type fetchJob struct {
	// Jobs start in the order of their ranks.
	rank     uint64
	runFetch func(*eventloop.Task, *fetchQueue) error
	isDone   bool
	err      error
}

// isPending accepts a nil job.
func (j *fetchJob) isPending() bool { return j != nil && !j.isDone }

// fetchQueue runs the fetches from one peer, and divides a window among those that
// run. A group has at most one job in a queue.
type fetchQueue struct {
	peer         *peer
	waiting      []*fetchJob
	runningCount int
}

func (q *fetchQueue) getWindowBytes() int {
	meter := &q.peer.source.rate
	windowBytes := int(float64(meter.getBytesPerSecond()) * fetchWindowTime.Seconds())
	// Until the meter takes a sample, the window triples in each round trip, like TCP's slow start.
	return min(max(windowBytes, minSourceBytes)+2*meter.getUnsampledBytes(), maxFetchBytes)
}

func (q *fetchQueue) getMaxRunningCount() int {
	return min(q.getWindowBytes()/minRequestBytes, maxFetchTaskCount)
}

// getRequestBytes returns the size of a running job's next request.
func (q *fetchQueue) getRequestBytes() int {
	jobCount := min(q.runningCount+len(q.waiting), q.getMaxRunningCount())
	return min(q.getWindowBytes()/jobCount, maxSourceBytes)
}

// addJob starts job after the present callback, so that all jobs of one message are sorted first.
func (q *fetchQueue) addJob(job *fetchJob) {
	if len(q.waiting) == 0 {
		q.peer.engine.scheduler.PostCallback(q.startJobs)
	}
	index, _ := slices.BinarySearchFunc(q.waiting, job, func(a, b *fetchJob) int {
		return cmp.Compare(a.rank, b.rank)
	})
	q.waiting = slices.Insert(q.waiting, index, job)
}

// runJob adds job, and returns its result.
func (q *fetchQueue) runJob(task *eventloop.Task, job *fetchJob) error {
	q.addJob(job)
	for !job.isDone {
		task.WaitUntil(&q.peer.engine.stateChanged, sourceTimeout, func() bool { return job.isDone })
	}
	return job.err
}

func (q *fetchQueue) startJobs() {
	e := q.peer.engine
	for len(q.waiting) > 0 && q.runningCount < q.getMaxRunningCount() {
		job := q.waiting[0]
		q.waiting = q.waiting[1:]
		q.runningCount++
		e.scheduler.SpawnTask(func(task *eventloop.Task) {
			job.err = job.runFetch(task, q)
			job.isDone = true
			q.runningCount--
			e.scheduler.PostCallback(q.startJobs)
			e.stateChanged.NotifyWaiters()
		})
	}
}
