package replication

import (
	"time"

	"github.com/epochvol/epochvol/internal/replication/flow"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// The lag counts only writes whose client got a reply. An epoch inherits the whole log of the
// previous one, answered or not, so each owner leaves a replyMark for its successor on the node.

// maxProtectedLag leaves a status the rest of LossWindow, which is how long a controller shows it.
const maxProtectedLag = LossWindow - 3*time.Second

// lagState is an owner's state for the loss window.
type lagState struct {
	// leaseStartTime is when the epoch began on this node, or when the owner last had no lease.
	leaseStartTime time.Duration
	// exposedBytes is the group's part of the node's acknowledged and unconfirmed bytes.
	exposedBytes uint64
	// inheritedMark covers the writes through the fork that are known to have been answered.
	inheritedMark replyMark
	markSaveTime  time.Duration
	isInBreach    bool
	// uncountedLag is that of a breach which is not reported yet, or 0.
	uncountedLag time.Duration
}

// replyMark means that the unconfirmed writes of epoch through sequence were answered by replyTime.
type replyMark struct {
	epoch     store.Epoch
	sequence  store.Sequence
	replyTime time.Duration
}

// createLagState returns the state for the owner of the record's epoch.
func (g *group) createLagState() lagState {
	mark := g.replyMark
	if saved := g.metadata.ReplyMark; mark.epoch == 0 && saved != nil {
		// Only the wall clock spans a restart, and it can jump. The downtime therefore counts as 0.
		replyTime := g.engine.startTime - time.Duration(saved.AgeNanoseconds)
		mark = replyMark{store.Epoch(saved.Epoch), store.Sequence(saved.Sequence), replyTime}
	}
	history := g.metadata.Record.History
	if store.Epoch(history[0].Epoch) > mark.epoch+1 {
		mark.sequence = 0 // The forks in between are no longer known.
	}
	for _, entry := range history {
		if store.Epoch(entry.Epoch) > mark.epoch {
			mark.sequence = min(mark.sequence, store.Sequence(entry.Fork))
		}
	}
	return lagState{leaseStartTime: g.engine.getTime(), inheritedMark: mark}
}

func (o *owner) getReplyMark() replyMark {
	switch {
	case o.acknowledged <= o.fork:
		return replyMark{o.epoch, o.inheritedMark.sequence, o.inheritedMark.replyTime}
	case o.acknowledged <= o.confirmed:
		return replyMark{epoch: o.epoch}
	}
	return replyMark{o.epoch, o.acknowledged, o.getEntry(o.acknowledged).acknowledgeTime}
}

// getLag returns the age of the oldest reply to a write that no remote follower has confirmed.
func (o *owner) getLag(now time.Duration) time.Duration {
	if o.confirmed < o.fork {
		if o.findUnconfirmedWrite(min(o.inheritedMark.sequence, o.acknowledged)) == nil {
			return 0
		}
		return now - o.inheritedMark.replyTime
	}
	if entry := o.findUnconfirmedWrite(o.acknowledged); entry != nil {
		return now - entry.acknowledgeTime
	}
	return 0
}

// findUnconfirmedWrite returns the first entry in (confirmed, end] that a client wrote, or nil.
func (o *owner) findUnconfirmedWrite(end store.Sequence) *logEntry {
	for sequence := o.confirmed + 1; sequence <= end; sequence++ {
		if entry := o.getEntry(sequence); entry.record.Kind != store.KindMarker {
			return entry
		}
	}
	return nil
}

// monitorLag runs at each tick.
func (o *owner) monitorLag(now time.Duration) {
	lag := o.getLag(now)
	// A healthy group confirms its writes sooner, and so saves no mark.
	if min(lag, now-o.markSaveTime) >= flow.SilenceTimeout {
		o.saveReplyMark(now)
	}
	hasLease := o.standby.hasLease(now) || o.witness.hasLease(now)
	if lag > 0 && !hasLease {
		o.leaseStartTime = now
	}
	o.detectBreach(now)
	// Only a lease shows that no successor has delivered the writes meanwhile.
	if o.uncountedLag > 0 && hasLease {
		o.reportBreach()
	}
	o.reopenStalledSessions(now)
}

// saveReplyMark stores the mark for the next process, unless the stored one shows the same breach.
func (o *owner) saveReplyMark(now time.Duration) {
	mark, metadata := o.getReplyMark(), o.group.metadata
	saved := metadata.ReplyMark
	isSameMark := saved.GetEpoch() == uint64(mark.epoch) && saved.GetSequence() == uint64(mark.sequence)
	if isSameMark && time.Duration(saved.GetAgeNanoseconds()) > LossWindow {
		return
	}
	o.markSaveTime = now
	metadata.ReplyMark = &wire.ReplyMark{
		Epoch: uint64(mark.epoch), Sequence: uint64(mark.sequence), AgeNanoseconds: int64(now - mark.replyTime),
	}
	o.group.saveMetadata()
	o.engine.callWhenDurable(func() {}) // Starts a commit.
}

// detectBreach runs at each tick, and before each confirmation.
func (o *owner) detectBreach(now time.Duration) {
	// The followers may already hold the inherited writes, and get time to say so.
	if o.confirmed < o.fork && now-o.leaseStartTime <= flow.StallTimeout {
		return
	}
	lag := o.getLag(now)
	if lag > LossWindow && !o.isInBreach {
		o.uncountedLag = lag
	}
	o.isInBreach = lag > LossWindow
}

func (o *owner) reportBreach() {
	e, volumeName := o.engine, o.group.metadata.Record.Volumes[0].Name
	breach := &wire.LagBreach{UnixNanoseconds: e.scheduler.GetWallTime().UnixNano(), Volume: volumeName}
	e.identity.LagBreachCount++
	e.identity.LagBreaches = wire.AppendLagBreach(e.identity.LagBreaches, breach)
	e.saveIdentity()
	e.callWhenDurable(func() {}) // Starts a commit.
	e.logger.Error("the lag exceeds the loss window", "group", o.group.id, "volume", volumeName,
		"lag_seconds", o.uncountedLag.Seconds(), "acknowledged", o.acknowledged, "confirmed", o.confirmed)
	o.uncountedLag = 0
}
