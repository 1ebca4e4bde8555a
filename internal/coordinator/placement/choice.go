package placement

import (
	"time"

	"github.com/epochvol/epochvol/internal/wire"
)

const (
	// MirrorSilenceTimeout is the silence, towards the caller or the owner, that rules out a mirror.
	MirrorSilenceTimeout = 750 * time.Millisecond
	// For partnerReturnTimeout after a region's return, only an owner's partners become its witnesses.
	partnerReturnTimeout = 5 * time.Second
	// newPeerCostFactor keeps an owner whose partners are unavailable on few other nodes.
	newPeerCostFactor = 1.25
)

// FindNode returns the node for request: one with room if there is any, or "" if none is eligible.
func (b *Batch) FindNode(request Request) string {
	findPreferred := b.findSpareNode
	if request.Role == wire.Role_ROLE_STANDBY {
		findPreferred = b.FindCopyNode
	}
	if name := findPreferred(request); name != "" {
		return name
	}
	// A standby without room still grants leases and receives the log, and its node pauses the copy.
	return b.findCheapestNode(request, func(*candidate) bool { return true })
}

// FindCopyNode returns the node for a standby: one with room, or else one that can store the copy,
// or else "".
func (b *Batch) FindCopyNode(request Request) string {
	if name := b.findSpareNode(request); name != "" {
		return name
	}
	return b.findCheapestNode(request, func(n *candidate) bool {
		return b.CanStoreCopy(n.record.Name, request.Record)
	})
}

// FindNodeBeside is FindNode without the node called name. It prefers another failure domain, and
// there a node with room for what a witness of the group holds.
func (b *Batch) FindNodeBeside(name string, request Request) string {
	other := b.candidates[name].record
	isSeparate := func(n *candidate) bool { return !n.record.SharesFailureDomain(other) }
	for _, isAccepted := range [...]func(*candidate) bool{
		func(n *candidate) bool {
			return isSeparate(n) && request.Record.NeedsWitnessCopy() && b.CanStoreFurtherCopy(n.record.Name, request.Record)
		},
		func(n *candidate) bool { return isSeparate(n) && b.isWithinFillLimit(n, request) },
		isSeparate,
		func(n *candidate) bool { return n.record.Name != name },
	} {
		if found := b.findCheapestNode(request, isAccepted); found != "" {
			return found
		}
	}
	return ""
}

// findSpareNode is FindNode among the nodes with room.
func (b *Batch) findSpareNode(request Request) string {
	return b.findCheapestNode(request, func(n *candidate) bool { return b.isWithinFillLimit(n, request) })
}

// IsEligible reports whether the node called name may take the replica of request, whatever its fill.
func (b *Batch) IsEligible(name string, request Request) bool {
	n := b.candidates[name]
	if name == request.Owner || !n.IsAvailable {
		return false
	}
	entry := request.Record.FindFollower(name)
	if request.Role == wire.Role_ROLE_MIRROR {
		isVacated := name == request.Record.GetVacatedNode()
		// After a failover, a retired interim standby or witness is in the owner's region, and its log
		// is no remote copy.
		hasOnlyLog := entry.GetAwaitedNode() != "" || entry.GetLoadRole() == wire.Role_ROLE_WITNESS
		isRetiredLog := hasOnlyLog && entry.State == wire.FollowerState_FOLLOWER_STATE_RETIRED
		return !isVacated && (entry == nil || isRetiredLog) && b.canMirror(n, b.candidates[request.Owner])
	}
	isUnused := entry == nil || entry.State == wire.FollowerState_FOLLOWER_STATE_RETIRED
	return isUnused && (!n.Status.IsFull || request.Role == wire.Role_ROLE_WITNESS)
}

// getCost returns what the replica of request on n adds to the sum of the squares of the nodes'
// loads, so that a busy group goes where few writes are and a large one where little data is.
// A witness counts with its writes, which it receives after the loss of a region.
func (b *Batch) getCost(n *candidate, request Request, extraCount int) float64 {
	carried := n.sumLoad(RoleOwner).AddLoad(n.sumLoad(wire.Role_ROLE_STANDBY))
	own := n.sumLoad(request.Role)
	if !RequiresCopy(request.Role) {
		carried = carried.AddLoad(own)
	}
	sizeWeight, rateWeight := b.scale.normalizeLoad(b.fleet.GetGroupLoad(request.Record.GetId()))
	if request.Role == wire.Role_ROLE_WITNESS {
		sizeWeight = 0
	}
	size, rate := b.scale.normalizeLoad(carried)
	count := float64(own.GroupCount+1) + float64(extraCount)
	return (count + sizeWeight*size + rateWeight*rate) / n.getCapacity()
}

// findCheapestNode returns the accepted node with the least cost,
// among the owner's partners if one of them is accepted.
func (b *Batch) findCheapestNode(request Request, isAccepted func(*candidate) bool) (best string) {
	var bestCost float64
	considerNode := func(n *candidate, extraCount int, costFactor float64) {
		if !b.IsEligible(n.record.Name, request) || !isAccepted(n) {
			return
		}
		if cost := costFactor * b.getCost(n, request, extraCount); best == "" || cost < bestCost {
			best, bestCost = n.record.Name, cost
		}
	}
	for _, name := range b.listPartners(request) {
		// The replicas of the owner's groups count twice, or else it would use only one of its partners.
		n := b.candidates[name]
		considerNode(n, b.countShared(n, request), 1)
	}
	if best != "" || b.isAwaitingPartners(request) {
		return best
	}
	nodes := b.fleet.regionNodes[request.Region]
	for index := range nodes {
		n := b.candidates[nodes[(int(request.Rotation)+index)%len(nodes)].record.Name]
		if request.Owner == "" || b.countShared(n, request) > 0 {
			considerNode(n, 0, 1)
		} else {
			considerNode(n, 0, newPeerCostFactor)
		}
	}
	return best
}

func (b *Batch) listPartners(request Request) []string {
	if request.Owner == "" {
		return nil
	}
	return b.fleet.listPartners(b.fleet.nodes[request.Owner], request.Region)
}

// isAwaitingPartners keeps the first node of a returning region from becoming the witness of
// every group that lacks one.
func (b *Batch) isAwaitingPartners(request Request) bool {
	region := b.observer.ObserveRegion(request.Region)
	return request.Role == wire.Role_ROLE_WITNESS && !region.IsActive && region.StateAge < partnerReturnTimeout
}
