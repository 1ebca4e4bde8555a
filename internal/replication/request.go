package replication

import (
	"github.com/epochvol/epochvol/internal/blockio"
	"github.com/epochvol/epochvol/internal/pool"
	"github.com/epochvol/epochvol/internal/store"
)

// PreparedWrite is a modification with its checksums, for Handle.SubmitWrite.
type PreparedWrite struct{ write *write }

// write is a write, trim or write-zeroes that has no sequence yet.
type write struct {
	pool.Counter
	request *blockio.Request
	handle  *Handle
	growth  writeGrowth
	zeroing zeroingState
	// wasHeld means that the write has waited for the budget without a sequence.
	wasHeld bool
	// isBulkLoad is set by classifyWrite.
	isBulkLoad bool
	// record has its own reference to its buffer.
	record store.Record
	// edges are the blocks that the request covers in part. Their array is edgeStorage.
	edges       []writeEdge
	edgeStorage [2]writeEdge
}

var writes pool.Pool[write, *write]

// ResetObject implements pool.Object.
func (w *write) ResetObject() {
	w.record.Buffer.ReleaseBuffer()
	*w = write{}
}

// PrepareWrite creates the record of request. Unlike the other methods, it may run on any goroutine.
func (h *Handle) PrepareWrite(request *blockio.Request, kind store.RecordKind) PreparedWrite {
	w := writes.AllocateObject()
	w.request, w.handle = request, h
	w.record = store.Record{
		Kind: kind, Volume: h.volume, Offset: request.Offset, Length: uint64(request.Length),
	}
	w.record.Origin = h.getOrigin(request)
	if request.Length > 0 {
		w.prepareRecord()
	}
	return PreparedWrite{w}
}

// SubmitWrite queues prepared for a sequence. It requires an open handle of a live volume.
func (h *Handle) SubmitWrite(prepared PreparedWrite) {
	h.startRequest(prepared.write.request)
	h.owner.submitWrite(prepared.write)
}

// ServeFlush requires an open handle of a live volume.
func (h *Handle) ServeFlush(request *blockio.Request) {
	h.startRequest(request)
	if o := h.owner; h.isSynchronous {
		o.replyWhenServing(request, o.acknowledged)
	} else {
		o.replyWhenServing(request, 0) // Every acknowledged write is already durable.
	}
}
