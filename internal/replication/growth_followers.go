package replication

import (
	"time"

	"github.com/epochvol/epochvol/internal/store"
)

// An overwrite on the owner is new data on a witness that lacks the older version.

// getFreeableStart returns the sequence after which the follower frees a version that is overwritten.
func (s *stream) getFreeableStart() (start store.Sequence) {
	if s == s.owner.witness {
		start = s.owner.getHorizon()
		if s.isActive && s.end > 0 {
			start = store.Sequence(s.rangeBounds[len(s.rangeBounds)-2])
		}
	}
	return start
}

// isOverwriteOnFollower reports whether w frees as much as it stores on the follower.
func (s *stream) isOverwriteOnFollower(w *write) bool {
	return w.growth.addsNoBlock() && w.growth.oldestSequence > s.getFreeableStart() && !s.isRetainedByBase(w)
}

// takesOverwrite reports whether the follower's limit does not apply to w: w would extend its last
// range, which has every version that w replaces.
func (s *stream) takesOverwrite(w *write) bool {
	if !s.isOverwriteOnFollower(w) || s.peer.space.GetOverwriteBytes() == 0 || s.peer.isFreeingVersions() {
		return false
	}
	return s.isFlowing() && s.canExtendRangeWithVersions(w)
}

// isFreeingVersions reports whether overwrites wait for the peer to release older versions or a drill.
func (p *peer) isFreeingVersions() bool {
	return p.space.GetIsEvicting() && !p.space.IsEvictingOnlyCopies
}

// isEvictingOnlyCopies accepts a nil stream.
func (s *stream) isEvictingOnlyCopies() bool {
	return s != nil && s.peer.space.GetIsEvictingOnlyCopies()
}

// takesWitnessOverwrite reports whether FollowerSpace.witness_overwrite_bytes applies to w.
func (s *stream) takesWitnessOverwrite(w *write, now time.Duration) bool {
	return s == s.owner.witness && w.growth.effect == effectOverwrite && !s.owner.standby.hasLease(now) &&
		s.peer.space.GetWitnessOverwriteBytes() > 0
}

// canExtendRangeWithVersions reports whether the retained log continues the follower's last range,
// and that range begins before every version that w replaces.
func (s *stream) canExtendRangeWithVersions(w *write) bool {
	isAtEnd := s.hasConfirmation && s.end >= s.owner.logStart
	return isAtEnd && w.growth.oldestSequence > store.Sequence(s.rangeBounds[len(s.rangeBounds)-2])
}

// willTakeOverwrite reports whether the follower takes w once it has the records that it has refused.
// If no other follower confirms those, it must store them beyond its limit (space_reserve.go).
// It accepts a nil stream.
func (s *stream) willTakeOverwrite(w *write, now time.Duration) bool {
	if !s.hasLease(now) || s.isFlowing() || !s.canExtendRangeWithVersions(w) || s.isRetainedByBase(w) {
		return false
	}
	o, requiredBytes := s.owner, w.getRequiredBytes()
	if s.end < o.confirmed || s.end == o.appended {
		return false
	}
	return max(requiredBytes, uint64(len(o.getEntry(s.end+1).record.Data))) <= s.peer.space.GetOverwriteBytes()
}
