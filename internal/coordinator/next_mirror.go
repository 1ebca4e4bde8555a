package coordinator

import (
	"time"

	"github.com/epochvol/epochvol/internal/replicaset"
	"github.com/epochvol/epochvol/internal/wire"
)

// The former mirror in a group's home region is outdated, and after that region's failure also uncompared or gone,
// so it could not take over. Before the group moves home, a copy there therefore catches up as the standby's
// learner, and is compared if necessary. The move makes it the mirror.

const (
	// A learner doubles its group's traffic between regions. Together they get 1/nextMirrorShareDivisor
	// of the cluster's groups and of its write rate, and at least minNextMirrorCount mean groups. Each node of a
	// region gets an equal part, with the same minimum, so that the copies to a slow node do not delay the others.
	nextMirrorShareDivisor = 10
	minNextMirrorCount     = 8
)

// nextMirrorState is what the coordinator remembers of a group's next mirror.
type nextMirrorState struct {
	// delaysMove is the decision of the last plan.
	delaysMove bool
	epoch      uint64
	// followerNumber is 0, or that of the learner which the remaining fields describe.
	followerNumber uint64
	startTime      time.Duration
	// wasOmitted means that the owner has left the learner out of a comparison, as one of 77829a80 does.
	wasOmitted bool
	// verification is a successful comparison that the record does not have yet, or nil.
	verification *wire.VerifiedStandby
}

// findNextMirror returns the learner that the planned move of record makes the mirror, or nil.
func findNextMirror(record *wire.GroupRecord) *wire.Follower {
	learner := record.FindLearner(wire.Role_ROLE_STANDBY)
	if learner == nil || learner.AwaitedNode != "" || learner.Member.Region != record.TargetRegion || !isMovingToMirrorCopy(record) {
		return nil
	}
	return learner
}

func isMovingToMirrorCopy(record *wire.GroupRecord) bool {
	return record.TargetRegion == record.HomeRegion && record.CountLocalCopies() > 1 && record.ReferenceCopy == nil
}

// chooseNextMirror returns a node beside the standby of record, or nil. It prefers one with an outdated copy.
func (p *placementBatch) chooseNextMirror(record *wire.GroupRecord) *node {
	c := p.coordinator
	standby := c.findStore(record.FindCountedFollower(wire.Role_ROLE_STANDBY).Member)
	if !isMovingToMirrorCopy(record) || record.FindLearner(wire.Role_ROLE_STANDBY) != nil || !c.options.Cluster.Replication.Mirror {
		return nil
	}
	canMirror := func(n *node) bool {
		return n != nil && n.region == standby.region && !isLeaving(record, n) &&
			p.isEligible(n, standby, wire.Role_ROLE_MIRROR, nil) && !n.isFullWithMirrorCopies()
	}
	for _, follower := range record.Followers {
		isCopy := replicaset.DecodeAssignment(follower).Content == replicaset.Full
		if n := c.findStore(follower.Member); isCopy && follower.State == wire.FollowerState_FOLLOWER_STATE_RETIRED && canMirror(n) {
			return n
		}
	}
	n := c.nodes[p.FindNode(p.createRequest(standby, standby.region, wire.Role_ROLE_MIRROR, record))]
	if !canMirror(n) || !p.CanStartMirrorCopy(n.record.Name, record) {
		return nil
	}
	return n
}

func (g *group) needsNextMirrorComparison() bool {
	return isUnverified(g.record, findNextMirror(g.record)) && !g.nextMirror.wasOmitted
}

