package transfer

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// Source reads from one peer's replicas, for backfill, recovery, verification and repair.
// It also serves the reads of that peer.
type Source struct {
	manager      *Manager
	peer         Peer
	calls        []*sourceCall
	lastNumber   uint64
	progressTime time.Duration
	// backfillTime paces the scans that this node serves to the peer while the live log needs the link.
	backfillTime time.Duration
	// isRereading means that a request of the peer, which has waited for the send queue, is reading.
	isRereading bool
	// partialBytes is what rate has already counted of the replies that are still arriving.
	partialBytes      int
	endedSessionCount uint64

	// isHedging means that a fallback is answering the hedged request of a call to this peer.
	isHedging     bool
	bypassEndTime time.Duration

	rate         rateMeter
	window       chunkWindow
	urgentWindow urgentWindow
	// A recovery does not wait for relays or for copies of archives.
	recoveryFetches, backgroundFetches FetchQueue
}

type sourceCall struct {
	number uint64
	wake   func()
	// isTransfer is false if the duration of the call does not depend on the bandwidth.
	isTransfer bool
	// reply stays nil if the session ends first.
	reply *Result
	// hedge is nil unless another source can replace this one.
	hedge     *readHedge
	startTime time.Duration
	maxBytes  uint32
}

// Result is a decoded wire.SourceReply.
type Result struct {
	*wire.SourceReply
	DecodedVersions []store.Version
	DecodedRecords  []*store.Record
	DataBytes       int
}

// getZeroRunBytes returns the weight that store.EstimateTransferBytes gives to the items without data.
func (r *Result) getZeroRunBytes() (byteCount int) {
	for _, version := range r.DecodedVersions {
		if len(version.Data) == 0 {
			byteCount += store.ZeroRunTransferBytes
		}
	}
	for _, record := range r.DecodedRecords {
		if len(record.Data) == 0 {
			byteCount += store.ZeroRunTransferBytes
		}
	}
	return byteCount
}

// ErrReplicaChanged means that work in progress no longer applies to the replica.
var ErrReplicaChanged = errors.New("the replica changed its epoch or role")

// sessionEndedError means that node has not answered a read.
type sessionEndedError struct{ node string }

func (e *sessionEndedError) Error() string { return "read from node " + e.node + ": the session ended" }

// findUnreadableNode returns the node that has not answered a read, or "" if err has another cause.
func findUnreadableNode(err error) string {
	if ended, isEnded := errors.AsType[*sessionEndedError](err); isEnded {
		return ended.node
	}
	return ""
}

// NewSource returns the Source of peer. The caller runs its RunTick periodically.
func (m *Manager) NewSource(peer Peer) *Source {
	c := &Source{manager: m, peer: peer}
	c.recoveryFetches.source, c.backgroundFetches.source = c, c
	return c
}

// RunTick measures the rate, and closes a session that is idle or makes no progress.
func (c *Source) RunTick(now time.Duration) {
	if partialBytes := c.peer.GetPartialBytes(); len(c.calls) > 0 && partialBytes > c.partialBytes {
		c.rate.addBytes(partialBytes - c.partialBytes)
		c.partialBytes, c.progressTime = partialBytes, now
	}
	c.manager.dropExpiredPieces(now)
	isFetching := c.recoveryFetches.runningCount+c.backgroundFetches.runningCount > 0
	hasTransfer := slices.ContainsFunc(c.calls, func(call *sourceCall) bool { return call.isTransfer })
	c.rate.advanceTime(now, isFetching || hasTransfer)
	c.startHedge(now)
	silence := now - c.progressTime
	if silence > SourceTimeout || len(c.calls) > 0 && c.peer.IsDisconnected(now, silence) {
		c.peer.CloseSession()
	}
}

// isStalled reports whether a call has received nothing for the duration of a whole window.
func (c *Source) isStalled(now time.Duration) bool { return c.getStallTime(now) > fetchWindowTime }

