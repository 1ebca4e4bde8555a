package transfer

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// A backfill has several chunks in flight, so that the source's disk, the link and the replica's
// disk work at the same time. The source starts each chunk where the previous one has ended
// (chunk_server.go). The replica inserts them in order, so one cursor is the whole durable progress.

const (
	maxChunkBytes = 2 << 20
	// A window is divided into at least minWindowChunkCount chunks, down to minSourceBytes.
	minWindowChunkCount = 4
	// maxBufferedBytes bounds the node's chunks in flight, except for one of each backfill.
	maxBufferedBytes = 2 * maxFetchBytes
)

var errSourceChanged = errors.New("another node supplies the hole")

// chunkWindow bounds the chunks that the backfills have requested from one source and not yet
// taken. It doubles in each round trip until a reply takes fetchWindowTime.
type chunkWindow struct {
	sizeBytes, usedBytes int
	readerCount          int
	// isLate means that the last reply took longer than fetchWindowTime.
	isLate bool
}

func (w *chunkWindow) getSizeBytes() int { return max(w.sizeBytes, minSourceBytes) }

func (w *chunkWindow) getChunkBytes() int {
	return min(max(w.getSizeBytes()/max(w.readerCount, minWindowChunkCount), minSourceBytes), maxChunkBytes)
}

func (w *chunkWindow) recordReply(dataBytes int, latency time.Duration) {
	w.isLate = latency > fetchWindowTime
	if w.isLate {
		w.sizeBytes = w.getSizeBytes() - max(dataBytes/2, w.getSizeBytes()/8)
	} else {
		w.sizeBytes = min(w.getSizeBytes()+dataBytes, maxFetchBytes)
	}
}

// isSlow reports whether the peer is silent, or late even with the smallest chunks.
func (c *Source) isSlow() bool {
	return c.isStalled(c.manager.getTime()) || c.window.isLate && c.window.getChunkBytes() == minSourceBytes
}

// chunkCall is one request of a chunkReader.
type chunkCall struct {
	maxBytes int
	isDone   bool
	result   *Result
	err      error
}

// chunkReader reads the chunks of one hole, in order.
type chunkReader struct {
	group *Group
	hole  *wire.Hole
	// The calls form one chain of chunks at node. source is nil before the first chain.
	node      string
	source    *Source
	calls     []*chunkCall
	nextIndex uint32
	// canChain means that node has shown that its release continues a chain.
	canChain bool
	callDone eventloop.Signal
	// maxRequestBytes is 0 or twice the last reply. A source can send less than a request permits,
	// and the rest would occupy the window.
	maxRequestBytes int
	// reservedBytes were charged for the hole's first chunk, which may be requested from reservedTime on.
	reservedBytes int
	reservedTime  time.Duration
}

// readChunk is a scanRequester. It returns no result once the hole is no longer the one to scan.
func (r *chunkReader) readChunk(task *eventloop.Task, cursor store.Cursor) (*Result, error) {
	g, m := r.group, r.group.manager
	changeCount := g.getChangeCount()
	for {
		if g.getChangeCount() != changeCount {
			return nil, ErrReplicaChanged
		}
		isScheduled, node := g.findUnscannedHole() == r.hole, g.selectBackfillSource()
		isRelayAhead := isCursorAhead(getHoleCursor(r.hole), cursor)
		if len(r.calls) == 0 {
			if !isScheduled {
				return nil, nil
			}
			if isRelayAhead {
				cursor, isRelayAhead = getHoleCursor(r.hole), false
			}
			r.startChain(node)
		}
		timeout := retryInterval
		if isScheduled && node == r.node && !isRelayAhead {
			timeout = min(timeout, r.requestChunks(cursor))
		}
		isReady := func() bool { return len(r.calls) > 0 && r.calls[0].isDone }
		switch {
		case isReady():
			return r.takeChunk(cursor)
		case node != r.node && r.source.isStalled(m.getTime()):
			return nil, errSourceChanged
		}
		task.WaitUntil(&r.callDone, timeout, isReady)
	}
}

// startChain requires that no call is left.
func (r *chunkReader) startChain(node string) {
	r.releaseWindow()
	r.canChain = r.canChain && node == r.node
	r.node, r.source, r.nextIndex = node, r.group.manager.node.GetSource(node), 0
	r.source.window.readerCount++
}

