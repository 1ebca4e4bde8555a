package nbd

import (
	"container/list"
	"sync"
)

// maxCheckedPredecessorCount bounds the system calls for a new connection. The writeOrder does not
// depend on these checks: they only keep the writes before an NBD_CMD_DISC from being discarded.
const maxCheckedPredecessorCount = 16

// connectionList has the connections of one volume that can still submit a modification.
// No method takes time in proportion to their number.
type connectionList struct {
	mutex sync.Mutex
	// open holds each *connection whose client is not known to have closed, oldest first.
	open list.List
	// closed holds the others as *closedInput, in the order in which their close became known.
	closed list.List
}

// listMembership is a connection's entry in its connectionList, whose mutex guards it.
// At most one field is set.
type listMembership struct {
	open, closed *list.Element
}

// closedInput stands for consecutive connections whose clients have closed. Only the first of them
// still has input.
type closedInput struct {
	// drained is closed once these connections, and all that precede them, have no input left.
	// It is nil until a successor waits.
	drained []chan struct{}
}

func (l *connectionList) listNewest() (newest []*connection) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	element := l.open.Back()
	for ; element != nil && len(newest) < maxCheckedPredecessorCount; element = element.Prev() {
		newest = append(newest, element.Value.(*connection))
	}
	return newest
}

// addConnection returns a channel that is closed once each connection whose client is now known
// to have closed has submitted or discarded its input. It returns nil if there is none.
func (l *connectionList) addConnection(c *connection) (drained <-chan struct{}) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	c.membership.open = l.open.PushBack(c)
	if l.closed.Len() == 0 {
		return nil
	}
	last := l.closed.Back().Value.(*closedInput)
	if len(last.drained) == 0 {
		last.drained = append(last.drained, make(chan struct{}))
	}
	return last.drained[0]
}

// markClosed has no effect on a connection that the list lacks.
func (l *connectionList) markClosed(c *connection) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if c.membership.open != nil {
		l.open.Remove(c.membership.open)
		c.membership = listMembership{closed: l.closed.PushBack(&closedInput{})}
	}
}

func (l *connectionList) removeConnection(c *connection) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if c.membership.open != nil {
		l.open.Remove(c.membership.open)
	}
	if c.membership.closed != nil {
		l.removeClosed(c.membership.closed)
	}
	c.membership = listMembership{}
}

// removeClosed passes the successors of element to the entry before it. It requires l.mutex.
func (l *connectionList) removeClosed(element *list.Element) {
	previous := element.Prev()
	channels := l.closed.Remove(element).(*closedInput).drained
	if previous == nil {
		for _, drained := range channels {
			close(drained)
		}
		return
	}
	heir := previous.Value.(*closedInput)
	if len(heir.drained) < len(channels) { // Copying the shorter slice bounds the total cost.
		heir.drained, channels = channels, heir.drained
	}
	heir.drained = append(heir.drained, channels...)
}

// joinPredecessors adds c to its volume's connections, and sets c.predecessorsDrained.
func (c *connection) joinPredecessors() {
	if c.info.IsReadOnly {
		return
	}
	for _, other := range c.order.members.listNewest() {
		other.checkPeerClosed()
	}
	c.predecessorsDrained = c.order.members.addConnection(c)
}

// awaitClosedPredecessors returns once the clients that had closed at c's handshake have no input left.
func (c *connection) awaitClosedPredecessors() {
	if c.predecessorsDrained == nil {
		return
	}
	var wait requestWait
	c.beginWait(&wait, stageClosedPredecessor, requestHeader{}, nil)
	defer c.endWait(&wait)
	awaitSignal(c.stopContext, c.predecessorsDrained)
}

// endInput is called once a connection that has an export will submit no further modification.
func (c *connection) endInput() {
	c.hasInputEnded.Store(true)
	c.order.members.removeConnection(c)
}
