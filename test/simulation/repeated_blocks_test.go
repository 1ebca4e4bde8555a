package simulation

import (
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/store"
)

// With repeatedBlockLayout as the argument of setRandomSixteenths, all blocks of a write hold the same
// random bytes, like the rewrites of a log's last block on an encrypted volume. The compressed size
// then depends on the size of the sections.
const repeatedBlockLayout = incompressibleSixteenths + 1

func fillRepeatedSector(sector []byte, writeID uint32, sectorIndex uint64) {
	seed := uint64(writeID)<<32 | sectorIndex%(store.BlockSizeBytes/sectorBytes)
	fillRandomPart(sector[:sectorBytes], incompressibleSixteenths<<randomPartShift, seed)
}

// The mirror's replies divide the records differently than the owner's batches did.
func TestLossWindowHoldsWhenAMirrorResendsRepeatedBlocks(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		connections := c.prepareMirroredLinks(0, 4)
		uplinkModels["equal shares"](c)
		c.setRandomSixteenths(repeatedBlockLayout)
		c.requireWindowAfterFall(connections, repeatedBlockLayout, ownerInterruptions["kill"])
	})
}
