package vfs

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/epochvol/epochvol/internal/reactor"
	"github.com/epochvol/epochvol/internal/socketio"
)

// ringEntryCount bounds the writes in flight. A store has at most four.
const ringEntryCount = 8

// From linux/io_uring.h.
const (
	ringOperationWriteVector = 2
	ringFlagAsync            = 1 << 4
	ringSubmissionsOffset    = 0x10000000
	// ringRequiredFeatures is SINGLE_MMAP and NATIVE_WORKERS, which means Linux 5.12.
	ringRequiredFeatures = 1<<0 | 1<<9
)

// ringParameters is struct io_uring_params. The offsets are into the mapping of both rings.
type ringParameters struct {
	_, completionCount                         uint32
	_                                          [3]uint32
	features                                   uint32
	_                                          [5]uint32
	submissionTailOffset                       uint32
	_                                          [4]uint32
	indexesOffset                              uint32
	_                                          [3]uint32
	completionHeadOffset, completionTailOffset uint32
	_                                          [3]uint32
	completionsOffset                          uint32
	_                                          [4]uint32
}

// ringSubmission is struct io_uring_sqe.
type ringSubmission struct {
	operation, flags   uint8
	_                  uint16
	descriptor         int32
	offset, address    uint64
	length, writeFlags uint32
	slotIndex          uint64
	_                  [3]uint64
}

// ringCompletion is struct io_uring_cqe.
type ringCompletion struct {
	slotIndex uint64
	result    int32
	_         uint32
}

// writeRing performs durable writes with io_uring, as a handler of the reactor.
type writeRing struct {
	descriptor                                     int
	submissions                                    *[ringEntryCount]ringSubmission
	completions                                    []ringCompletion
	submissionTail, completionHead, completionTail *atomic.Uint32
	handler                                        *socketio.Handler
	// regions has the memory of each slot's last write. It belongs to the handler.
	regions [ringEntryCount][]unix.Iovec

	// mutex guards slots, which keeps the buffers of the writes in flight alive.
	mutex sync.Mutex
	slots [ringEntryCount]durableWrite
	// queuedIndexes has the slots that the handler has yet to submit.
	queuedIndexes chan int
}

var getWriteRing = sync.OnceValues(func() (*writeRing, error) {
	ring, err := createWriteRing()
	if err != nil {
		slog.Info("io_uring is unavailable, so each commit blocks a thread", "error", err)
	}
	return ring, err
})

func createWriteRing() (*writeRing, error) {
	var parameters ringParameters
	descriptor, _, errno := unix.Syscall(unix.SYS_IO_URING_SETUP, ringEntryCount, uintptr(unsafe.Pointer(&parameters)), 0)
	if errno != 0 {
		return nil, fmt.Errorf("io_uring_setup: %w", errno)
	}
	r := &writeRing{descriptor: int(descriptor), queuedIndexes: make(chan int, ringEntryCount)}
	err := r.mapRings(&parameters)
	if err == nil {
		r.handler, err = reactor.WatchDescriptor(r.descriptor, r.runStep)
	}
	return r, err
}

