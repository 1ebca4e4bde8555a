package node

import (
	"os"
	"runtime"
	"runtime/debug"
)

// journal/throughput.md has the measurements behind these values.
const (
	// A node allocates up to 1 GB/s of short-lived buffers over a small live heap.
	gcPercent = 200
	// memoryLimitBytes keeps the process under 2 GiB when the live heap is large.
	memoryLimitBytes = 1792 << 20
	// The reactor needs a few processors even on a small machine, and each one beyond these only adds wakeups.
	minProcessorCount, maxProcessorCount = 6, 8
)

// ConfigureRuntime tunes Go's runtime for a process that runs one node. GOGC, GOMEMLIMIT and GOMAXPROCS take precedence.
func ConfigureRuntime() {
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(min(max(runtime.GOMAXPROCS(0), minProcessorCount), maxProcessorCount))
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(memoryLimitBytes)
	}
}
