package nbd

import (
	"slices"
	"time"
)

// CommandPrepay is a private command that needs the session option. It waits for the export's limits in
// place of a later request of the connection, whose GetChargedBytes is its Length.
const CommandPrepay Command = 0x4550 // "EP"

// maxPrepaymentCount bounds the unused prepayments of a connection. Another one discards the oldest.
const maxPrepaymentCount = 8

// prepaymentLifetime keeps a client from saving prepayments for a burst, or for a lower limit.
const prepaymentLifetime = 10 * time.Second

type prepayment struct {
	chargedBytes  uint32
	admissionTime time.Time
}

// GetChargedBytes returns what a request costs of a limit on bandwidth.
func GetChargedBytes(command Command, length uint32) uint32 {
	if command == CommandRead || command == CommandWrite {
		return length
	}
	return 0
}

// Throttler is an optional interface of an Export.
type Throttler interface {
	// ThrottleRequest is called for the header of each valid request, and must not block. If it
	// returns true, the server reads nothing more from the connection until resume is called.
	ThrottleRequest(command Command, length uint32, resume func()) (isDelayed bool)
}

// requestThrottle connects a connection to its export's Throttler, if it has one.
type requestThrottle struct {
	throttler Throttler
	resumed   chan struct{}
	resume    func()
	// prepayments has each unused CommandPrepay.
	prepayments []prepayment
}

func newRequestThrottle(export Export) requestThrottle {
	throttler, _ := export.(Throttler)
	resumed := make(chan struct{}, 1)
	return requestThrottle{throttler: throttler, resumed: resumed, resume: func() { notifyChannel(resumed) }}
}

// startRequest returns true if the request must wait for t.resumed.
func (t *requestThrottle) startRequest(header requestHeader) (isDelayed bool) {
	if header.command == CommandPrepay {
		t.prepayments = append(t.prepayments[max(len(t.prepayments)+1-maxPrepaymentCount, 0):], prepayment{header.length, time.Now()})
		header.command = CommandWrite
	} else if header.command != CommandFlush && t.usePrepayment(GetChargedBytes(header.command, header.length)) {
		return false
	}
	return t.throttler != nil && t.throttler.ThrottleRequest(header.command, header.length, t.resume)
}

// restartPrepaymentLifetime is called once the limits have admitted the last CommandPrepay.
func (t *requestThrottle) restartPrepaymentLifetime() {
	t.prepayments[len(t.prepayments)-1].admissionTime = time.Now()
}

func (t *requestThrottle) usePrepayment(chargedBytes uint32) (isFound bool) {
	index := slices.IndexFunc(t.prepayments, func(p prepayment) bool {
		return p.chargedBytes == chargedBytes && time.Since(p.admissionTime) < prepaymentLifetime
	})
	if index >= 0 {
		t.prepayments = slices.Delete(t.prepayments, index, index+1)
	}
	return index >= 0
}
