package replication

import (
	"time"

	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// A mirror's report of held replies (held_replies.go) is in memory, and a group may have no mirror. So the
// owner's store has the same limit, for the next process. The rule is that of reply_gate.go, with a commit as the echo:
//
//	The owner answers an unconfirmed write only if it precedes the stored limit.

// storedReplyLimit holds first held sequences. A value of 0 is no limit.
type storedReplyLimit struct {
	// A crash can leave any of these. committing is the newest, and equals durable between commits.
	// previous is that of the older of two running commits.
	durable, previous, committing store.Sequence
	isAdmittedOnWitness           bool
}

func (l storedReplyLimit) coversSequence(sequence store.Sequence) bool {
	isCoveredBy := func(limit store.Sequence) bool { return limit != 0 && sequence >= limit }
	return isCoveredBy(l.durable) || isCoveredBy(l.previous) || isCoveredBy(l.committing)
}

// findReplyLimit is findFirstHeldSequence without the wait for a commit, which a limit would double.
func (o *owner) findReplyLimit(now time.Duration) store.Sequence {
	return o.findFirstHeldSequence(now, func(next *logEntry) bool {
		durableTime := next.times.durableTime
		return next.record.Sequence <= o.durable && (o.lastThrottleTime >= durableTime || now-durableTime >= tickInterval)
	})
}

// isReplyLimitStored reports whether the metadata has firstHeld and the present isAdmittedOnWitness.
func (o *owner) isReplyLimitStored(firstHeld store.Sequence) bool {
	return firstHeld == o.replyLimit.committing && o.isAdmittedOnWitness() == o.replyLimit.isAdmittedOnWitness
}

// scheduleReplyLimitUpdate requests a commit if the stored limit is outdated.
func (o *owner) scheduleReplyLimitUpdate(now time.Duration) {
	if !o.isAwaitingCommit && !o.isFenced && !o.isReplyLimitStored(o.findReplyLimit(now)) {
		o.joinNextCommit()
	}
}

// saveReplyLimit runs as a commit with this owner starts, so a burst and its limit become durable together.
func (o *owner) saveReplyLimit(now time.Duration) {
	if o.isFenced {
		return
	}
	o.replyLimit.previous = o.replyLimit.committing
	if firstHeld := o.findReplyLimit(now); !o.isReplyLimitStored(firstHeld) {
		o.setReplyLimit(firstHeld)
		o.group.saveMetadata()
	}
}

// setReplyLimit changes the metadata, which the caller saves.
func (o *owner) setReplyLimit(firstHeld store.Sequence) {
	limit := &o.replyLimit
	limit.committing, limit.isAdmittedOnWitness, o.group.metadata.ReplyLimit = firstHeld, o.isAdmittedOnWitness(), nil
	if firstHeld != 0 || limit.isAdmittedOnWitness {
		o.group.metadata.ReplyLimit = &wire.ReplyLimit{
			Epoch: uint64(o.epoch), FirstHeldSequence: uint64(firstHeld), HeldDelayNanoseconds: int64(o.getHeldDelay()),
			IsAdmittedOnWitness: limit.isAdmittedOnWitness,
		}
	}
}

// saveMirrorReport keeps the report of an absent owner through a restart of the mirror. A nil report deletes it.
func (g *group) saveMirrorReport(report *wire.GroupTail) {
	var limit *wire.ReplyLimit
	if report.GetFirstHeldSequence() != 0 || report.GetIsAdmittedOnWitness() {
		limit = &wire.ReplyLimit{
			Epoch: report.Epoch, FirstHeldSequence: report.FirstHeldSequence, HeldDelayNanoseconds: report.HeldDelayNanoseconds,
			IsAdmittedOnWitness: report.IsAdmittedOnWitness, FollowerNumber: g.membership.GetNumber(),
		}
	}
	if g.mirror != nil && (limit == nil) != (g.getStoredHeldReport(g.getEpoch()) == nil) {
		g.metadata.ReplyLimit = limit
		g.saveMetadata()
		g.engine.callWhenDurable(func() {}) // Starts a commit.
	}
}

// getStoredHeldReport returns the limit that this node has saved in epoch and in its present role, or nil.
func (g *group) getStoredHeldReport(epoch store.Epoch) *wire.GroupTail {
	saved := g.metadata.ReplyLimit
	if saved == nil || store.Epoch(saved.Epoch) != epoch ||
		saved.FollowerNumber != g.metadata.Record.FindFollower(g.engine.options.NodeName).GetNumber() {
		return nil
	}
	return &wire.GroupTail{
		Epoch: saved.Epoch, FirstHeldSequence: saved.FirstHeldSequence, HeldDelayNanoseconds: saved.HeldDelayNanoseconds,
		IsAdmittedOnWitness: saved.IsAdmittedOnWitness,
	}
}
