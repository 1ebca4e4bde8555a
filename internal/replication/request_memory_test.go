package replication

import (
	"testing"
	"unsafe"

	"github.com/epochvol/epochvol/internal/blockio"
	"github.com/epochvol/epochvol/internal/pool"
	"github.com/epochvol/epochvol/internal/store"
)

func TestOnlyTheFirstWaitingWritesLoadTheirEdges(t *testing.T) {
	o := startSharedNode(t).addOwners("tenant", 1)[0]
	h := &Handle{group: o.group, owner: o, volume: 1}
	for index := range uint64(1000) {
		h.SubmitWrite(h.PrepareWrite(&blockio.Request{Offset: index<<20 + 512, Length: 2 << 30}, store.KindZero))
	}
	if edgeCount := len(o.edgeBlocks); edgeCount != 2*maxPreparedWriteCount {
		t.Errorf("edgeCount=%d, expected %d", edgeCount, 2*maxPreparedWriteCount)
	}
}

func TestUnalignedWriteHoldsOneCopyOfItsPayload(t *testing.T) {
	buffer := pool.AllocateBuffer(1 << 20)
	request := &blockio.Request{Offset: 512, Length: 1 << 20, Data: buffer.Data, Buffer: buffer}
	new(Handle).PrepareWrite(request, store.KindWrite)
	if request.Data != nil || request.Buffer != nil {
		t.Errorf("the request keeps payloadBytes=%d beside the record's copy", len(request.Data))
	}
}

func TestBlockStatusKeepsOnlyTheExtentsOfOneReply(t *testing.T) {
	runs := make([]store.AllocationRun, 4*blockio.MaxExtentCount)
	for index := range runs {
		runs[index] = store.AllocationRun{BlockCount: 1, HasData: index%2 == 0}
	}
	if extentCount := cap(convertAllocation(runs, 0, 1<<30)); extentCount != blockio.MaxExtentCount {
		t.Errorf("extentCount=%d, expected %d", extentCount, blockio.MaxExtentCount)
	}
}

func TestMirrorIsChargedTheMemoryOfRecordsWithoutData(t *testing.T) {
	m := startTestMirror(t)
	m.receiveRecord(&store.Record{Sequence: 1, Epoch: 1, Kind: store.KindZero, Volume: 1, Length: store.BlockSizeBytes})
	if minBytes := 2 * uint64(unsafe.Sizeof(store.Record{})); m.engine.mirrors.tailBytes < minBytes {
		t.Errorf("tailBytes=%d, expected at least %d", m.engine.mirrors.tailBytes, minBytes)
	}
}

func TestOwnerIsChargedTheMemoryOfRecordsWithoutData(t *testing.T) {
	n := startSharedNode(t)
	n.addOwners("tenant", 1)[0].appendRecord(logEntry{record: store.Record{Kind: store.KindZeroRedundant, Volume: 1}})
	if minBytes := 2 * uint64(unsafe.Sizeof(logEntry{})); n.admission.retainedBytes < minBytes {
		t.Errorf("retainedBytes=%d, expected at least %d", n.admission.retainedBytes, minBytes)
	}
}
