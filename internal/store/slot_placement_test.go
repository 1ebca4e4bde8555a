package store

import "testing"

// Each overwritten page frees a run of at least two slots only if its copy was not divided.
func TestSlotReuseKeepsPagesTogether(t *testing.T) {
	t.Parallel()
	const pageCount = reuseBlockCount / 32 * 16
	l := startOverwriteLoad(t, 1)
	for count := range 2 * pageCount {
		foldRecord(l.store, KindWrite, uint64(count*7919%pageCount)*2, 2) // The first pass writes every page.
		if count >= pageCount {
			foldRecord(l.store, KindWrite, l.random.Uint64N(pageCount)*2, 2)
		}
		if count%16 == 0 {
			settleStore(t, l.store)
		}
	}
	settleStore(t, l.store)
	copiedCount, dividedCount := 0, 0
	for page := range uint64(pageCount) {
		first, second := findBlockLocation(t, l.store, 2*page), findBlockLocation(t, l.store, 2*page+1)
		if l.store.pool.GetSegment(first.GetSegmentNumber()).HasTable() {
			if copiedCount++; second != first+BlockSizeBytes {
				dividedCount++
			}
		}
	}
	if copiedCount < 100 || dividedCount > copiedCount/10 {
		t.Fatalf("dividedCount=%d of the copiedCount=%d pages in reused segments are not adjacent", dividedCount, copiedCount)
	}
}

func TestSingleSlotsTakePagesAfterAFewAreSkipped(t *testing.T) {
	const blockCount = 64
	reads := make([]blockRead, blockCount)
	for index := range reads {
		reads[index].Block = uint64(index)
	}
	units, slotCount := makeBlockUnits(reads), 0
	for placedCount := 0; placedCount < blockCount; slotCount++ {
		if slotCount == blockCount*5/4 {
			t.Fatalf("slotCount=%d single slots took placedCount=%d of %d blocks", slotCount, placedCount, blockCount)
		}
		placedCount += len(units.takeUnit(1))
	}
}
