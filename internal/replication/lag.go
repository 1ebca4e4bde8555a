package replication

import (
	"time"

	"github.com/epochvol/epochvol/internal/replication/flow"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// The lag counts the writes whose client got a reply. inherited_lag.go covers those of earlier epochs.

// maxProtectedLag leaves a status the rest of LossWindow, which is how long a controller shows it.
const maxProtectedLag = LossWindow - 3*time.Second

// lagState is an owner's state for the loss window.
type lagState struct {
	// exposedBytes is the group's part of the node's acknowledged and unconfirmed bytes.
	exposedBytes uint64
	// The writes through reserved count in exposedBytes, although their replies may await the mirror or a commit (reply_gate.go).
	reserved   store.Sequence
	replyLimit storedReplyLimit
	// admissionChangeCount counts the changes of isAdmittedOnWitness.
	admissionChangeCount uint64
	// inheritedMark covers the writes through the fork that are known to have been answered.
	inheritedMark replyMark
	inheritedLog  inheritedLog
	markSaveTime  time.Duration
	isInBreach    bool
	// uncountedLag is that of a breach which is not reported yet, or 0.
	uncountedLag time.Duration
}

// getLag returns the age of the oldest reply to a write that no remote follower has confirmed.
func (o *owner) getLag(now time.Duration) time.Duration {
	if o.confirmed < o.fork {
		return o.getInheritedLag(now)
	}
	if entry := o.findUnconfirmedWrite(o.acknowledged); entry != nil {
		return now - entry.acknowledgeTime
	}
	return 0
}

// findUnconfirmedWrite returns the first entry in (getRemoteEnd(), end] that a client wrote, or nil.
func (o *owner) findUnconfirmedWrite(end store.Sequence) *logEntry {
	return o.findWrite(o.getRemoteEnd(), end)
}

// findWrite returns the first entry in (after, end] that a client wrote, or nil.
func (o *owner) findWrite(after, end store.Sequence) *logEntry {
	for sequence := after + 1; sequence <= end; sequence++ {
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
	unconfirmedTime := lag
	if o.isNextReplyHeld() {
		unconfirmedTime = max(lag, now-o.progressTime)
	}
	if min(unconfirmedTime, now-o.markSaveTime) >= flow.SilenceTimeout {
		o.saveReplyMark(now)
	}
	o.scheduleReplyLimitUpdate(now)
	hasLease := o.standby.hasLease(now) || o.witness.hasLease(now)
	o.detectBreach(now)
	// Only a lease shows that no successor has delivered the writes meanwhile.
	if o.uncountedLag > 0 && hasLease {
		o.reportBreach()
	}
	o.reopenStalledSessions(now)
	o.startHedge(now)
}

// detectBreach runs at each tick, and before each confirmation.
func (o *owner) detectBreach(now time.Duration) {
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
