package coordinator

import (
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// A rebuild keeps a clone pending, so that it is not served without a remote copy. An owner that
// the rebuild has not reached may have served it under a later record. No failure deletes such a
// clone, and it fails over like any volume.

// mayHaveServedClone reports whether the pending clone of record may have had clients: no recovery
// has followed the rebuild yet, or one has found a log beyond the clone's base.
func mayHaveServedClone(record *wire.GroupRecord) bool {
	return record.MinNextEpoch != 0 || record.GetFork() > uint64(store.BaseSequence)
}

// continuesServedClone reports whether r keeps the data of a pending clone that may have had clients.
func (r *recovery) continuesServedClone() bool {
	return mayHaveServedClone(r.record) && r.choice.fork >= uint64(store.BaseSequence)
}
