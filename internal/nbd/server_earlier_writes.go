package nbd

import (
	"errors"
	"sync"
	"sync/atomic"
)

// A read waits for the modifications of other connections that overlap it, and were unanswered at
// the first request of its connection's newest client. Otherwise a closed client's write could
// change data that its successor has read. A volume has one list of its unanswered modifications,
// and a connection records only a position in it.

// unansweredWrites is the list of a volume's modifications that the export holds, oldest first.
type unansweredWrites struct {
	mutex       sync.Mutex
	first, last *unansweredWrite
	// index has the writes before firstUnindexed, or all if that is nil. Only a read extends it,
	// so a write that no read searches costs nothing there.
	index          *writeIndex
	firstUnindexed *unansweredWrite
	// lastNumber is the number of the newest modification, answered or not.
	lastNumber uint64
	// disconnectionCount counts the modifications that have ended with ErrDisconnected.
	disconnectionCount uint64
}

// unansweredWrite is part of a serverRequest. unansweredWrites.mutex guards it.
type unansweredWrite struct {
	previous, next *unansweredWrite
	// number counts from 1. It is 0 for a request that was never in the list.
	number            uint64
	connection        *connection
	offset, endOffset uint64
	// answered is nil unless a read waits for it.
	answered chan struct{}
}

// earlierWrites is a connection's position in unansweredWrites, whose mutex guards its changes.
type earlierWrites struct {
	// lastNumber is that of the last earlier write. It is 0 once all of them are answered.
	lastNumber atomic.Uint64
	// disconnectionCount is that of the list when lastNumber was set.
	disconnectionCount uint64
	// readers has a goroutine for each waiting read.
	readers sync.WaitGroup
}

func (l *unansweredWrites) addWrite(request *serverRequest) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.lastNumber++
	write := &request.unanswered
	*write = unansweredWrite{
		previous: l.last, number: l.lastNumber, connection: request.connection,
		offset: request.Offset, endOffset: request.Offset + uint64(request.Length),
	}
	if l.last == nil {
		l.first = write
	} else {
		l.last.next = write
	}
	l.last = write
	if l.firstUnindexed == nil {
		l.firstUnindexed = write
	}
}

func (l *unansweredWrites) removeWrite(write *unansweredWrite, result error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.firstUnindexed == write {
		l.firstUnindexed = write.next
	} else if l.firstUnindexed == nil || write.number < l.firstUnindexed.number {
		l.index = l.index.deleteWrite(write)
	}
	if write.previous == nil {
		l.first = write.next
	} else {
		write.previous.next = write.next
	}
	if write.next == nil {
		l.last = write.previous
	} else {
		write.next.previous = write.previous
	}
	write.previous, write.next = nil, nil
	if result != nil && errors.Is(result, ErrDisconnected) {
		l.disconnectionCount++
	}
	if write.answered != nil {
		close(write.answered)
	}
}

func (c *connection) loadEarlierWrites() {
	l := &c.order.writes
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.setPosition(&c.earlierWrites)
}

// setPosition makes every unanswered write an earlier one. It requires l.mutex.
func (l *unansweredWrites) setPosition(earlier *earlierWrites) {
	var lastNumber uint64
	if l.last != nil {
		lastNumber = l.last.number
	}
	earlier.lastNumber.Store(lastNumber)
	earlier.disconnectionCount = l.disconnectionCount
}

// extendIndex adds the writes through lastNumber to l.index. It requires l.mutex.
func (l *unansweredWrites) extendIndex(lastNumber uint64) {
	for l.firstUnindexed != nil && l.firstUnindexed.number <= lastNumber {
		l.index = l.index.insertWrite(l.firstUnindexed)
		l.firstUnindexed = l.firstUnindexed.next
	}
}

// findEarlierWrite returns nil unless request must wait for the close of the result.
func (c *connection) findEarlierWrite(request *serverRequest) (answered <-chan struct{}) {
	earlier, l := &c.earlierWrites, &c.order.writes
	isRead := request.Command == CommandRead || request.Command == CommandBlockStatus
	if !isRead || earlier.lastNumber.Load() == 0 {
		return nil
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	// The export can end a write with ErrDisconnected because another connection has resent it.
	mayBeResent := earlier.disconnectionCount != l.disconnectionCount
	if mayBeResent {
		l.setPosition(earlier)
	}
	lastNumber := earlier.lastNumber.Load()
	if l.first == nil || l.first.number > lastNumber {
		earlier.lastNumber.Store(0)
		return nil
	}
	l.extendIndex(lastNumber)
	overlapping := l.index.findWrite(writeQuery{
		offset: request.Offset, endOffset: request.Offset + uint64(request.Length),
		lastNumber: lastNumber, reader: c,
	})
	if overlapping == nil {
		return nil
	}
	if overlapping.answered == nil {
		overlapping.answered = make(chan struct{})
	}
	return overlapping.answered
}

// submitAfterEarlierWrites does not block. The limit on unanswered requests bounds its goroutines.
func (c *connection) submitAfterEarlierWrites(request *serverRequest) {
	answered := c.findEarlierWrite(request)
	if answered == nil {
		c.submitRequest(request)
		return
	}
	c.beginWait(&request.wait, stageWriteOrder, request.header, nil)
	c.queuedCost.addRequest(request.header, 1)
	c.earlierWrites.readers.Go(func() {
		defer c.queuedCost.addRequest(request.header, -1)
		if awaitSignal(c.stopContext, answered) {
			c.submitAfterEarlierWrites(request)
		} else {
			c.discardRequest(request)
		}
	})
}
