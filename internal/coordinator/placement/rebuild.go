package placement

import (
	"slices"

	"github.com/epochvol/epochvol/internal/wire"
)

// The owners that had standbys on a lost node share few partners, whose disks would limit the
// rebuild. Once a partner has its share of the copies, the nodes after the partners take the rest.

// A node's share is 1/minRebuildNodeCount of the lost node's copies.
const minRebuildNodeCount = 12

// findRebuildNode returns a node with room that has less than its share of the lost standbys to
// copy. It returns "" if there is none, or if request replaces no lost standby.
func (b *Batch) findRebuildNode(request Request) string {
	followers := request.Record.GetFollowers()
	index := slices.IndexFunc(followers, func(follower *wire.Follower) bool {
		n := b.candidates[follower.Member.Node]
		return follower.Role == wire.Role_ROLE_STANDBY && follower.Member.Region == request.Region &&
			n != nil && !n.IsAvailable
	})
	if index < 0 || !b.observer.ObserveRegion(request.Region).IsActive {
		return ""
	}
	lost := b.candidates[followers[index].Member.Node]
	shareBytes := lost.roleLoads[wire.Role_ROLE_STANDBY].DataBytes / minRebuildNodeCount
	return b.findCheapestNode(request, func(n *candidate) bool {
		queuedBytes := b.sumIncomingBytes(n) + n.chosenLoads[wire.Role_ROLE_STANDBY].DataBytes
		return queuedBytes <= shareBytes && b.isWithinFillLimit(n, request)
	})
}
