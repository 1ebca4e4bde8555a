package replication

import (
	"maps"

	"github.com/epochvol/epochvol/internal/store"
)

// Whether a zeroing frees space on a follower depends on that follower's ranges and pins. One that
// its limits would refuse is therefore looked up in its own index, while the batch waits.

type recordKey struct {
	group    store.GroupID
	epoch    store.Epoch
	sequence store.Sequence
}

type receivedZeroings struct {
	// isLookedUp refers to the receiver's first held batch.
	isLookedUp bool
	// freeingRecords are exempt from every limit.
	freeingRecords map[recordKey]bool
}

type zeroingEstimate struct {
	key         recordKey
	record      store.Record
	pins        []store.Sequence
	end         store.Sequence
	growthBytes int64
}

func (g *group) isKnownToFreeSpace(record *store.Record) bool {
	r := g.inbound.receiver
	return r != nil && r.zeroings.freeingRecords[recordKey{g.id, g.getEpoch(), record.Sequence}]
}

// startZeroingLookup reports whether message must wait. It then calls applyHeldBatches later.
func (r *receiver) startZeroingLookup(message *Message) bool {
	e, z := r.engine, &r.zeroings
	if z.isLookedUp {
		z.isLookedUp = false
		return false
	}
	// A record whose data is still arriving keeps its result.
	maps.DeleteFunc(z.freeingRecords, func(key recordKey, _ bool) bool {
		g := r.findGroup(key.group, key.epoch)
		return g == nil || g.inbound.partial == nil || g.inbound.partial.Sequence != key.sequence
	})
	estimates := r.listRefusedZeroings(message)
	if len(estimates) == 0 {
		return false
	}
	var err error
	e.scheduler.RunBlocking(func() {
		for index := 0; index < len(estimates) && err == nil; index++ {
			next := &estimates[index]
			next.growthBytes, err = e.store.EstimateGrowthBytes(next.key.group, next.record, next.pins, next.end)
		}
	}, func() {
		if e.checkStoreError(err) == nil {
			r.applyZeroingEstimates(estimates)
		}
		z.isLookedUp = true
		r.applyHeldBatches()
	})
	return true
}

func (r *receiver) listRefusedZeroings(message *Message) (estimates []zeroingEstimate) {
	for index := range message.fragments {
		fragment := &message.fragments[index]
		record := &fragment.record
		if record.Kind == store.KindWrite || record.Sequence == 0 || !record.HasZeroedBlocks() {
			continue
		}
		g := r.engine.groups[fragment.group] // The start of its stream can be in the same batch.
		if g == nil || g.getEpoch() != fragment.epoch || g.mirror != nil || g.canStoreRecord(record) {
			continue
		}
		pins, ranges := g.listPins(), g.getRanges()
		if !r.engine.store.HasUnpinnedRanges(g.id) {
			pins = append(pins, ranges[len(ranges)-1].Start)
		}
		estimates = append(estimates, zeroingEstimate{
			key:    recordKey{g.id, fragment.epoch, record.Sequence},
			record: store.Record{Kind: record.Kind, Volume: record.Volume, Offset: record.Offset, Length: record.Length},
			pins:   pins, end: g.end,
		})
	}
	return estimates
}

func (r *receiver) applyZeroingEstimates(estimates []zeroingEstimate) {
	z := &r.zeroings
	if z.freeingRecords == nil {
		z.freeingRecords = map[recordKey]bool{}
	}
	for _, estimate := range estimates {
		hasData := estimate.record.CountDataBlocks() > 0
		z.freeingRecords[estimate.key] = estimate.growthBytes < 0 || estimate.growthBytes == 0 && !hasData
	}
}
