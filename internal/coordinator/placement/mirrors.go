package placement

import (
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/wire"
)

// HasSeveralDomains reports whether the groups of region can have mirrors.
func (f *Fleet) HasSeveralDomains(region string) bool {
	nodes := f.regionNodes[region]
	return slices.ContainsFunc(nodes, func(n *node) bool { return !n.record.SharesFailureDomain(nodes[0].record) })
}

// canMirror reports whether n is in another failure domain than owner, and in contact with it.
func (n *candidate) canMirror(owner *candidate) bool {
	if n.Silence >= MirrorSilenceTimeout || n.record.SharesFailureDomain(owner.record) {
		return false
	}
	return slices.ContainsFunc(owner.Status.GetContacts(), func(contact *wire.PeerContact) bool {
		return contact.Node == n.record.Name && time.Duration(contact.SilenceNanoseconds) < MirrorSilenceTimeout
	})
}

// canStoreMirrorCopy reports whether n stays within capacity.PlacementLimit if all its mirrors
// have a copy, including one of the group of record.
func (b *Batch) canStoreMirrorCopy(n *candidate, record *wire.GroupRecord) bool {
	mirrors := n.sumLoad(wire.Role_ROLE_MIRROR).AddLoad(b.fleet.GetGroupLoad(record.GetId()))
	return b.getFill(n, nil)+float64(mirrors.DataBytes)/n.getCapacity() <= capacity.PlacementLimit.GetFraction()
}

// MustLeaveDomain reports whether the node called name is a mirror in its owner's failure domain that
// can go now. It stays only while the region has other domains and none of their nodes is eligible.
func (b *Batch) MustLeaveDomain(record *wire.GroupRecord, name string) bool {
	mirror := record.FindCountedFollower(wire.Role_ROLE_MIRROR).GetMember()
	owner := b.candidates[record.Owner.Node].record
	if mirror.GetNode() != name || record.FindSuccessor() != nil ||
		!b.candidates[name].record.SharesFailureDomain(owner) {
		return false
	}
	request := Request{Record: record, Owner: owner.Name, Region: owner.Region, Role: wire.Role_ROLE_MIRROR}
	return !b.fleet.HasSeveralDomains(owner.Region) || b.FindNode(request) != ""
}
