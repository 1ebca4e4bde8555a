package client

// CancelRequests stops sending the incomplete requests for which shouldCancel returns true.
// It replaces the connection, so the owner discards those that it has not read, and the other requests
// are resent. A write that completes with context.Canceled may or may not take effect.
// CancelRequests does not block. shouldCancel must not call the device.
func (d *Device) CancelRequests(shouldCancel func(*Request) bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for element := d.pending.Front(); element != nil; element = element.Next() {
		if request := element.Value.(*deviceRequest); shouldCancel(request.original) {
			request.isCanceled = true
			d.cancelAttempt()
		}
	}
}

// removeCanceledRequests requires d.mutex, and that no connection references a request.
func (d *Device) removeCanceledRequests() (canceled []*Request) {
	for element := d.pending.Front(); element != nil; {
		request := element.Value.(*deviceRequest)
		element = element.Next()
		if request.isCanceled {
			d.window.removeRequest(request)
			d.pending.Remove(request.element)
			canceled = append(canceled, request.original)
		}
	}
	return canceled
}
