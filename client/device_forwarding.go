package client

import (
	"context"
	"iter"
	"time"

	"github.com/epochvol/epochvol/internal/nbd"
)

// The invariant: if a client has closed, none of its writes takes effect after a read or write of a
// client that connected since. The owner enforces it, at the moment at which it executes a write.
// A proxy only tells the owner when each write's client was last known to be open, and checks again
// if the owner asks.
// See docs/reference/nbd.md, "Writes of a closed client".

// ForwardedClient submits the requests of one client of a proxy. Its Device needs AttachOptions.IsForwarding.
type ForwardedClient struct {
	device      *Device
	confirmOpen func(isRequired bool) (isConfirmed bool, _ error)

	// Device.mutex guards these.
	confirmedPosition           nbd.OrderPosition
	hasAccessedData, isCanceled bool
	// hasDeclinedCheck means that the client permits few more checks until one of its writes is answered.
	hasDeclinedCheck bool
}

// AddForwardedClient must be called before the client can send a request. confirmOpen returns true if the client
// was open at some time during the call, and an error if it has closed. Unless isRequired is true, it may return neither.
func (d *Device) AddForwardedClient(confirmOpen func(isRequired bool) (isConfirmed bool, _ error)) *ForwardedClient {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return &ForwardedClient{device: d, confirmOpen: confirmOpen, confirmedPosition: d.lastConnection.GetOrderPosition()}
}

// SubmitRequest is Device.SubmitRequest for a request of the client.
func (c *ForwardedClient) SubmitRequest(request *Request) {
	if request.Command == CommandFlush && c.device.answerFlush(request) {
		request.CompleteRequest(nil)
	} else if err := c.device.enqueueRequest(request, c); err != nil {
		request.CompleteRequest(err)
	}
}

// CancelWrites lets the device fail the client's incomplete writes and prepayments with ErrDeviceClosed, instead of
// waiting for the owner. Such a write may or may not take effect. CancelWrites does not block.
func (c *ForwardedClient) CancelWrites() {
	d := c.device
	d.mutex.Lock()
	defer d.mutex.Unlock()
	c.isCanceled = true
	d.sendRequests()
}

// shouldReplaceConnection waits until a canceled request is the oldest. An earlier replacement would
// restart the transfers of other clients, which could then starve. It requires d.mutex.
func (d *Device) shouldReplaceConnection() bool {
	oldest := d.pending.Front()
	isOldestCanceled := oldest != nil && oldest.Value.(*deviceRequest).isCanceled()
	return isOldestCanceled && !d.wouldResendingConsumeCheck()
}

// dialReplacement cancels the requests that wait for the owner's limits, which a confirmation cannot
// do unless the owner asks for one. The owner ends connection when it accepts the next. Until then the
// other clients keep their service. result is closed without a value if no replacement is needed any more.
func (d *Device) dialReplacement(ctx context.Context, connection *nbd.Client, result chan<- *nbd.Client) {
	defer close(result)
	for isDue := true; isDue; {
		if next, err := d.dialOwner(ctx, connection.GetURI(), d.GetOwnerName(), true); err == nil {
			_ = connection.Close()
			result <- next
			return
		}
		select {
		case <-time.After(maxReconnectDelay):
		case <-connection.GetClosedChannel():
			return
		}
		d.mutex.Lock()
		isDue = d.shouldReplaceConnection()
		if !isDue {
			d.replacement = nil
		}
		d.mutex.Unlock()
	}
}

// awaitReplacement is called after the end of a connection. It returns the next one, or nil.
func (d *Device) awaitReplacement() *nbd.Client {
	d.mutex.Lock()
	replacement := d.replacement
	d.replacement = nil
	d.mutex.Unlock()
	if replacement == nil {
		return nil
	}
	return <-replacement
}

// wouldResendingConsumeCheck reports whether the connection can still answer a write of an open client
// that has declined a check. The next connection could require one. It requires d.mutex.
func (d *Device) wouldResendingConsumeCheck() bool {
	for request := range d.iterateWrites(1) {
		if request.client.hasDeclinedCheck && !request.client.isCanceled {
			return true
		}
	}
	return false
}

