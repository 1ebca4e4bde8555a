package coordinator

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/wire"
)

const (
	// partnerReturnTimeout is how long after a region's return only an owner's partners become its witnesses.
	partnerReturnTimeout = 5 * time.Second
	// newPeerCostFactor keeps an owner whose partners are unavailable on few other nodes.
	newPeerCostFactor = 1.25
)

// placement chooses nodes for one batch of changes, and remembers its choices until they are committed.
type placement struct {
	coordinator *Coordinator
	now         time.Duration
	scale       loadScale
	fillLimits  map[*region]float64
	// incomingBytes caches sumIncomingBytes.
	incomingBytes map[*node]int64
	// rotation decides between nodes of equal cost. If it were constant, the first volumes of equal batches,
	// which are often the busiest, would share a few nodes.
	rotation uint16

	roleLoads    map[*node][roleCount]load
	standbyLoads map[[2]*region]load
	pairCounts   map[nodePair]int
}

func (c *Coordinator) newPlacement(now time.Duration) *placement {
	p := &placement{
		coordinator: c, now: now, scale: c.getLoadScale(), fillLimits: map[*region]float64{}, incomingBytes: map[*node]int64{},
		roleLoads: map[*node][roleCount]load{}, standbyLoads: map[[2]*region]load{}, pairCounts: map[nodePair]int{},
	}
	for _, r := range c.regionList {
		var usedBytes, capacityBytes float64
		for _, n := range r.nodes {
			if p.isAvailable(n) {
				usedBytes, capacityBytes = usedBytes+p.getFill(n, nil)*n.getCapacity(), capacityBytes+n.getCapacity()
			}
		}
		p.fillLimits[r] = capacity.GetPlacementLimit(usedBytes / max(capacityBytes, 1))
	}
	return p
}

// addLoad notes that n takes role in a group of owner, or gives it up if groupLoad is negative. owner may be nil.
func (p *placement) addLoad(owner, n *node, role wire.Role, groupLoad load) {
	loads := p.roleLoads[n]
	loads[role] = loads[role].addLoad(groupLoad)
	if p.roleLoads[n] = loads; owner != nil {
		p.pairCounts[nodePair{owner.record.Name, n.record.Name, role}] += int(groupLoad.groupCount)
	}
}

// sumLoads returns what n carries in roles, with this batch's choices.
func (p *placement) sumLoads(n *node, roles ...wire.Role) (sum load) {
	chosen := p.roleLoads[n]
	for _, role := range roles {
		sum = sum.addLoad(n.roleLoads[role]).addLoad(chosen[role])
	}
	return sum
}

func (p *placement) countShared(owner, n *node, role wire.Role) int {
	pair := nodePair{owner.record.Name, n.record.Name, role}
	return p.coordinator.pairCounts[pair] + p.pairCounts[pair]
}

// getCost returns what giving n the role in a group adds to the sum of the squares of the nodes' loads, so that a
// busy group goes where few writes are and a large one where little data is.
// A witness counts with its writes, which it receives after the loss of a region.
func (p *placement) getCost(n *node, role wire.Role, groupLoad load, extraCount int) float64 {
	carried := p.sumLoads(n, roleOwner, wire.Role_ROLE_STANDBY)
	own := p.sumLoads(n, role)
	if !holdsCopy(role) {
		carried = carried.addLoad(own)
	}
	sizeWeight, rateWeight := p.scale.normalizeLoad(groupLoad)
	if !holdsCopy(role) {
		sizeWeight = 0
	}
	size, rate := p.scale.normalizeLoad(carried)
	return (float64(own.groupCount+1) + float64(extraCount) + sizeWeight*size + rateWeight*rate) / n.getCapacity()
}

func (p *placement) isAvailable(n *node) bool {
	return n.isUp(p.now) && !n.record.IsDraining && !n.region.isFailed()
}

func (p *placement) isEligible(n, owner *node, role wire.Role, record *wire.GroupRecord) bool {
	if n == owner || !p.isAvailable(n) {
		return false
	}
	entry := record.FindFollower(n.record.Name)
	if role != wire.Role_ROLE_MIRROR {
		return (entry == nil || entry.State == wire.FollowerState_FOLLOWER_STATE_RETIRED) && (!n.status.IsFull || role == wire.Role_ROLE_WITNESS)
	}
	return entry == nil && p.now-n.replyTime < mirrorSilenceTimeout && slices.ContainsFunc(owner.status.GetContacts(), func(contact *wire.PeerContact) bool {
		return contact.Node == n.record.Name && time.Duration(contact.SilenceNanoseconds) < mirrorSilenceTimeout
	})
}

// findNode returns the node of r for role: one with room if there is any. owner is nil when the owner itself is chosen.
func (p *placement) findNode(owner *node, r *region, role wire.Role, record *wire.GroupRecord) *node {
	var n *node
	if role == wire.Role_ROLE_STANDBY {
		n = p.findCopyNode(owner, r, record)
	} else {
		n = p.findSpareNode(owner, r, role, record)
	}
	if n != nil {
		return n
	}
	// A standby without room still grants leases and receives the log, and its node pauses the copy.
	return p.findCheapestNode(owner, r, role, record, func(*node) bool { return true })
}

// findCopyNode returns the node of r for a standby: one with room, or else one that can store the copy, or else nil.
func (p *placement) findCopyNode(owner *node, r *region, record *wire.GroupRecord) *node {
	if n := p.findSpareNode(owner, r, wire.Role_ROLE_STANDBY, record); n != nil {
		return n
	}
	return p.findCheapestNode(owner, r, wire.Role_ROLE_STANDBY, record, func(n *node) bool { return p.canStoreCopy(n, record) })
}

