package coordinator

import (
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/coordinator/health"
	"github.com/epochvol/epochvol/internal/replicaset"
	"github.com/epochvol/epochvol/internal/wire"
)

// Only a synchronized, counted mirror proves that a takeover loses nothing, and only a running owner synchronizes
// one. A slow or unresponsive mirror that could still be sealed therefore stays counted until the owner has
// started its replacement as a learner. Replies wait for both meanwhile, or for a remote follower.
//
// If no healthy node can replace it, a slow mirror is better than none, unless it would delay many writes. A mirror
// answers from memory, so a slow disk delays none. A slow network or CPU delays each, so only a busy group drops that mirror.

// planMirrorChange returns the next record if an impaired node is to lose or to get the mirror's role. With
// isHandled, no other change of the record is due. status describes g.
func (c *Coordinator) planMirrorChange(g *group, status *wire.GroupStatus, p *placementBatch) (next *wire.GroupRecord, isHandled bool) {
	record, edit := g.record, recordEdit{record: g.record}
	mirror, learner := record.FindCountedFollower(wire.Role_ROLE_MIRROR), record.FindLearner(wire.Role_ROLE_MIRROR)
	if mirror == nil {
		next = p.planSlowMirror(g)
		return next, next != nil
	}
	n, owner := c.findStore(mirror.Member), c.findStore(record.Owner)
	// The owner's last status stays valid for replyTimeout after a crash, so it must have acknowledged the verdict.
	isSlow := n.isSlow() && owner.hasAppliedRevision(n.revision) &&
		(!n.hasOnlySlowDisk() && g.writes.isBusy(p.now) || p.hasHealthyMirrorNode(record))
	isFaulty := n != nil && status.Version == record.Version && status.IsMirrorUnresponsive && c.isMirrorFaulty(g, n, p.now)
	isSealable := n.canAnswerSeal(p.now) && p.now-n.replyTime < mirrorSilenceTimeout
	if learner != nil && !learner.HoldsCopy && isSealable && (isSlow || status.IsMirrorUnresponsive) {
		return c.planLearnerCount(g, status, p.now), true
	}
	if !isSlow && !isFaulty {
		return nil, false
	}
	if learner == nil && isSealable {
		if other := c.nodes[p.createView(&edit).FindNode(record.Owner.Region, replicaset.Mirror)]; other != nil {
			p.countChoice(owner, other, replicaset.Mirror, record)
			edit.applyAction(replicaset.AddLearner, replicaset.Assignment{Member: replicaset.DecodeMember(other.getMember()), Role: replicaset.Mirror})
			return edit.record, true
		}
	}
	if !isSlow {
		if n.isSlow() {
			g.writes.markBusy(p.now) // planSlowMirror would otherwise count it again at once.
		}
		return nil, false // The reconciler releases it.
	}
	edit.retireMirror(mirror)
	return edit.record, true
}

// planLearnerCount returns the record in which the mirror's learner has replaced the mirror, or nil. It waits for the
// owner's second status with that learner, since the first can precede the start of the stream.
func (c *Coordinator) planLearnerCount(g *group, status *wire.GroupStatus, now time.Duration) *wire.GroupRecord {
	record := g.record
	if status.Version != record.Version {
		return nil
	}
	if g.learnerStatus.version != record.Version {
		g.learnerStatus.version, g.learnerStatus.time = record.Version, g.statusTime
	}
	if g.statusTime == g.learnerStatus.time {
		return nil
	}
	learner, edit := record.FindLearner(wire.Role_ROLE_MIRROR), recordEdit{record: record}
	if !c.findStore(learner.Member).isUp(now) {
		edit.retireMirror(learner)
		return edit.record
	}
	edit.retireMirror(record.FindCountedFollower(wire.Role_ROLE_MIRROR))
	edit.applyAction(replicaset.Count, replicaset.DecodeAssignment(learner))
	g.mirrorFailTime = 0
	return edit.record
}

// learnerStatus is when the owner first reported a version of the record.
type learnerStatus struct {
	version uint64
	time    time.Duration
}

// planSlowMirror returns the record of g with a mirror on a slow node, if no other node can be one, or else nil.
func (p *placementBatch) planSlowMirror(g *group) *wire.GroupRecord {
	record := g.record
	n, edit := p.findSlowMirrorNode(g), recordEdit{record: record}
	if n == nil || p.hasHealthyMirrorNode(record) {
		return nil
	}
	assignment := replicaset.Assignment{Member: replicaset.DecodeMember(n.getMember()), Role: replicaset.Mirror}
	if record.FindFollower(n.record.Name).GetHoldsCopy() {
		assignment.Content = replicaset.Full
	}
	edit.applyAction(replicaset.AddCounted, assignment)
	return edit.record
}

// hasHealthyMirrorNode reports whether the reconciler has a node for the mirror of record.
func (p *placementBatch) hasHealthyMirrorNode(record *wire.GroupRecord) bool {
	owner := p.coordinator.nodes[record.Owner.Node]
	return slices.ContainsFunc(owner.region.nodes, func(n *node) bool {
		return n.record.Name != record.VacatedNode && p.isEligible(n, owner, wire.Role_ROLE_MIRROR, nil)
	})
}

func (n *node) hasOnlySlowDisk() bool { return health.Cause(n.record.SlowCause) == health.DiskSlow }

// findSlowMirrorNode returns a slow node that would delay few writes as the mirror of g, or nil.
func (p *placementBatch) findSlowMirrorNode(g *group) *node {
	record := g.record
	owner := p.coordinator.nodes[record.Owner.Node]
	if !p.coordinator.options.Cluster.Replication.Mirror || record.FindLearner(wire.Role_ROLE_MIRROR) != nil {
		return nil
	}
	for _, n := range owner.region.nodes {
		isTolerable := n.hasOnlySlowDisk() || n.isSlow() && g.writes.isLight(p.now)
		if n == owner || !isTolerable || !n.isUp(p.now) || n.isStopping() || isLeaving(record, n) {
			continue
		}
		entry := record.FindFollower(n.record.Name)
		isFree := entry == nil || entry.Role == wire.Role_ROLE_MIRROR && entry.Member.StoreId == n.record.StoreId
		if isFree && p.CanMirrorOwner(n.record.Name, owner.record.Name) {
			return n
		}
	}
	return nil
}

// hasAppliedRevision reports whether n, which may be nil, has acknowledged the quorum's revision.
func (n *node) hasAppliedRevision(revision int64) bool {
	return n != nil && n.status.GetRevision() >= revision
}
