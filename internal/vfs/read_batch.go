package vfs

import (
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// maxBatchRunnerCount callers of runBatch each have batchDepth requests in the kernel, and the others wait in order.
	// A store needs one for each stage of garbage collection, and one for its index.
	maxBatchRunnerCount = 3
	batchDepth          = 64
)

// batchRunner performs a batch of reads or writes with Linux AIO on its caller's thread. Unlike readQueue it
// costs the reactor nothing, and one wakeup for many requests.
type batchRunner struct {
	// context has no ring until the first use, and if the kernel refuses one.
	context  aioContext
	command  uint16
	blocks   [batchDepth]controlBlock
	pointers [batchDepth]*controlBlock
	events   [batchDepth]completionEvent
	// regions has the memory of the writes in blocks. The kernel copies it within io_submit.
	regions [batchDepth][]unix.Iovec
}

var getBatchRunners = sync.OnceValue(func() chan *batchRunner {
	readers := make(chan *batchRunner, maxBatchRunnerCount)
	for range maxBatchRunnerCount {
		readers <- &batchRunner{}
	}
	return readers
})

// ReadBatch implements Filesystem.
func (o *OS) ReadBatch(requests []Request) {
	if len(requests) == 1 {
		requests[0].performRead()
		return
	}
	if !runBatch(requests, aioCommandRead) {
		AwaitReads(o, requests)
	}
}

// runBatch does nothing and reports false if the kernel refuses an AIO context.
func runBatch(requests []Request, command uint16) bool {
	r := <-getBatchRunners()
	defer func() { getBatchRunners() <- r }()
	if r.context.ring == nil && r.context.createContext(batchDepth) != nil {
		return false
	}
	r.command = command
	for nextIndex, inFlightCount := 0, 0; nextIndex < len(requests) || inFlightCount > 0; {
		endIndex := min(nextIndex+batchDepth-inFlightCount, len(requests))
		inFlightCount += r.submitRequests(requests, nextIndex, endIndex)
		minCount := inFlightCount
		if nextIndex = endIndex; nextIndex < len(requests) {
			minCount -= minCount / 2 // The other half keeps the disk busy until the next submission.
		}
		inFlightCount -= r.reapCompletions(requests, minCount)
	}
	return true
}

// repeatBlocking performs a request without AIO.
func (r *batchRunner) repeatBlocking(request *Request) {
	if r.command == aioCommandWriteVector {
		request.performWrite()
	} else {
		request.performRead()
	}
}

// convertToWrite makes the control block at blockIndex write data. If data has too many regions, the
// write is short, and reapCompletions repeats it.
func (r *batchRunner) convertToWrite(blockIndex int, data Vector) {
	regions := data.appendRegions(r.regions[blockIndex][:0])
	r.regions[blockIndex] = regions
	block := &r.blocks[blockIndex]
	block.command, block.buffer, block.length = aioCommandWriteVector, getRegionsAddress(regions), uint64(len(regions))
}

// submitRequests returns how many of requests[startIndex:endIndex] the kernel took. It completes the others.
func (r *batchRunner) submitRequests(requests []Request, startIndex, endIndex int) (inFlightCount int) {
	pointers := r.pointers[:0]
	for index := startIndex; index < endIndex; index++ {
		var file File
		file, requests[index].Err = requests[index].Source.AcquireFile()
		if requests[index].Err == nil {
			r.blocks[len(pointers)] = makeReadBlock(uint64(index), getOSFile(file), &requests[index])
			if r.command == aioCommandWriteVector {
				r.convertToWrite(len(pointers), requests[index].Data)
			}
			pointers = append(pointers, &r.blocks[len(pointers)])
		}
	}
	for len(pointers) > 0 {
		count, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, r.context.getID(), uintptr(len(pointers)), uintptr(unsafe.Pointer(&pointers[0])))
		if errno == 0 {
			inFlightCount, pointers = inFlightCount+int(count), pointers[count:]
			continue
		}
		index := int(pointers[0].data) // The error is that of the first request, and a blocking call confirms it.
		r.repeatBlocking(&requests[index])
		requests[index].Source.ReleaseFile()
		pointers = pointers[1:]
	}
	return inFlightCount
}

// reapCompletions waits for minCount requests unless a signal arrives, and returns how many completed.
func (r *batchRunner) reapCompletions(requests []Request, minCount int) int {
	if minCount == 0 {
		return 0
	}
	count, _, errno := unix.Syscall6(unix.SYS_IO_GETEVENTS, r.context.getID(), uintptr(minCount), batchDepth, uintptr(unsafe.Pointer(&r.events[0])), 0, 0)
	if errno != 0 { // EINTR, and then no event was taken.
		return 0
	}
	for _, event := range r.events[:count] {
		request := &requests[event.data]
		if event.result != int64(len(request.Buffer)+request.Data.CountBytes()) {
			r.repeatBlocking(request) // It is at the end of the file, or has an error.
		} else if r.command == aioCommandRead {
			countRead(len(request.Buffer))
		}
		request.Source.ReleaseFile()
	}
	return int(count)
}