func (r *writeRing) mapRings(parameters *ringParameters) error {
	if parameters.features&ringRequiredFeatures != ringRequiredFeatures {
		return fmt.Errorf("io_uring has features=%#x, expected %#x", parameters.features, ringRequiredFeatures)
	}
	mapRegion := func(offset int64, sizeBytes int) ([]byte, error) {
		return unix.Mmap(r.descriptor, offset, sizeBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	}
	// The submission indexes are last in their mapping.
	rings, ringsErr := mapRegion(0, int(parameters.indexesOffset)+4*ringEntryCount)
	submissions, err := mapRegion(ringSubmissionsOffset, int(unsafe.Sizeof(*r.submissions)))
	if err = errors.Join(ringsErr, err); err != nil {
		return fmt.Errorf("map the rings of io_uring: %w", err)
	}
	getWord := func(offset uint32) *atomic.Uint32 { return (*atomic.Uint32)(unsafe.Pointer(&rings[offset])) }
	r.submissionTail = getWord(parameters.submissionTailOffset)
	r.completionHead = getWord(parameters.completionHeadOffset)
	r.completionTail = getWord(parameters.completionTailOffset)
	r.submissions = (*[ringEntryCount]ringSubmission)(unsafe.Pointer(&submissions[0]))
	firstCompletion := (*ringCompletion)(unsafe.Pointer(&rings[parameters.completionsOffset]))
	r.completions = unsafe.Slice(firstCompletion, parameters.completionCount)
	for index := range uint32(ringEntryCount) {
		getWord(parameters.indexesOffset + 4*index).Store(index)
	}
	return nil
}

// queueWrite returns false if every slot is in use.
func (r *writeRing) queueWrite(write durableWrite) bool {
	r.mutex.Lock()
	slotIndex := slices.IndexFunc(r.slots[:], func(slot durableWrite) bool { return slot.file == nil })
	if slotIndex < 0 {
		r.mutex.Unlock()
		return false
	}
	r.slots[slotIndex] = write
	r.mutex.Unlock()
	r.queuedIndexes <- slotIndex
	r.handler.SendWakeup()
	return true
}

func (r *writeRing) releaseSlot(slotIndex int) durableWrite {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	write := r.slots[slotIndex]
	r.slots[slotIndex] = durableWrite{}
	return write
}

func (r *writeRing) runStep() {
	if queuedCount := len(r.queuedIndexes); queuedCount > 0 {
		r.submitWrites(uint32(queuedCount))
	}
	r.reapCompletions()
}

// submitWrites wakes a kernel thread, which often preempts this one. It therefore runs neither in
// the step of the writes' caller nor under the mutex (journal/commit-submission.md).
func (r *writeRing) submitWrites(writeCount uint32) {
	tail := r.submissionTail.Load()
	for index := range writeCount {
		r.submissions[(tail+index)%ringEntryCount] = r.encodeSubmission(<-r.queuedIndexes)
	}
	r.submissionTail.Store(tail + writeCount)
	result, _, errno := unix.RawSyscall6(unix.SYS_IO_URING_ENTER, uintptr(r.descriptor), uintptr(writeCount), 0, 0, 0, 0)
	submittedCount := uint32(result)
	if errno != 0 {
		submittedCount = 0
	}
	r.submissionTail.Store(tail + submittedCount) // The kernel reads it only within io_uring_enter.
	for index := submittedCount; index < writeCount; index++ {
		go r.releaseSlot(int(r.submissions[(tail+index)%ringEntryCount].slotIndex)).performBlocking()
	}
}

func (r *writeRing) encodeSubmission(slotIndex int) ringSubmission {
	r.mutex.Lock()
	write := r.slots[slotIndex]
	r.mutex.Unlock()
	regions := write.data.appendRegions(r.regions[slotIndex][:0])
	r.regions[slotIndex] = regions
	return ringSubmission{
		operation: ringOperationWriteVector,
		// Without this flag the write starts on the calling thread, where ext4 can wait for its journal.
		flags:      ringFlagAsync,
		writeFlags: unix.RWF_DSYNC,
		descriptor: int32(getOSFile(write.file).descriptor),
		offset:     uint64(write.offset),
		address:    getRegionsAddress(regions),
		length:     uint32(len(regions)),
		slotIndex:  uint64(slotIndex),
	}
}

func (r *writeRing) reapCompletions() {
	for head := r.completionHead.Load(); head != r.completionTail.Load(); head++ {
		completion := r.completions[head%uint32(len(r.completions))]
		r.completionHead.Store(head + 1)
		r.releaseSlot(int(completion.slotIndex)).handleResult(int(completion.result))
	}
}

// handleResult never repeats a write that the disk has failed, since a second sync can succeed
// without the metadata that the first one lost.
func (w durableWrite) handleResult(result int) {
	errno := unix.Errno(-result)
	switch {
	case result == w.data.CountBytes():
		w.done(nil)
	case result >= 0, errno == unix.ECANCELED, errno == unix.EINTR, errno == unix.EAGAIN:
		go w.performBlocking()
	default:
		w.done(fmt.Errorf("write %s at offset=%d: %w", getOSFile(w.file).Name(), w.offset, errno))
	}
}
