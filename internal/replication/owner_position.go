package replication

import (
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/wire"
)

// A restored disk looks like a crash to its own node. Each node therefore stores how far its peers'
// stores have advanced, so that the restore is recognized even after all of them have restarted.

const (
	// Positions are kept for a peer's last maxPositionsPerOwner incarnations.
	maxPositionsPerOwner = 4
	// These are the least times between two saved positions of one peer. Behind a partition, only
	// the nodes of its own region hear it.
	positionSaveInterval       = mirrorCommitDelay / 2
	remotePositionSaveInterval = 150 * time.Millisecond
)

// mirrorActivity limits the rate at which a peer's position is saved.
type mirrorActivity struct {
	// These are the highest position that was heard of the peer's store, and the process that sent it.
	storeID, position, incarnation uint64
	isUnsaved                      bool
	nextSaveTime                   time.Duration
}

// notePosition stores the position in the header of a lease request or a log batch. Those arrive on
// the sessions that the peer has opened, and only such a session names its incarnation.
func (p *peer) notePosition(incarnation uint64, header *wire.PeerMessage) {
	heard := &p.mirrorActivity
	if header.StoreId != heard.storeID || header.StorePosition > heard.position {
		heard.storeID, heard.position, heard.incarnation, heard.isUnsaved = header.StoreId, header.StorePosition, incarnation, true
	}
	p.savePosition()
}

// savePosition also runs in each tick, since a failed peer sends no message after a position that the
// interval or a stalled disk has held back. No reply waits for the commit.
func (p *peer) savePosition() {
	e, heard := p.engine, &p.mirrorActivity
	if !heard.isUnsaved {
		return
	}
	now, interval := e.getTime(), positionSaveInterval
	if now < heard.nextSaveTime || e.isDiskStalled(now) {
		return
	}
	if p.isRemote() {
		interval = remotePositionSaveInterval
	}
	heard.isUnsaved, heard.nextSaveTime = false, now+interval
	positions := replaceOwnerPosition(e.identity.OwnerPositions, &wire.OwnerPosition{
		Node: p.name, Incarnation: heard.incarnation, StoreId: heard.storeID, Position: heard.position,
	})
	e.identity.OwnerPositions = slices.DeleteFunc(positions, func(position *wire.OwnerPosition) bool {
		return position.Node != e.options.NodeName && e.peers[position.Node] == nil // It was removed.
	})
	e.commit.hasUnsavedPositions = true
	e.scheduleMirrorCommit()
}

// addPositionsToCommit precedes the start of a commit. Like a registration, its mutation does not
// count in the reported position, or two idle nodes would each advance by saving the other's.
func (e *Engine) addPositionsToCommit() {
	if e.commit.hasUnsavedPositions {
		position := e.store.GetPosition()
		e.identity.PositionBeforeRegistration = uint64(e.getReportedPosition(position))
		e.identity.RegistrationPosition = uint64(position + 1)
		e.saveIdentity()
	}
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

// endProof says whether a follower can rule out that a restore of its disk has cost confirmed records
// of the epoch. It can if the epoch began while this process ran, or once the owner has told this
// process what is confirmed, since no fork below that is accepted without force. A reset of the replica ends the proof.
type endProof struct {
	isProven       bool
	ownerConfirmed uint64
}

func (p *endProof) applyStart(start *wire.StreamStart) {
	if start.Confirmed != nil {
		*p = endProof{isProven: true, ownerConfirmed: max(p.ownerConfirmed, *start.Confirmed)}
	}
}
