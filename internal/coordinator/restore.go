package coordinator

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/quorum"
	"github.com/epochvol/epochvol/internal/wire"
)

// A disk that was restored to an earlier state looks like a crash to its own process. What others have seen
// shows the difference: a node's peers know its store's position, and the nodes know the quorum's revision.

const (
	// startTimeout covers the wait for a starting node's peers, and its registration.
	startTimeout = 2 * replyTimeout
	// maxTermCount terms are kept. A node whose revision precedes them all cannot be checked.
	maxTermCount = 32
)

// noteStorePosition ignores the position of any store but the registered one. n may be nil.
func (n *node) noteStorePosition(storeID, position uint64) {
	if n != nil && storeID == n.record.StoreId {
		n.storePosition = max(n.storePosition, position)
	}
}

// getPublishedPosition returns the quorum's position of the registered store, or 0.
func (n *node) getPublishedPosition() uint64 {
	if n.floors.GetStoreId() != n.record.StoreId {
		return 0
	}
	return n.floors.GetStorePosition()
}

func (n *node) getStorePosition() uint64 { return max(n.storePosition, n.getPublishedPosition()) }

// isRestored reports whether the store that a starting process found is older than the state that the node had reached.
func (n *node) isRestored() bool {
	if n.status.ProcessId == cmp.Or(n.record.ProcessId, n.floors.GetRemovedProcessId()) {
		return false // The record and the positions already describe this process.
	}
	found := n.status.Found
	return found.GetIncarnation() < n.record.Incarnation || found.GetPosition() < n.getStorePosition()
}

// isAwaitingPeers reports whether a node that shares a group with the starting node n has yet to report the last
// position that it heard of n. It requests those reports. A node that does not answer is not awaited beyond replyTimeout.
func (c *Coordinator) isAwaitingPeers(n *node) (isAwaiting bool) {
	now := c.getTime()
	// A former follower may have the only evidence, and a new controller has yet to ask it.
	isAwaiting = now-c.observationStart < replyTimeout &&
		slices.ContainsFunc(c.nodeList, func(peer *node) bool { return !peer.wasPolled })
	var names []string
	for _, g := range n.groups {
		names = append(names, g.record.ListNodes()...)
	}
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		peer := c.nodes[name]
		mayAnswer := peer.isReachable(now) || !peer.hasReplied(now) && now-c.observationStart < replyTimeout
		if peer != nil && mayAnswer && peer.groupRequestTime < n.processTime {
			isAwaiting, peer.isRefreshRequested = true, true
			peer.wakeup.NotifyWaiters()
		}
	}
	return isAwaiting
}

// hasStartingFollower reports whether a remote follower is about to serve. An owner's restart waits for it,
// for at most startTimeout, because its log may be the only evidence that the owner's disk was restored.
func (c *Coordinator) hasStartingFollower(g *group, now time.Duration) bool {
	return slices.ContainsFunc(g.record.Followers, func(follower *wire.Follower) bool {
		n := c.findStore(follower.Member)
		return isRemote(follower) && n.isAboutToServe(now)
	})
}

func (n *node) isAboutToServe(now time.Duration) bool {
	return n.hasReplied(now) && n.status.Revision == 0 && now-n.processTime < startTimeout
}

// findTermID returns the ID of the term that revision belongs to, or 0 if it precedes every recorded term.
func (c *cache) findTermID(revision int64) uint64 {
	for _, term := range slices.Backward(c.cluster.Terms) {
		if term.StartRevision <= revision {
			return term.Id
		}
	}
	return 0
}

// commitTerm records this coordinator's term before its first change, so that no revision is reused within a term.
// Concurrent calls commit the same value, and all but one conflict.
func (c *Coordinator) commitTerm(task *eventloop.Task) error {
	isRecorded := func() bool {
		return slices.ContainsFunc(c.cluster.Terms, func(term *wire.CoordinatorTerm) bool { return term.Id == c.termID })
	}
	if c.cluster == nil || isRecorded() {
		return nil
	}
	next := proto.CloneOf(c.cluster)
	next.Terms = append(next.Terms[max(0, len(next.Terms)+1-maxTermCount):], &wire.CoordinatorTerm{Id: c.termID})
	if err := c.commitUnchecked(task, createPut(quorum.TableCluster.GetKey(""), c.clusterRevision, next))[0]; !isRecorded() {
		return err
	}
	return nil
}