// releaseWindow abandons the remaining calls.
func (r *chunkReader) releaseWindow() {
	for len(r.calls) > 0 {
		r.popCall()
	}
	if r.source != nil {
		r.source.window.readerCount--
	}
}

func (r *chunkReader) popCall() *chunkCall {
	call := r.calls[0]
	r.calls[0], r.calls = nil, r.calls[1:]
	r.source.window.usedBytes -= call.maxBytes
	r.group.manager.backfill.bufferedBytes -= call.maxBytes
	return call
}

// requestChunks fills the window, and returns the time after which the rate limit permits more.
func (r *chunkReader) requestChunks(cursor store.Cursor) time.Duration {
	m, window, limit := r.group.manager, &r.source.window, r.group.getRateLimit()
	for {
		maxBytes := limit.limitRequestBytes(min(window.getChunkBytes(), cmp.Or(r.maxRequestBytes, maxChunkBytes)))
		fitsWindow := window.usedBytes+maxBytes <= window.getSizeBytes() &&
			m.backfill.bufferedBytes+maxBytes <= maxBufferedBytes
		if len(r.calls) > 0 && (!r.canChain || !fitsWindow) {
			return retryInterval
		}
		if delay := r.takeBytes(limit, maxBytes, cursor); delay > 0 {
			return delay
		}
		r.startCall(cursor, maxBytes, limit)
	}
}

// takeBytes is rateLimit.takeBytes, except that a hole's first chunk reserves its turn. A running
// backfill would otherwise win every turn, and the waiting ones would have no size and no priority.
func (r *chunkReader) takeBytes(limit *rateLimit, byteCount int, cursor store.Cursor) time.Duration {
	now := r.group.manager.getTime()
	if r.reservedBytes == 0 {
		if len(r.calls) > 0 || cursor != (store.Cursor{}) {
			return limit.takeBytes(byteCount, now)
		}
		r.reservedBytes, r.reservedTime = byteCount, limit.reserveBytes(byteCount, now)
	}
	if now < r.reservedTime {
		return r.reservedTime - now
	}
	limit.returnBytes(r.reservedBytes - byteCount)
	r.reservedBytes = 0
	return 0
}

func (r *chunkReader) startCall(cursor store.Cursor, maxBytes int, limit *rateLimit) {
	m, node, window := r.group.manager, r.node, &r.source.window
	call, request := &chunkCall{maxBytes: maxBytes}, createScanRequest(r.hole, cursor, maxBytes)
	request.ChunkIndex, request.Epoch = new(r.nextIndex), uint64(r.group.getEpoch())
	r.nextIndex++
	r.calls = append(r.calls, call)
	window.usedBytes += maxBytes
	m.backfill.bufferedBytes += maxBytes
	m.options.Scheduler.SpawnTask(func(task *eventloop.Task) {
		startTime, unusedBytes := m.getTime(), maxBytes
		call.result, call.err = r.group.CallSource(task, node, request)
		if call.err == nil {
			window.recordReply(call.result.DataBytes, m.getTime()-startTime)
			unusedBytes -= call.result.DataBytes
		}
		limit.returnBytes(unusedBytes)
		call.isDone = true
		r.callDone.NotifyWaiters()
	})
}

// takeChunk returns the result of the first call, which must start at cursor.
func (r *chunkReader) takeChunk(cursor store.Cursor) (*Result, error) {
	isChained := int(r.nextIndex) > len(r.calls)
	call := r.popCall()
	r.group.recordSourceResult(r.node, call.err)
	if call.err != nil {
		return nil, call.err
	}
	start := call.result.ChunkStart
	r.canChain, r.maxRequestBytes = start != nil, max(2*call.result.DataBytes, minSourceBytes)
	if isChained && (start == nil || start.Volume != uint32(cursor.Volume) || start.Block != cursor.Block) {
		return nil, fmt.Errorf("a chunk of node %s starts at {%v}, expected %+v", r.node, start, cursor)
	}
	r.hole.RemainingBytes = max(r.hole.RemainingBytes, call.result.EstimatedBytes)
	r.group.adoptPins(call.result, r.hole.End)
	return call.result, nil
}
