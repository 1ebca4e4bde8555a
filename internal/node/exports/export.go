package exports

import (
	"context"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/pool"
	"github.com/epochvol/epochvol/internal/replication"
	"github.com/epochvol/epochvol/internal/store"
)

// Export is one connection's volume, snapshot or drill. It implements nbd.Export, whose methods
// may be called on any goroutine.
type Export struct {
	loop   eventloop.Loop
	handle *replication.Handle
	info   nbd.ExportInfo
	bases  []nbd.Base
}

// submission is a client's request on its way to the loop.
type submission struct {
	pool.Counter
	export  *Export
	request *nbd.Request
	// write is set if the request is a modification.
	write replication.PreparedWrite
	// onLoop is dispatchRequest, bound once for all uses of the object.
	onLoop func()
}

var submissions pool.Pool[submission, *submission]

// ResetObject implements pool.Object.
func (s *submission) ResetObject() { *s = submission{onLoop: s.onLoop} }

// GetInfo implements nbd.Export.
func (x *Export) GetInfo() nbd.ExportInfo {
	info := x.info
	info.Tenant = x.handle.GetTenant()
	return info
}

// ListBases implements nbd.BaseLister.
func (x *Export) ListBases() []nbd.Base { return x.bases }

// Close implements nbd.Export.
func (x *Export) Close() { x.loop.PostCallback(x.handle.Close) }

// SetDrainCheck implements nbd.Drainer.
func (x *Export) SetDrainCheck(isDraining func() bool) {
	x.loop.PostCallback(func() { x.handle.SetDrainCheck(isDraining) })
}

// WatchSequences implements nbd.SequenceWatcher.
func (x *Export) WatchSequences(notify func(sequence uint64)) {
	x.loop.PostCallback(func() { x.handle.WatchSequences(notify) })
}

// WatchFlushPermission implements nbd.FlushDelegator.
func (x *Export) WatchFlushPermission(notify func(nbd.FlushPermission)) {
	x.loop.PostCallback(func() { x.handle.WatchFlushPermission(notify) })
}

// ReturnFlushPermission implements nbd.FlushDelegator.
func (x *Export) ReturnFlushPermission(number uint64) {
	x.loop.PostCallback(func() { x.handle.ReturnFlushPermission(number) })
}

// ThrottleRequest implements nbd.Throttler.
func (x *Export) ThrottleRequest(command nbd.Command, length uint32, resume func()) (isDelayed bool) {
	return x.handle.ThrottleRequest(command, length, resume)
}

// SubmitRequest implements nbd.Export. It computes a write's checksums on the caller's goroutine.
// The Data of a write must be all of its Buffer.
func (x *Export) SubmitRequest(request *nbd.Request) {
	s := submissions.AllocateObject()
	if s.onLoop == nil {
		s.onLoop = s.dispatchRequest
	}
	s.export, s.request = x, request
	if request.Command == nbd.CommandWrite {
		s.write = x.handle.PrepareWrite(request, store.KindWrite)
	} else if request.Command.IsModification() {
		s.write = x.handle.PrepareWrite(request, store.KindZero)
	}
	x.loop.PostCallback(s.onLoop)
}

func (s *submission) dispatchRequest() {
	x, request, write := s.export, s.request, s.write
	submissions.ReleaseObject(s)
	switch isModification := request.Command.IsModification(); {
	case x.handle.IsClosed():
		request.CompleteRequest(nbd.ErrDisconnected)
	case isModification && x.info.IsReadOnly:
		request.CompleteRequest(nbd.ErrNotPermitted)
	case isModification:
		x.handle.SubmitWrite(write)
	case request.Command != nbd.CommandFlush && request.Length > 0:
		x.handle.ServeRead(request)
	case x.info.IsReadOnly:
		request.CompleteRequest(nil)
	default:
		x.handle.ServeFlush(request)
	}
}

// stageEventLoop is the stage of every request while the loop does not run its callbacks.
const stageEventLoop = "event_loop"

// FindStage implements nbd.StageFinder.
func (x *Export) FindStage(ctx context.Context, request *nbd.Request, command nbd.Command) string {
	stages := make(chan string, 1)
	x.loop.PostCallback(func() { stages <- x.handle.FindStage(request, command) })
	select {
	case stage := <-stages:
		return stage
	case <-ctx.Done():
		return stageEventLoop
	}
}

var (
	_ nbd.BaseLister      = (*Export)(nil)
	_ nbd.FlushDelegator  = (*Export)(nil)
	_ nbd.SequenceWatcher = (*Export)(nil)
	_ nbd.StageFinder     = (*Export)(nil)
	_ nbd.Throttler       = (*Export)(nil)
)
