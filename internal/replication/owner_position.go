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
	maxPositionsPerOwner = 4
	// positionSaveInterval is the least time between two saved positions of one owner.
	positionSaveInterval = mirrorCommitDelay / 2
)

// mirrorActivity is the weight that a peer's log session had delivered at its last change.
type mirrorActivity struct {
	appliedBytes uint64
	saveDeadline time.Duration
	nextSaveTime time.Duration
}

// saveOwnerPosition stores the position in the header of a lease request or a log batch.
// No reply waits for that.
func (p *peer) saveOwnerPosition(incarnation uint64, header *wire.PeerMessage) {
	e, logLink := p.engine, p.accepted[LaneLog]
	if p.isRemote() || logLink == nil {
		return
	}
	now := e.getTime()
	if appliedBytes := logLink.receiver.appliedBytes; appliedBytes != p.mirrorActivity.appliedBytes {
		p.mirrorActivity.appliedBytes, p.mirrorActivity.saveDeadline = appliedBytes, now+positionSaveTime
	}
	// Without the deadline, two idle nodes would each advance their position by saving the other's.
	if now >= p.mirrorActivity.saveDeadline || now < p.mirrorActivity.nextSaveTime || e.isDiskStalled(now) {
		return
	}
	p.mirrorActivity.nextSaveTime = now + positionSaveInterval
	e.identity.OwnerPositions = replaceOwnerPosition(e.identity.OwnerPositions, &wire.OwnerPosition{
		Node: p.name, Incarnation: incarnation, StoreId: header.StoreId, Position: header.StorePosition,
	})
	e.saveIdentity()
	e.scheduleMirrorCommit()
}

// keepFoundPosition adds to the identity where the previous incarnation ended. A mirror may answer
// only after another restart, when the store has advanced.
func (e *Engine) keepFoundPosition() {
	if e.found.StoreId == 0 {
		return
	}
	e.identity.OwnerPositions = replaceOwnerPosition(e.identity.OwnerPositions, &wire.OwnerPosition{
		Node: e.options.NodeName, Incarnation: e.found.Incarnation,
		StoreId: e.found.StoreId, Position: e.found.Position,
	})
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
