package node

import (
	"math"
	"os"
	"runtime"
	"runtime/debug"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"golang.org/x/sys/unix"
)

// journal/throughput.md has the measurements behind these values.
const (
	// A node allocates up to 1 GB/s of short-lived buffers over a small live heap.
	gcPercent = 200
	// memoryLimitBytes keeps the process under 2 GiB when the live heap is large.
	memoryLimitBytes = 1792 << 20
	// memoryCapMarginBytes stays below a cap, because Go's limit is soft and requests allocate faster than it collects.
	memoryCapMarginBytes = 512 << 20
	// The reactor needs a few processors even on a small machine, and each one beyond these only adds wakeups.
	minProcessorCount, maxProcessorCount = 6, 8
)

// ConfigureRuntime tunes Go's runtime for a process that runs one node or one attach proxy. GOGC, GOMEMLIMIT and GOMAXPROCS take precedence.
func ConfigureRuntime() {
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(min(max(runtime.GOMAXPROCS(0), minProcessorCount), maxProcessorCount))
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(computeMemoryLimit(findMemoryCap()))
	}
}

// findMemoryCap returns the lower of the cgroup's memory limit and RLIMIT_DATA.
func findMemoryCap() uint64 {
	capBytes := uint64(math.MaxUint64)
	if cgroupBytes, err := memlimit.FromCgroup(); err == nil { // An error means that no cgroup sets a limit.
		capBytes = cgroupBytes
	}
	var dataLimit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_DATA, &dataLimit) == nil {
		capBytes = min(capBytes, dataLimit.Cur)
	}
	return capBytes
}

func computeMemoryLimit(capBytes uint64) int64 {
	return int64(min(capBytes-min(memoryCapMarginBytes, capBytes/2), memoryLimitBytes))
}

// scaleToMemoryLimit reduces a buffer's default size in proportion, if Go's memory limit is below memoryLimitBytes.
func scaleToMemoryLimit(defaultBytes uint64) uint64 {
	return defaultBytes * uint64(min(debug.SetMemoryLimit(-1), memoryLimitBytes)) / memoryLimitBytes
}
