package placement

import (
	"slices"

	"github.com/epochvol/epochvol/internal/wire"
)

// FindSuccessor returns the node that could replace the owner of record within its region, or "".
// The node stays within its region's fill limit, or, if isRequired, within capacity.CopyLimit.
// Only a drain may take the space that the logs of the node's witnesses can come to need.
func (b *Batch) FindSuccessor(record *wire.GroupRecord, isRequired bool) string {
	request := Request{Record: record, Owner: record.Owner.Node, Region: record.Owner.Region, Role: RoleOwner}
	leavesLogSpace := func(n *candidate) bool {
		return b.candidates[request.Owner].record.IsDraining || b.leavesLogSpace(n, record)
	}
	isSpare := func(n *candidate) bool { return b.isWithinFillLimit(n, request) && leavesLogSpace(n) }
	hasRoom := func(n *candidate) bool {
		return isSpare(n) || isRequired && b.CanStoreCopy(n.record.Name, record) && leavesLogSpace(n)
	}
	hasCopy := func(n *candidate) bool { return record.FindFollower(n.record.Name).GetHoldsCopy() && hasRoom(n) }
	if name := b.findPresentMirror(record, hasCopy); name != "" {
		return name
	}
	mirrorRequest := request
	mirrorRequest.Role = wire.Role_ROLE_MIRROR
	for _, isAccepted := range [...]func(*candidate) bool{isSpare, hasRoom} {
		if name := b.findPresentMirror(record, isAccepted); name != "" {
			return name
		}
		if name := b.findCheapestNode(mirrorRequest, isAccepted); name != "" {
			return name
		}
	}
	// This node could not be a lasting mirror, for example because it shares the owner's host.
	return b.findCheapestNode(request, func(n *candidate) bool {
		return hasRoom(n) && !b.isUnreachable(n, request)
	})
}

// isUnreachable reports whether request.Owner has tried to reach n, and does not hear it.
func (b *Batch) isUnreachable(n *candidate, request Request) bool {
	link := b.observer.ObserveLink(request.Owner, n.record.Name)
	isPartner := slices.Contains(b.listPartners(request), n.record.Name)
	return link.IsSilent && (isPartner || link.HasFailedRecently)
}

// findPresentMirror returns the mirror or its learner if it is available and accepted, or "".
func (b *Batch) findPresentMirror(record *wire.GroupRecord, isAccepted func(*candidate) bool) string {
	const role = wire.Role_ROLE_MIRROR
	for _, mirror := range [...]*wire.Follower{record.FindCountedFollower(role), record.FindLearner(role)} {
		n := b.candidates[mirror.GetMember().GetNode()]
		if n != nil && n.IsAvailable && n.record.StoreId == mirror.Member.StoreId && isAccepted(n) {
			return n.record.Name
		}
	}
	return ""
}

// CountSuccessor notes that the node called name gets a copy of the group of record.
func (b *Batch) CountSuccessor(name string, record *wire.GroupRecord) {
	b.addLoad(b.candidates[name], Request{Role: wire.Role_ROLE_STANDBY}, b.fleet.GetGroupLoad(record.Id))
}
