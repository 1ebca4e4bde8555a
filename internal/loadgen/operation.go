package loadgen

import (
	"errors"
	"math/bits"
	"sync"
	"time"

	"github.com/epochvol/epochvol/internal/history"
	"github.com/epochvol/epochvol/internal/nbd"
)

// errAbandoned is the result of an operation that was unanswered when its volume's generation changed.
var errAbandoned = errors.New("the generation changed before the reply")

// operation is an action in progress. volume.mutex guards it while it is in volume.operations.
type operation struct {
	action
	volume  *volume
	request nbd.Request
	// content is the write ID of a write, and ContentZero otherwise.
	content history.Content
	// isFlushing means that the write of a commit is acknowledged and its flush is the present request.
	isFlushing bool
	isResent   bool
	// isOffered distinguishes the measured load from prefill, readback and probes.
	isOffered bool
	// isRecoveryProbe marks the first commit on a new session.
	isRecoveryProbe bool
	// result, if not nil, receives the outcome.
	result chan<- error

	intendedTime, sendTime time.Duration
	// connection is nil while the operation waits for a session.
	connection *connection
	// index is the operation's index in volume.operations, or -1 once it is abandoned.
	index int

	buffer      []byte
	expectation readExpectation
	runs        []history.Run
}

// operationPools[n] holds operations with a buffer of 2^n bytes.
var operationPools [21]sync.Pool

func newOperation(v *volume, next action, intendedTime time.Duration) *operation {
	sizeClass := 0
	if next.command == nbd.CommandRead || next.command == nbd.CommandWrite {
		sizeClass = bits.Len32(next.length - 1)
	}
	o, isReused := operationPools[sizeClass].Get().(*operation)
	if !isReused {
		o = &operation{buffer: make([]byte, 1<<sizeClass)}
		o.request.OnComplete = func(*nbd.Request) { o.volume.completeRequest(o) }
	}
	*o = operation{
		action: next, volume: v, intendedTime: intendedTime, buffer: o.buffer, expectation: o.expectation, runs: o.runs,
		request: nbd.Request{OnComplete: o.request.OnComplete},
	}
	return o
}

func (o *operation) releaseOperation() {
	o.volume, o.connection = nil, nil
	operationPools[bits.Len32(uint32(len(o.buffer))-1)].Put(o)
}

// isMutating reports whether the operation's write or zeroing is still unacknowledged.
func (o *operation) isMutating() bool {
	return o.command != nbd.CommandRead && !o.isFlushing
}

// submitRequest sends the present request. The caller must not hold volume.mutex, and must not use o afterwards.
func (o *operation) submitRequest() {
	request := &o.request
	*request = nbd.Request{Command: nbd.CommandFlush, OnComplete: request.OnComplete}
	if !o.isFlushing {
		request.Command, request.IsFUA = o.command, o.isFUA
		request.Offset, request.Length = o.volume.workingSet.getOffset(o.position), o.length
	}
	if request.Command == nbd.CommandRead || request.Command == nbd.CommandWrite {
		request.Data = o.buffer[:o.length]
	}
	if request.Command == nbd.CommandWrite {
		o.volume.payloads.FillBuffer(request.Data, o.content, request.Offset)
	}
	o.connection.client.SubmitRequest(request)
}

// describeRequest returns the history's form of a completed request.
func describeRequest(request *nbd.Request, connectionID uint32, sendTime, completeTime time.Duration) history.Operation {
	description := history.Operation{
		ConnectionID: connectionID, Kind: history.KindZero, IsFUA: request.IsFUA, SendTime: sendTime, CompleteTime: completeTime,
		Offset: request.Offset, Length: request.Length, Epoch: request.Epoch, Sequence: request.Sequence,
	}
	switch request.Command {
	case nbd.CommandRead:
		description.Kind = history.KindRead
	case nbd.CommandWrite:
		description.Kind = history.KindWrite
	case nbd.CommandFlush:
		description.Kind = history.KindFlush
	}
	if errors.Is(request.Err, nbd.ErrDisconnected) {
		description.Outcome = history.OutcomeUnknown
	} else if request.Err != nil {
		description.Outcome = history.OutcomeRefused
	}
	return description
}
