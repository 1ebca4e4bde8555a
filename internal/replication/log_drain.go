package replication

import (
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/replication/flow"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// A sealed follower discards the log that is in flight, which then crosses the link again. After a fall
// of the bandwidth, that log can be the whole budget. So before a live owner is replaced, it drains that log: the
// group's writes wait without a sequence until little is unconfirmed. A light group notices nothing.

const (
	maxMovedLogBytes = 32 << 10
	// drainHoldTime is how long after a drain request the log stays short, for the seal or the next request.
	drainHoldTime     = 2 * time.Second
	drainPollInterval = 5 * time.Millisecond
)

// drainLogs serves SealRequest.DrainsLog.
func (e *Engine) drainLogs(task *eventloop.Task, records []*wire.GroupRecord) *wire.NodeResponse {
	owners := make([]*owner, len(records))
	for index, record := range records {
		if g := e.groups[store.GroupID(record.Id)]; g != nil && g.owner != nil && g.getEpoch() == store.Epoch(record.Epoch) {
			owners[index] = g.owner
			g.owner.drainDeadline = e.getTime() + drainHoldTime
		}
	}
	for deadline := e.getTime() + flow.DrainReplyTimeout; e.getTime() < deadline && slices.ContainsFunc(owners, (*owner).isDraining); {
		task.SleepFor(drainPollInterval)
	}
	response := &wire.NodeResponse{}
	for _, o := range owners {
		response.Seals = append(response.Seals, &wire.SealResult{IsDraining: o.isDraining()})
	}
	return response
}

// isDraining reports whether a seal should wait. It accepts a nil owner.
func (o *owner) isDraining() bool {
	if o == nil || o.isFenced {
		return false
	}
	// A move omits an unconfirmed large record and the records after it.
	end := max(o.confirmed, o.acknowledged)
	for end < o.appended && !isLargeRecord(&o.getEntry(end+1).record) {
		end++
	}
	now := o.engine.getTime()
	isDelivering := func(s *stream) bool {
		return s != nil && s.isFlowing() && !s.peer.sender.flow.IsStalled(now)
	}
	if o.confirmed == o.durable && now-o.progressTime >= tickInterval {
		return false // The rest waits for a slow disk, and no remote follower has a part of it.
	}
	// The tail offer that follows a seal uses other sessions than the stalled ones.
	return o.countBytesBetween(o.confirmed, end) > maxMovedLogBytes && (isDelivering(o.standby) || isDelivering(o.witness))
}

// exceedsMovedLog reports whether a drain forbids the unconfirmed log through end with addedBytes.
func (o *owner) exceedsMovedLog(end store.Sequence, addedBytes int, now time.Duration) bool {
	return now < o.drainDeadline && o.countBytesBetween(o.confirmed, end)+uint64(addedBytes) > maxMovedLogBytes
}
