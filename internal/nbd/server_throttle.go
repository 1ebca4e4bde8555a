package nbd

import (
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/network"
)

// CommandPrepay is a private command that needs the session option. It waits for the export's limits in
// place of a later request of the connection, whose GetChargedBytes is its Length.
const CommandPrepay Command = 0x4550 // "EP"

// maxPrepaymentCount bounds the unused prepayments of a connection. Another one discards the oldest.
const maxPrepaymentCount = 8

// prepaymentLifetime keeps a client from saving prepayments for a burst, or for a lower limit.
const prepaymentLifetime = 10 * time.Second

// throttledPeerPollInterval is the period of the checks of a proxy's client whose request is throttled.
const throttledPeerPollInterval = 500 * time.Millisecond

type prepayment struct {
	chargedBytes  uint32
	admissionTime time.Time
	wasDelayed    bool
}

func (p prepayment) isExpired() bool { return time.Since(p.admissionTime) >= prepaymentLifetime }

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
	isPrepayment := header.command == CommandPrepay
	if isPrepayment {
		header.command = CommandWrite
	} else if header.command != CommandFlush && t.usePrepayment(GetChargedBytes(header.command, header.length)) {
		return false
	}
	isDelayed = t.throttler != nil && t.throttler.ThrottleRequest(header.command, header.length, t.resume)
	if isPrepayment {
		retained := t.prepayments[max(len(t.prepayments)+1-maxPrepaymentCount, 0):]
		t.prepayments = slices.Concat(retained, []prepayment{{header.length, time.Now(), isDelayed}})
	}
	return isDelayed
}

// awaitResumption returns false if the connection stops while the request with header is throttled. A proxy's
// clients wait for each other's requests, so it ends a closed one whose input is too short for NBD_CMD_DISC to follow.
func (d *requestDecoder) awaitResumption(header requestHeader) bool {
	c := d.connection
	if _, isProxy := c.export.(PeerObserver); !isProxy {
		return awaitSignal(c.stopContext, d.throttle.resumed)
	}
	requiredBytes := requestHeaderBytes - len(d.undecoded)
	if header.command == CommandWrite {
		requiredBytes += int(header.length)
	}
	for {
		select {
		case <-d.throttle.resumed:
			return true
		case <-c.stopContext.Done():
			return false
		case <-time.After(throttledPeerPollInterval):
			if remainingBytes, isClosed := network.CountRemainingInput(c.socket); isClosed && remainingBytes < requiredBytes {
				c.abortConnection()
			}
		}
	}
}

// restartPrepaymentLifetime is called once the limits have admitted the last CommandPrepay.
func (t *requestThrottle) restartPrepaymentLifetime() {
	t.prepayments[len(t.prepayments)-1].admissionTime = time.Now()
}

// usePrepayment accepts one of the expired prepayments that the limits have delayed, and then discards the others.
// Its request may have waited for a host's memory for any time, and would hold that memory during a second delay.
func (t *requestThrottle) usePrepayment(chargedBytes uint32) (isFound bool) {
	index := slices.IndexFunc(t.prepayments, func(p prepayment) bool { return p.chargedBytes == chargedBytes && !p.isExpired() })
	if index >= 0 {
		t.prepayments = slices.Delete(t.prepayments, index, index+1)
		return true
	}
	isFound = slices.ContainsFunc(t.prepayments, func(p prepayment) bool { return p.chargedBytes == chargedBytes && p.wasDelayed })
	if isFound {
		t.prepayments = slices.DeleteFunc(t.prepayments, prepayment.isExpired)
	}
	return isFound
}
