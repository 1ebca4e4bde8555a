package replication

import (
	"bytes"
	"slices"

	"github.com/epochvol/epochvol/internal/pool"
	"github.com/epochvol/epochvol/internal/store"
)

// A zeroing is a trim or a write-zeroes. It can take space: for the blocks that it covers in part,
// and in the index. The owner first reduces its record to what it changes. What remains obeys the
// same limits as a write, unless it frees as much as it takes.

// maxLookupBlockCount ends a batch of lookups, for which the group's later writes wait.
const maxLookupBlockCount = 1 << 16

// zeroingState says what is known of the blocks that a zeroing covers whole.
type zeroingState uint8

const (
	zeroingUnknown zeroingState = iota
	zeroingLookupRunning
	zeroingCoversData
	zeroingCoversNoData
	// zeroingReduced means that the record is final.
	zeroingReduced
)

// reduceZeroing completes the record of the first waiting write, whose edges are loaded.
// It returns false if w must wait.
func (o *owner) reduceZeroing(w *write) (isReduced bool) {
	switch {
	case w.zeroing == zeroingReduced:
		return true
	case w.zeroing == zeroingLookupRunning:
		return false
	case w.zeroing == zeroingUnknown && w.record.HasZeroedBlocks():
		o.lookUpZeroedBlocks()
		return false
	}
	changesData := w.zeroing == zeroingCoversData || slices.ContainsFunc(w.edges, writeEdge.coversNonzeroBytes)
	w.zeroing = zeroingReduced
	if !changesData {
		o.replaceZeroing(w, store.KindZeroRedundant, nil)
	} else if len(w.edges) > 0 && w.mergeEdges(o.group.metadata.Record) == nil { // admitWrite reports an error.
		o.omitZeroEdges(w)
	}
	return true
}

func containsOnlyZeros(data []byte) bool { return bytes.Equal(data, zeroBlock[:len(data)]) }

// coversNonzeroBytes is also true if the block is unreadable.
func (e writeEdge) coversNonzeroBytes() bool {
	return e.content.err != nil || !containsOnlyZeros(e.content.data[e.start:e.end])
}

// getEffect takes the record's data, in which the edge is merged.
func (e writeEdge) getEffect(data []byte) store.EdgeEffect {
	switch {
	case containsOnlyZeros(data[e.dataIndex*store.BlockSizeBytes:][:store.BlockSizeBytes]):
		return store.EdgeZeroed
	case e.coversNonzeroBytes():
		return store.EdgeStored
	}
	return store.EdgeUnchanged
}

// omitZeroEdges removes the merged edges that hold only zeros, or are unchanged, from the record's data.
func (o *owner) omitZeroEdges(w *write) {
	data := w.record.Data
	head, tail := w.edges[0].getEffect(data), w.edges[len(w.edges)-1].getEffect(data)
	switch kind := store.GetZeroingKind(head, tail); {
	case kind == store.KindZero:
	case head == store.EdgeStored:
		o.replaceZeroing(w, kind, data[:store.BlockSizeBytes])
	case tail == store.EdgeStored:
		o.replaceZeroing(w, kind, data[store.BlockSizeBytes:])
	default:
		o.replaceZeroing(w, kind, nil)
	}
}

// replaceZeroing gives the record its final kind, and a copy of data.
func (o *owner) replaceZeroing(w *write, kind store.RecordKind, data []byte) {
	o.releaseEdges(w)
	previous := w.record.Buffer
	w.record.Kind, w.record.Data, w.record.Checksums, w.record.Buffer = kind, nil, nil, nil
	if data != nil {
		w.setData(pool.CopyToBuffer(data))
	}
	previous.ReleaseBuffer()
}

// zeroingLookup is the question whether blocks have data, for write.
type zeroingLookup struct {
	write   *write
	volume  store.VolumeID
	blocks  store.BlockRange
	hasData bool
}

// listZeroingLookups selects the first waiting zeroings whose blocks no earlier waiting write or
// zeroing touches. Either would outdate the result.
func (o *owner) listZeroingLookups() (lookups []zeroingLookup) {
	var earlierWrites []*store.Record
	var blockCount uint64
	for index := 0; index < min(o.waitingWrites.count, maxPreparedWriteCount) && blockCount < maxLookupBlockCount; index++ {
		w := *o.waitingWrites.getItem(index)
		volume, blocks := w.record.Volume, w.record.GetZeroedBlocks()
		overlapsBlocks := func(record *store.Record) bool {
			return record.Volume == volume && record.Offset < blocks.End*store.BlockSizeBytes &&
				record.Offset+record.Length > blocks.Start*store.BlockSizeBytes
		}
		if w.zeroing == zeroingUnknown && blocks.Start < blocks.End && !slices.ContainsFunc(earlierWrites, overlapsBlocks) {
			lookups = append(lookups, zeroingLookup{write: w, volume: volume, blocks: blocks})
			blockCount += blocks.End - blocks.Start
		}
		earlierWrites = append(earlierWrites, &w.record)
	}
	return lookups
}

func (o *owner) lookUpZeroedBlocks() {
	g, end, lookups := o.group, o.group.end, o.listZeroingLookups()
	for _, lookup := range lookups {
		lookup.write.zeroing = zeroingLookupRunning
	}
	g.queueBlockingRead(0, func() error {
		for index := range lookups {
			lookup := &lookups[index]
			hasData, err := g.engine.store.HasData(g.id, lookup.volume, lookup.blocks, end)
			if err != nil {
				return err
			}
			lookup.hasData = hasData
		}
		return nil
	}, func(err error) {
		for index := range lookups {
			lookups[index].write.zeroing = zeroingCoversData
			if err == nil && !lookups[index].hasData {
				lookups[index].write.zeroing = zeroingCoversNoData
			}
		}
		o.scheduleAdmission()
	})
}

// lookUpZeroingEffect is lookUpEffect for a zeroing. After an error w counts as growth.
func (o *owner) lookUpZeroingEffect(w *write) {
	g, record, pins, end := o.group, w.record, o.group.listPins(), o.group.end
	if pin := o.standby.getBasePin(); pin > 0 {
		pins = append(pins, pin)
	}
	var growthBytes int64
	g.queueBlockingRead(0, func() (err error) {
		growthBytes, err = g.engine.store.EstimateGrowthBytes(g.id, record, pins, end)
		return err
	}, func(err error) {
		switch {
		case err != nil:
			w.growth = writeGrowth{effect: effectGrowth, growthBytes: store.BlockSizeBytes}
		case growthBytes > 0:
			w.growth = writeGrowth{effect: effectGrowth, growthBytes: uint64(growthBytes)}
		case growthBytes == 0:
			w.growth = writeGrowth{effect: effectOverwrite, oldestSequence: 1}
		default:
			w.growth = writeGrowth{effect: effectReduction, oldestSequence: 1}
		}
		o.scheduleAdmission()
	})
}
