package replication

import (
	"maps"
	"slices"

	"github.com/epochvol/epochvol/internal/store"
)

// Each node fills a clone by itself, so an overwrite on the owner can be new data on a follower whose
// fill has not ended. A remote follower reports the last sequence that its bases retain.

// updateBasePins confirms each replica again whose pin has changed.
func (e *Engine) updateBasePins() {
	previous := e.classSpace.basePins
	if len(previous) == 0 && e.transfers.GetBaseCount() == 0 {
		return
	}
	current := e.store.ListBasePins()
	e.classSpace.basePins = current
	if maps.Equal(previous, current) {
		return
	}
	ids := slices.AppendSeq(slices.Collect(maps.Keys(previous)), maps.Keys(current))
	slices.Sort(ids)
	for _, id := range ids {
		if g := e.groups[id]; g != nil && previous[id] != current[id] && g.holdsRemoteCopy() {
			g.scheduleConfirmation()
		}
	}
}

// getBasePin returns the last sequence that the follower's bases retain, or 0. It accepts a nil stream.
func (s *stream) getBasePin() store.Sequence {
	if s == nil {
		return 0
	}
	return store.Sequence(s.backfill.GetBasePin())
}

// isRetainedByBase reports whether the follower keeps a version that w replaces. It accepts a nil stream.
func (s *stream) isRetainedByBase(w *write) bool { return w.growth.oldestSequence <= s.getBasePin() }
