package nbd

import "github.com/epochvol/epochvol/internal/pool"

// serverRequest is a request from its header until its reply is sent.
type serverRequest struct {
	pool.Counter
	Request
	// header is what the client sent, whatever the export does to Request.
	header      requestHeader
	usage       budgetUsage
	connection  *connection
	isCompleted bool
	replyPart   replyPart
	// probeIndex is the index in the reply of the last byte that a probe sends.
	probeIndex uint8
	// precedesAdmission marks the probe of a request that waits for memory.
	precedesAdmission bool
	// clientNumber is the acceptNumber of the request's client. It is 0 for a proxy's client unless
	// isFirstOfClient marks the client's first request for which AccessesData is true.
	clientNumber    uint64
	isFirstOfClient bool
	wait            requestWait
	unanswered      unansweredWrite
	// onComplete is enqueueReply, bound once for all uses of the object.
	onComplete func(*Request)
}

var serverRequests pool.Pool[serverRequest, *serverRequest]

func (c *connection) newServerRequest(header requestHeader, usage budgetUsage) *serverRequest {
	r := serverRequests.AllocateObject()
	if r.onComplete == nil {
		r.onComplete = r.enqueueReply
	}
	r.header, r.usage, r.connection = header, usage, c
	r.Request = Request{
		Command: header.command,
		IsFUA:   header.flags&flagFUA != 0 && header.command.IsModification(),
		Offset:  header.offset,
		Length:  header.length,

		WriteNumber:      header.writeNumber,
		OldestUnanswered: header.oldestUnanswered,
		OnComplete:       r.onComplete,
	}
	if header.command == CommandBlockStatus {
		c.features.contexts.prepareRequest(&r.Request)
		r.NeedsOneExtent = header.flags&flagRequestOne != 0
	}
	return r
}

// allocatePayload may leave old bytes in Data, so only a completely received write is submitted.
func (r *serverRequest) allocatePayload(payloadBytes uint32) {
	if !r.connection.info.PermitsRecycling {
		r.Data = make([]byte, payloadBytes)
		return
	}
	r.Buffer = pool.AllocateDirtyBuffer(int(payloadBytes))
	r.Data = r.Buffer.Data
}

// markCompleted panics at a second completion, which could answer another connection's request.
func (r *serverRequest) markCompleted() {
	r.AssertReferenced()
	if r.isCompleted {
		panic("an NBD request was completed twice")
	}
	r.isCompleted = true
}

// releaseRequest requires that the socket no longer needs the reply's payload.
func (r *serverRequest) releaseRequest() {
	if r.connection.info.PermitsRecycling {
		serverRequests.ReleaseObject(r)
	}
}

// ResetObject implements pool.Object.
func (r *serverRequest) ResetObject() {
	r.Buffer.ReleaseBuffer()
	*r = serverRequest{onComplete: r.onComplete}
}
