package store

import (
	"math/rand/v2"
	"testing"

	"github.com/epochvol/epochvol/internal/vfs"
)

func TestBurstBorrowsSpaceAndCollectionRepaysIt(t *testing.T) {
	t.Parallel()
	filesystem := vfs.NewMemory()
	options := makeTestOptions(filesystem)
	options.CapacityBytes, options.SegmentBytes = 64<<20, 128<<10
	s := openStore(t, options)
	s.limits.maxDeficitBytes = s.limits.burstBytes // As in a store of 2 GiB or more.
	blockCount := options.CapacityBytes * 70 / 100 / BlockSizeBytes
	fillStore(t, s, blockCount)
	overwriteRandomly(t, s, blockCount, blockCount/2, func(Usage) {})
	settleStore(t, s)

	random, writtenBytes, hasBorrowed := rand.New(rand.NewPCG(1, 1)), int64(0), false
	for ; s.GetSpaceState() == SpaceAvailable; writtenBytes += 8 * BlockSizeBytes {
		foldRecord(s, KindWrite, random.Uint64N(blockCount/8)*8, 8)
		commitStore(t, s)
		_, err := s.RunIndexStep()
		requireNoError(t, err)
		remainingBytes, isBorrowing := s.GetRemainingLoan()
		hasBorrowed = hasBorrowed || isBorrowing && remainingBytes > 0
	}
	if minBytes := s.limits.burstBytes + s.limits.restartBytes; writtenBytes < minBytes || !hasBorrowed {
		t.Fatalf("writtenBytes=%d hasBorrowed=%t without collection, expected a loan and at least %d", writtenBytes, hasBorrowed, minBytes)
	}
	if s.isShortOfSegments() || s.GetUsage().DiskBytes > options.CapacityBytes {
		t.Fatalf("the loan has taken reserved segments: freeCount=%d usage=%+v", s.pool.GetFreeCount(), s.GetUsage())
	}

	options.Filesystem = filesystem.CloneAfterCrash(0, 0)
	for _, repaying := range []*Store{s, openStore(t, options)} {
		settleStore(t, repaying)
		if _, isBorrowing := repaying.GetRemainingLoan(); isBorrowing || repaying.GetSpaceState() != SpaceAvailable {
			t.Fatalf("isBorrowing=%t spaceState=%d after collection", isBorrowing, repaying.GetSpaceState())
		}
		checkAccounting(t, repaying)
	}
}
