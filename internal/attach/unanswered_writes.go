package attach

import (
	"container/list"
	"sync"

	"github.com/epochvol/epochvol/internal/nbd"
)

// unansweredWrites holds the unanswered modifications of one device, in the order of submission.
// A client's read waits for those that overlap it and preceded its connection. Otherwise a closed
// client's write could change data that its successor has read. The owner sees only the proxy's connection.
type unansweredWrites struct {
	mutex      sync.Mutex
	writes     list.List
	lastNumber uint64
}

type unansweredWrite struct {
	number, offset, endOffset uint64
	// answered is nil until a read waits for the write.
	answered chan struct{}
}

func (u *unansweredWrites) getLastNumber() uint64 {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.lastNumber
}

// addWrite returns nil unless request is a modification.
func (u *unansweredWrites) addWrite(request *nbd.Request) *list.Element {
	if !request.Command.IsModification() {
		return nil
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.lastNumber++
	endOffset := request.Offset + uint64(request.Length)
	return u.writes.PushBack(&unansweredWrite{number: u.lastNumber, offset: request.Offset, endOffset: endOffset})
}

// removeWrite takes a result of addWrite.
func (u *unansweredWrites) removeWrite(element *list.Element) {
	if element == nil {
		return
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if write := u.writes.Remove(element).(*unansweredWrite); write.answered != nil {
		close(write.answered)
	}
}

// findOverlap returns the answered channel of the last write through maxNumber that request would read, or nil.
func (u *unansweredWrites) findOverlap(request *nbd.Request, maxNumber uint64) <-chan struct{} {
	if request.Command != nbd.CommandRead && request.Command != nbd.CommandBlockStatus {
		return nil
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	var last *unansweredWrite
	for element := u.writes.Front(); element != nil; element = element.Next() {
		write := element.Value.(*unansweredWrite)
		if write.number > maxNumber {
			break
		}
		if write.offset < request.Offset+uint64(request.Length) && request.Offset < write.endOffset {
			last = write
		}
	}
	if last == nil {
		return nil
	}
	if last.answered == nil {
		last.answered = make(chan struct{})
	}
	return last.answered
}

// forwardAfterEarlierWrites does not block. The server's limit on unanswered requests bounds its goroutines.
func (e *export) forwardAfterEarlierWrites(request *nbd.Request) {
	switch answered := e.writes.findOverlap(request, e.openWriteNumber); {
	case answered != nil:
		go func() {
			<-answered
			e.forwardAfterEarlierWrites(request)
		}()
	case e.forwarded != nil:
		e.forwarded.SubmitRequest(request)
	default:
		e.device.SubmitRequest(request)
	}
}
