package replication

import "github.com/epochvol/epochvol/internal/receipt"

// A client can resend a write only if it knew a sequence above the evicted receipts when it sent it.
// A group's own bound evicts a receipt only after receipt.MaxSessionCount later writes, so the owner
// reports every noticeIntervalCount-th sequence. The bound of a node can evict one after any number
// of writes, also on a follower, which the owner does not learn. So each tick reports the newest too.
const noticeIntervalCount = receipt.MaxSessionCount / 2

// WatchSequences is nbd.SequenceWatcher.WatchSequences.
func (h *Handle) WatchSequences(notify func(sequence uint64)) {
	if h.notifySequence == nil && !h.isClosed {
		h.notifySequence = notify
		h.group.handles.addWatcher(h)
	}
}

// notifyWatchers is called for each value of o.acknowledged.
func (o *owner) notifyWatchers() {
	if o.acknowledged%noticeIntervalCount == 0 {
		o.sendSequenceNotices()
	}
}

// sendSequenceNotices reports o.acknowledged to each watcher that has no notice of it yet.
func (o *owner) sendSequenceNotices() {
	for _, h := range o.group.handles.watchers {
		if h.owner == o && h.noticeSequence < o.acknowledged {
			h.noticeSequence = o.acknowledged
			h.notifySequence(uint64(o.acknowledged))
		}
	}
}
