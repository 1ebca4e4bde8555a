package coordinator

import (
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/wire"
)

// partnerReturnTimeout is how long after a region's return only an owner's partners become its witnesses.
const partnerReturnTimeout = 5 * time.Second

// placement chooses nodes for one batch of changes, and remembers its choices until they are committed.
type placement struct {
	coordinator   *Coordinator
	now           time.Duration
	roleCounts    map[*node][roleCount]int
	standbyCounts map[[2]*region]int
	pairCounts    map[nodePair]int
}

func (c *Coordinator) newPlacement(now time.Duration) *placement {
	return &placement{coordinator: c, now: now, roleCounts: map[*node][roleCount]int{}, standbyCounts: map[[2]*region]int{}, pairCounts: map[nodePair]int{}}
}

// getLoad returns the cost of giving n one more replica in role: its replicas for each byte of free space.
// Free space counts in tenths of the capacity, so that nodes that are about equally full take turns.
// The replicas of owner's groups count twice, or else each owner would use only one of its partners.
func (p *placement) getLoad(n, owner *node, role wire.Role) float64 {
	replicaCount := n.roleCounts[role] + p.roleCounts[n][role] + 1
	if owner != nil {
		pair := nodePair{owner.record.Name, n.record.Name, role}
		replicaCount += p.coordinator.pairCounts[pair] + p.pairCounts[pair]
	}
	capacity := float64(max(n.status.CapacityBytes, 1))
	freeTenths := max(1, 10-int(10*float64(n.status.LiveBytes)/capacity))
	return float64(replicaCount) / (capacity * float64(freeTenths))
}

func (p *placement) isEligible(n, owner *node, role wire.Role, record *wire.GroupRecord) bool {
	if n == owner || !n.isUp(p.now) || n.record.IsDraining || n.region.isFailed() {
		return false
	}
	entry := record.FindFollower(n.record.Name)
	if role != wire.Role_ROLE_MIRROR {
		return (entry == nil || entry.State == wire.FollowerState_FOLLOWER_STATE_RETIRED) && (!n.status.IsFull || role == wire.Role_ROLE_WITNESS)
	}
	return entry == nil && p.now-n.replyTime < mirrorSilenceTimeout && slices.ContainsFunc(owner.status.Contacts, func(contact *wire.PeerContact) bool {
		return contact.Node == n.record.Name && time.Duration(contact.SilenceNanoseconds) < mirrorSilenceTimeout
	})
}

// findNode returns the least loaded node of r that can take role, among the owner's partners if one of them can.
// owner is nil when the owner itself is chosen.
func (p *placement) findNode(owner *node, r *region, role wire.Role, record *wire.GroupRecord) *node {
	var best *node
	consider := func(n *node) {
		if p.isEligible(n, owner, role, record) && (best == nil || p.getLoad(n, owner, role) < p.getLoad(best, owner, role)) {
			best = n
		}
	}
	if owner != nil {
		for _, index := range wire.ListPartners(owner.index, len(owner.region.nodes), len(r.nodes), r == owner.region) {
			consider(r.nodes[index])
		}
	}
	// The first node of a returning region would otherwise become the witness of every group that lacks one.
	isAwaitingPartners := role == wire.Role_ROLE_WITNESS && !r.isActive() && p.now-r.changeTime < partnerReturnTimeout
	if best == nil && !isAwaitingPartners {
		for _, n := range r.nodes {
			consider(n)
		}
	}
	return best
}

// chooseNode is findNode, and counts the choice.
func (p *placement) chooseNode(owner *node, r *region, role wire.Role, record *wire.GroupRecord) *node {
	n := p.findNode(owner, r, role, record)
	if n != nil {
		counts := p.roleCounts[n]
		counts[role]++
		p.roleCounts[n] = counts
		if owner != nil {
			p.pairCounts[nodePair{owner.record.Name, n.record.Name, role}]++
		}
		if role == wire.Role_ROLE_STANDBY {
			p.standbyCounts[[2]*region{owner.region, r}]++
		}
	}
	return n
}

// listOtherRegions returns the two regions besides home. The one that has fewer of home's standbys
// comes first, so that the volumes of a lost region spread evenly.
func (p *placement) listOtherRegions(home *region) []*region {
	others := slices.DeleteFunc(slices.Clone(p.coordinator.regionList), func(r *region) bool { return r == home })
	slices.SortStableFunc(others, func(a, b *region) int {
		return home.standbyCounts[a.name] + p.standbyCounts[[2]*region{home, a}] - home.standbyCounts[b.name] - p.standbyCounts[[2]*region{home, b}]
	})
	return others
}

// addMissingFollowers names a standby, a witness and a mirror where the record lacks one and a node is available.
// The three are in three regions. preferred, if it is not nil, takes a remote role in its region.
func (p *placement) addMissingFollowers(edit *recordEdit, owner, preferred *node) {
	for _, role := range [...]wire.Role{wire.Role_ROLE_STANDBY, wire.Role_ROLE_WITNESS} {
		if edit.record.FindCountedFollower(role) != nil {
			continue
		}
		other := edit.record.FindCountedFollower(wire.Role_ROLE_STANDBY + wire.Role_ROLE_WITNESS - role)
		for _, r := range p.listOtherRegions(owner.region) {
			if r.name == other.GetMember().GetRegion() || edit.record.FindCountedFollower(role) != nil || p.isAwaitingReplacement(edit.record, r, role) {
				continue
			}
			if preferred != nil && preferred.region == r && p.isEligible(preferred, owner, role, edit.record) {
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

// isAwaitingReplacement reports whether a node of r has returned with another store, and will take its role
// again once the removal of its old store commits. That needs the owner to serve, which takes another remote follower.
func (p *placement) isAwaitingReplacement(record *wire.GroupRecord, r *region, role wire.Role) bool {
	c := p.coordinator
	other := c.findStore(record.FindCountedFollower(wire.Role_ROLE_STANDBY + wire.Role_ROLE_WITNESS - role).GetMember())
	return other.isUp(p.now) && slices.ContainsFunc(record.Followers, func(follower *wire.Follower) bool {
		return follower.State == wire.FollowerState_FOLLOWER_STATE_REMOVING && follower.Member.Region == r.name &&
			c.findStore(follower.Member) == nil && c.nodes[follower.Member.Node].isUp(p.now)
	})
}
