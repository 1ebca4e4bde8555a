package simulation

import (
	"math"
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// A copy is discarded only if a reachable store has all of it, and the last remote copy stays.
// These checks apply that rule to what the stores hold: when a record releases a replica, and when
// a node drops or unpins ranges that its record lets it keep.

const (
	// maxProofAge is for how long a failure may go unnoticed by the process that discards.
	maxProofAge = 5 * time.Second
	// maxCheckedGroupCount keeps the check after each callback cheap in a scenario with many groups.
	maxCheckedGroupCount = 16
)

// discardAction is how a replica loses ranges, as a failure's message puts it.
type discardAction string

const (
	// actionRelease is the decision of a controller, which knows the failed regions.
	actionRelease discardAction = "is told to discard"
	actionDrop    discardAction = "drops"
	actionUnpin   discardAction = "unpins its state before it has"
)

// storeContents is what one process last held. It outlives the process.
type storeContents struct {
	node     *node
	position store.Position
	replicas map[store.GroupID]replicaContents
	// activeTime is that of the process's last callback.
	activeTime time.Duration
	// replacedTime is when the node's next process began to serve, or 0.
	replacedTime time.Duration
}

type replicaContents struct {
	epoch      uint64
	ranges     []store.Range
	isUnpinned bool
}

// findContents returns the contents of the node's last process that has served, or nil.
func (s *simulation) findContents(nodeName string) *storeContents {
	for _, contents := range slices.Backward(s.storeContents) {
		if contents.node.name == nodeName {
			return contents
		}
	}
	return nil
}

// observeDiscards runs after each callback of the process.
func (i *instance) observeDiscards() {
	s, isFirst := i.simulation, i.contents == nil
	if !i.hasServed {
		return
	}
	if isFirst {
		if previous := s.findContents(i.name); previous != nil {
			previous.replacedTime = s.now
		}
		i.contents = &storeContents{node: i.node, replicas: map[store.GroupID]replicaContents{}}
		s.storeContents = append(s.storeContents, i.contents)
	}
	i.contents.activeTime = s.now
	if !isFirst && i.contents.position == i.store.GetPosition() {
		return
	}
	i.contents.position = i.store.GetPosition()
	for _, g := range s.groups[:min(len(s.groups), maxCheckedGroupCount)] {
		replica, before := i.getReplica(g), i.contents.replicas[g.id]
		after := replicaContents{
			epoch: replica.Record.GetEpoch(), ranges: replica.Ranges,
			isUnpinned: i.store.HasUnpinnedRanges(g.id),
		}
		i.contents.replicas[g.id] = after
		// An epoch cuts what it did not inherit, and checkRecordDiscards has judged what a record releases.
		if after.epoch != before.epoch || !keepsReplica(replica.Record, i.name) || !keepsReplica(g.record, i.name) {
			continue
		}
		if dropped := subtractRanges(before.ranges, after.ranges); len(dropped) > 0 {
			s.checkDiscard(g, i.node, replicaContents{epoch: after.epoch, ranges: dropped}, actionDrop)
		}
		// The replica then has no state without its holes. With an empty first range, it had none before.
		if after.isUnpinned && !before.isUnpinned && after.ranges[0].End > 0 {
			holes := subtractRanges([]store.Range{{End: after.ranges[len(after.ranges)-1].End}}, after.ranges)
			s.checkDiscard(g, i.node, replicaContents{epoch: after.epoch, ranges: holes}, actionUnpin)
		}
	}
}

// keepsReplica reports whether record, which may be nil, lets the named node keep its ranges.
func keepsReplica(record *wire.GroupRecord, nodeName string) bool {
	follower := record.FindFollower(nodeName)
	if follower == nil {
		return record.GetOwner().GetNode() == nodeName
	}
	return follower != record.FindCountedFollower(wire.Role_ROLE_MIRROR) || follower.HoldsCopy || record.NeedsMirrorCopy()
}

// checkRecordDiscards checks each replica that previous keeps, and that the group's new record releases.
func (s *simulation) checkRecordDiscards(g *groupModel, previous *wire.GroupRecord) {
	for _, name := range previous.ListNodes() {
		member := previous.Owner
		if follower := previous.FindFollower(name); follower != nil {
			member = follower.Member
		}
		isReleased := keepsReplica(previous, name) && !keepsReplica(g.record, name)
		if contents := s.findContents(name); isReleased && contents != nil && !s.isArchiveLost(member) {
			s.checkDiscard(g, contents.node, contents.replicas[g.id], actionRelease)
		}
	}
}

// checkDiscard requires that other stores replace the ranges of discarded, which n gives up.
func (s *simulation) checkDiscard(g *groupModel, n *node, discarded replicaContents, action discardAction) {
	e := g.getCurrentEpoch()
	// Writes that no client was told of need no copy.
	ranges := subtractRanges(e.listInheritedRanges(discarded), []store.Range{{Start: store.Sequence(e.acknowledged), End: math.MaxUint64}})
	if len(ranges) == 0 || g.isDeleted || s.divergentNode != nil {
		return
	}
	s.countPath("discard checked")
	var reachable, remote []store.Range
	for _, contents := range s.storeContents {
		isReplaced := contents.replacedTime != 0 && s.now-contents.replacedTime > maxProofAge
		if contents.node == n || isReplaced || !keepsReplica(g.record, contents.node.name) {
			continue
		}
		held := e.listInheritedRanges(contents.replicas[g.id])
		isRegionFailed := s.quorum.regions[contents.node.region].state == wire.RegionState_REGION_STATE_FAILED
		isReachable := s.now-contents.activeTime <= maxProofAge && (action != actionRelease || !isRegionFailed)
		if isReachable {
			reachable = append(reachable, held...)
		}
		if regionNames[contents.node.region] != g.record.Owner.Region && isReachable {
			remote = append(remote, held...)
		}
	}
	if missing := subtractRanges(ranges, reachable); len(missing) > 0 {
		s.reportFailure("node %s %s the ranges %v of %s, and no reachable store has %v", n.name, action, ranges, e, missing)
	}
	if action == actionRelease { // A retirement raises the floor to all that the owner has counted.
		remote = append(remote, store.Range{Start: store.Sequence(e.floor), End: math.MaxUint64})
	}
	if missing := subtractRanges(ranges, remote); len(missing) > 0 && regionNames[n.region] != g.record.Owner.Region {
		s.reportFailure("node %s %s the ranges %v of %s, and no other remote store has %v", n.name, action, ranges, e, missing)
	}
}

// listInheritedRanges returns the ranges of replica that belong to the log of e.
func (e *epochModel) listInheritedRanges(replica replicaContents) []store.Range {
	end := uint64(len(e.log))
	for later := e; later != nil && later.number > replica.epoch; later = later.previous {
		end = min(end, later.getFork())
	}
	return subtractRanges(replica.ranges, []store.Range{{Start: store.Sequence(end), End: math.MaxUint64}})
}

// subtractRanges returns the sequences of ranges that are in none of removed, without empty ranges.
func subtractRanges(ranges, removed []store.Range) (remaining []store.Range) {
	var subtract func(r store.Range, removed []store.Range)
	subtract = func(r store.Range, removed []store.Range) {
		switch {
		case r.Start >= r.End:
		case len(removed) == 0:
			remaining = append(remaining, r)
		default:
			subtract(store.Range{Start: r.Start, End: min(r.End, removed[0].Start)}, removed[1:])
			subtract(store.Range{Start: max(r.Start, removed[0].End), End: r.End}, removed[1:])
		}
	}
	for _, r := range ranges {
		subtract(r, removed)
	}
	return remaining
}
