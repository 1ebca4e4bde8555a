package replication

import (
	"slices"

	"github.com/epochvol/epochvol/internal/wire"
)

// A remote follower whose digest differs from the owner's discards its replica. That loses data as
// a lost disk does, so the record must first stop claiming is_remote_prefix_whole: a later owner
// may never hear the follower.

// requestReset makes the follower discard its replica. A remote one's ranges stop counting at once.
func (s *stream) requestReset() {
	if s.isMirror() {
		s.sendCommand(&wire.StreamCommand{IsReset: true})
		return
	}
	// Under the present version, the owner may already have reported that the flag can be set.
	s.minResetVersion = s.owner.appliedRecord.Version + 1
	s.owner.activateOwner()
}

// isDivergent reports whether the follower's reset has not been sent yet. It accepts a nil stream.
func (s *stream) isDivergent() bool { return s != nil && s.minResetVersion != 0 }

func (s *stream) awaitsRecordForReset() bool {
	record := s.owner.appliedRecord
	return s.isDivergent() && (record.Version < s.minResetVersion || record.IsRemotePrefixWhole)
}

// sendDueReset sends the reset once no later owner can infer the follower's copy from the record.
func (s *stream) sendDueReset() {
	if !s.isDivergent() || s.awaitsRecordForReset() || slices.ContainsFunc(s.commands, (*wire.StreamCommand).GetIsReset) {
		return
	}
	impliesCopy := func(report *wire.FailoverReport) bool { return awaitsOldOwner(report, s.follower.Member) }
	if !slices.ContainsFunc(s.owner.appliedRecord.Reports, impliesCopy) {
		s.sendCommand(&wire.StreamCommand{IsReset: true})
	}
}

// finishReset counts the follower as empty from the batch that carries its reset on.
func (s *stream) finishReset() {
	s.minResetVersion, s.owner.relay.status = 0, nil
	s.resetEnd = s.owner.appended
	s.forgetRanges()
}

// resetDivergentCopy is the follower's part of a reset. If the discard is refused, the next
// comparison repeats the command.
func (g *group) resetDivergentCopy() {
	permit := g.requestDiscard(discardDivergentCopy)
	if permit == nil {
		return
	}
	permit.discardData()
	if g.mirror != nil {
		g.scheduleConfirmation()
		return
	}
	g.endProof.isProven = false // The next StreamStart covers the records that this replica has confirmed.
	g.stopStream()
}
