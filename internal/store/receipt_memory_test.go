package store

import (
	"testing"

	"github.com/epochvol/epochvol/internal/receipt"
	"github.com/epochvol/epochvol/internal/vfs"
)

func TestReceiptsOfAllGroupsAreBounded(t *testing.T) {
	const lastGroup = GroupID(400) // Each table takes 232 KiB.
	options := makeTestOptions(vfs.NewMemory())
	options.CapacityBytes = 256 << 20
	s := openStore(t, options)
	appendNumberedWrites(s, 2)
	var full receipt.Table
	for id := uint64(1); id <= receipt.MaxSessionCount; id++ {
		full.AddWrite(receipt.Origin{SessionID: id, Number: 1}, 1, id)
	}
	for group := GroupID(2); group <= lastGroup; group++ {
		s.AddRange(group, Range{receipt.MaxSessionCount, receipt.MaxSessionCount})
		s.MergeReceipts(group, &full)
		commitStore(t, s)
	}
	for _, state := range []string{"current", "reopened"} {
		requireReceipts(t, s, 1, 1, 2)
		oldest, isComplete := s.ListReceipts(2, 1, 1)
		newest, _ := s.ListReceipts(2, receipt.MaxSessionCount, 1)
		if len(oldest) != 0 || isComplete || len(newest) != 1 {
			t.Fatalf("the %s store has oldest=%v isComplete=%t newest=%v, expected the eviction of only the oldest",
				state, oldest, isComplete, newest)
		}
		s = reopenStore(t, s)
	}
}
