package transport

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
