package placement

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/wire"
)

// Observer supplies what the records do not say.
type Observer interface {
	ObserveNode(name string) NodeState
	ObserveRegion(name string) RegionState
	ObserveGroup(id uint64) GroupState
	// HasRemoteCopy reports whether the group has a complete copy outside its owner's region, whose node is expected to stay.
	HasRemoteCopy(id uint64) bool
	ObserveLink(ownerName, peerName string) LinkState
}

// LinkState is what the caller has observed of an owner's contact with another node.
type LinkState struct {
	// IsSilent is true if the owner does not hear the node. That is normal unless they are partners.
	IsSilent bool
	// HasFailedRecently is true if the owner did not reach the node when that was a successor.
	HasFailedRecently bool
}

// NodeState is what the caller has observed of a node.
type NodeState struct {
	// Status is the node's last report. It may be nil unless IsAvailable is true.
	Status *wire.NodeStatus
	// IsAvailable is true if the node may take replicas.
	IsAvailable bool
	// IsOnProbation is true if the node has been slow recently, and takes over no group for load.
	IsOnProbation bool
	// Silence is the time since the node's last reply.
	Silence time.Duration
	// Delay is how long a write has recently waited for this node alone, or 0 if that is unknown.
	Delay time.Duration
	// AwaitsVerdict is true if the node loses all its groups unless its delay ends within seconds.
	AwaitsVerdict bool
}

// RegionState is what the caller has observed of a region.
type RegionState struct {
	IsActive bool
	// StateAge is the time since the region last changed its state.
	StateAge time.Duration
}

// GroupState is what the caller has observed of a group.
type GroupState struct {
	// Status is the owner's last report, or nil.
	Status *wire.GroupStatus
	// IsStable is true if Status is recent and of the present record, and no change is under way.
	IsStable bool
}

// Request describes a replica that needs a node.
type Request struct {
	// Record may be ahead of the fleet's record. It is nil for a group that does not exist yet.
	Record *wire.GroupRecord
	// Owner is the name of the group's owner, or empty if Role is RoleOwner.
	Owner  string
	Region string
	Role   wire.Role
	// Rotation decides between nodes of equal cost. If it were constant, the first volumes of equal
	// batches, which are often the busiest, would share a few nodes.
	Rotation uint16
}

// Batch chooses nodes for one set of changes, and counts its choices until they are committed.
// After a change of the fleet, only ReserveChoices may be called.
type Batch struct {
	fleet      *Fleet
	observer   Observer
	scale      loadScale
	candidates map[string]*candidate
	fillLimits map[string]float64

	standbyLoads map[regionPair]Load
	pairCounts   map[nodePair]int
}

// candidate is a node as one batch sees it.
type candidate struct {
	*node
	NodeState
	chosenLoads [RoleCount]Load
	// incomingBytes caches sumIncomingBytes.
	incomingBytes *int64
	// assignedCopies caches the part of sumCopyBytes that the records assign.
	assignedCopies *copyBytes
	chosenCopies   copyBytes
	witnessMoves
	// leavingOwnerCount caches countLeavingOwners.
	leavingOwnerCount *int64
	// spreadCount is the number of clones that the batch moves from the node.
	spreadCount int64
}

// NewBatch returns a batch without choices.
func (f *Fleet) NewBatch(observer Observer) *Batch {
	b := &Batch{
		fleet:        f,
		observer:     observer,
		candidates:   make(map[string]*candidate, len(f.nodes)),
		fillLimits:   map[string]float64{},
		standbyLoads: map[regionPair]Load{},
		pairCounts:   map[nodePair]int{},
	}
	var maxCapacityBytes float64
	for name, n := range f.nodes {
		b.candidates[name] = &candidate{node: n, NodeState: observer.ObserveNode(name)}
		maxCapacityBytes = max(maxCapacityBytes, b.candidates[name].getCapacity())
	}
	b.scale = newLoadScale(f.totalLoad, maxCapacityBytes)
	for _, region := range f.regionNames {
		b.fillLimits[region] = b.computeFillLimit(region)
	}
	return b
}

// CountChoice notes that the node called name takes the replica of request.
func (b *Batch) CountChoice(name string, request Request) {
	groupLoad := b.fleet.GetGroupLoad(request.Record.GetId())
	b.addLoad(b.candidates[name], request, groupLoad)
	if request.Role == wire.Role_ROLE_STANDBY {
		regions := regionPair{b.candidates[request.Owner].record.Region, request.Region}
		b.standbyLoads[regions] = b.standbyLoads[regions].AddLoad(groupLoad)
	}
}

// addLoad notes that n takes the replica of request, or gives it up if groupLoad is negative.
func (b *Batch) addLoad(n *candidate, request Request, groupLoad Load) {
	n.chosenLoads[request.Role] = n.chosenLoads[request.Role].AddLoad(groupLoad)
	if request.Owner != "" {
		b.pairCounts[nodePair{request.Owner, n.record.Name, request.Role}] += int(groupLoad.GroupCount)
	}
}

// sumLoad returns what n carries in role, with the batch's choices.
func (n *candidate) sumLoad(role wire.Role) Load {
	return n.roleLoads[role].AddLoad(n.chosenLoads[role])
}

// countShared returns in how many groups of request.Owner n has request.Role.
func (b *Batch) countShared(n *candidate, request Request) int {
	pair := nodePair{request.Owner, n.record.Name, request.Role}
	return b.fleet.pairCounts[pair] + b.pairCounts[pair]
}

// ListOtherRegions returns the regions besides home. The one that would take over less of home's
// groups, data and writes comes first, so that the volumes of a lost region spread evenly.
func (b *Batch) ListOtherRegions(home string) []string {
	getCost := func(region string) float64 {
		regions := regionPair{home, region}
		standbys := b.fleet.standbyLoads[regions].AddLoad(b.standbyLoads[regions])
		size, rate := b.scale.normalizeLoad(standbys)
		return float64(standbys.GroupCount) + size + rate
	}
	others := slices.Clone(b.fleet.regionNames)
	others = slices.DeleteFunc(others, func(region string) bool { return region == home })
	slices.SortStableFunc(others, func(x, y string) int { return cmp.Compare(getCost(x), getCost(y)) })
	return others
}
