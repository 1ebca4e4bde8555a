package node

import (
	"fmt"
	"runtime/debug"

	"github.com/dustin/go-humanize"

	"github.com/epochvol/epochvol/internal/config"
)

const (
	// minBufferMemoryBytes is the part of the memory limit that index_memory must leave.
	minBufferMemoryBytes = 128 << 20
	// capacityPerIndexByte bounds the default: 128 bytes for each block cache the whole index.
	capacityPerIndexByte = 32
)

// ChooseIndexMemory returns the index_memory of the named node, or its default on this machine.
// It is called before ConfigureRuntime.
func ChooseIndexMemory(cluster *config.Cluster, name string) (uint64, error) {
	settings, err := cluster.FindNode(name)
	if err != nil {
		return 0, err
	}
	caps := findMemoryCaps()
	environmentLimitBytes := uint64(debug.SetMemoryLimit(-1)) // It is GOMEMLIMIT, or 2^63-1.
	caps.processBytes = min(caps.processBytes, environmentLimitBytes+memoryCapMarginBytes)
	return computeIndexMemory(settings, caps, cluster.CountNodesOnHost(settings))
}

func computeIndexMemory(settings config.Node, caps memoryCaps, hostNodeCount int) (uint64, error) {
	if settings.IndexMemory == nil {
		shareBytes := min(caps.hostBytes/uint64(hostNodeCount), caps.processBytes)
		spareBytes := shareBytes - min(shareBytes, bufferMemoryBytes)
		sizeBytes := max(spareBytes/3, shareBytes/16)
		sizeBytes = min(sizeBytes, uint64(settings.Capacity)/capacityPerIndexByte)
		return max(sizeBytes, uint64(config.MinIndexMemory)), nil
	}
	sizeBytes := uint64(*settings.IndexMemory)
	requiredBytes := computeIndexHeapBytes(sizeBytes) + minBufferMemoryBytes
	if limitBytes := caps.getMaxLimitBytes(); requiredBytes > limitBytes {
		return 0, fmt.Errorf("index_memory %s needs a heap of %s, but the machine's memory, the "+
			"cgroup, RLIMIT_DATA or GOMEMLIMIT allows %s: lower index_memory or remove it",
			settings.IndexMemory, humanize.IBytes(requiredBytes), humanize.IBytes(limitBytes))
	}
	return sizeBytes, nil
}

// computeIndexHeapBytes adds headroom, without which Go's collector would run continuously.
func computeIndexHeapBytes(indexMemoryBytes uint64) uint64 {
	return indexMemoryBytes + indexMemoryBytes/2
}
