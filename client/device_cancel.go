package client

import "context"

// CancelRequests stops sending the incomplete requests for which shouldCancel returns true.
// It replaces the connection, so the owner discards those that it has not read, and the other requests
// are resent. A write that completes with context.Canceled may or may not take effect.
// With EnableForwarding, a connection first completes the requests that were pending when it began.
// CancelRequests does not block. shouldCancel must not call the device.
func (d *Device) CancelRequests(shouldCancel func(*Request) bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for element := d.pending.Front(); element != nil; element = element.Next() {
		if request := element.Value.(*deviceRequest); !request.isCanceled && shouldCancel(request.original) {
			request.isCanceled = true
			d.canceledCount++
			d.unreserveRequest(request)
		}
	}
	// A proxy keeps its handshake, since another would need another check of its clients.
	if d.connection != nil || d.cancelClosedClients == nil {
		d.replaceOutdatedConnection()
	}
}

// completeCanceledRequests requires that no connection references a request.
func (d *Device) completeCanceledRequests() {
	var canceled []*Request
	d.mutex.Lock()
	for element := d.pending.Front(); element != nil; {
		request := element.Value.(*deviceRequest)
		element = element.Next()
		if request.isCanceled {
			d.removeRequest(request)
			canceled = append(canceled, request.original)
		}
	}
	d.mutex.Unlock()
	for _, request := range canceled {
		request.CompleteRequest(context.Canceled)
	}
}
