package coordinator

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/wire"
)

// Rebalancing is a drain of single groups: the record names the node that its group vacates, and followers.go
// and moves.go treat that node as draining. The old copy stays until the new one is complete.
//
// A copy moves only for space: from a node above its region's fill limit plus a margin, to one that stays
// within the limit, so no move causes another. Mirrors and idle witnesses need no copy, and also move to even out the load.

const (
	balanceInterval = time.Second
	// maxDepartureCount bounds the copies that are made at once to relieve one node.
	maxDepartureCount = 4
	// maxWitnessDepartureCount bounds the witnesses that leave one node in each balanceInterval. They need no copy.
	maxWitnessDepartureCount = 16
	// In each balanceInterval, the mirror and the witness of reviewedGroupCount groups are reviewed. One moves if
	// that lowers its cost by minGainShare and by minGainCount groups.
	reviewedGroupCount = 1000
	minGainShare       = 0.05
	minGainCount       = 4
	// releaseTimeout is how long a node may take to free a dropped copy.
	releaseTimeout = 10 * time.Second
)

// balanceState is where the periodic search for departures continues.
type balanceState struct {
	nextTime    time.Duration
	reviewIndex int
}

// departures is the rebalancing state of one node.
type departures struct {
	// departing is the groups that vacate the node and whose copy it still has.
	departing load
	// releasingBytes is the highest departing.dataBytes since releaseTime.
	releasingBytes int64
	releaseTime    time.Duration
}

// isLeaving reports whether the group of record must give up its role on n.
func isLeaving(record *wire.GroupRecord, n *node) bool {
	return n.record.IsDraining || record.VacatedNode == n.record.Name
}

// findRole returns the role that counts for n in record.
func findRole(record *wire.GroupRecord, n *node) (role wire.Role, exists bool) {
	if record.Owner.Node == n.record.Name {
		return roleOwner, true
	}
	follower := record.FindFollower(n.record.Name)
	return follower.GetRole(), follower != nil && follower.State == wire.FollowerState_FOLLOWER_STATE_COUNTED
}

// selectDepartures returns, by group, the node that it should vacate now.
func (c *Coordinator) selectDepartures(now time.Duration) map[*group]*node {
	if now < c.balance.nextTime {
		return nil
	}
	c.balance.nextTime = now + balanceInterval
	p, selected := c.newPlacement(now), map[*group]*node{}
	for _, n := range c.nodeList {
		if n.departing.dataBytes >= n.releasingBytes || now-n.releaseTime >= releaseTimeout {
			n.releasingBytes, n.releaseTime = n.departing.dataBytes, now
		}
		fill := p.getFill(n, nil)
		isOverLimit := fill > p.fillLimits[n.region]+capacity.RebalancingMargin.GetFraction()
		if p.isAvailable(n) && (n.status.IsFull || isOverLimit) {
			isUrgent := n.status.IsFull || fill >= capacity.UrgentRebalancing.GetFraction()
			c.relieveNode(n, isUrgent, p, selected)
		}
	}
	if slices.ContainsFunc(c.regionList, func(r *region) bool { return !r.isActive() }) {
		return selected
	}
	groups := c.listGroups()
	for range min(reviewedGroupCount, len(groups)) {
		c.balance.reviewIndex = (c.balance.reviewIndex + 1) % len(groups)
		if g := groups[c.balance.reviewIndex]; c.canDepart(g, selected, now) {
			selected[g] = c.findMisplacedFollower(g, p)
		}
	}
	return selected
}

func (c *Coordinator) canDepart(g *group, selected map[*group]*node, now time.Duration) bool {
	return selected[g] == nil && g.record.VacatedNode == "" && !g.isBusy && c.getStatus(g, now).GetVersion() == g.record.Version
}

// findMisplacedFollower returns the node of a mirror or an idle witness that a partner of the owner should replace, or nil.
func (c *Coordinator) findMisplacedFollower(g *group, p *placement) *node {
	record, owner := g.record, c.nodes[g.record.Owner.Node]
	if record.TargetRegion != "" || g.status.IsWitnessNeeded || !g.status.IsStandbyCurrent || g.status.Protection != wire.Protection_PROTECTION_PROTECTED {
		return nil
	}
	isPartner := func(n *node) bool { return n != nil && slices.Contains(listPartners(owner, n.region), n.index) }
	for _, role := range [...]wire.Role{wire.Role_ROLE_WITNESS, wire.Role_ROLE_MIRROR} {
		n := c.findStore(record.FindCountedFollower(role).GetMember())
		// A group that is away has the witness of its home owner, which a failback needs again.
		if n == nil || !p.isAvailable(n) || !isPartner(n) && record.Owner.Region != record.HomeRegion {
			continue
		}
		destination := p.findSpareNode(owner, n.region, role, record)
		if !isPartner(destination) {
			continue
		}
		p.addLoad(owner, n, role, g.load.multiplyBy(-1))
		cost := p.getCost(n, role, g.load, p.countShared(owner, n, role)-minGainCount)
		if !isPartner(n) || p.getCost(destination, role, g.load, p.countShared(owner, destination, role)) < (1-minGainShare)*cost {
			p.addLoad(owner, destination, role, g.load)
			return n
		}
		p.addLoad(owner, n, role, g.load)
	}
	return nil
}

