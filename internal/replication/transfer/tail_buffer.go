package transfer

import (
	"errors"
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/store"
)

const (
	// maxTailBufferBytes bounds the tail buffers of a node. A further tail waits for its seal.
	maxTailBufferBytes = 256 << 20
	// A buffer is dropped tailBufferLifetime after its last offer, unless the owner is still suspected.
	tailBufferLifetime = 5 * time.Second
)

var errTailBuffersFull = errors.New("the node's tail buffers are full")

// tailBuffer holds the tail of a silent owner in memory, until the epoch is sealed. An unsealed
// replica must not store it: it would confirm records that the owner's disk may lack.
type tailBuffer struct {
	// records are consecutive. They are valid while the replica's change count is changeCount.
	records     []*store.Record
	changeCount uint64
	dataBytes   int
	offerTime   time.Duration
}

// GetTailEnd returns the last sequence of the replica and its buffer.
func (g *Group) GetTailEnd() store.Sequence {
	end, b := g.replica.GetState().End, &g.tail.buffer
	if len(b.records) == 0 || b.changeCount != g.getChangeCount() {
		return end
	}
	return max(end, b.records[len(b.records)-1].Sequence)
}

// bufferTailRecords has the precondition of storeTailRecords, with GetTailEnd as the end.
func (g *Group) bufferTailRecords(records []*store.Record) error {
	m, b := g.manager, &g.tail.buffer
	for _, record := range records {
		if record.Sequence <= g.GetTailEnd() {
			continue
		}
		if m.tailBufferBytes+len(record.Data) > maxTailBufferBytes {
			return errTailBuffersFull
		}
		if len(b.records) == 0 {
			m.tailBufferGroups = append(m.tailBufferGroups, g)
		} else if b.changeCount != g.getChangeCount() || record.Sequence != b.records[len(b.records)-1].Sequence+1 {
			g.dropTailBuffer()
		}
		b.records, b.changeCount = append(b.records, record), g.getChangeCount()
		b.dataBytes += len(record.Data)
		m.tailBufferBytes += len(record.Data)
	}
	return nil
}

func (g *Group) dropTailBuffer() {
	b := &g.tail.buffer
	g.manager.tailBufferBytes -= b.dataBytes
	b.records, b.dataBytes = nil, 0
}

// TakeTailBuffer is a part of sealing the epoch. It must precede the increment of the change count.
func (g *Group) TakeTailBuffer() (records []*store.Record) {
	if b := &g.tail.buffer; b.changeCount == g.getChangeCount() {
		records = b.records
	}
	g.dropTailBuffer()
	return records
}

// StoreSealedTail stores the result of TakeTailBuffer. It must follow the mutation that saves the seal.
func (g *Group) StoreSealedTail(records []*store.Record) {
	if err := g.storeTailRecords(records); err != nil {
		g.manager.options.Logger.Warn("store the tail of a silent owner", "group", g.id, "error", err)
	}
}

// ExpireTailBuffers drops the invalid buffers, and those whose owner has resumed.
func (m *Manager) ExpireTailBuffers(now time.Duration) {
	m.tailBufferGroups = slices.DeleteFunc(m.tailBufferGroups, func(g *Group) bool {
		b := &g.tail.buffer
		if b.changeCount != g.getChangeCount() || now-b.offerTime > tailBufferLifetime && !g.replica.IsOwnerSuspected(now) {
			g.dropTailBuffer()
		}
		return len(b.records) == 0
	})
}
