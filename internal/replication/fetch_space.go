package replication

import (
	"slices"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/store"
)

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

// MeasureEvictableBytes implements transfer.Replica. It omits what it cannot read.
func (r transferReplica) MeasureEvictableBytes(task *eventloop.Task) int64 {
	e := r.engine
	var err error
	for isDone := false; !isDone && err == nil; err = e.checkStoreError(err) {
		task.RunBlocking(func() { isDone, err = e.store.FreeOverwrittenBlocks() })
	}
	copies := slices.DeleteFunc(slices.Clone(e.classSpace.optionalGroups), func(g *group) bool { return !g.isCopyEvictable() })
	copyBytes, _ := e.estimateDataBytes(task, copies)
	totalBytes := e.mirrors.copyBytes
	for _, dataBytes := range copyBytes {
		totalBytes += dataBytes
	}
	for _, drill := range e.measureDrills(task) {
		totalBytes += drill.retainedBytes
	}
	return int64(totalBytes)
}

// ListSnapshotPins implements transfer.Replica.
func (r transferReplica) ListSnapshotPins() []store.Sequence { return r.listSnapshotPins() }
