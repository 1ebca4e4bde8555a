package replication

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/epochvol/epochvol/internal/wire"
)

// sendCompleteCopies tells a follower with holes of each change of the other complete copies.
// They determine the priority and the source of its backfill.
func (s *stream) sendCompleteCopies(now time.Duration) {
	if !s.isStarted || s.hasReachableCopy(now) || !s.keepsFullCopy() && s.backfill.GetElapsedNanoseconds() == 0 {
		return
	}
	if copies := s.listOtherCopies(now); !proto.Equal(copies, s.sentCopies) {
		s.sentCopies = copies
		s.sendCommand(&wire.StreamCommand{CompleteCopies: copies})
	}
}

func (s *stream) listOtherCopies(now time.Duration) *wire.CompleteCopies {
	copies := &wire.CompleteCopies{}
	for _, other := range s.owner.getStreamSlots() {
		if other == s || !other.hasReachableCopy(now) {
			continue
		}
		copies.FollowerCount++
		// A follower that was reset for a different digest must get the owner's own data.
		if s.resetEnd == 0 && other.canSupplyBackfill() {
			copies.SourceNodes = append(copies.SourceNodes, other.peer.name)
		}
	}
	return copies
}

// hasReachableCopy accepts a nil stream.
func (s *stream) hasReachableCopy(now time.Duration) bool {
	if !s.isResponsive(now) {
		return false
	}
	if s.isMirror() {
		return s.isMirrorComplete
	}
	return s.hasCopy()
}

// canSupplyBackfill reports whether nothing suggests that the follower's copy differs from the owner's.
func (s *stream) canSupplyBackfill() bool {
	record := s.owner.group.metadata.Record
	return record.GetReferenceCopy() == nil && !slices.Contains(record.GetUnverifiedNodes(), s.peer.name) &&
		s.backfill.GetDamage() == nil
}

// IsOnlyCopy implements transfer.Replica.
func (r transferReplica) IsOnlyCopy() bool {
	if r.owner == nil {
		return false
	}
	now, streams := r.engine.getTime(), r.owner.getStreamSlots()
	return !slices.ContainsFunc(streams[:], func(s *stream) bool { return s.hasReachableCopy(now) })
}
