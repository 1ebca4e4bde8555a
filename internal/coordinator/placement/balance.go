package placement

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/wire"
)

// An owner or a standby moves only for space: from a node above its region's fill limit plus a
// margin, to one that stays within the limit, so no move causes another.
// A node reports its fill sooner than the owners report their groups' sizes. A copy therefore
// waits for a size that was measured after its node had exceeded the limit.

const (
	balanceInterval = time.Second
	// MaxDepartureCount bounds the copies that are made at once to relieve one node.
	MaxDepartureCount = 4
	// maxWitnessDepartureCount bounds the witnesses that leave one node in each balanceInterval.
	maxWitnessDepartureCount = 16
	// ReleaseTimeout is how long a node may take to free a dropped copy.
	ReleaseTimeout = 10 * time.Second
)

// balanceState is where the periodic search for departures continues.
type balanceState struct {
	nextTime time.Duration
	// searchNumber is that of the latest search. The first is 1.
	searchNumber uint64
	// unreviewedIDs holds the groups that the present round of reviews has yet to visit.
	unreviewedIDs []uint64
	// standbyMoves is the result of GetStandbyMoves.
	standbyMoves map[uint64]uint64
}

// departures is the rebalancing state of one node.
type departures struct {
	// departing is the groups that vacate the node and whose copy it still has.
	departing Load
	// departingMirrorCount is the number of mirrors that vacate the node.
	departingMirrorCount int64
	// releasingBytes is the highest departing.DataBytes since releaseTime.
	releasingBytes int64
	releaseTime    time.Duration
	// excessSearchNumber is the search since which the node has needed relief, or 0.
	excessSearchNumber uint64
}

// departureSearch is one run of SelectDepartures.
type departureSearch struct {
	*Batch
	selected map[uint64]string
	// mirrorCounts holds the number of selected mirrors of each node.
	mirrorCounts map[*candidate]int64
	// firstCopyCounts caches countFirstCopies.
	firstCopyCounts map[*candidate]int64
	isRegionShort   map[string]bool
}

// SelectDepartures returns, by group ID, the node that the group should vacate now.
func (f *Fleet) SelectDepartures(now time.Duration, observer Observer) map[uint64]string {
	if now < f.balance.nextTime {
		return nil
	}
	f.balance.nextTime = now + balanceInterval
	f.balance.searchNumber++
	f.balance.standbyMoves = map[uint64]uint64{}
	s := departureSearch{
		Batch: f.NewBatch(observer), selected: map[uint64]string{}, mirrorCounts: map[*candidate]int64{},
		firstCopyCounts: map[*candidate]int64{}, isRegionShort: f.collectShortRegions(),
	}
	for _, region := range f.regionNames {
		for _, n := range f.regionNodes[region] {
			if n.departing.DataBytes >= n.releasingBytes || now-n.releaseTime >= ReleaseTimeout {
				n.releasingBytes, n.releaseTime = n.departing.DataBytes, now
			}
			s.relieveNode(s.candidates[n.record.Name])
		}
	}
	s.makeRoomForMirrors()
	s.reviewGroups()
	return s.selected
}

func (s *departureSearch) canDepart(g *group) bool {
	id := g.record.Id
	return s.selected[id] == "" && g.record.VacatedNode == "" && s.observer.ObserveGroup(id).IsStable
}

// relieveNode selects copies that have room elsewhere, until n would be within its region's limit.
func (s *departureSearch) relieveNode(n *candidate) {
	fill, limit := s.getFill(n, nil), s.fillLimits[n.record.Region]
	hasExcess := fill > limit+capacity.RebalancingMargin.GetFraction()
	if !n.IsAvailable || !n.Status.IsFull && !hasExcess && !n.isOvercommitted() {
		n.excessSearchNumber = 0
		return
	}
	n.excessSearchNumber = cmp.Or(n.excessSearchNumber, s.fleet.balance.searchNumber)
	urgentFill := capacity.EvictionLimit.GetFraction()
	remainingBytes := max(n.getSettledBytes()-n.releasingBytes, n.getAssignedBytes())
	limitBytes := int64(min(limit, urgentFill) * n.getCapacity())
	isRelieved := func(sum Load) bool {
		return remainingBytes-sum.DataBytes <= limitBytes ||
			n.departing.GroupCount+sum.GroupCount >= MaxDepartureCount
	}
	standbys := s.selectGroups(n, wire.Role_ROLE_STANDBY, isRelieved)
	if !n.Status.IsFull && fill < urgentFill {
		return
	}
	s.selectGroups(n, wire.Role_ROLE_WITNESS, func(sum Load) bool {
		return sum.GroupCount >= maxWitnessDepartureCount
	})
	if standbys.GroupCount == 0 && float64(remainingBytes) >= urgentFill*n.getCapacity() {
		s.selectGroups(n, RoleOwner, isRelieved)
	}
}

