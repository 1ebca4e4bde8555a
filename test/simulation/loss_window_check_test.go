package simulation

import (
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/wire"
)

// The loss window must hold through a move, through the crash or pause of the owner's node, and through
// any fault of the nodes and paths that the write does not need.

// lossWindowFaults holds the end of the last fault of each kind, by host index.
type lossWindowFaults struct {
	// stoppedUntil is for a process that does not run. nodeImpairedUntil also covers one that runs but cannot send or store.
	stoppedUntil, nodeImpairedUntil [maxHostCount]time.Duration
	pathImpairedUntil               [maxHostCount][maxHostCount]time.Duration
}

func (s *simulation) extendFault(endTime *time.Duration, duration time.Duration) {
	*endTime = max(*endTime, s.now+duration)
}

// markRegionImpaired exempts every write that needs a node of region.
func (s *simulation) markRegionImpaired(region int, duration time.Duration) {
	for _, n := range s.nodes {
		if n.region == region {
			s.markNodeImpaired(n, duration)
		}
	}
}

// markNodeImpaired exempts every write that needs n, or that n has acknowledged.
func (s *simulation) markNodeImpaired(n *node, duration time.Duration) {
	s.extendFault(&s.faults.nodeImpairedUntil[n.index], duration)
	s.markNodeStopped(n, duration)
}

// markNodeStopped exempts the writes that need n. A mirror must deliver those that n has acknowledged.
func (s *simulation) markNodeStopped(n *node, duration time.Duration) {
	s.extendFault(&s.faults.stoppedUntil[n.index], duration)
	for home := range regionCount {
		s.extendFault(&s.faults.impairedUntil[home][n.region], duration)
	}
}

func (s *simulation) markPathImpaired(a, b host, duration time.Duration) {
	for _, path := range [...][2]host{{a, b}, {b, a}} {
		s.extendFault(&s.faults.pathImpairedUntil[path[0].index][path[1].index], duration)
		s.extendFault(&s.faults.impairedUntil[path[0].region][path[1].region], duration)
	}
}

// findTailHolder returns the node that must deliver the acknowledged write o: its owner, or else the
// mirror of a stopped owner. It returns nil if both have had a fault.
func (s *simulation) findTailHolder(o *operation, record *wire.GroupRecord) *node {
	f, owner := &s.faults, o.connection.instance.node
	if f.stoppedUntil[owner.index] < o.acknowledgeTime {
		return owner
	}
	mirror := record.FindCountedFollower(wire.Role_ROLE_MIRROR)
	if mirror == nil || f.nodeImpairedUntil[owner.index] >= o.acknowledgeTime {
		return nil
	}
	if n := s.findNode(mirror.Member.Node); s.isFollowerUsable(o, mirror, owner) {
		return n
	}
	return nil
}

// isFollowerUsable reports whether follower has kept its role, and has had no fault and a working
// path to source from lossWindow before the acknowledgement of o.
func (s *simulation) isFollowerUsable(o *operation, follower *wire.Follower, source *node) bool {
	f, n := &s.faults, s.findNode(follower.Member.Node)
	record := o.connection.group.record
	current := record.FindFollower(n.name)
	isCounted := current.GetNumber() == follower.Number && current.State == wire.FollowerState_FOLLOWER_STATE_COUNTED
	faultEnd := max(f.stoppedUntil[n.index], f.pathImpairedUntil[source.index][n.index])
	return (isCounted || record.Owner.Node == n.name) && !s.isStoreLost(follower.Member) && faultEnd < o.acknowledgeTime-lossWindow
}

// isBufferedRemotely reports whether a follower has the write o in memory, and would store it at a seal.
func (s *simulation) isBufferedRemotely(o *operation) bool {
	e := o.connection.epoch
	return slices.ContainsFunc(s.nodes, func(n *node) bool {
		return n.region != o.connection.instance.node.region && n.instance != nil &&
			n.instance.getReplica(e.group).Record.GetEpoch() >= e.number &&
			uint64(n.instance.engine.GetTailEnd(e.group.id)) >= o.sequence
	})
}

// checkShipped runs lossWindow after the acknowledgement of o under record. If a node that holds the write has
// had a working path to a remote follower, the write must be in another region: the home region could fail now.
func (s *simulation) checkShipped(o *operation, record *wire.GroupRecord) {
	e := o.connection.epoch
	if s.hasLeftRegion(o) || e.group.isDeleted {
		return
	}
	if s.isBufferedRemotely(o) {
		s.countPath("write buffered at the end of the loss window")
		s.scheduleEvent(time.Second, func() { s.checkShipped(o, record) }) // The follower must keep it.
		return
	}
	holder := s.findTailHolder(o, record)
	if holder == nil {
		return
	}
	for _, follower := range record.Followers {
		if n := s.findNode(follower.Member.Node); n.region != holder.region && s.isFollowerUsable(o, follower, holder) {
			s.reportFailure("sequence %d of %s is in no other region %s after its acknowledgement, although node %s, follower %s and their path had no fault",
				o.sequence, e, s.now-o.acknowledgeTime, holder.name, n.name)
		}
	}
}
