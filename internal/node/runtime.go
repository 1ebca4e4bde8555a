package node

import (
	"cmp"
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"sync/atomic"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"golang.org/x/sys/unix"

	"github.com/epochvol/epochvol/internal/nbd"
)

// journal/throughput.md has the measurements behind these values.
const (
	// Backfills and very large requests allocate short-lived buffers over a small live heap.
	gcPercent = 200
	// bufferMemoryBytes is the part of Go's memory limit for everything but the index.
	bufferMemoryBytes = 1792 << 20
	// memoryCapMarginBytes stays below a cap, because Go's limit is soft and requests allocate faster than it collects.
	memoryCapMarginBytes = 512 << 20
	// unmanagedMemoryBytes is resident beyond Go's limit: the executable's pages, and the allocation that exceeds it.
	unmanagedMemoryBytes = 64 << 20
	// The reactor needs a few processors even on a small machine, and each one beyond these only adds wakeups.
	minProcessorCount, maxProcessorCount = 6, 8
)

// ConfigureRuntime tunes Go's runtime for a process that runs one node or one attach proxy. GOGC, GOMEMLIMIT and GOMAXPROCS take precedence.
func ConfigureRuntime(indexMemoryBytes uint64) {
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(min(max(runtime.GOMAXPROCS(0), minProcessorCount), maxProcessorCount))
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		processLimitBytes.Store(computeMemoryLimit(findMemoryCaps(), indexMemoryBytes))
		debug.SetMemoryLimit(processLimitBytes.Load())
	}
}

// processLimitBytes is what the process and its clients' sockets may use together, or 0 if ConfigureRuntime set no limit.
var processLimitBytes atomic.Int64

// deductSocketMemory makes Go's garbage give way to the kernel's socket buffers, and to unmanagedMemoryBytes.
func deductSocketMemory(socketBytes int64) {
	if limitBytes := processLimitBytes.Load(); limitBytes > 0 {
		debug.SetMemoryLimit(limitBytes - min(socketBytes, limitBytes/3) - min(unmanagedMemoryBytes, limitBytes/8))
	}
}

// memoryCaps holds the limits of the machine and of the operating system.
type memoryCaps struct {
	// hostBytes is the lower of the machine's memory and the cgroup's limit. Nodes may share both.
	hostBytes uint64
	// processBytes applies to this process alone.
	processBytes uint64
}

func findMemoryCaps() memoryCaps {
	caps := memoryCaps{hostBytes: math.MaxUint64, processBytes: math.MaxUint64}
	for _, readLimit := range []memlimit.Provider{memlimit.FromSystem, memlimit.FromCgroup} {
		if limitBytes, err := readLimit(); err == nil { // An error means that there is no such limit.
			caps.hostBytes = min(caps.hostBytes, limitBytes)
		}
	}
	var dataLimit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_DATA, &dataLimit) == nil {
		caps.processBytes = dataLimit.Cur
	}
	return caps
}

// getMaxLimitBytes returns the highest memory limit of Go that stays within both caps.
func (c memoryCaps) getMaxLimitBytes() uint64 {
	capBytes := min(c.hostBytes, c.processBytes)
	return capBytes - min(memoryCapMarginBytes, capBytes/2)
}

func computeMemoryLimit(caps memoryCaps, indexMemoryBytes uint64) int64 {
	limitBytes := bufferMemoryBytes + computeIndexHeapBytes(indexMemoryBytes)
	return int64(min(limitBytes, caps.getMaxLimitBytes()))
}

// scaleToMemoryLimit reduces a buffer's default size in proportion, if the process's memory limit leaves
// less than bufferMemoryBytes beside the index.
func (p *process) scaleToMemoryLimit(defaultBytes uint64) uint64 {
	availableBytes := cmp.Or(processLimitBytes.Load(), debug.SetMemoryLimit(-1)) - int64(computeIndexHeapBytes(p.IndexMemoryBytes))
	availableBytes = min(max(availableBytes, minBufferMemoryBytes), bufferMemoryBytes)
	return defaultBytes * uint64(availableBytes) / bufferMemoryBytes
}

func (p *process) getNBDLimits() nbd.Limits {
	connectionCount := min(p.scaleToMemoryLimit(nbd.DefaultMaxConnectionCount), getDescriptorShares().connectionCount)
	return nbd.Limits{
		MaxConnectionCount: int(connectionCount),
		MaxRequestBytes:    int64(p.scaleToMemoryLimit(nbd.DefaultMaxRequestBytes)),
		MaxSocketBytes:     int64(p.scaleToMemoryLimit(nbd.DefaultMaxSocketBytes)),
	}
}
