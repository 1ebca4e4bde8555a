package store

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/epochvol/epochvol/internal/store/index"
	"github.com/epochvol/epochvol/internal/vfs"
)

func requireProvisionedBlocks(t *testing.T, s *Store, expectedCount int) {
	t.Helper()
	actual, _, err := s.MeasureProvisionedBytes(1)
	if expectedBytes := uint64(expectedCount) * BlockSizeBytes; err != nil || actual != (ProvisionedBytes{expectedBytes, expectedBytes}) {
		t.Fatalf("provisioned=%+v err=%v, expected %d bytes", actual, err, expectedBytes)
	}
}

// The index grows to several levels, and each round ends with a restart.
func TestProvisionedCountIsExactAfterMerges(t *testing.T) {
	const blockCount = 4000
	options := Options{Filesystem: vfs.NewMemory(), Directory: testDirectory, CapacityBytes: 64 << 20, LeafVersionCount: 8}
	s, random, isProvisioned := openStore(t, options), rand.New(rand.NewPCG(1, 1)), make([]bool, blockCount)
	countExpected := func() int {
		return len(slices.DeleteFunc(slices.Clone(isProvisioned), func(value bool) bool { return !value }))
	}
	for round := range 12 {
		for range 200 {
			kind := []RecordKind{KindWrite, KindWrite, KindWrite, KindProvision, KindProvision, KindZero}[random.IntN(6)]
			count := 1 + random.IntN(40)
			if kind == KindWrite {
				count = 1 + count%3
			}
			block := random.IntN(blockCount - count)
			foldRecord(s, kind, uint64(block), uint64(count))
			copy(isProvisioned[block:], slices.Repeat([]bool{kind == KindProvision}, count))
		}
		if actual, _, err := s.MeasureProvisionedBytes(1); err != nil || actual.MaxBytes < uint64(countExpected())*BlockSizeBytes {
			t.Fatalf("provisioned=%+v err=%v, expected at least %d blocks", actual, err, countExpected())
		}
		if round%4 == 1 {
			s.SetPins(1, []Sequence{getEnd(s, 1)})
		}
		settleStore(t, s)
		for s.index.GetCounts().PendingBlockCount > 0 {
			requireNoError(t, s.runMaintenance(s.index.MergePendingBlocks))
		}
		requireProvisionedBlocks(t, s, countExpected())
		requireNoError(t, s.runMaintenance(s.writeCheckpoint))
		requireNoError(t, s.Close())
		s = openStore(t, options)
		requireProvisionedBlocks(t, s, countExpected())
	}
}

func TestProvisioningAddsOnlyBlocksWithoutSpace(t *testing.T) {
	s := openStore(t, Options{Filesystem: vfs.NewMemory(), Directory: testDirectory, CapacityBytes: 64 << 20})
	pin := foldRecord(s, KindWrite, 0, 10).Sequence
	s.SetPins(1, []Sequence{pin})
	foldRecord(s, KindWrite, 10, 10)
	end := foldRecord(s, KindProvision, 20, 10).Sequence
	for _, test := range []struct {
		start, end, addedCount     uint64
		isProvisioned, isOverwrite bool
	}{
		{start: 0, end: 10, addedCount: 10},
		{start: 10, end: 30, isOverwrite: true},
		{start: 20, end: 30, isProvisioned: true, isOverwrite: true},
		{start: 25, end: 35, addedCount: 5},
	} {
		addedBytes, isProvisioned, err := s.CountProvisioningBytes(1, 1, index.MakeRange(test.start, test.end), []Sequence{pin}, end)
		requireNoError(t, err)
		replaced, err := s.FindReplacedVersions(1, 1, test.start, test.end-test.start, end)
		requireNoError(t, err)
		isOverwrite := replaced.OldestSequence > 0 && replaced.OldestDataSequence > pin
		if addedBytes != test.addedCount*BlockSizeBytes || isProvisioned != test.isProvisioned || isOverwrite != test.isOverwrite {
			t.Errorf("addedBytes=%d isProvisioned=%t replaced=%+v, expected %+v", addedBytes, isProvisioned, replaced, test)
		}
	}
}