// findSpareNode is findNode among the nodes with room.
func (p *placement) findSpareNode(owner *node, r *region, role wire.Role, record *wire.GroupRecord) *node {
	return p.findCheapestNode(owner, r, role, record, func(n *node) bool { return p.isWithinFillLimit(n, role, record) })
}

func listPartners(owner *node, r *region) []int {
	return wire.ListPartners(owner.index, len(owner.region.nodes), len(r.nodes), r == owner.region)
}

// findCheapestNode returns the accepted node of r with the least cost, among the owner's partners if one of them is accepted.
func (p *placement) findCheapestNode(owner *node, r *region, role wire.Role, record *wire.GroupRecord, isAccepted func(*node) bool) *node {
	var best *node
	var bestCost float64
	groupLoad := p.coordinator.getGroupLoad(record)
	consider := func(n *node, extraCount int, costFactor float64) {
		if !p.isEligible(n, owner, role, record) || !isAccepted(n) {
			return
		}
		if cost := costFactor * p.getCost(n, role, groupLoad, extraCount); best == nil || cost < bestCost {
			best, bestCost = n, cost
		}
	}
	if owner != nil {
		for _, index := range listPartners(owner, r) {
			// The replicas of the owner's groups count twice, or else each owner would use only one of its partners.
			consider(r.nodes[index], p.countShared(owner, r.nodes[index], role), 1)
		}
	}
	// The first node of a returning region would otherwise become the witness of every group that lacks one.
	if best != nil || role == wire.Role_ROLE_WITNESS && !r.isActive() && p.now-r.changeTime < partnerReturnTimeout {
		return best
	}
	for index := range r.nodes {
		n := r.nodes[(int(p.rotation)+index)%len(r.nodes)]
		if owner == nil || p.countShared(owner, n, role) > 0 {
			consider(n, 0, 1)
		} else {
			consider(n, 0, newPeerCostFactor)
		}
	}
	return best
}

// chooseNode is findNode, and counts the choice.
func (p *placement) chooseNode(owner *node, r *region, role wire.Role, record *wire.GroupRecord) *node {
	n := p.findNode(owner, r, role, record)
	if n != nil {
		p.countChoice(owner, n, role, record)
	}
	return n
}

func (p *placement) countChoice(owner, n *node, role wire.Role, record *wire.GroupRecord) {
	groupLoad := p.coordinator.getGroupLoad(record)
	p.addLoad(owner, n, role, groupLoad)
	if role == wire.Role_ROLE_STANDBY {
		regions := [2]*region{owner.region, n.region}
		p.standbyLoads[regions] = p.standbyLoads[regions].addLoad(groupLoad)
	}
}

// listOtherRegions returns the two regions besides home. The one that would take over less of home's groups,
// data and writes comes first, so that the volumes of a lost region spread evenly.
func (p *placement) listOtherRegions(home *region) []*region {
	getCost := func(r *region) float64 {
		standbys := home.standbyLoads[r.name].addLoad(p.standbyLoads[[2]*region{home, r}])
		size, rate := p.scale.normalizeLoad(standbys)
		return float64(standbys.groupCount) + size + rate
	}
	others := slices.DeleteFunc(slices.Clone(p.coordinator.regionList), func(r *region) bool { return r == home })
	slices.SortStableFunc(others, func(a, b *region) int { return cmp.Compare(getCost(a), getCost(b)) })
	return others
}

// addMissingFollowers names a standby, a witness and a mirror where the record lacks one and a node is available.
// The three are in three regions. preferred, if it is not nil, takes a remote role in its region if it has the space.
func (p *placement) addMissingFollowers(edit *recordEdit, owner, preferred *node) {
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
				(role == wire.Role_ROLE_WITNESS || p.canStoreCopy(preferred, edit.record)) {
				p.countChoice(owner, preferred, role, edit.record)
				edit.addFollower(preferred, role)
			} else {
				edit.addFollower(p.chooseNode(owner, r, role, edit.record), role)
			}
		}
	}
	if p.coordinator.options.Cluster.Replication.Mirror && len(owner.region.nodes) > 1 && edit.record.FindCountedFollower(wire.Role_ROLE_MIRROR) == nil {
		edit.addFollower(p.chooseNode(owner, owner.region, wire.Role_ROLE_MIRROR, edit.record), wire.Role_ROLE_MIRROR)
	}
}

// getOtherRemoteRole maps the standby's role to the witness's, and the reverse.
func getOtherRemoteRole(role wire.Role) wire.Role {
	return wire.Role_ROLE_STANDBY + wire.Role_ROLE_WITNESS - role
}

// isAwaitingReplacement reports whether a node of r has returned with another store, and will take its role
// again once the removal of its old store commits. That needs the owner to serve, which takes another remote follower.
func (p *placement) isAwaitingReplacement(record *wire.GroupRecord, r *region, role wire.Role) bool {
	c := p.coordinator
	other := c.findStore(record.FindCountedFollower(getOtherRemoteRole(role)).GetMember())
	if other.isUp(p.now) && !r.isActive() && c.findSuspendedStandby(record, p.now) != nil {
		return true // Another node of the returning region would need a whole copy.
	}
	return other.isUp(p.now) && slices.ContainsFunc(record.Followers, func(follower *wire.Follower) bool {
		n := c.nodes[follower.Member.Node]
		return follower.State == wire.FollowerState_FOLLOWER_STATE_REMOVING && follower.Member.Region == r.name &&
			c.findStore(follower.Member) == nil && (n.isUp(p.now) || n.isConnecting(p.now))
	})
}
