package nbd

import (
	"errors"
	"fmt"

	"github.com/epochvol/epochvol/internal/receipt"
)

// A proxy's confirmation can be behind requests that wait for a limit, or for the memory of the probed
// write itself. The server then skips every request up to the confirmation, which needs no memory.
// The proxy sends nothing after a confirmation until its reply, and then resends the skipped requests.
const (
	// commandConfirm has lastWriteNumber as its offset. Its reply has the layout of a write's, with the
	// count of the skipped requests as its sequence.
	commandConfirm Command = 0x4543 // "EC"
	// commandDiscard excludes a write from the next commandConfirm. It has the write's number as its
	// offset, and no reply.
	commandDiscard Command = 0x4544 // "ED"
)

var (
	// ErrDiscarded is the result of a write that Client.ConfirmWrites has discarded. An attempt on an
	// earlier connection may have taken effect.
	ErrDiscarded = errors.New("the proxy has discarded the write")
	// ErrSkipped is the result of a request that the proxy must resend. See Client.ConfirmWrites.
	ErrSkipped = errors.New("the server has skipped the request")
)

// confirmation says which writes, from the probed one on, have a client that is still open.
type confirmation struct {
	lastWriteNumber  uint64
	discardedNumbers map[uint64]bool
}

func (c confirmation) coversWrite(writeNumber uint64) bool {
	return writeNumber <= c.lastWriteNumber && !c.discardedNumbers[writeNumber]
}

func (s *forwardingState) acceptConfirmation(answer confirmation) {
	select {
	case s.confirmations <- answer:
	default:
	}
}

// skippedRequests describes the requests that precede a confirmation and were not executed.
type skippedRequests struct {
	// count is 0 unless the decoder is skipping.
	count uint64
	// The export's limits have been charged for first, so it must be the next request while isResendDue.
	first                         requestHeader
	isFirstThrottled, isResendDue bool
}

// decodeProxyRequest returns false if header starts a request that is to be executed.
func (d *requestDecoder) decodeProxyRequest(header requestHeader) (isConsumed bool, _ error) {
	switch first := &d.skipped.first; {
	case header.command == commandConfirm:
		return true, d.decodeConfirmation(header)
	case header.command == commandDiscard:
		return true, d.addDiscardedNumber(header.offset)
	case d.skipped.count > 0:
		d.skipRequest(header)
	case d.skipped.isResendDue && (header.command != first.command || header.length != first.length):
		return true, fmt.Errorf("%w: %s with length=%d follows a confirmation, expected the skipped %s with length=%d",
			ErrProtocol, header.command, header.length, first.command, first.length)
	default:
		return false, nil
	}
	return true, nil
}

func (d *requestDecoder) skipRequest(header requestHeader) {
	d.skipped.count++
	d.missingBytes = getWritePayloadBytes(header)
}

func (d *requestDecoder) addDiscardedNumber(writeNumber uint64) error {
	if writeNumber == 0 || len(d.discardedNumbers) == receipt.WindowWriteCount {
		return fmt.Errorf("%w: discard of writeNumber=%d follows %d others",
			ErrProtocol, writeNumber, len(d.discardedNumbers))
	}
	if d.discardedNumbers == nil {
		d.discardedNumbers = map[uint64]bool{}
	}
	d.discardedNumbers[writeNumber] = true
	return nil
}

// decodeConfirmation accepts one confirmation for each probe that was sent, which bounds the replies.
func (d *requestDecoder) decodeConfirmation(header requestHeader) error {
	c := d.connection
	if !c.forwarding.isConfirmationDue.Swap(false) {
		return fmt.Errorf("%w: confirmation of lastWriteNumber=%d answers no probe", ErrProtocol, header.offset)
	}
	reply := c.newServerRequest(header, budgetUsage{})
	reply.Sequence = d.skipped.count
	reply.CompleteRequest(nil)
	c.forwarding.acceptConfirmation(confirmation{header.offset, d.discardedNumbers})
	d.skipped.count, d.discardedNumbers = 0, nil
	return nil
}
