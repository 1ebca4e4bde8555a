package store

import (
	"math/rand/v2"
	"testing"

	"github.com/epochvol/epochvol/internal/vfs"
)

// A crash undoes the collection since the last checkpoint. Writers must not wait for its repetition.
func TestRestartedStoreTakesWritesWhileCollectionCatchesUp(t *testing.T) {
	filesystem := vfs.NewMemory()
	options := makeTestOptions(filesystem)
	options.CapacityBytes, options.SegmentBytes = 128<<20, 256<<10
	s := openStore(t, options)
	s.limits.maxDeficitBytes = s.limits.burstBytes // As in a store of 2 GiB or more.
	s.limits.restartBytes = 0                      // As if an earlier restart had used that reserve.
	blockCount := options.CapacityBytes * 70 / 100 / BlockSizeBytes
	fillStore(t, s, blockCount)
	random := rand.New(rand.NewPCG(1, 1))
	// runRound writes until the store throttles, and then runs one step of each kind.
	runRound := func() {
		for s.GetSpaceState() == SpaceAvailable {
			foldRecord(s, KindWrite, random.Uint64N(blockCount/8)*8, 8)
		}
		commitStore(t, s)
		_, err := s.RunIndexStep()
		requireNoError(t, err)
		_, err = s.RunGarbageCollectionStep()
		requireNoError(t, err)
	}
	for s.GetUsage().RelocatedBytes < 8<<20 || s.applied.emptyCount < s.limits.releaseBatchCount/2 {
		runRound()
	}

	options.Filesystem = filesystem.CloneAfterCrash(0, 0)
	s = openStore(t, options)
	s.limits.maxDeficitBytes = s.limits.burstBytes
	s.inheritDeficit()
	isBehind := s.getFreeDeficit() > s.limits.maxDeficitBytes
	if !isBehind || s.GetSpaceState() != SpaceAvailable {
		t.Fatalf("spaceState=%d freeDeficit=%d, expected SpaceAvailable above maxDeficitBytes=%d",
			s.GetSpaceState(), s.getFreeDeficit(), s.limits.maxDeficitBytes)
	}
	for roundCount := 0; s.space.inheritedDeficit.Load() > 0; roundCount++ {
		if roundCount == 200 {
			t.Fatalf("inheritedDeficit=%d after %d steps", s.space.inheritedDeficit.Load(), roundCount)
		}
		runRound()
	}
	checkAccounting(t, s)
}
