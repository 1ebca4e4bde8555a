package replication

import (
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/replication/flow"
	"github.com/epochvol/epochvol/internal/store"
)

// Writes are acknowledged in sequence order, so a bulk write that waits for the budget delays each
// later write of its group. It therefore waits without a sequence, and small writes overtake it.
// journal/overtaking.md has the measurements.
//
// A write overtakes only writes of its own connection that share no block with it, and that arrived
// less than maxOvertakingTime ago. The order of a closed client and its successor relies on that.

const (
	// A write with more data than maxSmallWriteBytes is a bulk write.
	maxSmallWriteBytes = 64 << 10
	maxOvertakingTime  = 100 * time.Millisecond
	// A group holds its bulk writes back only for smallWriteTickCount ticks after a small write.
	smallWriteTickCount = 10
)

func isBulkRecord(record *store.Record) bool { return len(record.Data) > maxSmallWriteBytes }

// countBulkBytesBefore returns flow.Write.BulkBytes for sequence, the next to be acknowledged.
func (o *owner) countBulkBytesBefore(sequence store.Sequence) uint64 {
	if o.lastBulkSequence <= o.confirmed || isBulkRecord(&o.getEntry(sequence).record) {
		return 0
	}
	return o.countBytesBetween(o.lastBulkSequence-1, o.lastBulkSequence)
}

// canBeOvertaken excludes a FUA write, whose client waits for it as for a small one.
func (w *write) canBeOvertaken(now time.Duration) bool {
	return isBulkRecord(&w.record) && !w.request.IsFUA && now-w.request.StartTime < maxOvertakingTime
}

func (w *write) canOvertake(earlier *write) bool {
	getBlocks := func(record *store.Record) (first, end uint64) {
		endOffset := record.Offset + record.Length
		return record.Offset / store.BlockSizeBytes, (endOffset + store.BlockSizeBytes - 1) / store.BlockSizeBytes
	}
	first, end := getBlocks(&w.record)
	earlierFirst, earlierEnd := getBlocks(&earlier.record)
	return w.handle == earlier.handle && (end <= earlierFirst || earlierEnd <= first)
}

// findOvertakingWrite returns the index of the first write that cannot itself be overtaken, or
// waiting.count if there is none. isPermitted is false if that write may not move to the front.
func findOvertakingWrite(waiting *queue[*write], now time.Duration) (index int, isPermitted bool) {
	for index < waiting.count && (*waiting.getItem(index)).canBeOvertaken(now) {
		if index++; index == maxPreparedWriteCount {
			return index, false // The edges of later writes are not loaded.
		}
	}
	if index == waiting.count {
		return index, true
	}
	for earlierIndex := range index {
		if !(*waiting.getItem(index)).canOvertake(*waiting.getItem(earlierIndex)) {
			return index, false
		}
	}
	return index, true
}

// reorderWaitingWrites moves a small write ahead of a first write that would wait. It returns true
// if that first write must stay without a sequence, for the small writes that may follow.
func (o *owner) reorderWaitingWrites(now time.Duration) (isHeld bool) {
	waiting := &o.waitingWrites
	if waiting.count == 0 || o.engine.tickCount >= o.smallWriteEndTickCount {
		return false
	}
	first := *waiting.getItem(0)
	if !first.canBeOvertaken(now) || !o.wouldWait(len(first.record.Data), now) {
		return false
	}
	index, isPermitted := findOvertakingWrite(waiting, now)
	if !isPermitted || index == waiting.count {
		return isPermitted
	}
	waiting.moveToFront(index)
	o.announceNextWrite()
	return false
}

// wouldWait reports whether a bulk write would wait for something that the next confirmations can
// end. A write that fits in no budget needs its own confirmation, which holding it back only delays.
func (o *owner) wouldWait(dataBytes int, now time.Duration) bool {
	s := o.standby
	if !o.hasLinkRoom(dataBytes) {
		return true
	}
	if s == nil || !s.isFlowing() || o.acknowledged < o.durable {
		return false
	}
	writeBytes := uint64(dataBytes + entryOverheadBytes)
	return s.peer.sender.flow.IsAwaitingRoom(flow.Write{
		UnsentBytes:  s.countUnsentBytes(o.appended) - s.share.UnsentBytes + writeBytes,
		ExposedBytes: writeBytes,
		GroupBytes:   o.countBytesBetween(o.confirmed, o.appended) + writeBytes,
	}, now)
}

// holdWrite makes resumeWaitingWrites schedule the owner again. A new write does that too.
func (o *owner) holdWrite(now time.Duration) {
	a := &o.engine.admission
	(*o.waitingWrites.getItem(0)).wasHeld, o.lastThrottleTime = true, now
	if !slices.Contains(a.holdingOwners, o) {
		a.holdingOwners = append(a.holdingOwners, o)
	}
}

func (e *Engine) resumeHeldWrites() {
	for _, o := range e.admission.holdingOwners {
		o.scheduleAdmission()
	}
	e.admission.holdingOwners = slices.Delete(e.admission.holdingOwners, 0, len(e.admission.holdingOwners))
}
