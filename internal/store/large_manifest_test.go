package store

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/epochvol/epochvol/internal/vfs"
)

// Each checkpoint here seals an index segment that the next one turns into the best victim. With a
// checkpoint after each victim, collection would never reach the garbage in the other segments.
func TestCollectionProgressesWithManifestOfSegmentSize(t *testing.T) {
	for _, metadataBytes := range []int{36 << 10, 60 << 10, 200 << 10} {
		t.Run(fmt.Sprintf("metadataBytes=%d", metadataBytes), func(t *testing.T) {
			t.Parallel()
			options := makeTestOptions(vfs.NewMemory())
			options.CapacityBytes = 16 << 20
			s := openStore(t, options)
			s.SetMetadata(1, make([]byte, metadataBytes))
			filler := &fillerLoad{rand.New(rand.NewPCG(1, 2)), s.limits.usableBytes / BlockSizeBytes / 3}
			for block := range filler.blockCount {
				filler.writeBlock(t, s, block)
			}
			filler.overwriteBlocks(t, s, 3*filler.blockCount)
			for group := GroupID(1); group <= 4; group++ { // Each root gets an index segment of its own.
				s.SetHorizon(group, appendRecord(s, group, KindWrite, 0, 1).Sequence)
				settleStore(t, s)
				countMergedBlocks(t, s)
				requireNoError(t, s.runMaintenance(s.writeCheckpoint))
			}
			pollUntilIdle(t, s)
			if usage := s.GetUsage(); usage.DiskBytes > usage.LiveBytes*3/2 {
				t.Fatalf("the idle store has diskBytes=%d for liveBytes=%d after checkpointCount=%d",
					usage.DiskBytes, usage.LiveBytes, usage.CheckpointCount)
			}
			filler.checkBlocks(t, s)
		})
	}
}
