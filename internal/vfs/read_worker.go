package vfs

import (
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/epochvol/epochvol/internal/reactor"
	"github.com/epochvol/epochvol/internal/socketio"
)

// readWorker is one of the reactor's handlers that serve a readQueue. Its arrays belong to its step.
type readWorker struct {
	queue   *readQueue
	handler *socketio.Handler
	next    *readWorker

	callbacks [maxStepCount]func()
	blocks    [maxStepCount]controlBlock
	pointers  [maxStepCount]*controlBlock
	events    [maxStepCount]completionEvent
	completed [maxStepCount]queuedRead
}

// startWorkers lets the disk's completions wake the first worker.
func (q *readQueue) startWorkers() (err error) {
	for index := range q.workers {
		q.workers[index] = readWorker{queue: q, next: &q.workers[(index+1)%readWorkerCount]}
	}
	for index := 1; index < readWorkerCount; index++ {
		w := &q.workers[index]
		if w.handler, err = reactor.NewHandler(); err != nil {
			return err
		}
		w.handler.SetStep(func() error {
			w.runStep()
			return socketio.ErrWouldBlock
		})
	}
	q.workers[0].handler, err = reactor.WatchDescriptor(q.eventFD, q.workers[0].runStep)
	return err
}

func (w *readWorker) runStep() {
	w.runCallbacks()
	w.reapCompletions()
	if w.submitReads() {
		w.reapCompletions()
	}
	q := w.queue
	q.mutex.Lock()
	hasMoreWork := len(q.callbacks) > 0 || len(q.waiting) > 0 && len(q.freeIndexes) > 0
	q.mutex.Unlock()
	if hasMoreWork {
		w.handler.SendWakeup()
	}
}

func (w *readWorker) runCallbacks() {
	q := w.queue
	q.mutex.Lock()
	count := copy(w.callbacks[:], q.callbacks)
	q.callbacks = dropPrefix(q.callbacks, count)
	q.mutex.Unlock()
	for _, callback := range w.callbacks[:count] {
		callback()
	}
	clear(w.callbacks[:count])
}

func (w *readWorker) reapCompletions() {
	q := w.queue
	if !q.context.mayHaveCompletions() {
		return
	}
	var noWait unix.Timespec
	count, _, errno := unix.RawSyscall6(unix.SYS_IO_GETEVENTS, q.context.getID(), 0, maxStepCount,
		uintptr(unsafe.Pointer(&w.events[0])), uintptr(unsafe.Pointer(&noWait)), 0)
	if errno != 0 { // EINTR, and then no event was taken.
		w.handler.SendWakeup()
		return
	}
	if count == maxStepCount {
		w.next.handler.SendWakeup()
	}
	q.mutex.Lock()
	for index, event := range w.events[:count] {
		w.completed[index] = q.releaseSlot(event.data)
	}
	q.mutex.Unlock()
	for index, read := range w.completed[:count] {
		if w.events[index].result == int64(len(read.request.Buffer)) {
			countRead(len(read.request.Buffer))
			read.finishRead()
		} else {
			read.repeatBlocking()
		}
	}
	clear(w.completed[:count])
}

// submitReads reports whether a read has completed within io_submit.
func (w *readWorker) submitReads() (hasCompletions bool) {
	q := w.queue
	q.mutex.Lock()
	count, maxCount := 0, min(len(q.waiting), len(q.freeIndexes), maxStepCount)
	for byteCount := 0; count < maxCount && byteCount < maxSubmitBytes; count++ {
		read, index := q.waiting[count], q.freeIndexes[len(q.freeIndexes)-1]
		byteCount += len(read.request.Buffer)
		q.slots[index], q.freeIndexes = read, q.freeIndexes[:len(q.freeIndexes)-1]
		block := makeReadBlock(index, read.file, read.request)
		if read.file.isInMemory {
			hasCompletions = true
		} else {
			block.flagsOfRead, block.flags, block.eventFD = unix.RWF_NOWAIT, aioFlagEventFD, uint32(q.eventFD)
		}
		w.blocks[count] = block
		w.pointers[count] = &w.blocks[count]
	}
	q.waiting = dropPrefix(q.waiting, count)
	q.mutex.Unlock()
	for pointers := w.pointers[:count]; len(pointers) > 0; {
		// RWF_NOWAIT does not cover a full queue of the disk, and a raw call would then stop garbage
		// collection and with it the process.
		submittedCount, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, q.context.getID(), uintptr(len(pointers)),
			uintptr(unsafe.Pointer(&pointers[0])))
		if errno != 0 { // The error is that of the first read.
			q.mutex.Lock()
			refused := q.releaseSlot(pointers[0].data)
			q.mutex.Unlock()
			refused.repeatBlocking()
			submittedCount = 1
		}
		pointers = pointers[submittedCount:]
	}
	return hasCompletions
}
