// Package placement decides which node holds each replica, and which replicas leave a node.
// It performs no I/O, reads no clock and changes no record.
//
// A Fleet holds what each node carries, from the records and measurements that its caller applies.
// A Batch combines that with the caller's observations at one time, and answers the questions.
package placement

import (
	"maps"
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/wire"
)

// RoleOwner extends wire.Role, so that an array of RoleCount elements has one for each role.
const (
	RoleOwner = wire.Role_ROLE_SPARE + 1
	RoleCount = RoleOwner + 1
)

// Fleet is the load that the group records assign to each node and region.
type Fleet struct {
	regionNames []string
	directory   []*wire.NodeRecord
	// regionNodes holds the nodes of each region, sorted by name.
	regionNodes map[string][]*node
	nodes       map[string]*node
	groups      map[uint64]*group
	// pairCounts holds how many groups each pair of nodes shares.
	pairCounts   map[nodePair]int
	standbyLoads map[regionPair]Load
	totalLoad    Load
	// shortages is keyed by group ID.
	shortages map[uint64]shortage
	balance   balanceState
	hotNodes  hotNodeState
}

type nodePair struct {
	owner, follower string
	role            wire.Role
}

type regionPair struct{ owner, standby string }

type node struct {
	record *wire.NodeRecord
	// partners caches listPartners, by region.
	partners map[string][]string
	// roleLoads includes only the roles that stay.
	roleLoads [RoleCount]Load
	// groups holds the groups that the node owns or follows.
	groups map[uint64]*group
	// reservedBytes is the size of the copies whose assignment to the node is being committed.
	reservedBytes int64
	// reservedWitnessBytes is the same for witnessMoves.movedBytes.
	reservedWitnessBytes int64
	// claimedBytes is the sum over the shortages that claim the node.
	claimedBytes int64
	departures
	shedding
	// saturation is the last shedding by RelieveOverload.
	saturation shedding
	// delayEvidence is the sum that minDelayEvidence describes.
	delayEvidence float64
	meanDelay     time.Duration
}

type group struct {
	record *wire.GroupRecord
	loadMeter
}

// NewFleet returns a fleet without nodes.
func NewFleet(regionNames []string) *Fleet {
	return &Fleet{
		regionNames:  regionNames,
		groups:       map[uint64]*group{},
		shortages:    map[uint64]shortage{},
		pairCounts:   map[nodePair]int{},
		standbyLoads: map[regionPair]Load{},
	}
}

// SetNodes replaces the list of nodes. records is sorted by name.
func (f *Fleet) SetNodes(records []*wire.NodeRecord) {
	previous := f.nodes
	if slices.ContainsFunc(records, func(record *wire.NodeRecord) bool { return previous[record.Name] == nil }) {
		// After a forced rebuild, a group can name a node before that node is added.
		for _, id := range slices.Sorted(maps.Keys(f.groups)) {
			g := f.groups[id]
			f.indexGroup(g, g.load.negateLoad())
			defer f.indexGroup(g, g.load)
		}
	}
	f.directory = records
	f.nodes = make(map[string]*node, len(records))
	f.regionNodes = map[string][]*node{}
	for _, record := range records {
		n := previous[record.Name]
		if n == nil {
			n = &node{groups: map[uint64]*group{}, partners: map[string][]string{}}
		}
		n.record = record
		clear(n.partners)
		f.nodes[record.Name] = n
		f.regionNodes[record.Region] = append(f.regionNodes[record.Region], n)
	}
}

// listPartners returns the names of the partners of owner in region.
func (f *Fleet) listPartners(owner *node, region string) []string {
	names, isCached := owner.partners[region]
	if !isCached {
		names = wire.ListPartners(f.directory, owner.record, region)
		owner.partners[region] = names
	}
	return names
}

// SetGroup adds the group of record, or replaces its record.
func (f *Fleet) SetGroup(record *wire.GroupRecord) {
	g := f.groups[record.Id]
	if g == nil {
		g = &group{loadMeter: loadMeter{load: Load{GroupCount: 1}}}
		if clone := record.PendingClone; clone != nil {
			g.load.MeasuredCount, g.load.DataBytes = 1, int64(clone.DataBytes)
		}
		f.groups[record.Id] = g
	} else {
		f.indexGroup(g, g.load.negateLoad())
	}
	if record.Epoch != g.record.GetEpoch() {
		g.lastMeasurement = nil
	}
	g.record = record
	f.indexGroup(g, g.load)
}

