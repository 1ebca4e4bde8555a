package transport

import "time"

// clockOrigin makes a monotonic time fit in an atomic integer.
var clockOrigin = time.Now()

// HasReceivedWithin reports whether any byte has arrived within interval, even of an incomplete chunk.
// It is false for a session within a region.
func (s *Session) HasReceivedWithin(interval time.Duration) bool {
	lastReadTime := time.Duration(s.receiver.lastReadTime.Load())
	return lastReadTime != 0 && time.Since(clockOrigin)-lastReadTime < interval
}

// GetPartialBytes returns what has arrived of the messages that are not yet delivered.
func (s *Session) GetPartialBytes() int {
	s.receiver.mutex.Lock()
	defer s.receiver.mutex.Unlock()
	return s.receiver.partialBytes
}

// GetQueuedBytes returns the size of the messages that are not yet completely sent.
func (s *Session) GetQueuedBytes() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.queue.queuedBytes
}
