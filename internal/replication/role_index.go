package replication

import (
	"slices"

	"github.com/epochvol/epochvol/internal/wire"
)

// roleIndex lists the node's groups by role, in the order of their IDs, so that periodic work
// reads no records. It is immutable, and a change of any record discards it.
type roleIndex struct {
	// replicas are the groups that have a record.
	replicas, namedOwners, mirrors []*group
	// evictableMirrors omits the successors.
	evictableMirrors []*group
	// witnesses includes each former witness that has had a relay pin.
	witnesses []*group
	// evictableWitnesses are the full witnesses whose copy the controller would evict.
	evictableWitnesses []*group
	// promotionPeerNames are the followers of the groups whose mirror copy this node holds.
	promotionPeerNames []string
	// copyPeerNames are the nodes with the reference copy or a retired mirror of a group that this node owns.
	copyPeerNames []string
	// tailHolders maps the owner of each group of which this node is the standby or the witness
	// to the names of the nodes that hold its unconfirmed writes: itself and its mirrors.
	tailHolders map[string][]string
	// mirroredOwners divides mirrors by their owners.
	mirroredOwners []mirroredOwner
	// tenants has the tenant of each group.
	tenants        map[string]bool
	unlistedGroups []*wire.UnlistedGroup
}

type mirroredOwner struct {
	process ownerProcess
	groups  []*group
}

// getRoleIndex requires that the engine is ready, since its identity may change until then.
func (e *Engine) getRoleIndex() *roleIndex {
	if e.roleIndex == nil {
		index := &roleIndex{tenants: map[string]bool{}, tailHolders: map[string][]string{}}
		for _, g := range e.listGroups() {
			index.addGroup(g)
		}
		e.roleIndex = index
	}
	return e.roleIndex
}

func (x *roleIndex) addTailHolders(record *wire.GroupRecord) {
	ownerName := record.GetOwner().GetNode()
	mirrorName := record.FindCountedFollower(wire.Role_ROLE_MIRROR).GetMember().GetNode()
	for _, name := range [...]string{ownerName, mirrorName} {
		if name != "" && !slices.Contains(x.tailHolders[ownerName], name) {
			x.tailHolders[ownerName] = append(x.tailHolders[ownerName], name)
		}
	}
}

func (x *roleIndex) addMirror(g *group) {
	x.mirrors = append(x.mirrors, g)
	process := getOwnerProcess(g.metadata.Record)
	index := slices.IndexFunc(x.mirroredOwners, func(other mirroredOwner) bool { return other.process == process })
	if index < 0 {
		index, x.mirroredOwners = len(x.mirroredOwners), append(x.mirroredOwners, mirroredOwner{process: process})
	}
	x.mirroredOwners[index].groups = append(x.mirroredOwners[index].groups, g)
}

func (x *roleIndex) addCopyPeers(record *wire.GroupRecord) {
	addName := func(name string) {
		if name != "" && !slices.Contains(x.copyPeerNames, name) {
			x.copyPeerNames = append(x.copyPeerNames, name)
		}
	}
	addName(record.GetReferenceCopy().GetNode())
	for _, follower := range record.Followers {
		isRetired := follower.State == wire.FollowerState_FOLLOWER_STATE_RETIRED
		if isRetired && follower.Role == wire.Role_ROLE_MIRROR && follower.Member.Region == record.Owner.Region {
			addName(follower.Member.Node)
		}
	}
}

func (x *roleIndex) addGroup(g *group) {
	x.tenants[g.metadata.Record.GetTenant()] = true
	if g.isUnlisted() {
		x.unlistedGroups = append(x.unlistedGroups, describeUnlistedGroup(g.metadata.UnlistedRecord))
	}
	if g.metadata.Record != nil {
		x.replicas = append(x.replicas, g)
	}
	if g.isNamedOwner() {
		x.namedOwners = append(x.namedOwners, g)
		x.addCopyPeers(g.metadata.Record)
	}
	role := g.metadata.Record.FindFollower(g.engine.options.NodeName).GetBaseRole()
	if role == wire.Role_ROLE_MIRROR {
		x.addMirror(g)
		if !g.isSuccessor() && !g.isReferenceCopy() {
			x.evictableMirrors = append(x.evictableMirrors, g)
		}
	}
	if role == wire.Role_ROLE_STANDBY || role == wire.Role_ROLE_WITNESS {
		x.addTailHolders(g.metadata.Record)
	}
	if g.membership.GetIsFullWitness() && g.hasCompleteStandby() && !g.isWitnessCopyPermanent() {
		x.evictableWitnesses = append(x.evictableWitnesses, g)
	}
	if role == wire.Role_ROLE_WITNESS || g.witnessRelay.pin != nil {
		x.witnesses = append(x.witnesses, g)
	}
	if g.membership.GetRole() != wire.Role_ROLE_MIRROR || !g.membership.HoldsCopy {
		return
	}
	for _, follower := range g.metadata.Record.Followers {
		isRetired := follower.State == wire.FollowerState_FOLLOWER_STATE_RETIRED
		if name := follower.Member.Node; !isRetired && !slices.Contains(x.promotionPeerNames, name) {
			x.promotionPeerNames = append(x.promotionPeerNames, name)
		}
	}
}
