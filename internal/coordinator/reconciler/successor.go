package reconciler

import (
	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/replicaset"
)

// assignSuccessor gives a group that is leaving its owner's node a mirror with a full copy,
// whatever Policy.MirrorContent is. If that is not the present mirror, it begins as a learner.
func (p *planner) assignSuccessor(slot *Slot) {
	isNeeded := p.Policy.NeedsSuccessor && !p.IsReadyToMove && findSuccessor(*slot) == nil
	// The placement prefers the present mirror, so it has to see any change of the slot first.
	if !isNeeded || !p.IsMeasured || !hasSameNodes(*slot, p.getPresentSlot(replicaset.Mirror)) {
		return
	}
	name := p.cluster.FindSuccessor()
	switch {
	case name != "":
		if slot.findAssignment(name) == nil {
			slot.Replacement = p.createMirrorCopy(name)
		}
		slot.findAssignment(name).IsSuccessor = true
	case p.hasAvailableNode(p.Owner.Region):
		p.addBlockedReason(p.Owner.Node, "a new owner waits, because %s", p.describeMissingSpace(p.Owner.Region, capacity.CopyLimit))
	default:
		p.addBlockedReason(p.Owner.Node, "a new owner waits, because %s", describeMissingNode(p.Owner.Region))
	}
}

func findSuccessor(slot Slot) *replicaset.Assignment {
	for _, assignment := range [...]*replicaset.Assignment{slot.Holder, slot.Replacement} {
		if assignment != nil && assignment.IsSuccessor {
			return assignment
		}
	}
	return nil
}

func hasSameNodes(a, b Slot) bool {
	isSameNode := func(x, y *replicaset.Assignment) bool {
		return x == nil && y == nil || x != nil && y != nil && x.Node == y.Node
	}
	return isSameNode(a.Holder, b.Holder) && isSameNode(a.Replacement, b.Replacement)
}
