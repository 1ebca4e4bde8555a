package transfer

import (
	"time"

	"github.com/epochvol/epochvol/internal/wire"
)

// Any complete copy can supply a chunk: within an epoch a sequence has one record, and the hole
// closes only at the highest horizon of its sources. The owner lists those copies.

const (
	// After maxSourceFailureCount consecutive failures of a follower, the owner supplies the holes
	// for ownerFallbackDuration. One failure is normal, since a follower's horizon lags the owner's.
	maxSourceFailureCount = 4
	ownerFallbackDuration = time.Minute
)

// groupSources is what a replica knows of its group's other copies.
type groupSources struct {
	// copies is nil until the owner has sent it.
	copies          *wire.CompleteCopies
	failureCount    int
	fallbackEndTime time.Duration
}

// SetCompleteCopies stores the owner's list. The start of a stream passes nil.
func (g *Group) SetCompleteCopies(copies *wire.CompleteCopies) { g.sources.copies = copies }

// selectBackfillSource returns the nearest node with a complete copy, by preference the owner.
func (g *Group) selectBackfillSource() string {
	m, owner := g.manager, g.getRecord().GetOwner().GetNode()
	now := m.getTime()
	if now < g.sources.fallbackEndTime || !m.node.GetSource(owner).peer.IsRemote() {
		return owner
	}
	for _, node := range g.sources.copies.GetSourceNodes() {
		if peer := m.node.GetSource(node).peer; !peer.IsRemote() && !peer.IsUnreachable(now) {
			return node
		}
	}
	return owner
}

// recordSourceResult follows each chunk that the replica has requested from node.
func (g *Group) recordSourceResult(node string, err error) {
	s := &g.sources
	if err == nil || node == g.getRecord().GetOwner().GetNode() {
		s.failureCount = 0
		return
	}
	s.failureCount++
	if s.failureCount >= maxSourceFailureCount || findUnreadableNode(err) != "" {
		s.fallbackEndTime = g.manager.getTime() + ownerFallbackDuration
	}
}
