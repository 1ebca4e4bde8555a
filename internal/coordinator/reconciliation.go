package coordinator

import (
	"slices"

	"github.com/epochvol/epochvol/internal/coordinator/reconciler"
	"github.com/epochvol/epochvol/internal/replicaset"
	"github.com/epochvol/epochvol/internal/wire"
)

// This file runs package reconciler, and stores its actions in records.

// reconcileFollowers moves the followers in edit one step towards their target. status describes
// them.
func (c *Coordinator) reconcileFollowers(g *group, status *wire.GroupStatus, edit *recordEdit, p *placementBatch) {
	view, input := p.createView(edit), c.describeReportedGroup(g, edit.record, status, p.now)
	input.Policy.IsSynchronous = input.Policy.IsSynchronous && limitsGrowthToWitness(c.nodes[g.record.Owner.Node])
	releases := reconciler.SelectReleases(input, view)
	input.Replicas = edit.applyActions(input.Replicas, releases.Actions...)
	if releases.Floor >= reconciler.FloorConfirmed {
		edit.editRecord().Floor = g.floor
	}
	if releases.Floor >= reconciler.FloorFork {
		edit.editRecord().Floor = max(g.floor, g.record.GetFork())
	}
	target := reconciler.ComputeTarget(input, view)
	p.approachTarget(edit, input.Replicas, target)
	p.reportShortages(edit.record, target.Shortages)
	raiseFloorForNewStandby(g, edit)
	c.recordWitnessEviction(g.record, edit.record, p.now)
	c.saveMirrorAbsence(g, edit, p.now)

	g.resetFollowerTimers(edit.record)
	g.areFollowersSteady = len(releases.Actions) == 0 && reconciler.IsSteady(target, input.Replicas)
	g.blockedNodes = slices.Concat(releases.BlockedReasons, target.BlockedReasons)
	if successor := edit.record.FindSuccessor(); g.hasFailedComparison(successor) {
		g.blockedNodes = append(g.blockedNodes, reconciler.BlockedReason{
			Node:    edit.record.Owner.Node,
			Message: "a new owner waits, because " + describeMismatch(edit.record, successor),
		})
	}
	if count := len(g.blockedNodes); count > 0 {
		g.blockedReason = g.blockedNodes[count-1].Message
	}
}

// addFirstFollowers completes the followers of a group that is being created.
func (p *placementBatch) addFirstFollowers(edit *recordEdit) {
	input := p.coordinator.describeRecord(edit.record)
	input.IsMeasured = true // The group is empty.
	p.approachTarget(edit, input.Replicas, reconciler.ComputeTarget(input, p.createView(edit)))
}

// addMissingFollowers fills the vacant roles in the first record of an epoch.
func (p *placementBatch) addMissingFollowers(edit *recordEdit) {
	input := p.coordinator.describeRecord(edit.record)
	p.approachTarget(edit, input.Replicas, reconciler.ComputeEpochTarget(input, p.createView(edit)))
}

// approachTarget stores the next step from replicas to target, and counts the load that it adds to
// nodes.
func (p *placementBatch) approachTarget(edit *recordEdit, replicas replicaset.Set, target reconciler.Target) {
	actions := reconciler.SelectActions(target, replicas)
	next := edit.applyActions(replicas, actions...)
	for _, action := range actions {
		if replica := next.FindByNode(action.Node); replica.ReceivesLog() {
			p.countAddedLoad(edit.record, replicas.FindByNode(action.Node), replica.Assignment)
		}
	}
	witness := replicas.FindByRole(replicaset.Witness, replicaset.Counted)
	spare := replicas.FindByRole(replicaset.Spare, replicaset.Counted)
	if nextWitness := next.FindByRole(replicaset.Witness, replicaset.Counted); witness != nil && spare != nil &&
		nextWitness != nil && nextWitness.Node == spare.Node {
		p.CountWitnessMove(edit.record, witness.Node, spare.Node)
	}
}

// countAddedLoad counts what next needs beyond previous, the replica that its node had, or nil.
func (p *placementBatch) countAddedLoad(
	record *wire.GroupRecord, previous *replicaset.Replica, next replicaset.Assignment,
) {
	c := p.coordinator
	owner, n := c.nodes[record.Owner.Node], c.nodes[next.Node]
	if previous == nil || previous.IsLost {
		previous = &replicaset.Replica{Status: replicaset.Retired}
	}
	if next.Role == replicaset.Spare {
		next.Role = replicaset.Witness // The placement counts both as witnesses.
	}
	isNewCopy := next.Content == replicaset.Full && previous.Content != replicaset.Full
	switch {
	case next.IsSuccessor && !previous.IsSuccessor:
		p.CountSuccessor(next.Node, record)
	case isNewCopy && next.Role != replicaset.Mirror:
		p.countChoice(owner, n, replicaset.Standby, record)
	case previous.Status == replicaset.Retired && (isNewCopy || next.Content == replicaset.LogOnly):
		p.countChoice(owner, n, next.Role, record)
	}
	if isNewCopy && next.Role == replicaset.Mirror && !next.IsSuccessor {
		p.CountMirrorCopy(next.Node, record)
	}
}

// raiseFloorForNewStandby lets a new standby tell from the record that its replica is empty or old,
// even before the owner reaches it. It opens no drill until it holds the floor.
func raiseFloorForNewStandby(g *group, edit *recordEdit) {
	const role = wire.Role_ROLE_STANDBY
	if edit.record.FindCountedFollower(role).GetNumber() != g.record.FindCountedFollower(role).GetNumber() {
		edit.record.Floor = max(edit.record.Floor, g.floor)
	}
}

// resetFollowerTimers discards the failure time of each role that next gives to another follower.
func (g *group) resetFollowerTimers(next *wire.GroupRecord) {
	// The time continues while the standby is suspended.
	standby := next.FindCountedFollower(replicaset.Standby)
	if standby != nil && standby.Number != g.record.FindCountedFollower(replicaset.Standby).GetNumber() {
		g.standbyFailTime = 0
	}
	mirror := next.FindCountedFollower(replicaset.Mirror)
	if mirror.GetNumber() != g.record.FindCountedFollower(replicaset.Mirror).GetNumber() {
		g.mirrorFailTime = 0
	}
}

// getDrainBlockedReason returns why the drain of nodeName waits for g, or "". status may be nil.
func (g *group) getDrainBlockedReason(nodeName string, status *wire.GroupStatus) string {
	if !status.GetIsServing() {
		return g.blockedReason // No follower leaves before the group is served.
	}
	for _, reason := range g.blockedNodes {
		if reason.Node == nodeName {
			return reason.Message
		}
	}
	// A witness depends on the other roles only during the standby's first copy.
	if g.record.FindCountedFollower(replicaset.Witness).GetMember().GetNode() == nodeName && !g.record.IsStandbyUnproven {
		return ""
	}
	return g.blockedReason
}
