package replication

import "github.com/epochvol/epochvol/internal/receipt"

// A group evicts a receipt only after receipt.MaxSessionCount later writes, so a client that learns
// every noticeIntervalCount-th sequence always knows one above the evicted receipts.
const noticeIntervalCount = receipt.MaxSessionCount / 2

// WatchSequences is nbd.SequenceWatcher.WatchSequences.
func (h *Handle) WatchSequences(notify func(sequence uint64)) { h.notifySequence = notify }

// notifyWatchers is called for each value of o.acknowledged.
func (o *owner) notifyWatchers() {
	if o.acknowledged%noticeIntervalCount != 0 {
		return
	}
	for _, h := range o.group.handles {
		if h.owner == o && h.notifySequence != nil {
			h.notifySequence(uint64(o.acknowledged))
		}
	}
}