func (r *deviceRequest) isCanceled() bool {
	return r.client.isCanceled && (r.attempt.WriteNumber != 0 || r.attempt.Command == nbd.CommandPrepay)
}

// completeCanceledRequests requires that no connection references a request.
func (d *Device) completeCanceledRequests() {
	var canceled []*Request
	d.mutex.Lock()
	for element := d.pending.Front(); element != nil; {
		request := element.Value.(*deviceRequest)
		element = element.Next()
		if request.isCanceled() {
			d.removeRequest(request)
			canceled = append(canceled, request.original)
		}
	}
	d.mutex.Unlock()
	for _, request := range canceled {
		request.CompleteRequest(ErrDeviceClosed)
	}
}

// listWritingClients returns the clients of the pending writes from firstWriteNumber on. It requires d.mutex.
func (d *Device) listWritingClients(firstWriteNumber uint64) map[*ForwardedClient]bool {
	clients := map[*ForwardedClient]bool{}
	for request := range d.iterateWrites(firstWriteNumber) {
		clients[request.client] = true
	}
	return clients
}

// iterateWrites yields the pending writes from firstWriteNumber on, which is at least 1. It requires d.mutex.
func (d *Device) iterateWrites(firstWriteNumber uint64) iter.Seq[*deviceRequest] {
	return func(yield func(*deviceRequest) bool) {
		for element := d.pending.Front(); element != nil; element = element.Next() {
			if request := element.Value.(*deviceRequest); request.attempt.WriteNumber >= firstWriteNumber && !yield(request) {
				return
			}
		}
	}
}

// confirmClients advances the open clients to connection's position, which it returns. It may omit any but
// requiredClient, which may be nil, and returns early if ctx ends.
func confirmClients(
	ctx context.Context, connection *nbd.Client, clients map[*ForwardedClient]bool, requiredClient *ForwardedClient,
) nbd.OrderPosition {
	position, finished := connection.GetOrderPosition(), make(chan struct{}, len(clients))
	for client := range clients {
		go func() {
			client.confirmPosition(position, client == requiredClient)
			finished <- struct{}{}
		}()
	}
	for range clients {
		select {
		case <-finished:
		case <-ctx.Done():
		}
	}
	return position
}

// confirmPosition keeps the writes of a closed client, which may have sent NBD_CMD_DISC, unless
// the owner has reported a later client.
func (c *ForwardedClient) confirmPosition(position nbd.OrderPosition, isRequired bool) {
	isConfirmed, err := c.confirmOpen(isRequired)
	if err != nil && isRequired {
		c.CancelWrites()
	}
	c.device.mutex.Lock()
	defer c.device.mutex.Unlock()
	if !isConfirmed && err == nil {
		c.hasDeclinedCheck = true
	}
	if isConfirmed && !c.confirmedPosition.IsAtLeast(position) {
		c.confirmedPosition = position
	}
}

// answerProbe confirms or discards the write with writeNumber, and as many of the next as it can.
func (d *Device) answerProbe(ctx context.Context, connection *nbd.Client, writeNumber uint64) {
	var probedClient *ForwardedClient
	d.mutex.Lock()
	for request := range d.iterateWrites(writeNumber) {
		probedClient = request.client
		break
	}
	clients := d.listWritingClients(writeNumber)
	d.mutex.Unlock()
	position := confirmClients(ctx, connection, clients, probedClient)

	var lastWriteNumber uint64
	var discardedNumbers []uint64
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for request := range d.iterateWrites(writeNumber) {
		isDecided := request.client.isCanceled || request.client.confirmedPosition.IsAtLeast(position)
		if !isDecided || request.attempt.WriteNumber-writeNumber >= maxWriteWindowCount {
			break
		}
		lastWriteNumber = request.attempt.WriteNumber
		if request.client.isCanceled {
			discardedNumbers = append(discardedNumbers, lastWriteNumber)
		}
	}
	if d.connection != connection || lastWriteNumber == 0 {
		_ = connection.Close()
		return
	}
	d.unansweredConfirmationCount++
	connection.ConfirmWrites(lastWriteNumber, discardedNumbers, func() {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.unansweredConfirmationCount--
		d.sendRequests()
	})
}