// DeleteGroup removes the group with id, which must exist.
func (f *Fleet) DeleteGroup(id uint64) {
	g := f.groups[id]
	f.indexGroup(g, g.load.negateLoad())
	delete(f.groups, id)
	delete(f.hotNodes.selected, id)
	delete(f.balance.standbyMoves, id)
	f.deleteShortage(id)
}

// ApplyMeasurement updates the load of the group with id, and of its nodes.
// measurement may be nil, or one that was applied before.
func (f *Fleet) ApplyMeasurement(id uint64, measurement *wire.GroupLoad) {
	g := f.groups[id]
	if change := g.applyMeasurement(measurement, f.balance.searchNumber); change != (Load{}) {
		f.indexLoad(g.record, change)
	}
}

// GetGroupLoad returns the load of the group with id. An unknown group is one that is not measured.
func (f *Fleet) GetGroupLoad(id uint64) Load {
	if g := f.groups[id]; g != nil {
		return g.load
	}
	return Load{GroupCount: 1}
}

// GetTotalLoad returns the load of all groups.
func (f *Fleet) GetTotalLoad() Load { return f.totalLoad }

// GetRoleLoad returns the load of the groups in which the node has role and keeps it.
func (f *Fleet) GetRoleLoad(name string, role wire.Role) Load { return f.nodes[name].roleLoads[role] }

// GetAssignedBytes returns the size of the node's owner and standby copies once they are complete.
func (f *Fleet) GetAssignedBytes(name string) int64 { return f.nodes[name].getAssignedBytes() }

func (n *node) getAssignedBytes() int64 {
	return n.roleLoads[RoleOwner].DataBytes + n.roleLoads[wire.Role_ROLE_STANDBY].DataBytes
}

// indexGroup adds g to the nodes of its record, or removes it if change is its negated load.
func (f *Fleet) indexGroup(g *group, change Load) {
	record := g.record
	indexNode := func(name string) {
		if n := f.nodes[name]; n != nil && change.GroupCount > 0 {
			n.groups[record.Id] = g
		} else if n != nil {
			delete(n.groups, record.Id)
		}
	}
	indexNode(record.Owner.Node)
	for _, follower := range record.Followers {
		indexNode(follower.Member.Node)
		pair := nodePair{record.Owner.Node, follower.Member.Node, follower.GetLoadRole()}
		f.pairCounts[pair] += int(change.GroupCount)
		if f.pairCounts[pair] == 0 {
			delete(f.pairCounts, pair)
		}
	}
	f.indexLoad(record, change)
}

// indexLoad adds change to the fleet, and to the nodes and the pair of regions of record.
func (f *Fleet) indexLoad(record *wire.GroupRecord, change Load) {
	f.totalLoad = f.totalLoad.AddLoad(change)
	addToNode := func(name string, role wire.Role, isStaying bool) {
		switch n := f.nodes[name]; {
		case n == nil:
		case name == record.VacatedNode && RequiresCopy(role):
			n.departing = n.departing.AddLoad(change)
		case name == record.VacatedNode && role == wire.Role_ROLE_MIRROR:
			n.departingMirrorCount += change.GroupCount
		case isStaying:
			n.roleLoads[role] = n.roleLoads[role].AddLoad(change)
		}
	}
	addToNode(record.Owner.Node, RoleOwner, true)
	for _, follower := range record.Followers {
		isCounted := follower.State == wire.FollowerState_FOLLOWER_STATE_COUNTED
		isLearner := follower.State == wire.FollowerState_FOLLOWER_STATE_LEARNER
		addToNode(follower.Member.Node, follower.GetLoadRole(), isCounted || isLearner)
		if follower.IsSuccessor {
			addToNode(follower.Member.Node, RoleOwner, true)
		}
		if isCounted && follower.GetLoadRole() == wire.Role_ROLE_STANDBY {
			regions := regionPair{record.Owner.Region, follower.Member.Region}
			f.standbyLoads[regions] = f.standbyLoads[regions].AddLoad(change)
		}
	}
}

// RequiresCopy reports whether role always has a full copy. A mirror has one only where there is room.
func RequiresCopy(role wire.Role) bool { return role == RoleOwner || role == wire.Role_ROLE_STANDBY }

// FindRole returns the role of the node called name in record, and whether that role counts.
// A full witness has the role of a standby.
func FindRole(record *wire.GroupRecord, name string) (role wire.Role, isCounted bool) {
	if record.Owner.Node == name {
		return RoleOwner, true
	}
	follower := record.FindFollower(name)
	isCounted = follower != nil && follower.State == wire.FollowerState_FOLLOWER_STATE_COUNTED
	return follower.GetLoadRole(), isCounted
}
