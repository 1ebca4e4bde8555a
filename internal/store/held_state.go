package store

import (
	"fmt"
	"slices"
)

// A block without a version reads as zeros. That is right only where the replica has no hole, so
// every read of a volume's state names its sequence, and the store refuses one that it does not hold.

// requireState is the requirement of a reader of the volumes' state at the sequence at.
func requireState(at Sequence) viewRequirement { return viewRequirement{usesIndex: true, stateAt: at} }

// checkStateHeld returns ErrNotRetained unless the replica has every block as of the sequence at.
// maxSequence selects the replica's end.
func (r *replica) checkStateHeld(at Sequence) error {
	if at == maxSequence {
		at = r.getEnd()
	}
	isRetained := r.unpinnedThrough == 0 || slices.Contains(r.pins, at)
	if at == 0 || at <= r.ranges[0].End && isRetained {
		return nil
	}
	return fmt.Errorf("the state at sequence=%d of group=%d: ranges=%v unpinnedThrough=%d: %w",
		at, r.group, r.ranges, r.unpinnedThrough, ErrNotRetained)
}