// isOvercommitted reports whether a first copy on n waits for space that only a departure frees.
// Owners that return after a takeover can take the space in which that copy was planned.
func (n *candidate) isOvercommitted() bool {
	limitBytes := capacity.CopyLimit.GetBytes(n.Status.GetCapacityBytes())
	return n.Status.GetIsFirstCopyPaused() && n.getAssignedBytes() > int64(limitBytes)
}

// selectGroups selects groups in which n has role, until isEnough accepts their sum.
// Large, idle groups come first, since a group's log is sent twice during its copy.
func (s *departureSearch) selectGroups(n *candidate, role wire.Role, isEnough func(Load) bool) (sum Load) {
	var groups []*group
	for _, g := range n.groups {
		if g.record.FindFollower(n.record.Name).GetReplacedNode() != "" {
			continue // A rebuilt standby stays on its node while the former one is absent.
		}
		actual, isCounted := FindRole(g.record, n.record.Name)
		hasMeasuredData := g.load.DataBytes > 0 && g.measuredSearchNumber >= n.excessSearchNumber
		if isCounted && actual == role && s.canDepart(g) && (hasMeasuredData || !RequiresCopy(role)) {
			groups = append(groups, g)
		}
	}
	getPriority := func(g *group) float64 {
		size, rate := s.scale.normalizeLoad(g.load)
		return size / (1 + rate)
	}
	slices.SortFunc(groups, func(a, b *group) int {
		return cmp.Or(cmp.Compare(getPriority(b), getPriority(a)), cmp.Compare(a.record.Id, b.record.Id))
	})
	for _, g := range groups {
		if isEnough(sum) {
			break
		}
		destination := s.FindDestination(g.record, n.record.Name, role)
		if destination == "" {
			continue
		}
		s.selected[g.record.Id] = n.record.Name
		sum = sum.AddLoad(g.load)
		if RequiresCopy(role) {
			s.addLoad(s.candidates[destination], Request{Role: wire.Role_ROLE_STANDBY}, g.load)
		}
	}
	return sum
}

// FindDestination returns a node with room that could take role from the node called name, or "".
func (b *Batch) FindDestination(record *wire.GroupRecord, name string, role wire.Role) string {
	region := b.candidates[name].record.Region
	if role == RoleOwner {
		return b.FindSuccessor(record, false)
	}
	request := Request{Record: record, Owner: record.Owner.Node, Region: region, Role: role}
	if role == wire.Role_ROLE_MIRROR && record.FindCountedFollower(role).GetHoldsCopy() {
		return cmp.Or(b.FindMirrorCopyNode(request), b.findSpareNode(request))
	}
	destination := b.findSpareNode(request)
	// A second remote copy starts only below a lower limit than a standby's, and a synchronous group needs it.
	needsWitnessCopy := record.FindFullWitness().GetMember().GetNode() == name && record.HasSynchronousVolume()
	if destination != "" && needsWitnessCopy && !b.CanStoreFurtherCopy(destination, record) {
		return ""
	}
	return destination
}

// findAvailableFollower returns the counted follower with role if its store is available, or nil.
func (b *Batch) findAvailableFollower(record *wire.GroupRecord, role wire.Role) *candidate {
	member := record.FindCountedFollower(role).GetMember()
	if n := b.candidates[member.GetNode()]; n != nil && n.IsAvailable && n.record.StoreId == member.StoreId {
		return n
	}
	return nil
}
