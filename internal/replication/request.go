package replication

import (
	"time"

	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/pool"
	"github.com/epochvol/epochvol/internal/store"
)

// submission is a client's request on its way to the loop.
type submission struct {
	pool.Counter
	export  *Export
	request *nbd.Request
	// write is nil unless the request is a modification.
	write *write
	// onLoop is dispatchRequest, bound once for all uses of the object.
	onLoop func()
}

// write is a write, trim or write-zeroes that has no sequence yet.
type write struct {
	pool.Counter
	request     *nbd.Request
	export      *Export
	arrivalTime time.Duration
	// record has its own reference to its buffer.
	record store.Record
	// edges are the blocks that the request covers in part. Their array is edgeStorage.
	edges       []writeEdge
	edgeStorage [2]writeEdge
}

var (
	submissions pool.Pool[submission, *submission]
	writes      pool.Pool[write, *write]
)

// ResetObject implements pool.Object.
func (s *submission) ResetObject() { *s = submission{onLoop: s.onLoop} }

// ResetObject implements pool.Object.
func (w *write) ResetObject() {
	w.record.Buffer.ReleaseBuffer()
	*w = write{}
}

// SubmitRequest implements nbd.Export. It computes a write's checksums on the caller's goroutine.
// The Data of a write must be all of its Buffer.
func (x *Export) SubmitRequest(request *nbd.Request) {
	s := submissions.AllocateObject()
	if s.onLoop == nil {
		s.onLoop = s.dispatchRequest
	}
	s.export, s.request = x, request
	if request.Command.IsModification() {
		s.write = x.newWrite(request)
	}
	x.group.engine.scheduler.PostCallback(s.onLoop)
}

func (x *Export) newWrite(request *nbd.Request) *write {
	w := writes.AllocateObject()
	w.request, w.export = request, x
	w.record = store.Record{
		Kind: store.KindZero, Volume: x.volume, Offset: request.Offset, Length: uint64(request.Length),
	}
	w.record.Origin = x.getOrigin(request)
	if request.Command == nbd.CommandWrite {
		w.record.Kind = store.KindWrite
	}
	if request.Length > 0 {
		w.prepareRecord()
	}
	return w
}

func (s *submission) dispatchRequest() {
	x, request, w := s.export, s.request, s.write
	submissions.ReleaseObject(s)
	switch o := x.owner; {
	case x.isClosed:
		request.CompleteRequest(nbd.ErrDisconnected)
	case w != nil && o == nil:
		request.CompleteRequest(nbd.ErrNotPermitted)
	case w != nil:
		w.arrivalTime = o.engine.getTime()
		o.submitWrite(w)
	case request.Command != nbd.CommandFlush && request.Length > 0:
		x.serveRead(request)
	case o == nil:
		request.CompleteRequest(nil)
	case x.isSynchronous:
		o.replyWhenServing(request, o.acknowledged)
	default:
		o.replyWhenServing(request, 0) // Every acknowledged write is already durable.
	}
}
