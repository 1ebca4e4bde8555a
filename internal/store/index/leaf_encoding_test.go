package index

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/epochvol/epochvol/internal/store/log"
)

// drawDataVersion returns a version with the random location of a block in an old store.
func drawDataVersion(random *rand.Rand, block uint64, sequence log.Sequence) Version {
	return Version{block, sequence, convertToAddress(random.Uint64N(1 << 32)), random.Uint32()}
}

func encodeBothFormats(versions []Version, sectionVersionCount int) map[string][]byte {
	return map[string][]byte{
		"format=1": appendVersions(nil, versions),
		"format=2": new(leafEncoder).appendLeaf(nil, versions, sectionVersionCount),
	}
}

func TestLeafDecodesEveryRange(t *testing.T) {
	const blockCount = 200
	random := rand.New(rand.NewPCG(1, 1))
	var versions []Version
	for block := uint64(0); block < blockCount-8; block += random.Uint64N(2) {
		end := block + max(random.Uint64N(4), 1)
		for sequence := log.Sequence(1 + random.IntN(5)); sequence > 0; sequence-- {
			if end == block+1 && random.IntN(4) > 0 {
				versions = append(versions, drawDataVersion(random, block, sequence))
			} else {
				versions = append(versions, MakeZeroRun(block, end, sequence))
			}
		}
		block = end
	}
	for format, body := range encodeBothFormats(versions, 4) {
		for start := range uint64(blockCount) {
			for bounds := MakeRange(start, start+1); bounds.End <= blockCount; bounds.End++ {
				actual, err := decodeLeaf(nil, body, bounds)
				expected := appendClippedVersions(nil, versions, bounds)
				if err != nil || !slices.Equal(actual, expected) {
					t.Fatalf("%s bounds=%v: versions=%v err=%v, expected %v", format, bounds, actual, err, expected)
				}
			}
		}
	}
}

func TestTruncatedSectionIsInvalid(t *testing.T) {
	body := new(leafEncoder).appendLeaf(nil, []Version{MakeZeroRun(0, 2, 1), MakeZeroRun(2, 4, 2)}, 2)
	for length := len(leafPrefix) + 1; length < len(body); length++ {
		if _, err := decodeLeaf(nil, body[:length], allBlocks); !errors.Is(err, errInvalidLeaf) {
			t.Errorf("length=%d: err=%v, expected %v", length, err, errInvalidLeaf)
		}
	}
}

// BenchmarkLeafLookup decodes one block of a full leaf.
func BenchmarkLeafLookup(b *testing.B) {
	const firstBlock = 1 << 25
	random := rand.New(rand.NewPCG(1, 1))
	var versions []Version
	for index := range uint64(DefaultLeafVersionCount) {
		sequence := log.Sequence(random.Uint64N(1 << 26))
		versions = append(versions, drawDataVersion(random, firstBlock+index, sequence))
	}
	limits := NewIndex(Options{LeafVersionCount: DefaultLeafVersionCount}).limits
	for format, body := range encodeBothFormats(versions, limits.sectionVersionCount) {
		b.Run(format, func(b *testing.B) {
			for b.Loop() {
				block := firstBlock + random.Uint64N(DefaultLeafVersionCount)
				if found, err := decodeLeaf(versions[:0], body, Range{block, block + 1}); len(found) != 1 {
					b.Fatalf("block=%d: versions=%v err=%v, expected one version", block, found, err)
				}
			}
			b.ReportMetric(float64(len(body)), "B/leaf")
		})
	}
}
