package coordinator

import (
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// A rebuild keeps a clone pending, so that it is not served without a remote copy. An owner that
// the rebuild has not reached may have served it under a later record. Until the group's first
// recovery has shown which is the case, no failure deletes the clone.

// isAwaitingFirstRecovery reports whether record comes from a rebuild, and no epoch has begun since.
func isAwaitingFirstRecovery(record *wire.GroupRecord) bool { return record.MinNextEpoch != 0 }

// mayHaveServedClone reports whether r continues a pending clone whose clients have written, or may have.
func (r *recovery) mayHaveServedClone() bool {
	const baseEnd = uint64(store.BaseSequence)
	markerCount := uint64(len(r.record.Snapshots))
	mayHaveWrites := r.choice.fork > baseEnd+markerCount || r.choice.fork >= baseEnd && !r.choice.isLossless
	return isAwaitingFirstRecovery(r.record) && mayHaveWrites
}
