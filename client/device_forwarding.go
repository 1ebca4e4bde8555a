package client

import (
	"context"
	"time"

	"github.com/epochvol/epochvol/internal/nbd"
)

// An owner orders a closed client's writes before those of later connections. A proxy has one connection
// for all its clients. It therefore gives each new writer a new connection, and checks its clients
// whenever it has connected. See docs/nbd.md, "Writes of a closed client".

// drainTimeout bounds the wait of a new writer for the replies of the connection that it replaces.
const drainTimeout = time.Second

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
	if d.window.oldestWrite != nil {
		flags |= nbd.ForwardingHasWrites
	}
	for element := d.pending.Front(); element != nil; element = element.Next() {
		if element.Value.(*deviceRequest).minConnectionNumber != 0 {
			return flags | nbd.ForwardingHasNewWriter
		}
	}
	return flags
}

// replaceOutdatedConnection ends the connection if the next request needs a later one. It first waits for
// the sent requests, so that frequent new writers do not restart them again and again. It requires d.mutex.
func (d *Device) replaceOutdatedConnection() (isOutdated bool) {
	next := d.window.firstUnsent
	if next == nil || next.Value.(*deviceRequest).minConnectionNumber <= d.connectionNumber {
		return false
	}
	if next == d.pending.Front() {
		d.cancelAttempt()
	} else if d.drainingConnectionNumber != d.connectionNumber {
		d.drainingConnectionNumber = d.connectionNumber
		time.AfterFunc(drainTimeout, d.cancelAttempt)
	}
	return true
}
