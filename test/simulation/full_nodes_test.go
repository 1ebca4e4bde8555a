package simulation

import (
	"testing"
	"time"
)

// Nodes fill up to where they evict optional copies, and to where standbys unpin their ranges.
func TestRandomFaultsOnFullNodes(t *testing.T) {
	t.Parallel()
	var requiredPaths []string
	if *seedCount >= 3000 { // Few seeds reach these paths, which the scenarios always do.
		requiredPaths = []string{"ranges unpinned", "optional copy evicted"}
	}
	fillers := fillerSettings{percents: []uint64{90, 97, 97}, maxDuration: 30 * time.Second}
	runSeedsWithFillers(t, 1, fillers, requiredPaths...)
}