// getStallTime returns for how long the calls have received nothing, or 0 if there is no call.
func (c *Source) getStallTime(now time.Duration) time.Duration {
	if len(c.calls) == 0 {
		return 0
	}
	return now - c.progressTime
}

// ResetIdleTime notes other traffic on the session. It does not extend the timeout of a call.
func (c *Source) ResetIdleTime() {
	if len(c.calls) == 0 {
		c.progressTime = c.manager.getTime()
	}
}

// GetBytesPerSecond returns the rate of the reads from the peer, or 0 if there is no measurement.
func (c *Source) GetBytesPerSecond() uint64 { return c.rate.getBytesPerSecond() }

// GetSustainedBytesPerSecond is GetBytesPerSecond without its peaks, to predict a long transfer.
func (c *Source) GetSustainedBytesPerSecond() uint64 { return c.rate.getSustainedBytesPerSecond() }

// FailCalls ends the calls in progress, after the session has closed.
func (c *Source) FailCalls() {
	calls := c.calls
	c.calls, c.partialBytes = nil, 0
	c.endedSessionCount++
	for _, call := range calls {
		call.wake()
	}
}

// ApplyReply ends the call that reply answers, if there is one.
func (c *Source) ApplyReply(now time.Duration, reply *Result) {
	number := reply.RequestNumber
	if index := slices.IndexFunc(c.calls, func(call *sourceCall) bool { return call.number == number }); index >= 0 {
		replyBytes := reply.DataBytes + len(reply.RecordPiece) + reply.getZeroRunBytes()
		countedBytes := min(c.partialBytes, replyBytes)
		c.rate.addBytes(replyBytes - countedBytes)
		c.partialBytes = min(c.partialBytes-countedBytes, c.peer.GetPartialBytes())
		call := c.calls[index]
		c.calls, c.progressTime, call.reply = slices.Delete(c.calls, index, index+1), now, reply
		call.wake()
	}
}

// CallSource sends request to node, by default for the group's epoch. It returns ErrReplicaChanged
// if the reply no longer applies to this replica.
func (g *Group) CallSource(task *eventloop.Task, node string, request *wire.SourceRequest) (*Result, error) {
	changeCount := g.getChangeCount()
	result, err := g.awaitWholeReply(task, node, request)
	if g.getChangeCount() != changeCount {
		return nil, ErrReplicaChanged
	}
	return result, err
}

// awaitReply sends one request.
func (g *Group) awaitReply(task *eventloop.Task, node string, request *wire.SourceRequest) (*Result, error) {
	c := g.manager.node.GetSource(node)
	if !c.peer.CanConnect() {
		return nil, fmt.Errorf("read from node %s: it is not in the list of nodes", node)
	}
	c.ResetIdleTime()
	c.lastNumber++
	call := &sourceCall{number: c.lastNumber, isTransfer: request.MaxBytes > 0 && !request.OmitsData}
	if hedge := g.fetch.hedge; hedge != nil && hedge.optionalNode == node {
		if c.isBypassed() {
			return nil, errSourceBypassed
		}
		call.hedge, call.startTime, call.maxBytes = hedge, g.manager.getTime(), request.MaxBytes
	}
	request.RequestNumber, request.GroupId = call.number, cmp.Or(request.GroupId, uint64(g.id))
	request.Epoch = cmp.Or(request.Epoch, uint64(g.getEpoch()))
	startTime := g.manager.getTime()
	task.AwaitCallback(func(wake func()) {
		call.wake = wake
		c.calls = append(c.calls, call)
		c.peer.SendRequest(request)
	})
	switch {
	case call.reply == nil:
		return nil, &sessionEndedError{node: node}
	case call.reply.Error != "":
		return nil, fmt.Errorf("read from node %s: %s", node, call.reply.Error)
	}
	if now := g.manager.getTime(); call.isTransfer && g.isFetchUrgent() {
		c.urgentWindow.recordReply(call.reply.DataBytes, int(request.MaxBytes), now-startTime, now)
	}
	g.noteRecordVersion(call.reply)
	return call.reply, nil
}
