package coordinator

import (
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/coordinator/placement"
	"github.com/epochvol/epochvol/internal/wire"
)

// placementObserver implements placement.Observer with what the coordinator has observed until now.
type placementObserver struct {
	coordinator *Coordinator
	now         time.Duration
}

func (p placementObserver) isAvailable(n *node) bool {
	return n.isHealthy(p.now) && !n.record.IsDraining && !n.region.isFailed()
}

// hasAvailableNode reports whether r has an available node that the group of record is not leaving.
func (p placementObserver) hasAvailableNode(r *region, record *wire.GroupRecord) bool {
	return slices.ContainsFunc(r.nodes, func(n *node) bool { return p.isAvailable(n) && !isLeaving(record, n) })
}

func (p placementObserver) ObserveNode(name string) placement.NodeState {
	n := p.coordinator.nodes[name]
	return placement.NodeState{Status: n.status, IsAvailable: p.isAvailable(n), Silence: p.now - n.replyTime}
}

func (p placementObserver) ObserveRegion(name string) placement.RegionState {
	r := p.coordinator.regions[name]
	return placement.RegionState{IsActive: r.isActive(), StateAge: p.now - r.changeTime}
}

func (p placementObserver) ObserveGroup(id uint64) placement.GroupState {
	g := p.coordinator.groups[id]
	isCurrent := p.coordinator.getStatus(g, p.now).GetVersion() == g.record.Version
	return placement.GroupState{Status: g.status, IsStable: isCurrent && !g.isBusy}
}

// placementBatch applies the choices of a placement.Batch to the cache's nodes and to records.
type placementBatch struct {
	*placement.Batch
	placementObserver
	// rotation is the Rotation of each request.
	rotation uint16
}

func (c *Coordinator) newPlacement(now time.Duration) *placementBatch {
	observer := placementObserver{coordinator: c, now: now}
	return &placementBatch{Batch: c.fleet.NewBatch(observer), placementObserver: observer}
}

func (c *cache) getGroupLoad(g *group) placement.Load { return c.fleet.GetGroupLoad(g.record.Id) }

// createRequest accepts a nil owner if role is roleOwner.
func (p *placementBatch) createRequest(owner *node, r *region, role wire.Role, record *wire.GroupRecord) placement.Request {
	request := placement.Request{Record: record, Region: r.name, Role: role, Rotation: p.rotation}
	if owner != nil {
		request.Owner = owner.record.Name
	}
	return request
}

// findNode returns the node of r for role, or nil.
func (p *placementBatch) findNode(owner *node, r *region, role wire.Role, record *wire.GroupRecord) *node {
	return p.coordinator.nodes[p.FindNode(p.createRequest(owner, r, role, record))]
}

// chooseNode is findNode, and counts the choice.
func (p *placementBatch) chooseNode(owner *node, r *region, role wire.Role, record *wire.GroupRecord) *node {
	n := p.findNode(owner, r, role, record)
	if n != nil {
		p.countChoice(owner, n, role, record)
	}
	return n
}

func (p *placementBatch) countChoice(owner, n *node, role wire.Role, record *wire.GroupRecord) {
	p.CountChoice(n.record.Name, p.createRequest(owner, n.region, role, record))
}

func (p *placementBatch) isEligible(n, owner *node, role wire.Role, record *wire.GroupRecord) bool {
	return p.IsEligible(n.record.Name, p.createRequest(owner, n.region, role, record))
}

func (p *placementBatch) listOtherRegions(home *region) (others []*region) {
	for _, name := range p.ListOtherRegions(home.name) {
		others = append(others, p.coordinator.regions[name])
	}
	return others
}

// addMissingFollowers names a standby, a witness and a mirror where the record lacks one and a node is available.
// The three are in three regions. preferred, if it is not nil, takes a remote role in its region if it has the space.
func (p *placementBatch) addMissingFollowers(edit *recordEdit, owner, preferred *node) {
	for _, role := range [...]wire.Role{wire.Role_ROLE_STANDBY, wire.Role_ROLE_WITNESS} {
		if edit.record.FindCountedFollower(role) != nil {
			continue
		}
		other := edit.record.FindCountedFollower(getOtherRemoteRole(role))
		for _, r := range p.listOtherRegions(owner.region) {
			if r.name == other.GetMember().GetRegion() || edit.record.FindCountedFollower(role) != nil || p.isAwaitingReplacement(edit.record, r, role) {
				continue
			}
			if preferred != nil && preferred.region == r && p.isEligible(preferred, owner, role, edit.record) &&
				(role == wire.Role_ROLE_WITNESS || p.CanStoreCopy(preferred.record.Name, edit.record)) {
				p.countChoice(owner, preferred, role, edit.record)
				edit.addFollower(preferred, role)
			} else if n := p.findWitnessCopyNode(owner, r, role, edit.record); n != nil {
				p.countChoice(owner, n, role, edit.record)
				edit.addFollower(n, role)
			} else {
				edit.addFollower(p.chooseNode(owner, r, role, edit.record), role)
			}
		}
	}
	if p.coordinator.options.Cluster.Replication.Mirror && edit.record.FindCountedFollower(wire.Role_ROLE_MIRROR) == nil &&
		len(owner.region.nodes) > 1 {
		edit.addFollower(p.chooseNode(owner, owner.region, wire.Role_ROLE_MIRROR, edit.record), wire.Role_ROLE_MIRROR)
	}
}

// findWitnessCopyNode returns the node of r with room for a witness's copy. It returns nil if role
// is another, if record needs no such copy, or if r is to get no witness yet.
func (p *placementBatch) findWitnessCopyNode(owner *node, r *region, role wire.Role, record *wire.GroupRecord) *node {
	if role != wire.Role_ROLE_WITNESS || !record.NeedsWitnessCopy() || p.findNode(owner, r, role, record) == nil {
		return nil
	}
	return p.coordinator.nodes[p.FindCopyNode(p.createRequest(owner, r, wire.Role_ROLE_STANDBY, record))]
}

// getOtherRemoteRole maps the standby's role to the witness's, and the reverse.
func getOtherRemoteRole(role wire.Role) wire.Role {
	return wire.Role_ROLE_STANDBY + wire.Role_ROLE_WITNESS - role
}

// isAwaitingReplacement reports whether a node of r has returned with another store, and will take its role
// again once the removal of its old store commits. That needs the owner to serve, which takes another remote follower.
func (p *placementBatch) isAwaitingReplacement(record *wire.GroupRecord, r *region, role wire.Role) bool {
	c := p.coordinator
	other := c.findStore(record.FindCountedFollower(getOtherRemoteRole(role)).GetMember())
	if role == wire.Role_ROLE_STANDBY && other.isUp(p.now) && c.lacksRoomForRebuild(record, r, p) {
		return true
	}
	suspended := c.findSuspendedStandby(record, p.now)
	if other.isUp(p.now) && suspended != nil && (!r.isActive() || !suspended.isUp(p.now)) {
		return true // Another node would need a whole copy.
	}
	return other.isUp(p.now) && slices.ContainsFunc(record.Followers, func(follower *wire.Follower) bool {
		n := c.nodes[follower.Member.Node]
		return follower.State == wire.FollowerState_FOLLOWER_STATE_REMOVING && follower.Member.Region == r.name &&
			c.findStore(follower.Member) == nil && (n.isUp(p.now) || n.isConnecting(p.now))
	})
}