// planNextMirror adds the learner to a group that could otherwise move, stores the result of its comparison, and
// decides whether the move waits. That is for at most rebuild_delay, and not if the group must leave its owner.
func (c *Coordinator) planNextMirror(g *group, status *wire.GroupStatus, edit *recordEdit, pass *planPass, p *placementBatch) {
	state, owner := &g.nextMirror, c.nodes[g.record.Owner.Node]
	isUrgent := needsSuccessor(g.record, owner) || owner.isStopping()
	if g.record.TargetRegion == "" || state.epoch != g.record.Epoch {
		*state = nextMirrorState{epoch: g.record.Epoch}
	}
	if learner := findNextMirror(edit.record); learner != nil {
		if state.followerNumber != learner.Number {
			*state = nextMirrorState{epoch: state.epoch, followerNumber: learner.Number, startTime: p.now}
		}
		c.clearUnverifiedCopy(edit, learner, state.verification)
		if !edit.isChanged {
			state.verification = nil
		}
		age := p.now - state.startTime
		isReached := age < replyTimeout || p.createView(edit).IsReachedByOwner(learner.Member.Node)
		state.delaysMove = (!status.IsLearnerReady || g.needsNextMirrorComparison()) && isReached && !isUrgent &&
			age < c.options.Cluster.Timeouts.RebuildDelay
		return
	}
	// A move gets one attempt, so that a learner which the reconciler drops cannot delay it again.
	if state.delaysMove = false; edit.isChanged || isUrgent || state.followerNumber != 0 || !c.isReadyToMove(g, p.now) {
		return
	}
	n := p.chooseNextMirror(g.record)
	if state.delaysMove = n != nil; n == nil || !c.takeNextMirrorShare(g, n, pass) {
		return
	}
	if g.record.FindFollower(n.record.Name) == nil {
		p.CountMirrorCopy(n.record.Name, g.record)
	}
	member := replicaset.DecodeMember(n.getMember())
	edit.applyAction(replicaset.AddLearner, replicaset.Assignment{Member: member, Role: replicaset.Standby, Content: replicaset.Full})
}

// nextMirrorCounts holds the next mirrors in units of mean groups.
type nextMirrorCounts struct {
	total  int
	byNode map[string]int
}

// takeNextMirrorShare counts g among the groups with a next mirror on n, unless the cluster or n has used up its share.
func (c *Coordinator) takeNextMirrorShare(g *group, n *node, pass *planPass) bool {
	total := c.fleet.GetTotalLoad()
	_, meanRate := total.ComputeMeans()
	counts := &pass.nextMirrorCounts
	countGroup := func(g *group, nodeName string) {
		meanGroupCount := max(1, int(float64(c.getGroupLoad(g).WriteBytesPerSecond)/max(meanRate, 1)))
		counts.total += meanGroupCount
		counts.byNode[nodeName] += meanGroupCount
	}
	if counts.byNode == nil {
		counts.byNode = map[string]int{}
		for _, other := range c.activeGroups {
			if learner := findNextMirror(other.record); learner != nil && !other.isBusy { // A group that is moving sends no log.
				countGroup(other, learner.Member.Node)
			}
		}
	}
	share := int(total.GroupCount) / nextMirrorShareDivisor
	if counts.total >= max(share, minNextMirrorCount) || counts.byNode[n.record.Name] >= max(share/len(n.region.nodes), minNextMirrorCount) {
		return false
	}
	countGroup(g, n.record.Name)
	return true
}

// noteNextMirrorComparison applies result, which began while learner was the next mirror of g, or nil.
func (g *group) noteNextMirrorComparison(learner *wire.Follower, verification *wire.VerifiedStandby, result *wire.GroupResult) {
	switch {
	case learner == nil || learner.Number != g.nextMirror.followerNumber:
	case result.LearnerNode == nil:
		g.nextMirror.wasOmitted = true
	case *result.LearnerNode == learner.Member.Node && isCopyIdentical(result, learner.Member.Node):
		g.nextMirror.verification = verification
	}
}

// assignNextMirror counts the next mirror in edit, the first record of an epoch of owner.
func (r *recovery) assignNextMirror(edit *recordEdit, owner *node, p *placementBatch) {
	learner := findNextMirror(r.record)
	n := p.coordinator.findStore(learner.GetMember())
	if n == nil || n == owner || n.region != owner.region || findReplica(r.replicas, learner.Member) == nil ||
		edit.record.FindCountedFollower(wire.Role_ROLE_MIRROR) != nil || !p.PermitsMirror(owner.record, n.record) {
		return
	}
	member := replicaset.DecodeMember(learner.Member)
	edit.applyAction(replicaset.AddCounted, replicaset.Assignment{Member: member, Role: replicaset.Mirror, Content: replicaset.Full})
}
