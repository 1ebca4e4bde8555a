package replication

import (
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/wire"
)

// Behind a partition, only a mirror hears how far an owner's store has advanced. It stores that position,
// so that a restore of the owner's disk is recognized even after the whole region has lost power.

const (
	// positionSaveTime is how long after a mirrored batch the owner's position is still saved.
	// The owner reports a position only once its commit has finished.
	positionSaveTime = diskStallTimeout
	// Positions are kept for an owner's last maxPositionsPerOwner incarnations.
	maxPositionsPerOwner = 2
)

// mirrorActivity is the weight that a peer's log session had delivered at its last change.
type mirrorActivity struct {
	appliedBytes uint64
	saveDeadline time.Duration
}

// saveOwnerPosition stores the position in the header of a lease request. No reply waits for that.
func (p *peer) saveOwnerPosition(incarnation uint64, header *wire.PeerMessage) {
	e, logLink := p.engine, p.accepted[LaneLog]
	if p.isRemote() || logLink == nil {
		return
	}
	now := e.getTime()
	if appliedBytes := logLink.receiver.appliedBytes; appliedBytes != p.mirrorActivity.appliedBytes {
		p.mirrorActivity = mirrorActivity{appliedBytes, now + positionSaveTime}
	}
	// Without the deadline, two idle nodes would each advance their position by saving the other's.
	if now >= p.mirrorActivity.saveDeadline || e.isDiskStalled(now) {
		return
	}
	e.identity.OwnerPositions = replaceOwnerPosition(e.identity.OwnerPositions, &wire.OwnerPosition{
		Node: p.name, Incarnation: incarnation, StoreId: header.StoreId, Position: header.StorePosition,
	})
	e.saveIdentity()
	e.callWhenDurable(func() {})
}

// replaceOwnerPosition returns a new slice, since a status that is being sent may share positions.
func replaceOwnerPosition(positions []*wire.OwnerPosition, latest *wire.OwnerPosition) []*wire.OwnerPosition {
	kept, ownerCount := []*wire.OwnerPosition{latest}, 1
	for _, position := range slices.Backward(positions) {
		if position.Node == latest.Node {
			if position.Incarnation == latest.Incarnation || ownerCount == maxPositionsPerOwner {
				continue
			}
			ownerCount++
		}
		kept = append(kept, position)
	}
	slices.Reverse(kept)
	return kept
}
