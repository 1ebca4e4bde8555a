package transfer

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/store"
)

const (
	// A queue has in flight what its source delivers in fetchWindowTime, up to maxFetchBytes.
	fetchWindowTime = 500 * time.Millisecond
	maxFetchBytes   = 4 * MaxSourceBytes
	// MaxFetchTaskCount bounds the running jobs of one queue.
	MaxFetchTaskCount = 256
	minRequestBytes   = 8 << 10
)

// fetchJob is the fetch of one group.
type fetchJob struct {
	// Jobs start in the order of their ranks.
	rank     uint64
	runFetch func(*eventloop.Task, *FetchQueue) error
	source   *Source
	isDone   bool
	err      error
	// relayedRecords is the reply that a relay was still receiving when this recovery's job began.
	relayedRecords []*store.Record
	epoch          store.Epoch
	// See duplicate_tails.go. A job with neither fetches no tail, or only held records.
	isPrimary, isDuplicate bool
}

// isPending accepts a nil job.
func (j *fetchJob) isPending() bool { return j != nil && !j.isDone }

// FetchQueue runs the fetches from one peer, and divides a window among those that
// run. A group has at most one job in a queue.
type FetchQueue struct {
	source       *Source
	waiting      []*fetchJob
	runningCount int
}

func (q *FetchQueue) getWindowBytes() int {
	meter, now := &q.source.rate, q.source.manager.getTime()
	windowBytes := int(float64(meter.getBytesPerSecond()) * fetchWindowTime.Seconds())
	// Until the meter takes a sample, the window triples in each round trip, like TCP's slow start.
	growthBytes := 2 * meter.getUnsampledBytes(now)
	return min(max(max(windowBytes, minSourceBytes)+growthBytes, q.source.urgentWindow.getSizeBytes(now)), maxFetchBytes)
}

func (q *FetchQueue) getMaxRunningCount() int {
	return min(q.getWindowBytes()/minRequestBytes, MaxFetchTaskCount)
}

// GetRequestBytes returns the size of a running job's next request.
func (q *FetchQueue) GetRequestBytes() int { return q.getRequestBytesFrom(q.source) }

// getRequestBytesFrom divides the window of source, since a job may also read from other peers than the queue's.
func (q *FetchQueue) getRequestBytesFrom(source *Source) int {
	jobCount := min(q.runningCount+len(q.waiting), q.getMaxRunningCount())
	return min(max(source.recoveryFetches.getWindowBytes()/jobCount, minRequestBytes), MaxSourceBytes)
}

// addJob starts job after the present callback, so that all jobs of one message are sorted first.
func (q *FetchQueue) addJob(job *fetchJob) {
	job.source = q.source
	if len(q.waiting) == 0 {
		q.source.manager.options.Scheduler.PostUrgent(q.startJobs)
	}
	index, _ := slices.BinarySearchFunc(q.waiting, job, func(a, b *fetchJob) int {
		return cmp.Or(cmp.Compare(a.rank, b.rank), -1) // It follows the jobs of the same rank.
	})
	q.waiting = slices.Insert(q.waiting, index, job)
}

// createBackgroundFetch ranks jobs in order of arrival. They recur, so small ones first would
// starve a large one.
func (c *Source) createBackgroundFetch(runFetch func(*eventloop.Task, *FetchQueue) error) *fetchJob {
	return &fetchJob{rank: uint64(c.manager.getTime()), runFetch: runFetch, source: c}
}

// RunBackgroundFetch queues runFetch with the relays from the peer, and returns its result.
func (c *Source) RunBackgroundFetch(task *eventloop.Task, runFetch func(*eventloop.Task, *FetchQueue) error) error {
	job := c.createBackgroundFetch(runFetch)
	c.backgroundFetches.addJob(job)
	for !job.isDone {
		task.WaitUntil(c.manager.options.StateChanged, SourceTimeout, func() bool { return job.isDone })
	}
	return job.err
}

// failWaitingJobs ends the jobs that have not started. A running job calls it, and its end notifies the waiters.
func (q *FetchQueue) failWaitingJobs(err error) {
	for _, job := range q.waiting {
		job.err, job.isDone = err, true
	}
	q.waiting = nil
}

func (q *FetchQueue) startJobs() {
	m := q.source.manager
	for len(q.waiting) > 0 && q.runningCount < q.getMaxRunningCount() {
		job := q.waiting[0]
		q.waiting = q.waiting[1:]
		q.runningCount++
		m.options.Scheduler.SpawnTask(func(task *eventloop.Task) {
			task.SetUrgent(q == &q.source.recoveryFetches)
			job.err = job.runFetch(task, q)
			job.isDone = true
			q.runningCount--
			m.options.Scheduler.PostCallback(q.startJobs)
			m.options.StateChanged.NotifyWaiters()
		})
	}
}
