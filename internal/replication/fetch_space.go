package replication

import "github.com/epochvol/epochvol/internal/store"

// findLastHeldSnapshot returns the sequence of the last snapshot in the first range, or 0.
func (g *group) findLastHeldSnapshot() (last store.Sequence) {
	if g.metadata.UndoneDeletions != nil { // A restored pin may lack its state.
		return 0
	}
	for _, sequence := range g.listSnapshotPins() {
		if sequence <= g.getCompleteEnd() {
			last = sequence
		}
	}
	return last
}

// ListSnapshotPins implements transfer.Replica.
func (r transferReplica) ListSnapshotPins() []store.Sequence { return r.listSnapshotPins() }
