package reconciler

import "github.com/epochvol/epochvol/internal/replicaset"

// chooseMirrorWithRoom returns a learner for the copy that the holder of slot has no room for, or nil.
// That is a repair, so it waits for no region. The holder keeps the log until the learner is complete.
func (p *planner) chooseMirrorWithRoom(slot Slot) *replicaset.Assignment {
	mirror := p.findReplica(slot.Holder)
	lacksCopy := p.Policy.MirrorContent == replicaset.Full && mirror != nil && mirror.Content != replicaset.Full
	canStart := p.IsServing && p.IsMeasured && !p.Policy.NeedsSuccessor && !p.getNode(slot.Holder).IsLeaving
	if !lacksCopy || !canStart || p.isAwaitingMirrorCopy(slot) || p.cluster.CanStoreCopy(mirror.Node, replicaset.Mirror) {
		return nil
	}
	if name := p.cluster.FindMirrorCopyNode(); name != "" {
		return p.createMirrorCopy(name)
	}
	p.shortages = append(p.shortages, Shortage{Region: p.Owner.Region, Role: replicaset.Mirror})
	return nil
}
