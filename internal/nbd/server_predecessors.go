package nbd

import (
	"errors"
	"slices"
	"sync"
)

// maxCheckedPredecessorCount bounds the system calls for a new connection. The writeOrder does not
// depend on these checks: they only keep the writes before an NBD_CMD_DISC from being discarded.
const maxCheckedPredecessorCount = 16

// connectionList has the connections of one volume, oldest first, until their requests have completed.
type connectionList struct {
	mutex       sync.Mutex
	connections []*connection
}

// addConnection returns the earlier connections.
func (l *connectionList) addConnection(c *connection) (predecessors []*connection) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	predecessors = slices.Clone(l.connections)
	l.connections = append(l.connections, c)
	return predecessors
}

func (l *connectionList) removeConnection(c *connection) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.connections = slices.DeleteFunc(l.connections, func(other *connection) bool { return other == c })
}

// findClosedPredecessors adds c to its volume's connections, and returns the earlier ones whose
// clients are known to have closed.
func (c *connection) findClosedPredecessors() (closed []*connection) {
	if c.info.IsReadOnly {
		return nil
	}
	predecessors := c.order.members.addConnection(c)
	for index, other := range predecessors {
		if len(predecessors)-index <= maxCheckedPredecessorCount {
			other.checkPeerClosed()
		}
		if other.isPeerClosed.Load() {
			closed = append(closed, other)
		}
	}
	return closed
}

// awaitClosedPredecessors returns once each of those connections has submitted or discarded its input.
func (c *connection) awaitClosedPredecessors() {
	var wait requestWait
	c.beginWait(&wait, stageClosedPredecessor, requestHeader{}, nil)
	defer c.endWait(&wait)
	for _, other := range c.closedPredecessors {
		awaitSignal(c.stopContext, other.inputEnded)
	}
	c.closedPredecessors = nil
}

// unansweredWrite is a modification that the export held at another connection's first request.
type unansweredWrite struct {
	offset, endOffset uint64
	answered          chan struct{}
	// mayBeResent is set before answered is closed. The export can complete a write in this way
	// when another connection has resent it.
	mayBeResent bool
}

func (w *unansweredWrite) markAnswered(result error) {
	w.mayBeResent = errors.Is(result, ErrDisconnected)
	close(w.answered)
}

func (w *unansweredWrite) isAnswered() bool {
	select {
	case <-w.answered:
		return true
	default:
		return false
	}
}

// listUnansweredWrites returns the submitted modifications of all connections but reader.
func (l *connectionList) listUnansweredWrites(reader *connection) (writes []*unansweredWrite) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, c := range l.connections {
		if c != reader {
			writes = c.appendUnansweredWrites(writes)
		}
	}
	return writes
}

func (c *connection) appendUnansweredWrites(writes []*unansweredWrite) []*unansweredWrite {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for wait := c.waits.next; wait != &c.waits; wait = wait.next {
		if wait.stage != stageExport || !wait.header.command.IsModification() {
			continue
		}
		if wait.write == nil {
			endOffset := wait.header.offset + uint64(wait.header.length)
			wait.write = &unansweredWrite{
				offset: wait.header.offset, endOffset: endOffset, answered: make(chan struct{}),
			}
		}
		writes = append(writes, wait.write)
	}
	return writes
}

// earlierWrites has the modifications of other connections that were unanswered at the first request
// of a connection's newest client. A read waits for those that overlap it. Otherwise a closed
// client's write could change data that its successor has read.
type earlierWrites struct {
	mutex  sync.Mutex
	writes []*unansweredWrite
	// readers has a goroutine for each waiting read.
	readers sync.WaitGroup
}

func (c *connection) loadEarlierWrites() {
	c.earlierWrites.mutex.Lock()
	defer c.earlierWrites.mutex.Unlock()
	c.earlierWrites.writes = c.order.members.listUnansweredWrites(c)
}

// findEarlierWrite returns nil unless request must wait.
func (c *connection) findEarlierWrite(request *serverRequest) *unansweredWrite {
	if request.Command != CommandRead && request.Command != CommandBlockStatus {
		return nil
	}
	earlier := &c.earlierWrites
	earlier.mutex.Lock()
	defer earlier.mutex.Unlock()
	mayBeResent := false
	earlier.writes = slices.DeleteFunc(earlier.writes, func(write *unansweredWrite) bool {
		isAnswered := write.isAnswered()
		mayBeResent = mayBeResent || isAnswered && write.mayBeResent
		return isAnswered
	})
	if mayBeResent {
		earlier.writes = c.order.members.listUnansweredWrites(c)
	}
	for _, write := range slices.Backward(earlier.writes) {
		if write.offset < request.Offset+uint64(request.Length) && request.Offset < write.endOffset {
			return write
		}
	}
	return nil
}

// submitAfterEarlierWrites does not block. The limit on unanswered requests bounds its goroutines.
func (c *connection) submitAfterEarlierWrites(request *serverRequest) {
	write := c.findEarlierWrite(request)
	if write == nil {
		c.submitRequest(request)
		return
	}
	c.beginWait(&request.wait, stageWriteOrder, request.header, nil)
	c.queuedCost.addRequest(request.header, 1)
	c.earlierWrites.readers.Go(func() {
		defer c.queuedCost.addRequest(request.header, -1)
		if awaitSignal(c.stopContext, write.answered) {
			c.submitAfterEarlierWrites(request)
		} else {
			c.discardRequest(request)
		}
	})
}
