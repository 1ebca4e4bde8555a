package client

import (
	"context"

	"github.com/epochvol/epochvol/internal/nbd"
)

// An owner orders a closed client's writes before those of later connections. A proxy has one connection
// for all its clients. It therefore gives each new writer a new connection, and checks its clients
// whenever it has connected. See docs/nbd.md, "Writes of a closed client".
//
// Neither a new writer nor a cancellation ends a connection before it has completed the requests that were
// pending when it began. So they restart a request at most once, and its client is checked at most twice.

// EnableForwarding is for a proxy that submits the requests of other clients. The device calls
// cancelClosedClients after each later handshake, before it sends a request. That function must cancel
// the writes of every client that has closed, with CancelRequests, unless its context ends.
func (d *Device) EnableForwarding(cancelClosedClients func(context.Context)) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.cancelClosedClients = cancelClosedClients
}

// SubmitFirstWrite is SubmitRequest for the first write, trim or write-zeroes of a proxy's client.
// No write of a client that has closed before this call takes effect after request.
func (d *Device) SubmitFirstWrite(request *Request) {
	if err := d.enqueueRequest(request, true); err != nil {
		request.CompleteRequest(err)
	}
}

// getForwardingFlags describes the next connection. It requires d.mutex.
func (d *Device) getForwardingFlags() nbd.ForwardingFlags {
	if d.cancelClosedClients == nil {
		return 0
	}
	flags := nbd.ForwardingEnabled
	for element := d.pending.Front(); element != nil; element = element.Next() {
		switch request := element.Value.(*deviceRequest); {
		case request.isCanceled:
		case request.minConnectionNumber != 0:
			return flags | nbd.ForwardingHasWrites | nbd.ForwardingHasNewWriter
		case request.attempt.WriteNumber != 0:
			flags |= nbd.ForwardingHasWrites
		}
	}
	return flags
}

// reserveRequests marks the pending requests that the new connection may send. It requires d.mutex.
func (d *Device) reserveRequests(forwarding nbd.ForwardingFlags) {
	var lastWriteNumber uint64
	for element := d.pending.Front(); element != nil; element = element.Next() {
		request := element.Value.(*deviceRequest)
		if request.minConnectionNumber > d.connectionNumber {
			break
		}
		if !request.isReserved && !request.isCanceled {
			request.isReserved = true
			d.reservedCount++
		}
		lastWriteNumber = max(lastWriteNumber, request.attempt.WriteNumber)
	}
	d.connection.ReserveWrites(lastWriteNumber)
	// If every write was canceled, only the end of the connection ends its reservation at the owner.
	if lastWriteNumber == 0 && forwarding&nbd.ForwardingHasWrites != 0 {
		d.cancelAttempt()
	}
}

// unreserveRequest requires d.mutex.
func (d *Device) unreserveRequest(request *deviceRequest) {
	if request.isReserved {
		request.isReserved = false
		d.reservedCount--
	}
}

// replaceOutdatedConnection returns true if the connection gets no more requests. It ends the connection
// once the sent requests are answered, or after a cancellation the reserved ones. It requires d.mutex.
func (d *Device) replaceOutdatedConnection() (isOutdated bool) {
	if d.reservedCount == 0 && d.canceledCount > 0 {
		d.cancelAttempt()
		return true
	}
	next := d.window.firstUnsent
	if next == nil || next.Value.(*deviceRequest).minConnectionNumber <= d.connectionNumber {
		return false
	}
	if next == d.pending.Front() {
		d.cancelAttempt()
	}
	return true
}
