package replication

import (
	"errors"
	"slices"

	"github.com/epochvol/epochvol/internal/blockio"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/store"
)

// queueBlockingRead runs read, which reads about dataBytes, outside the loop. It then repairs
// corrupt blocks, and calls done on the loop.
func (g *group) queueBlockingRead(dataBytes int, read func() error, done func(error)) {
	e, costBytes := g.engine, max(dataBytes, minBlockingReadBytes)
	g.queueRead(costBytes, func() {
		var err error
		e.scheduler.RunBlocking(func() { err = read() }, func() {
			e.finishQueuedRead(costBytes)
			if err == nil || e.isStopped {
				done(err)
				return
			}
			e.scheduler.SpawnTask(func(task *eventloop.Task) {
				defer func() { done(err) }() // Also when the engine stops during the repair.
				_, err = g.transfer.RetryAfterRepair(task, read, err)
				g.closeHandlesIfStoreFailed(err)
			})
		})
	})
}

// closeHandlesIfStoreFailed makes clients reconnect instead of getting EIO for data that other
// replicas hold. The engine of a node with missing files outlives its store.
func (g *group) closeHandlesIfStoreFailed(readError error) {
	if errors.Is(readError, store.ErrFailed) || errors.Is(readError, store.ErrInconsistent) {
		for _, h := range slices.Clone(g.handles.all) {
			h.closeConnection()
		}
	}
}

// ServeRead answers a read or a block status request from the acknowledged state, or from the handle's pin.
func (h *Handle) ServeRead(request *blockio.Request) {
	if h.owner != nil && h.owner.deferRead(h, request) {
		return
	}
	h.startRequest(request)
	g, at := h.group, h.pinnedSequence
	if h.owner != nil {
		at = max(h.owner.acknowledged, h.owner.fork)
	}
	skippedBytes := request.Offset % store.BlockSizeBytes
	block := request.Offset / store.BlockSizeBytes
	blockCount := (skippedBytes + uint64(request.Length) + store.BlockSizeBytes - 1) / store.BlockSizeBytes
	g.engine.metrics.ReadCount++
	if request.Command == blockio.CommandBlockStatus {
		g.queueBlockingRead(0,
			func() error { return h.readBlockStatus(request, blockCount, at) },
			func(err error) { h.finishRead(request, err) })
		return
	}
	r := g.newBlockRead(blockAddress{h.volume, block}, blockCount, at)
	r.handle, r.request = h, request
	r.startRead()
}

func (h *Handle) finishRead(request *blockio.Request, err error) {
	isSourceLost := errors.Is(err, store.ErrNotRetained) || h.owner == nil && !h.isSourceHeld()
	if isSourceLost && !h.isClosed {
		h.closeConnection()
	}
	switch {
	case h.isClosed: // The replica may have been cut or deleted during the read.
		request.CompleteRequest(blockio.ErrDisconnected)
	case err != nil:
		request.CompleteRequest(err)
	case h.owner == nil:
		h.replyUnderReadLease(request)
	default:
		h.owner.readBytes += uint64(len(request.Data))
		h.owner.replyWhenServing(request, 0)
	}
}
