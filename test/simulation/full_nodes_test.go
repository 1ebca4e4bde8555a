package simulation

import (
	"testing"
	"time"
)

// Nodes fill up to where they evict optional copies, and to where standbys unpin their ranges.
func TestRandomFaultsOnFullNodes(t *testing.T) {
	t.Parallel()
	var requiredPaths []string
	// The test runs seedCount/10 seeds. At each threshold, the probability that all of them
	// miss the path is below 1e-6. Scenarios reach both states in every run.
	if *seedCount >= 3000 { // 16% of the seeds reach the path.
		requiredPaths = append(requiredPaths, "ranges unpinned")
	}
	if *seedCount >= 30_000 { // 0.5% of the seeds reach the path.
		requiredPaths = append(requiredPaths, "optional copy evicted")
	}
	fillers := fillerSettings{percents: []uint64{90, 97, 97}, maxDuration: 30 * time.Second}
	runSeedsWithFillers(t, 1, fillers, requiredPaths...)
}
