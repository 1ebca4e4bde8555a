package simulation

import (
	"log/slog"
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// No group loses its second copy while evicting a third one, or waiting for a running rebuild, would
// serve. These checks judge each eviction of a mirror's copy by the stores and the quorum's records.

const (
	mirrorEvictionMessage = "dropped a mirror's full copy, because other data needs the space"
	secondCopyPath        = "second copy evicted"

	rebuildSampleInterval = 100 * time.Millisecond
	// minRebuildStall is the time without any rebuild's progress after which waiting would not serve.
	minRebuildStall = 3 * time.Second
	// minStableTime is the time in which a node learns that its copy is a third one.
	minStableTime = 2 * time.Second
)

// rebuildState is the observed progress of the first remote copies.
type rebuildState struct {
	progressTime, stallEndTime time.Duration
	copies                     map[rebuildKey]*rebuiltCopy
	sampleTimes                [maxHostCount]time.Duration
	stablePeriods              map[store.GroupID]stablePeriod
}

// stablePeriod is a time in which one version of a record has had a standby with every confirmed write.
type stablePeriod struct {
	version            uint64
	startTime, endTime time.Duration
}

type rebuildKey struct {
	node  *node
	group store.GroupID
}

type rebuiltCopy struct {
	receivedBytes           uint64
	startTime, progressTime time.Duration
	isComplete              bool
	// hasEndedStall means that the copy was among those that began or resumed just after a stall.
	hasEndedStall bool
}

// observeRebuilds runs after each callback of the process.
func (i *instance) observeRebuilds() {
	s, r := i.simulation, &i.simulation.rebuilds
	if !i.hasServed || s.now < r.sampleTimes[i.node.index]+rebuildSampleInterval {
		return
	}
	r.sampleTimes[i.node.index] = s.now
	for _, g := range s.groups {
		key, follower := rebuildKey{i.node, g.id}, g.record.FindFollower(i.name)
		isNewStandby := follower != nil && follower.Role == wire.Role_ROLE_STANDBY &&
			(g.record.IsStandbyUnproven || follower.State == wire.FollowerState_FOLLOWER_STATE_LEARNER)
		if observed := r.copies[key]; isNewStandby || observed != nil && !observed.isComplete {
			r.applySample(key, i.getReplica(g).Holes, s.now)
		}
		if follower != nil && follower == g.record.FindCompleteStandby() {
			r.applyStandbySample(g, i.store.GetReplica(g.id).Ranges, s.now)
		}
	}
}

func (r *rebuildState) applyStandbySample(g *groupModel, ranges []store.Range, now time.Duration) {
	if r.stablePeriods == nil {
		r.stablePeriods = map[store.GroupID]stablePeriod{}
	}
	period := r.stablePeriods[g.id]
	isCurrent := len(ranges) == 1 && uint64(ranges[0].End) >= g.getCurrentEpoch().confirmed
	if !isCurrent || period.version != g.record.Version {
		period = stablePeriod{version: g.record.Version, startTime: now}
	}
	period.endTime = now
	r.stablePeriods[g.id] = period
}

// isStable reports whether the record and the standby's completeness have lasted for minStableTime.
func (r *rebuildState) isStable(g *groupModel, now time.Duration) bool {
	period := r.stablePeriods[g.id]
	return period.version == g.record.Version && now-period.startTime >= minStableTime &&
		now-period.endTime < minStableTime
}

func (r *rebuildState) applySample(key rebuildKey, holes []*wire.Hole, now time.Duration) {
	observed, isOpen := r.copies[key], len(holes) > 0 && holes[0].Start == 0
	switch {
	case isOpen && (observed == nil || observed.isComplete):
		if r.copies == nil {
			r.copies = map[rebuildKey]*rebuiltCopy{}
		}
		r.copies[key] = &rebuiltCopy{}
		return
	case observed == nil, observed.isComplete, isOpen && holes[0].ReceivedBytes == observed.receivedBytes:
		return
	case isOpen:
		observed.receivedBytes = holes[0].ReceivedBytes
	default:
		observed.isComplete = true
	}
	if observed.progressTime == 0 {
		observed.startTime = now
	}
	if now-r.progressTime >= minRebuildStall {
		r.stallEndTime = now
	}
	observed.hasEndedStall = observed.hasEndedStall || now-r.stallEndTime < minRebuildStall
	observed.progressTime, r.progressTime = now, now
}

// observeEviction receives each log record of the process called nodeName. The eviction follows it.
func (s *simulation) observeEviction(nodeName string, record slog.Record) {
	if record.Message != mirrorEvictionMessage {
		return
	}
	for attribute := range record.Attrs {
		for _, g := range s.groups {
			if attribute.Key == "group" && attribute.Value.Any() == g.id {
				s.checkMirrorEviction(s.findNode(nodeName), g)
			}
		}
	}
}

func (s *simulation) checkMirrorEviction(n *node, g *groupModel) {
	mayHaveCopy := func(follower *wire.Follower) bool {
		other := s.findNode(follower.Member.Node)
		if other == n {
			return false
		}
		contents := s.findContents(other.name)
		hasJustStopped := other.instance == nil && contents != nil && s.now-contents.activeTime < maxProofAge
		return hasJustStopped || other.hasFullCopy(g) || other.hasJustFallenBehind(g)
	}
	if g.isDeleted || !n.hasFullCopy(g) || slices.ContainsFunc(g.record.Followers, mayHaveCopy) {
		return
	}
	s.countPath(secondCopyPath)
	for _, other := range s.groups {
		if s.hasEvictableThirdCopy(n, other) {
			s.reportFailure("node %s evicts the second copy of %s, and keeps a third one of %s",
				n.name, g.name, describeRecord(other.record))
		}
	}
	if s.isFilledByConcurrentRebuild(n) {
		s.reportFailure("node %s evicts the second copy of %s for a rebuild that could have waited for others",
			n.name, g.name)
	}
}

func (n *node) hasFullCopy(g *groupModel) bool {
	if n.instance == nil {
		return false
	}
	ranges := n.instance.store.GetReplica(g.id).Ranges
	return len(ranges) == 1 && ranges[0].End > 0
}

// hasJustFallenBehind reports whether the first write that n lacks is younger than maxProofAge.
func (n *node) hasJustFallenBehind(g *groupModel) bool {
	if n.instance == nil {
		return false
	}
	end, log := int(n.instance.store.GetReplica(g.id).Ranges[0].End), g.getCurrentEpoch().log
	return 0 < end && end < len(log) && log[end].isAcknowledgedAfter(n.simulation.now-maxProofAge)
}

// isAcknowledgedAfter is also true of a write that is in progress.
func (entry *logEntry) isAcknowledgedAfter(startTime time.Duration) bool {
	o := entry.operation
	return o != nil && (o.acknowledgeTime >= startTime || !o.isCompleted)
}

// hasEvictableThirdCopy requires that n can know of the other two copies, and that no repair needs its own.
func (s *simulation) hasEvictableThirdCopy(n *node, g *groupModel) bool {
	record, entry, standby := g.record, g.record.FindFollower(n.name), g.record.FindCompleteStandby()
	if g.isDeleted || entry == nil || standby == nil || !n.hasFullCopy(g) || record.ReferenceCopy != nil {
		return false
	}
	isMirror := entry == record.FindCountedFollower(wire.Role_ROLE_MIRROR) && !entry.IsSuccessor
	isWitness := entry == record.FindFullWitness() && !record.HasSynchronousVolume()
	for _, name := range [...]string{n.name, record.Owner.Node, standby.Member.Node} {
		other := s.findNode(name)
		if !other.hasFullCopy(g) || other.hasFlippedBit || !s.isPathHealthy(n, other) {
			return false
		}
		replica := other.instance.getReplica(g)
		if replica.Record.GetVersion() != record.Version || replica.SealedEpoch >= record.Epoch {
			return false
		}
	}
	isStandbyReached := s.isPathHealthy(s.findNode(record.Owner.Node), s.findNode(standby.Member.Node))
	return (isMirror || isWitness && s.quorum.outageCount == 0) && isStandbyReached && s.rebuilds.isStable(g, s.now)
}

// isPathHealthy reports whether neither node, nor the path between them, has had a fault within maxProofAge.
func (s *simulation) isPathHealthy(a, b *node) bool {
	faults := &s.faults
	faultEnd := max(faults.stoppedUntil[a.index], faults.stoppedUntil[b.index],
		faults.pathImpairedUntil[a.index][b.index], faults.pathImpairedUntil[b.index][a.index])
	return faultEnd < s.now-maxProofAge
}

// isFilledByConcurrentRebuild reports whether the recent growth of n consists of first remote copies
// that began while others were running.
func (s *simulation) isFilledByConcurrentRebuild(n *node) bool {
	startTime, hasCopy := s.now, false
	for key, observed := range s.rebuilds.copies {
		if key.node != n || observed.progressTime == 0 || s.now-observed.progressTime > maxProofAge {
			continue
		}
		if observed.hasEndedStall {
			return false
		}
		startTime, hasCopy = min(startTime, observed.startTime), true
	}
	hasFiller := slices.Contains(n.instance.store.ListGroups(), fillerGroup)
	marginBytes := n.instance.store.GetUsableBytes() / 100
	return hasCopy && !hasFiller && s.sumWrittenBytes(n, startTime-maxProofAge) < marginBytes
}

// sumWrittenBytes returns the writes to the groups of n that were not acknowledged before startTime.
func (s *simulation) sumWrittenBytes(n *node, startTime time.Duration) (sum uint64) {
	for _, g := range s.groups {
		if !slices.Contains(g.record.ListNodes(), n.name) {
			continue
		}
		for _, entry := range g.getCurrentEpoch().log {
			if entry.isAcknowledgedAfter(startTime) {
				sum += entry.operation.getStoredBytes()
			}
		}
	}
	return sum
}
