package polling

import (
	"cmp"
	"slices"

	"github.com/epochvol/epochvol/internal/coordinator/clusterstate"
)

// isRestored reports whether the store that a starting process found is older than the state that the node had reached.
func isRestored(n *clusterstate.Node) bool {
	if n.Status.ProcessId == cmp.Or(n.Record.ProcessId, n.Floors.GetRemovedProcessId()) {
		return false // The record and the positions already describe this process.
	}
	found := n.Status.Found
	return found.GetIncarnation() < n.Record.Incarnation || found.GetPosition() < n.GetStorePosition()
}

// isAwaitingPeers reports whether a node that shares a group with the starting node n has yet to report the last
// position that it heard of n. It requests those reports. A node that does not answer is not awaited beyond ReplyTimeout.
func (c *Poller) isAwaitingPeers(n *clusterstate.Node) (isAwaiting bool) {
	now := c.GetTime()
	// A former follower may have the only evidence, and a new controller has yet to ask it.
	isAwaiting = c.IsObservationNew(now) &&
		slices.ContainsFunc(c.NodeList, func(peer *clusterstate.Node) bool { return !peer.WasPolled })
	var names []string
	for _, g := range n.Groups {
		names = append(names, g.Record.ListNodes()...)
	}
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		peer := c.Nodes[name]
		mayAnswer := peer.IsReachable(now) || !peer.HasReplied(now) && c.IsObservationNew(now)
		if peer != nil && mayAnswer && peer.GroupRequestTime < n.ProcessTime {
			isAwaiting, peer.IsRefreshRequested = true, true
			peer.Wakeup.NotifyWaiters()
		}
	}
	return isAwaiting
}
