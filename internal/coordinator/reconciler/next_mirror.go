package reconciler

import "github.com/epochvol/epochvol/internal/replicaset"

// findNextMirror returns the standby's learner that is to become the mirror after the planned move, or nil.
// The coordinator adds that learner. It stays while it is usable and the standby does not need it.
func (p *planner) findNextMirror(t remoteTarget) *replicaset.Assignment {
	learner, standby := p.Replicas.FindByRole(replicaset.Standby, replicaset.Learner), t.standby.Holder
	if learner == nil || learner.Content != replicaset.Full || standby == nil || t.standby.Replacement != nil {
		return nil
	}
	isMovingHome := p.Policy.MoveRegion == p.Policy.MirrorCopyRegion && standby.Region == p.Policy.MoveRegion
	hasOtherRole := learner.Node == standby.Node || t.witness.findAssignment(learner.Node) != nil ||
		t.spare.findAssignment(learner.Node) != nil
	node := p.getNode(&learner.Assignment)
	if !isMovingHome || learner.Region != standby.Region || hasOtherRole || !node.canResumeCopy() || node.IsEvictingMirrors {
		return nil
	}
	return new(learner.Assignment)
}
