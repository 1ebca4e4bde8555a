package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/epochvol/epochvol/internal/vfs"
)

const scatteredBlockCount = 200 << 30 / BlockSizeBytes

// appendScatteredZeroRuns zeroes count random blocks of group 2.
func appendScatteredZeroRuns(s *Store, random *rand.Rand, count int) {
	for range count {
		appendRecord(s, 2, KindZero, random.Uint64N(scatteredBlockCount), 1)
	}
	s.SetHorizon(2, maxSequence)
}

// pinZeroRuns gives group 2 pinCount snapshots, each with a zeroed run that every later one divides.
func pinZeroRuns(s *Store, pinCount int) {
	for range pinCount {
		record := appendRecord(s, 2, KindZero, 0, scatteredBlockCount)
		s.SetPins(2, append(s.GetReplica(2).Pins, record.Sequence))
	}
}

// fillWithZeroRuns acts like a follower that obeys the space state, and whose index is slower than its log.
func fillWithZeroRuns(s *Store, batchCount int) error {
	random := rand.New(rand.NewPCG(1, 1))
	for stepCount := 0; s.GetSpaceState() != SpaceFull; stepCount++ {
		var err error
		if s.GetSpaceState() == SpaceAvailable {
			appendScatteredZeroRuns(s, random, batchCount)
			_, err = s.CommitMutations()
			stepCount = 0
		} else {
			_, indexErr := s.RunIndexStep()
			_, collectionErr := s.RunGarbageCollectionStep()
			err = errors.Join(indexErr, collectionErr)
		}
		if err != nil || stepCount > 10000 {
			return errors.Join(fmt.Errorf("stepCount=%d usage=%+v", stepCount, s.GetUsage()), err)
		}
	}
	return nil
}

// requireRecoveryByDeletion deletes group 2, and requires that the store works within its capacity again.
func requireRecoveryByDeletion(t *testing.T, s *Store) {
	t.Helper()
	s.DeleteReplica(2)
	settleStore(t, s)
	overwriteRandomly(t, s, 100, 2000, func(usage Usage) {
		if usage.DiskBytes > usage.CapacityBytes {
			t.Fatalf("usage=%+v, expected DiskBytes within CapacityBytes", usage)
		}
	})
	checkAccounting(t, s)
}

func TestIndexCanFillTheUsableSpace(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		dataPercent          uint64
		pinCount, batchCount int
	}{{0, 32, 1000}, {80, 32, 1000}, {80, 32, 8000}, {94, 0, 8000}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			filesystem := vfs.NewMemory()
			options := makeTestOptions(filesystem)
			options.CapacityBytes = 32 << 20 / min(getWorkloadDivisor(), 4)
			s := openStore(t, options)
			fillStore(t, s, s.GetUsableBytes()*test.dataPercent/100/BlockSizeBytes)
			record := foldRecord(s, KindWrite, 0, 1)
			pinZeroRuns(s, test.pinCount)
			requireNoError(t, fillWithZeroRuns(s, test.batchCount))
			if usage := s.GetUsage(); usage.LiveBytes < usage.UsableBytes*97/100 {
				t.Fatalf("full with usage=%+v, expected at least 97%% of UsableBytes", usage)
			}
			options.Filesystem = filesystem.CloneAfterCrash(0, 0)
			s = openStore(t, options)
			requireBlocks(t, s, 0, record.Data)
			requireRecoveryByDeletion(t, s)
		})
	}
}

// Format version 2 let unaligned trims store blocks until no segment was left.
func TestExhaustedStoreStartsAndAcceptsADeletion(t *testing.T) {
	options := makeTestOptions(vfs.NewMemory())
	options.CapacityBytes = 16 << 20
	s, random := openStore(t, options), rand.New(rand.NewPCG(1, 1))
	record := foldRecord(s, KindWrite, 0, 1)
	pinZeroRuns(s, 32)
	var err error
	for err == nil {
		appendRecord(s, 2, KindWrite, random.Uint64N(scatteredBlockCount), 64)
		appendScatteredZeroRuns(s, random, 500)
		_, err = s.CommitMutations()
	}
	if !errors.Is(err, ErrNoSpace) {
		t.Fatalf("the commit returned %v, expected ErrNoSpace", err)
	}
	for range 3 {
		s = reopenStore(t, s)
		for range 100 {
			s.SetMetadata(0, []byte("registration"))
			commitStore(t, s)
		}
		requireBlocks(t, s, 0, record.Data)
	}
	requireRecoveryByDeletion(t, s)
}
