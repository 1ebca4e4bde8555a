package replication

import (
	"slices"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/store"
)

// forcedSealFormatVersion is the first cluster version whose controllers all set SealRequest.IsForced.
const forcedSealFormatVersion = 3

// CanUnpinSealedRanges implements transfer.Replica. Only a forced recovery can commit a fork below a
// replica's horizon. Its seal either reports the unpinned ranges, or precedes this call.
func (r transferReplica) CanUnpinSealedRanges() bool {
	return r.engine.identity.FormatVersion >= forcedSealFormatVersion && store.Epoch(r.metadata.ForcedEpoch) != r.getEpoch()
}

// noteForcedSeal is durable before the reply to the seal.
func (g *group) noteForcedSeal() {
	g.metadata.ForcedEpoch = uint64(g.getEpoch())
	g.saveMetadata()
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
