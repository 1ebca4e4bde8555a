package placement

import (
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/wire"
)

// HasSeveralDomains reports whether the nodes of region are in more than one failure domain.
func (f *Fleet) HasSeveralDomains(region string) bool {
	nodes := f.regionNodes[region]
	return slices.ContainsFunc(nodes, func(n *node) bool { return !n.record.SharesFailureDomain(nodes[0].record) })
}

// PermitsMirror reports whether the failure domains let mirror follow owner. The owner's domain is
// the last resort, since a mirror there still covers the loss of a disk or a process.
func (b *Batch) PermitsMirror(owner, mirror *wire.NodeRecord) bool {
	isAlternative := func(n *node) bool {
		return !n.record.SharesFailureDomain(owner) && b.candidates[n.record.Name].IsAvailable
	}
	return !mirror.SharesFailureDomain(owner) || !slices.ContainsFunc(b.fleet.regionNodes[owner.Region], isAlternative)
}

// CanMirrorOwner reports whether the node called name, which has a reference copy, can be compared
// as a mirror. That needs only contact with the owner, whatever the node's failure domain or drain.
func (b *Batch) CanMirrorOwner(name, ownerName string) bool {
	return b.candidates[name].isReachedBy(b.candidates[ownerName])
}

// canMirror reports whether n is permitted as a mirror of owner, and in contact with it.
func (b *Batch) canMirror(n, owner *candidate) bool {
	return n.isReachedBy(owner) && b.PermitsMirror(owner.record, n.record)
}

// isReachedBy reports whether both the controller and owner have recently heard from n.
func (n *candidate) isReachedBy(owner *candidate) bool {
	if n.Silence >= MirrorSilenceTimeout {
		return false
	}
	return slices.ContainsFunc(owner.Status.GetContacts(), func(contact *wire.PeerContact) bool {
		return contact.Node == n.record.Name && time.Duration(contact.SilenceNanoseconds) < MirrorSilenceTimeout
	})
}

// canStoreMirrorCopy reports whether n stays within capacity.FurtherCopyLimit if all its
// mirrors have a copy, including one of the group of record.
func (b *Batch) canStoreMirrorCopy(n *candidate, record *wire.GroupRecord) bool {
	mirrors := n.sumLoad(wire.Role_ROLE_MIRROR).AddLoad(b.fleet.GetGroupLoad(record.GetId()))
	return b.isAdmitted(n, planRequiredBytes(mirrors.DataBytes, capacity.FurtherCopyLimit, basisStored))
}

// MustLeaveDomain reports whether the node called name is a mirror in its owner's failure domain that
// can go now. It stays while no node of another domain is eligible, or has room for its copy.
func (b *Batch) MustLeaveDomain(record *wire.GroupRecord, name string) bool {
	mirror := record.FindCountedFollower(wire.Role_ROLE_MIRROR).GetMember()
	owner := b.candidates[record.Owner.Node].record
	if mirror.GetNode() != name || record.FindSuccessor() != nil ||
		b.PermitsMirror(owner, b.candidates[name].record) {
		return false
	}
	request := Request{Record: record, Owner: owner.Name, Region: owner.Region, Role: wire.Role_ROLE_MIRROR}
	if record.FindFollower(name).HoldsCopy {
		return b.findSpareNode(request) != ""
	}
	return b.FindNode(request) != ""
}
