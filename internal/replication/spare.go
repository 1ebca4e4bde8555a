package replication

import (
	"time"

	"github.com/epochvol/epochvol/internal/replication/flow"
	"github.com/epochvol/epochvol/internal/wire"
)

// The witness and the spare share a link between regions, so only one of them receives the log.
// The owner chooses it without the quorum. A recovery seals both, so either may grant the lease.

// getWitnessAndSpare returns the two streams by their roles in the record. Each may be nil.
func (o *owner) getWitnessAndSpare() (witness, spare *stream) {
	if o.witness != nil && o.witness.role == wire.Role_ROLE_SPARE {
		return o.spare, o.witness
	}
	return o.witness, o.spare
}

// selectWitness puts the spare's stream into o.witness while only the spare is available.
func (o *owner) selectWitness(now time.Duration) {
	witness, spare := o.getWitnessAndSpare()
	if spare == nil {
		return
	}
	if witness == nil || !witness.isAvailable(now) && spare.isAvailable(now) {
		witness, spare = spare, witness
	}
	o.witness, o.spare = witness, spare
	if spare != nil {
		spare.setUnconfirmedBytes(0)
		if spare.isActive {
			spare.setActive(false)
		}
	}
	o.updateUnconfirmedBytes()
}

// isAvailable reports whether the follower's store grants leases, and its log session has not
// failed. Congestion does not affect the result, since each exchange of the two streams adds a
// range to a replica.
func (s *stream) isAvailable(now time.Duration) bool {
	return s.hasLease(now) && s.peer.isAvailable(now)
}

// isAvailable is the part of stream.isAvailable that is the same for all groups.
func (p *peer) isAvailable(now time.Duration) bool {
	return !p.sender.hasFailed && p.getSilence(now) < flow.SilenceTimeout+p.minRoundTrip
}

func (s *stream) isWitnessOrSpare() bool { return s == s.owner.witness || s == s.owner.spare }
