package replication

import (
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// An overwrite on the owner is new data on a follower that does not free the older version: a
// witness that lacks it, or a standby whose drill retains it.

// getLastDrillPin returns the sequence of the newest drill, or 0.
func (g *group) getLastDrillPin() (sequence store.Sequence) {
	for _, pin := range g.temporaryPins {
		if pin.drillID != 0 {
			sequence = max(sequence, pin.Sequence)
		}
	}
	return sequence
}

func (e *Engine) updateDrillPins() {
	e.classSpace.drillPins = nil
	if !isShortOfSpace(e.store.GetClaimedBytes(), e.store.GetUsableBytes()) {
		return
	}
	for _, g := range e.growth.groups {
		if sequence := g.getLastDrillPin(); sequence > 0 {
			pin := &wire.DrillPin{GroupId: uint64(g.id), Sequence: uint64(sequence)}
			e.classSpace.drillPins = append(e.classSpace.drillPins, pin)
		}
	}
}

// getFreeableStart returns the sequence after which the follower frees a version that is overwritten.
func (s *stream) getFreeableStart() (start store.Sequence) {
	if s == s.owner.witness {
		start = s.owner.getHorizon()
		if s.isActive && s.end > 0 {
			start = store.Sequence(s.rangeBounds[len(s.rangeBounds)-2])
		}
	}
	for _, pin := range s.peer.space.GetDrillPins() {
		if pin.GroupId == uint64(s.owner.group.id) {
			start = max(start, store.Sequence(pin.Sequence))
		}
	}
	return start
}

// isOverwriteOnFollower reports whether w frees as much as it stores on the follower.
func (s *stream) isOverwriteOnFollower(w *write) bool {
	return w.growth.effect == effectOverwrite && w.growth.oldestSequence > s.getFreeableStart()
}
