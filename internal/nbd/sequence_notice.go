package nbd

import "slices"

// With the private notice option, the server sends sequences that other connections' writes have reached.
// They keep an idle client's DialOptions.MinResentSequence above the receipts that are evicted meanwhile.
const (
	optionNotices        = 0x45505649 // "EPVI"
	noticesOptionBytes   = 4          // version(4)
	noticesOptionVersion = 1
	// A notice has the layout of a write's reply, with a cookie that no request has.
	noticeCookie = 0
)

// SequenceWatcher is an optional interface of an Export.
type SequenceWatcher interface {
	// WatchSequences makes the export call notify with some of the acknowledged sequences, in ascending
	// order. notify does not block.
	WatchSequences(notify func(sequence uint64))
}

func (h *clientHandshake) negotiateNotices() error {
	return h.requireOption("notice", optionNotices, byteOrder.AppendUint32(nil, noticesOptionVersion))
}

// GetNoticeSequence returns the sequence of the last notice, or 0.
func (c *Client) GetNoticeSequence() uint64 { return c.noticeSequence.Load() }

func (r *replyReader) decodeNotice() error {
	r.client.noticeSequence.Store(byteOrder.Uint64(r.header[24:]))
	r.expectReply()
	return nil
}

func (h *serverHandshake) handleNotices(data []byte) {
	h.features.hasNotices = h.answerPrivateOption("notice", data, noticesOptionVersion, noticesOptionBytes)
}

func (c *connection) startNotices() {
	if watcher, canWatch := c.export.(SequenceWatcher); canWatch && c.features.hasNotices && c.features.hasSequences {
		watcher.WatchSequences(func(sequence uint64) {
			if c.unsentNoticeSequence.Swap(sequence) == 0 {
				c.writer.SendWakeup()
			}
		})
	}
}

// prependNotice adds the unsent notice to s.requests.
func (s *replySender) prependNotice() {
	c := s.connection
	if c.unsentNoticeSequence.Load() == 0 {
		return
	}
	notice := c.newServerRequest(requestHeader{command: CommandWrite, cookie: noticeCookie}, budgetUsage{})
	notice.Sequence = c.unsentNoticeSequence.Swap(0)
	s.requests = slices.Insert(s.requests, 0, notice)
}
