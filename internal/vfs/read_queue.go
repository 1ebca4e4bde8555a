package vfs

import (
	"log/slog"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/epochvol/epochvol/internal/pool"
)

const (
	// maxInFlightCount reads are in the kernel at once, and the others wait in order.
	maxInFlightCount = 128
	// A step of a worker takes maxStepCount callbacks, reads and completions. With maxSubmitBytes, that
	// bounds the time of one io_submit, which pins or copies the pages of its reads.
	maxStepCount   = 32
	maxSubmitBytes = 1 << 20
	// readWorkerCount handlers share the queue, so that the reads of one volume can use several cores.
	readWorkerCount = 4
)

// readQueue performs the requests of StartReads with Linux AIO, on the reactor, so that a read costs
// no thread. The first worker does everything until more than one step's work waits.
type readQueue struct {
	context aioContext
	eventFD int
	workers [readWorkerCount]readWorker

	mutex     sync.Mutex
	callbacks []func()
	waiting   []queuedRead
	// slots keeps the buffers of the reads in flight alive.
	slots       [maxInFlightCount]queuedRead
	freeIndexes []uint64
}

type queuedRead struct {
	request *Request
	file    *osFile
	batch   *readBatch
}

type readBatch struct {
	pool.Counter
	pendingCount atomic.Int64
	done         func()
}

var readBatches pool.Pool[readBatch, *readBatch]

// ResetObject implements pool.Object.
func (b *readBatch) ResetObject() { b.done = nil }

var getReadQueue = sync.OnceValues(func() (q *readQueue, err error) {
	defer func() {
		if err != nil {
			slog.Warn("Linux AIO is unavailable, so each read blocks a thread", "error", err)
		}
	}()
	q = &readQueue{}
	if err := q.context.createContext(maxInFlightCount); err != nil {
		return nil, err
	}
	if q.eventFD, err = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK); err != nil {
		return nil, err
	}
	for index := range uint64(maxInFlightCount) {
		q.freeIndexes = append(q.freeIndexes, index)
	}
	return q, q.startWorkers()
})

// PostReadCallback implements Filesystem.
func (*OS) PostReadCallback(callback func()) {
	q, err := getReadQueue()
	if err != nil {
		callback()
		return
	}
	q.mutex.Lock()
	q.callbacks = append(q.callbacks, callback)
	precedingCount := len(q.callbacks) - 1
	q.mutex.Unlock()
	q.wakeWorker(precedingCount)
}

// StartReads implements Filesystem.
func (*OS) StartReads(requests []Request, done func()) {
	batch := readBatches.AllocateObject()
	batch.done = done
	batch.pendingCount.Store(int64(len(requests)) + 1)
	q, queueErr := getReadQueue()
	for index := range requests {
		read := queuedRead{request: &requests[index], batch: batch}
		var file File
		if file, read.request.Err = read.request.Source.AcquireFile(); read.request.Err != nil {
			batch.completeRead()
			continue
		}
		if read.file = getOSFile(file); queueErr != nil {
			read.repeatBlocking()
			continue
		}
		q.mutex.Lock()
		q.waiting = append(q.waiting, read)
		precedingCount := len(q.waiting) - 1
		q.mutex.Unlock()
		q.wakeWorker(precedingCount)
	}
	batch.completeRead()
}

// wakeWorker follows the addition of an item behind precedingCount others. It wakes one more worker
// for each step's work. A worker continues for as long as it can take any item.
func (q *readQueue) wakeWorker(precedingCount int) {
	if index := precedingCount / maxStepCount; precedingCount%maxStepCount == 0 && index < readWorkerCount {
		q.workers[index].handler.SendWakeup()
	}
}

// releaseSlot requires the mutex.
func (q *readQueue) releaseSlot(index uint64) queuedRead {
	read := q.slots[index]
	q.slots[index], q.freeIndexes = queuedRead{}, append(q.freeIndexes, index)
	return read
}

// dropPrefix removes count items. An emptied queue keeps its array, so that the next item does not allocate.
func dropPrefix[T any](queue []T, count int) []T {
	clear(queue[:count])
	if count == len(queue) {
		return queue[:0]
	}
	return queue[count:]
}

func (b *readBatch) completeRead() {
	if b.pendingCount.Add(-1) == 0 {
		b.done()
		readBatches.ReleaseObject(b)
	}
}

func (r queuedRead) finishRead() {
	r.request.Source.ReleaseFile()
	r.batch.completeRead()
}

// repeatBlocking handles whatever is not a plain, whole read: one without an AIO context, one that would have
// blocked in io_submit, the end of the file, or an error, which it thereby confirms.
func (r queuedRead) repeatBlocking() {
	go func() {
		r.request.Err = r.file.ReadRange(r.request.Buffer, r.request.Offset)
		r.finishRead()
	}()
}
