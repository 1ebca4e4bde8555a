package replication

import (
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/blockio"
	"github.com/epochvol/epochvol/internal/store"
)

func TestWriteOvertakesOnlyRecentDisjointBulkWritesOfItsConnection(t *testing.T) {
	const now, bulkStart, bulkBytes, sectorBytes = time.Second, 1<<20 + 512, 128 << 10, 512
	own, other := &Handle{}, &Handle{}
	createWrite := func(h *Handle, offset, length uint64, age time.Duration) *write {
		return &write{
			handle: h, request: &blockio.Request{StartTime: now - age},
			record: store.Record{Kind: store.KindWrite, Offset: offset, Length: length, Data: make([]byte, length)},
		}
	}
	bulk, small := createWrite(own, bulkStart, bulkBytes, 0), createWrite(own, 0, sectorBytes, 0)
	largeFUA := createWrite(own, 0, bulkBytes, 0)
	largeFUA.request.IsFUA = true
	for name, test := range map[string]struct {
		writes      []*write
		index       int
		isPermitted bool
	}{
		"disjoint":            {[]*write{bulk, bulk, small}, 2, true},
		"large FUA write":     {[]*write{bulk, largeFUA}, 1, true},
		"no small write yet":  {[]*write{bulk}, 1, true},
		"first block shared":  {[]*write{bulk, createWrite(own, bulkStart-sectorBytes, sectorBytes, 0)}, 1, false},
		"last block shared":   {[]*write{bulk, createWrite(own, bulkStart+bulkBytes, sectorBytes, 0)}, 1, false},
		"second write shared": {[]*write{bulk, createWrite(own, 0, bulkBytes, 0), small}, 2, false},
		"other connection":    {[]*write{bulk, createWrite(other, 0, sectorBytes, 0)}, 1, false},
		"old bulk write":      {[]*write{createWrite(own, bulkStart, bulkBytes, maxOvertakingTime), small}, 0, true},
	} {
		var waiting queue[*write]
		for _, w := range test.writes {
			waiting.pushBack(w)
		}
		if index, isPermitted := findOvertakingWrite(&waiting, now); index != test.index || isPermitted != test.isPermitted {
			t.Errorf("%s: index=%d isPermitted=%t, expected %d and %t", name, index, isPermitted, test.index, test.isPermitted)
		}
	}
}
