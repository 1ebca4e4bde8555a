package replication

import (
	"time"

	"github.com/epochvol/epochvol/internal/wire"
)

// A full witness holds the group's second remote copy. It receives the log while its node has space,
// backfills its holes as a standby does, and is never released.

// holdsRemoteCopy reports whether the replica is a standby or a full witness.
func (g *group) holdsRemoteCopy() bool { return g.isStandby() || g.membership.GetIsFullWitness() }

// isFullWitness accepts a nil stream.
func (s *stream) isFullWitness() bool { return s != nil && s.follower.GetIsFullWitness() }

// isFullForCopies is false until the peer has reported its space.
func (p *peer) isFullForCopies() bool { return p.space != nil && p.space.FreeBytes == 0 }

// needsLogForCopy reports whether the witness is to receive the log even if the standby is current.
// A permanent copy gets it at any fill, since the owner then admits only overwrites.
func (s *stream) needsLogForCopy() bool {
	if s.peer.isFullForCopies() {
		return s.keepsPermanentCopy()
	}
	return s.isFullWitness() || s.owner.hasOnlyComparedCopy()
}

// A full witness that falls LossWindow behind begins a new range, and slows no writer. Each range
// enlarges its confirmations and retains versions, so maxFullWitnessRangeCount bounds their number.
const maxFullWitnessRangeCount = 256

// mustPaceWritersForCopy accepts a nil stream.
func (s *stream) mustPaceWritersForCopy() bool {
	return s.isFullWitness() && len(s.rangeBounds) >= 2*maxFullWitnessRangeCount
}

// describeFullWitness requires that status has its protection and its fetch time.
func (o *owner) describeFullWitness(status *wire.GroupStatus, now time.Duration) {
	s := o.witness
	if !s.isFullWitness() {
		if s.hasCopy() && s.end > 0 && (!o.standby.hasCopy() || o.hasOnlyComparedCopy()) {
			status.FullWitnessNumber = s.followerNumber
		}
		return
	}
	status.FullWitnessNumber, status.WitnessBackfill = s.followerNumber, s.backfill
	status.IsWitnessCurrent = s.hasConfirmation && s.isActive && s.isCurrent(now)
	if status.IsWitnessCurrent && s.hasCopy() {
		status.FetchNanoseconds = 0 // A failover would promote the witness.
	}
	if status.Protection == wire.Protection_PROTECTION_PROTECTED && !s.hasConfirmation && s.isResponsive(now) {
		status.Protection = wire.Protection_PROTECTION_UNKNOWN
	}
}
