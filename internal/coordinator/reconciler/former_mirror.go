package reconciler

import "github.com/epochvol/epochvol/internal/replicaset"

// findFormerMirrorNode returns the node of region, which is not the owner's, whose retired mirror can
// become the standby now, or "". That needs only the changes. A first copy on another node would race
// with its catch-up, and send the group to the region twice.
func (p *planner) findFormerMirrorNode(region string) string {
	former := p.Replicas.FindLast(func(r *replicaset.Replica) bool {
		hasCopy := r.Role == replicaset.Mirror && r.Status == replicaset.Retired && r.Content == replicaset.Full && !r.IsLost
		return hasCopy && r.Region == region && p.IsServing && p.cluster.GetNode(r.Node).canResumeCopy() &&
			p.cluster.CanStoreCopy(r.Node, replicaset.Standby)
	})
	if former == nil {
		return ""
	}
	return former.Node
}
