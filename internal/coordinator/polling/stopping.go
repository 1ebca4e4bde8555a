package polling

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/epochvol/epochvol/internal/coordinator/clusterstate"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/quorum"
	"github.com/epochvol/epochvol/internal/wire"
)

// announceStop records that the stop of n is no failure, which also tells the owners to release their mirrors on it.
func (c *Poller) announceStop(n *session) {
	if !n.IsStopping() || n.Record.IsStopping() || n.isAnnouncingStop || c.canStop(n.Node, c.GetTime()) {
		return
	}
	next := proto.CloneOf(n.Record)
	next.StoppingIncarnation = next.Incarnation
	n.isAnnouncingStop = true
	c.SpawnTask(func(task *eventloop.Task) {
		c.CommitTransactions(task, clusterstate.CreatePut(quorum.TableNodes.GetKey(next.Name), n.Revision, next))
		n.isAnnouncingStop = false
	})
}

// canStop reports whether n is stopping, and no client would gain from a further wait.
func (c *Poller) canStop(n *clusterstate.Node, now time.Duration) bool {
	if !n.IsStopping() {
		return false
	}
	if !n.IsUp(now) || c.CheckQuorum() != nil {
		return true
	}
	for _, g := range n.Groups {
		if c.isDelayingStop(g, n, now) {
			return false
		}
	}
	return n.Record.IsStopping()
}

// isDelayingStop reports whether n has a role in g that it can give up.
func (c *Poller) isDelayingStop(g *clusterstate.Group, n *clusterstate.Node, now time.Duration) bool {
	owner := c.FindStore(g.Record.Owner)
	if owner != n {
		mirror := c.FindStore(g.Record.FindCountedFollower(wire.Role_ROLE_MIRROR).GetMember())
		if mirror == n {
			// If the owner has failed, only this process can make the recovery lossless.
			return owner == nil || !owner.IsStopping()
		}
		// Until the new owner serves, the last writes of n are in no other region.
		isHandingOver := g.Record.PreferredOwner == n.Record.Name && !g.Status.GetIsServing()
		return isHandingOver && owner.IsUp(now) && !owner.IsStopping()
	}
	if g.IsBusy || c.hasStalledMirror(g.Record, now) {
		return true
	}
	if !c.recoverer.FindMirrorCandidate(g.Record, now).IsHealthy(now) {
		return false
	}
	status := c.GetGroupStatus(g, now)
	// A stall is reported only after 2 s. A handover that it has aborted leaves a new epoch.
	mayBecomeReady := status == nil || status.IsMirrorUnresponsive || now-g.EpochTime < clusterstate.ReplyTimeout
	return mayBecomeReady || status.IsServing && status.IsMirrorComplete
}

// hasStalledMirror reports whether a present or former mirror may soon recover from a stall of its disk.
// The owner serves meanwhile, and its exit would end that.
func (c *Poller) hasStalledMirror(record *wire.GroupRecord, now time.Duration) bool {
	return record.NeedsMirrorCopy() && slices.ContainsFunc(record.Followers, func(follower *wire.Follower) bool {
		n := c.FindStore(follower.Member)
		return n != nil && n.Region.Name == record.Owner.Region && !n.IsStopping() && n.DiskStall.IsAwaited(now)
	})
}
