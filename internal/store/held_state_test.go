package store

import (
	"errors"
	"testing"

	"github.com/epochvol/epochvol/internal/pool"
	"github.com/epochvol/epochvol/internal/vfs"
)

// requireStateRefused tries every kind of read of the first block at the sequence at.
func requireStateRefused(t testing.TB, s *Store, group GroupID, volume VolumeID, at Sequence) {
	t.Helper()
	errs := map[string]error{}
	_, errs["ReadBlocks"] = s.ReadBlocks(group, volume, 0, 1, at)
	_, errs["GetAllocation"] = s.GetAllocation(group, volume, 0, 1, at)
	_, _, errs["GetChanges"] = s.GetChanges(group, volume, 0, 1, Range{0, at})
	_, errs["ComputeDigest"] = s.ComputeDigest(group, at, Cursor{Volume: volume}, false)
	for name, err := range errs {
		if !errors.Is(err, ErrNotRetained) {
			t.Errorf("%s: group=%d at=%d: err=%v, expected %v", name, group, at, err, ErrNotRetained)
		}
	}
	s.StartRead(group, volume, 0, 1, at, func(result *pool.Buffer) {
		if result != nil {
			t.Errorf("StartRead: group=%d at=%d returned data, expected none", group, at)
		}
	})
}

func TestStoreRefusesStateThatItDoesNotHold(t *testing.T) {
	for name, test := range map[string]struct {
		mutateStore func(*Store)
		at          Sequence
	}{
		"pin in a dropped prefix":  {func(s *Store) { s.DropPrefix(1, 2) }, 1},
		"end after a dropped part": {func(s *Store) { s.DropPrefix(1, 1) }, 2},
		"end after a hole":         {func(s *Store) { s.AddRange(1, Range{5, 5}) }, 5},
		"end of an unpinned range": {func(s *Store) { s.AddRange(1, Range{5, 5}); s.UnpinRanges(1) }, 2},
		"pin after a cut":          {func(s *Store) { s.CutReplica(1, 0, 0) }, 1},
		"deleted replica":          {func(s *Store) { s.DeleteReplica(1) }, 1},
		"beyond the end":           {func(*Store) {}, 3},
	} {
		t.Run(name, func(t *testing.T) {
			s := openStore(t, makeTestOptions(vfs.NewMemory()))
			s.SetPins(1, []Sequence{1})
			foldRecord(s, KindWrite, 0, 4)
			foldRecord(s, KindWrite, 2, 4)
			test.mutateStore(s)
			requireStateRefused(t, s, 1, 1, test.at)
			settleStore(t, s)
			requireStateRefused(t, reopenStore(t, s), 1, 1, test.at)
		})
	}
}
