package transport

import (
	"slices"

	"github.com/epochvol/epochvol/internal/pool"
)

// ListUndeliveredPages returns what has arrived of the messages that the handler has not received, also after
// the session's close. The pages are counted from each message's end, and have no order. The caller must not modify them.
// It returns none within a region.
func (s *Session) ListUndeliveredPages() (pages [][]byte) {
	r := &s.receiver
	r.mutex.Lock()
	readers := slices.Clone(r.readers)
	for _, messages := range [...]map[uint64]*incomingMessage{r.messages, r.closedMessages} {
		for _, message := range messages {
			if r.parameters.isCrossRegion {
				pages = message.appendCompletePages(pages, r.parameters.getChunkBytes())
			}
		}
	}
	r.mutex.Unlock()
	for _, reader := range readers {
		pages = reader.appendArrivedPages(pages)
	}
	return pages
}

// appendCompletePages keeps the buffer from being recycled.
func (m *incomingMessage) appendCompletePages(pages [][]byte, chunkBytes int) [][]byte {
	isComplete := func(offset int) bool {
		index := offset / chunkBytes
		return m.completeChunks[index/64]&(1<<(index%64)) != 0
	}
	data := m.buffer.RetainBuffer().Data
	for start := len(data) % pool.PageBytes; start < len(data); start += pool.PageBytes {
		if end := start + pool.PageBytes; isComplete(start) && isComplete(end-1) {
			pages = append(pages, data[start:end])
		}
	}
	return pages
}

// appendArrivedPages copies the start of an incomplete chunk, unless that is compressed or the reader is running.
func (s *stripeReader) appendArrivedPages(pages [][]byte) [][]byte {
	if !s.mutex.TryLock() {
		return pages
	}
	defer s.mutex.Unlock()
	if s.target == nil || s.header.getEncoding() != pool.EncodingNone {
		return pages
	}
	arrived := slices.Clone(s.target[:len(s.target)-len(s.missing)])
	chunkStart, _ := s.header.getRange(s.receiver.parameters.getChunkBytes())
	for start := (s.header.messageBytes - chunkStart) % pool.PageBytes; start+pool.PageBytes <= len(arrived); start += pool.PageBytes {
		pages = append(pages, arrived[start:start+pool.PageBytes])
	}
	return pages
}
