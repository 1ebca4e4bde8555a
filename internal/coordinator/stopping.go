package coordinator

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/quorum"
	"github.com/epochvol/epochvol/internal/wire"
)

// A node that gets SIGTERM reports that it is stopping, and serves until a poll permits its exit.
// Meanwhile its groups are handed to their mirrors, and its mirrors are retired with their data.
// Unlike a drain, this copies nothing.

func (n *node) isStopping() bool { return n.status.GetIsStopping() }

// announceStop records that the stop of n is no failure, which also tells the owners to release their mirrors on it.
func (c *Coordinator) announceStop(n *node) {
	if !n.isStopping() || n.record.IsStopping() || n.isAnnouncingStop || c.canStop(n, c.getTime()) {
		return
	}
	next := proto.CloneOf(n.record)
	next.StoppingIncarnation = next.Incarnation
	n.isAnnouncingStop = true
	c.SpawnTask(func(task *eventloop.Task) {
		c.commitTransactions(task, createPut(quorum.TableNodes.GetKey(next.Name), n.revision, next))
		n.isAnnouncingStop = false
	})
}

// canStop reports whether n is stopping, and no client would gain from a further wait.
func (c *Coordinator) canStop(n *node, now time.Duration) bool {
	if !n.isStopping() {
		return false
	}
	if !n.isUp(now) || c.checkQuorum() != nil {
		return true
	}
	for _, g := range n.groups {
		if c.isDelayingStop(g, n, now) {
			return false
		}
	}
	return n.record.IsStopping()
}

// isDelayingStop reports whether n has a role in g that it can give up.
func (c *Coordinator) isDelayingStop(g *group, n *node, now time.Duration) bool {
	owner := c.findStore(g.record.Owner)
	if owner != n {
		mirror := c.findStore(g.record.FindCountedFollower(wire.Role_ROLE_MIRROR).GetMember())
		if mirror == n {
			// If the owner has failed, only this process can make the recovery lossless.
			return owner == nil || !owner.isStopping()
		}
		// Until the new owner serves, the last writes of n are in no other region.
		isHandingOver := g.record.PreferredOwner == n.record.Name && !g.status.GetIsServing()
		return isHandingOver && owner.isUp(now) && !owner.isStopping()
	}
	if g.isBusy || c.hasStalledMirror(g.record, now) {
		return true
	}
	if !c.findMirrorCandidate(g.record, now).isHealthy(now) {
		return false
	}
	status := c.getStatus(g, now)
	// A stall is reported only after 2 s. A handover that it has aborted leaves a new epoch.
	mayBecomeReady := status == nil || status.IsMirrorUnresponsive || now-g.epochTime < replyTimeout
	return mayBecomeReady || status.IsServing && status.IsMirrorComplete
}

// hasStalledMirror reports whether a present or former mirror may soon recover from a stall of its disk.
// The owner serves meanwhile, and its exit would end that.
func (c *Coordinator) hasStalledMirror(record *wire.GroupRecord, now time.Duration) bool {
	return record.NeedsMirrorCopy() && slices.ContainsFunc(record.Followers, func(follower *wire.Follower) bool {
		n := c.findStore(follower.Member)
		return n != nil && n.region.name == record.Owner.Region && !n.isStopping() && n.diskStall.isAwaited(now)
	})
}

// maxAwaitedStallTime is short, since the stopping node keeps its region from failing over,
// and the groups of a node whose disk stays hung may need that.
const maxAwaitedStallTime = 10 * time.Second

// diskStall holds the times of the first and the last report of a node's latest stall, or zeros.
type diskStall struct{ startTime, lastTime time.Duration }

func (s *diskStall) noteReport(now time.Duration) {
	if !s.isRecent(now) {
		s.startTime = now
	}
	s.lastTime = now
}

// isRecent includes the time in which the node catches up.
func (s *diskStall) isRecent(now time.Duration) bool {
	return s.lastTime != 0 && now-s.lastTime < connectTimeout
}

func (s *diskStall) isAwaited(now time.Duration) bool {
	return s.isRecent(now) && s.lastTime-s.startTime < maxAwaitedStallTime
}
