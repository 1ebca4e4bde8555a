package replication

import (
	"time"

	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

const (
	// A throttle ends if the witness has sent no status for relayStatusTimeout.
	relayStatusTimeout = 5 * time.Second
	// A protected group fetches for at most half of the two minutes in which it must recover. The rest is for
	// region_timeout and for a slower link. The estimate omits the seals and the chunks that they interrupt,
	// so maxProtectedFetchTime leaves 5 s for those.
	maxProtectedFetchTime = 55 * time.Second
)

// ownerRelay is what an owner knows of the relay to its standby.
type ownerRelay struct {
	// status is nil until the witness has sent one.
	status     *wire.RelayedGroup
	statusTime time.Duration
	throttle   backlogThrottle
}

// applyRelayStatus sets the throttles of the groups that the witness p describes.
func (p *peer) applyRelayStatus(status *wire.RelayStatus) {
	now := p.engine.getTime()
	rate := computeWriteRate(status.BacklogBytes, status.BytesPerSecond)
	rate /= float64(max(status.OwnerCount, 1))
	for _, entry := range status.Groups {
		g := p.engine.groups[store.GroupID(entry.GroupId)]
		if g == nil || g.owner == nil || g.owner.epoch != store.Epoch(entry.Epoch) {
			continue
		}
		o := g.owner
		if o.standby == nil || o.standby.follower.Number != entry.StandbyNumber {
			continue
		}
		// A witness forgets the standby's progress when it restarts, and at each new record.
		entry.StandbyCompleteEnd = max(entry.StandbyCompleteEnd, o.getRelayStatus().GetStandbyCompleteEnd())
		o.relay.status, o.relay.statusTime = entry, now
		o.relay.throttle.shared = p.getWriteBucket(o.standby.peer)
		o.relay.throttle.setRate(rate, len(status.Groups), now)
	}
}

func (p *peer) getWriteBucket(standby *peer) *tokenBucket {
	if p.relay.writeBuckets == nil {
		p.relay.writeBuckets = map[*peer]*tokenBucket{}
	}
	if p.relay.writeBuckets[standby] == nil {
		p.relay.writeBuckets[standby] = &tokenBucket{}
	}
	return p.relay.writeBuckets[standby]
}

// getRelayStatus returns nil if the last status is obsolete: it describes another standby, or the
// standby itself has confirmed everything that the witness holds.
func (o *owner) getRelayStatus() *wire.RelayedGroup {
	if o.standby == nil || o.standby.follower.Number != o.relay.status.GetStandbyNumber() {
		return nil
	}
	backlogEnd := o.confirmed
	if o.witness != nil && o.witness.hasConfirmation {
		backlogEnd = o.witness.end
	}
	if o.standby.getCompleteEnd() >= backlogEnd {
		return nil
	}
	return o.relay.status
}

// getRelayedRange returns what the standby holds according to the witness, which has discarded it.
// The witness may describe the time before a reset, so it counts only once that copy is rebuilt.
func (o *owner) getRelayedRange() *wire.SequenceRange {
	if o.standby != nil && o.standby.getCompleteEnd() < o.standby.resetEnd {
		return &wire.SequenceRange{}
	}
	return &wire.SequenceRange{End: o.getRelayStatus().GetStandbyCompleteEnd()}
}

// isRecoveryBounded reports whether a failover is known to fetch for maxProtectedFetchTime at most.
func (o *owner) isRecoveryBounded() bool {
	switch status := o.getRelayStatus(); {
	case o.witness.hasCopy(): // It would be promoted itself.
		return true
	case status == nil:
		return o.standby.isComplete()
	default:
		return time.Duration(status.FetchNanoseconds) <= maxProtectedFetchTime
	}
}

// takeBacklogBytes reports whether w may get a sequence without letting the recovery time grow
// beyond its bound, and charges it if so. A standby that the witness cannot reach limits nothing.
// Neither does a slow one, whose rate would stop the writers. isRecoveryBounded covers both cases.
func (o *owner) takeBacklogBytes(w *write, now time.Duration) bool {
	r := &o.relay
	if !r.status.GetIsRelayed() || now-r.statusTime > relayStatusTimeout || o.standby.isCurrent(now) {
		return true
	}
	if o.isStandbyBypassed() || r.throttle.takeBytes(len(w.record.Data)+entryOverheadBytes, now) {
		return true
	}
	o.lastThrottleTime = now
	return false
}
