package replication

import (
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/replication/flow"
)

// A node's links to one region share its bandwidth. This file applies the priorities of package flow to them.

// updateRegionBacklogs gives each sender the backlog of its peer's region.
func (e *Engine) updateRegionBacklogs(now time.Duration) {
	e.admission.flow.RecordTick(e.region, now)
	e.detectCongestedRegions(now)
	backlogs, unansweredBytes := map[string]flow.RegionBacklog{}, map[string]uint64{}
	for _, p := range e.peerList {
		p.sender.carriesStandbyLog = false
	}
	for _, o := range e.activeOwners { // An idle owner has no backlog.
		if o.standby != nil && o.confirmed < o.appended {
			o.standby.peer.sender.carriesStandbyLog = true
		}
		if s := o.witness; s != nil && s.isFlowing() && s.position < o.durable {
			s.enqueueStream() // A deferred stream has left its sender's queue.
		}
		for _, s := range [...]*stream{o.standby, o.witness} {
			if s != nil && o.confirmed < o.fork {
				unansweredBytes[s.peer.record.GetRegion()] += s.countUnansweredBytes()
			}
			if s.isDelivering(now) && s.share.ExposedBytes > 0 {
				region := s.peer.record.GetRegion()
				backlogs[region] = backlogs[region].AddGroup(o.getLag(now), s == o.standby)
			}
		}
	}
	for _, p := range e.peerList {
		p.sender.regionBacklog = backlogs[p.record.GetRegion()]
		p.sender.flow.SetUnansweredBytes(unansweredBytes[p.record.GetRegion()])
	}
}

// detectCongestedRegions finds the regions to which a session is very late although TCP delivers its
// bytes. Another session to such a region can lose every packet for seconds without being broken.
func (e *Engine) detectCongestedRegions(now time.Duration) {
	isCongested := map[string]bool{}
	for _, p := range e.peerList {
		s := &p.sender
		if s.link != nil && s.flow.IsSuspended(now) && s.link.session.IsCongested(flow.MaxFollowerLag) {
			isCongested[p.record.GetRegion()] = true
		}
	}
	for _, p := range e.peerList {
		p.sender.isRegionCongested = isCongested[p.record.GetRegion()]
		if p.sender.link != nil {
			p.sender.link.session.SetPathCongested(p.sender.isRegionCongested)
		}
	}
}

// isDelivering reports whether the stream has records unsent or in flight, on a link that may only
// be slow. After a fall of the bandwidth, TCP's backoff exceeds the timeout of isResponsive.
// It accepts a nil stream.
func (s *stream) isDelivering(now time.Duration) bool {
	if s == nil || !s.isFlowing() {
		return false
	}
	sender := &s.peer.sender
	hasBacklog := s.share.UnsentBytes > 0 || sender.flow.GetConfirmedBytes() < s.lastRecordBytes
	isAlive := !sender.hasFailed && s.peer.isReachable(now) &&
		sender.flow.GetSilence(now) < flow.MaxFollowerLag
	return hasBacklog && (isAlive || sender.isRegionCongested)
}

// isDeferred reports whether the stream is a witness's whose records must wait, because the standby
// receives them too, and needs the uplink, or the witness's region needs its bandwidth for other groups.
// A second remote copy is part of the link's regular load, so it has its share until that region stalls.
func (s *stream) isDeferred(now time.Duration) bool {
	if s.isDuplicateWithheld(now) {
		return true
	}
	o, sender := s.owner, &s.peer.sender
	mayWait := s == o.witness && (!s.isFullWitness() || sender.regionBacklog.IsStalled())
	return mayWait && o.standby.isDelivering(now) && o.standby.end >= o.logStart &&
		sender.flow.ShouldDeferDuplicate(sender.regionBacklog, o.getAgeAfter(o.standby.end, now), now)
}

// skipConfirmedLog keeps log that the other follower has confirmed from delaying late exposed writes.
// The overdue streams together may send one budget of such log. Each further one begins a new range
// at the horizon. Until it may, it loses its priority, which would fill the link with confirmed log.
func (s *sender) skipConfirmedLog(now time.Duration) {
	remainingBytes := s.flow.GetAverageBudgetBytes() + flow.MinWindowBytes
	s.overdue = slices.DeleteFunc(s.overdue, func(next *stream) bool {
		horizon := next.owner.getHorizon()
		if confirmedBytes := next.countUnsentBytes(horizon); confirmedBytes <= remainingBytes {
			remainingBytes -= confirmedBytes
			return false
		}
		if !next.canSkipToHorizon(now) {
			return true
		}
		next.isStarted, next.position, next.fragmentBytes, next.skipTime = false, horizon, 0, now
		next.updateShare()
		return false
	})
}

// canSkipToHorizon limits the new ranges, since each costs the follower a pin and a backfill.
func (s *stream) canSkipToHorizon(now time.Duration) bool {
	return s.isFlowing() && s.peer.isReachable(now) && now-s.skipTime >= flow.StallTimeout &&
		s.owner.isConfirmationLate(now)
}

// isConfirmationLate reports whether the follower that is ahead may not confirm the exposed writes in time.
func (o *owner) isConfirmationLate(now time.Duration) bool {
	lag := o.getLag(now)
	return lag >= LossWindow/2 || lag >= witnessLag && now-o.progressTime >= flow.SilenceTimeout
}
