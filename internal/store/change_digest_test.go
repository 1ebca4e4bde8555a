package store

import (
	"math/rand/v2"
	"testing"

	"github.com/epochvol/epochvol/internal/store/index"
	"github.com/epochvol/epochvol/internal/store/log"
	"github.com/epochvol/epochvol/internal/vfs"
)

func sumChangeDigest(t *testing.T, s *Store, after, at Sequence) (sum uint64) {
	for digest := (Digest{Next: Cursor{Volume: 1}}); !digest.IsDone; sum += digest.Sum {
		var err error
		digest, err = s.ComputeChangeDigest(1, after, at, digest.Next)
		requireNoError(t, err)
	}
	return sum
}

func TestChangeDigestOfABusyVolumeReadsNoUnchangedLeaf(t *testing.T) {
	t.Parallel()
	s := openUncachedStore(t)
	for block := uint64(0); block < uncachedBlockCount; block += 200 {
		foldRecord(s, KindWrite, block, 1)
	}
	after := getEnd(s, 1)
	record := foldRecord(s, KindWrite, 3001, 1)
	requireNoError(t, s.waitUntilApplied(s.GetPosition()))
	counter := countPageReads(s)
	expected := index.HashBlock(1, 3001, after+1, record.Checksums[0])
	if sum := sumChangeDigest(t, s, after, after+1); sum != expected || counter.readCount > 0 {
		t.Fatalf("sum=%d reads=%+v, expected sum=%d and no read", sum, *counter, expected)
	}
	_, err := s.ComputeDigest(1, after+1, Cursor{Volume: 1}, false)
	if err != nil || counter.pageReadBytes < 8*BlockSizeBytes {
		t.Fatalf("reads=%+v err=%v, expected the full digest to read the leaves with buffered writes", *counter, err)
	}
}

func TestChangeDigestMatchesAModelOfSingleBlocks(t *testing.T) {
	t.Parallel()
	const after, pin, blockCount = 40, 120, 600
	random := rand.New(rand.NewPCG(1, 1))
	s := openStore(t, makeTestOptions(vfs.NewMemory()))
	s.SetPins(1, []Sequence{pin})
	hashes := map[uint64]uint64{}
	for sequence := Sequence(1); sequence <= 160; sequence++ {
		kind, first, count := KindWrite, random.Uint64N(blockCount), 1+random.Uint64N(40)
		if random.IntN(3) == 0 {
			kind = KindZero
		}
		record := appendRecord(s, 1, kind, first, count)
		for block := first; block < first+count && sequence > after && sequence <= pin; block++ {
			version := index.MakeZeroRun(block, block+1, sequence)
			if kind == KindWrite {
				version = index.MakeVersion(block, sequence, log.BlockReference{Checksum: record.Checksums[block-first]})
			}
			hashes[block] = version.HashVersion(1)
		}
		if random.IntN(10) == 0 {
			s.SetHorizon(1, sequence)
			settleStore(t, s)
		}
		expected := uint64(0)
		for _, hash := range hashes {
			expected += hash
		}
		if sum := sumChangeDigest(t, s, after, min(sequence, pin)); sum != expected {
			t.Fatalf("sequence=%d: sum=%d, expected %d", sequence, sum, expected)
		}
	}
}