// relieveNode selects copies that have room elsewhere, until n would be within its region's limit. Large, quiet
// groups come first, since a group's log is sent twice during its copy.
func (c *Coordinator) relieveNode(n *node, isUrgent bool, p *placement, selected map[*group]*node) {
	var candidates [roleCount][]*group
	for _, g := range n.groups {
		role, exists := findRole(g.record, n)
		if g.record.FindFollower(n.record.Name).GetReplacedNode() != "" {
			continue // The node evicts an optional copy by itself.
		}
		if exists && c.canDepart(g, selected, p.now) && (g.load.dataBytes > 0 || !holdsCopy(role)) {
			candidates[role] = append(candidates[role], g)
		}
	}
	getPriority := func(g *group) float64 {
		size, rate := p.scale.normalizeLoad(g.load)
		return size / (1 + rate)
	}
	// selectGroups calls isEnough with the number and the size of the groups that it has selected.
	selectGroups := func(role wire.Role, isEnough func(load) bool) (sum load) {
		slices.SortFunc(candidates[role], func(a, b *group) int {
			return cmp.Or(cmp.Compare(getPriority(b), getPriority(a)), cmp.Compare(a.record.Id, b.record.Id))
		})
		for _, g := range candidates[role] {
			if isEnough(sum) {
				break
			}
			if destination := c.findDestination(g.record, n, role, p); destination != nil {
				if selected[g], sum = n, sum.addLoad(g.load); holdsCopy(role) {
					p.addLoad(nil, destination, wire.Role_ROLE_STANDBY, g.load)
				}
			}
		}
		return sum
	}
	urgentFill := capacity.UrgentRebalancing.GetFraction()
	remainingBytes := max(int64(n.status.LiveBytes)-n.releasingBytes, n.getAssignedBytes())
	limitBytes := int64(min(p.fillLimits[n.region], urgentFill) * n.getCapacity())
	isRelieved := func(sum load) bool {
		return remainingBytes-sum.dataBytes <= limitBytes || n.departing.groupCount+sum.groupCount >= maxDepartureCount
	}
	standbys := selectGroups(wire.Role_ROLE_STANDBY, isRelieved)
	if !isUrgent {
		return
	}
	selectGroups(wire.Role_ROLE_WITNESS, func(sum load) bool { return sum.groupCount >= maxWitnessDepartureCount })
	if standbys.groupCount == 0 && float64(remainingBytes) >= urgentFill*n.getCapacity() {
		selectGroups(roleOwner, isRelieved)
	}
}

// findDestination returns a node with room that could take n's role in the group of record, or nil.
func (c *Coordinator) findDestination(record *wire.GroupRecord, n *node, role wire.Role, p *placement) *node {
	if role != roleOwner {
		return p.findSpareNode(c.nodes[record.Owner.Node], n.region, role, record)
	}
	// An owner leaves through its standby, which then builds a standby in n's region. The mirror is dropped on the way.
	standby := c.findStore(record.FindCountedFollower(wire.Role_ROLE_STANDBY).GetMember())
	if standby == nil || !p.isAvailable(standby) || !standby.region.isActive() || !n.region.isActive() || standby.status.IsFull ||
		record.TargetRegion != "" && record.VacatedNode == "" {
		return nil
	}
	return p.findSpareNode(standby, n.region, wire.Role_ROLE_STANDBY, &wire.GroupRecord{Id: record.Id})
}

// planVacating makes the group vacate selected, if that is not nil. It ends the vacating once
// the node has no role and no copy, or if no other node has room any longer.
func (c *Coordinator) planVacating(edit *recordEdit, selected *node, p *placement) {
	record := edit.record
	n := cmp.Or(c.nodes[record.VacatedNode], selected)
	name := ""
	if n != nil {
		role, exists := findRole(record, n)
		isCopying := role == wire.Role_ROLE_STANDBY && record.FindLearner(wire.Role_ROLE_STANDBY) != nil
		if exists && (isCopying || c.findDestination(record, n, role, p) != nil) || !exists && record.FindFollower(n.record.Name) != nil && holdsCopy(role) {
			name = n.record.Name
		}
	}
	if name == record.VacatedNode {
		return
	}
	if record.VacatedNode == record.Owner.Node {
		edit.editRecord().TargetRegion = ""
	}
	edit.editRecord().VacatedNode = name
}
