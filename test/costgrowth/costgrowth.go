// Package costgrowth tests that an operation's cost does not depend on the size of a population.
package costgrowth

import (
	"math"
	"testing"
	"time"
)

const (
	smallCount, largeCount = 20, 20_000
	// The fastest of roundCount short rounds excludes the pauses of a busy machine.
	roundCount, operationCount = 20, 20
	// maxRatio leaves room for cache misses. A visit of the whole population costs over 50 times more.
	maxRatio = 10
)

// RequireConstantCost calls prepare with a small and a large population, and times its results.
func RequireConstantCost(t *testing.T, prepare func(populationCount int) (operation func())) {
	t.Helper()
	small, large := measureRound(prepare(smallCount)), measureRound(prepare(largeCount))
	if large > maxRatio*small {
		t.Errorf("%d operations take %s with populationCount=%d and %s with populationCount=%d, "+
			"expected at most %d times as long", operationCount, small, smallCount, large, largeCount, maxRatio)
	}
}

func measureRound(operation func()) time.Duration {
	shortest := time.Duration(math.MaxInt64)
	for range roundCount {
		startTime := time.Now()
		for range operationCount {
			operation()
		}
		shortest = min(shortest, time.Since(startTime))
	}
	return shortest
}
