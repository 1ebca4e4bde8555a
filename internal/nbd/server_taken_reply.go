package nbd

import (
	"errors"
	"os"
	"slices"

	"github.com/epochvol/epochvol/internal/network"
)

// ErrConnectionBusy means that the server may still write to the connection.
var ErrConnectionBusy = errors.New("the connection has another request, or has begun this reply")

// TakeReply implements Peer.
func (c *connection) TakeReply(request *Request) (socket *os.File, content []byte, err error) {
	if c.features.isTLS || c.features.hasNotices || c.features.hasForwarding {
		return nil, nil, errors.ErrUnsupported
	}
	// A request counts until the socket has accepted its whole reply.
	if c.budget.countRequests() != 1 {
		return nil, nil, ErrConnectionBusy
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	wait := c.waits.next
	for wait != &c.waits && wait.request != request {
		wait = wait.next
	}
	taken := wait.submitted
	if taken == nil || taken.header.command != CommandRead || taken.replyPart != replyWhole {
		return nil, nil, ErrConnectionBusy
	}
	if socket, err = network.DuplicateSocket(c.socket); err != nil {
		return nil, nil, err
	}
	var batch outputBatch
	appendReply(&batch, taken, c.features)
	batch.buildVectors()
	taken.replyPart = replyNone
	return socket, slices.Concat(batch.unsent...), nil
}
