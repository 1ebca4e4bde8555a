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

// hasStalledMirror reports whether the disk of a present or former mirror is stalled, or has had less
// than connectTimeout to catch up since. The owner serves meanwhile, and its exit would end that.
func (c *Coordinator) hasStalledMirror(record *wire.GroupRecord, now time.Duration) bool {
	return record.NeedsMirrorCopy() && slices.ContainsFunc(record.Followers, func(follower *wire.Follower) bool {
		n := c.findStore(follower.Member)
		return n != nil && n.region.name == record.Owner.Region && !n.isStopping() && n.diskStallTime != 0 && now-n.diskStallTime < connectTimeout
	})
}
