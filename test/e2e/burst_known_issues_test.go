package e2e_test

import (
	"fmt"
	"testing"

	"github.com/epochvol/epochvol/internal/loadgen"
	"github.com/epochvol/epochvol/test/knownissue"
)

// The burst itself needs the fleet. Its cause, the CPU time of a block, also shows on one machine.
func TestDatabaseMixMeetsItsCPUTarget(t *testing.T) {
	const maxMicrosecondsPerBlock = 60
	c := startCluster(t)
	result := runJSON[loadgen.Result](c, "bench", "--volumes", "24", "--depth", "2", "--warmup", "1s", "--duration", "2s")
	if result.ErrorCount != 0 || result.BlocksPerSecond <= 0 {
		t.Fatalf("errorCount=%d blocksPerSecond=%.0f, expected 0 and a positive rate", result.ErrorCount, result.BlocksPerSecond)
	}
	var err error
	if actual := result.Server.CPUMicrosecondsPerBlock; actual > maxMicrosecondsPerBlock {
		err = fmt.Errorf("a block took %.0f µs of CPU time, expected at most %d", actual, maxMicrosecondsPerBlock)
	}
	knownissue.ExpectFailure(t, "The fleet carries a burst only in part", err, "a block took")
}
