package client

import (
	"container/list"

	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/receipt"
)

// maxWriteWindowCount bounds the writes from the oldest unanswered one to the newest sent one, and so
// the receipts that each replica keeps for one device. It is twice what an owner executes at a time.
const maxWriteWindowCount = receipt.WindowWriteCount

// writeWindow numbers a device's writes, trims and write-zeroes, so that an owner recognizes those
// that it gets again. Its elements are those of Device.pending, and Device.mutex guards it.
type writeWindow struct {
	lastNumber uint64
	// oldestWrite is the first pending write, or nil.
	oldestWrite *deviceRequest
	// firstUnsent is the first request that the present connection has not been given, or nil.
	firstUnsent *list.Element
	// knownSequence is in the log, so a write that has not been sent yet gets a higher one.
	knownSequence uint64
	// exportSizeBytes is the size that the newest connection serves. After a resize, a request beyond
	// it waits for the next connection.
	exportSizeBytes uint64
}

// addRequest is called once request is the last pending one.
func (w *writeWindow) addRequest(request *deviceRequest) {
	request.attempt.WriteNumber, request.attempt.OldestUnanswered = 0, 0
	if w.firstUnsent == nil {
		w.firstUnsent = request.element
	}
	if !request.attempt.Command.IsModification() {
		return
	}
	w.lastNumber++
	request.attempt.WriteNumber = w.lastNumber
	if w.oldestWrite == nil {
		w.oldestWrite = request
	}
}

// removeRequest is called for an answered request while it is still in the pending list.
func (w *writeWindow) removeRequest(request *deviceRequest) {
	w.observeSequence(request.attempt.Sequence)
	if request != w.oldestWrite {
		return
	}
	w.oldestWrite = nil
	for element := request.element.Next(); element != nil; element = element.Next() {
		if next := element.Value.(*deviceRequest); next.attempt.WriteNumber != 0 {
			w.oldestWrite = next
			return
		}
	}
}

func (w *writeWindow) observeSequence(sequence uint64) {
	w.knownSequence = max(w.knownSequence, sequence)
}

// takeUnsent returns the next request to send, or nil if there is none or it must wait.
func (w *writeWindow) takeUnsent() *deviceRequest {
	if w.firstUnsent == nil {
		return nil
	}
	request := w.firstUnsent.Value.(*deviceRequest)
	endOffset := request.attempt.Offset + uint64(request.attempt.Length)
	if request.attempt.Command != nbd.CommandPrepay && endOffset > w.exportSizeBytes {
		return nil
	}
	if number := request.attempt.WriteNumber; number != 0 {
		oldestNumber := w.oldestWrite.attempt.WriteNumber
		if number-oldestNumber >= maxWriteWindowCount {
			return nil
		}
		request.attempt.OldestUnanswered = oldestNumber
		if request.minSequence == 0 {
			request.minSequence = w.knownSequence + 1
		}
	}
	w.firstUnsent = w.firstUnsent.Next()
	return request
}

// sendRequests gives the connection, in order, what the window permits. It requires d.mutex.
func (d *Device) sendRequests() {
	if d.connection == nil {
		return
	}
	d.window.observeSequence(d.connection.GetNoticeSequence())
	if d.replacement == nil && d.shouldReplaceConnection() {
		d.connection.DeclineFlushPermission()
		d.replacement = make(chan *nbd.Client, 1)
		go d.dialReplacement(d.attemptContext, d.connection, d.replacement)
	}
	if d.unansweredConfirmationCount > 0 {
		return
	}
	for request := d.window.takeUnsent(); request != nil; request = d.window.takeUnsent() {
		origin := nbd.WriteOrigin{
			ConfirmedPosition: request.client.confirmedPosition,
			IsFirstAccess:     request.isFirstAccess,
		}
		d.connection.ForwardRequest(&request.attempt, origin)
	}
}

// getMinResentSequence returns nbd.DialOptions.MinResentSequence for the next connection.
func (d *Device) getMinResentSequence(isReplacement bool) uint64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	switch oldest := d.window.oldestWrite; {
	case oldest != nil && oldest.minSequence != 0:
		return oldest.minSequence
	case isReplacement: // The present connection can send writes during the handshake.
		return d.window.knownSequence + 1
	default:
		return 0
	}
}
