package node

import (
	"math"

	"golang.org/x/sys/unix"

	"github.com/epochvol/epochvol/internal/store/segment"
)

// descriptorShares divides the limit on open files. A sixteenth remains for peers, controllers,
// and the segments that are in use beyond the store's cache.
type descriptorShares struct {
	connectionCount, segmentCount uint64
}

func getDescriptorShares() descriptorShares {
	limit := unix.Rlimit{Cur: math.MaxUint64}
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // It fails only for an invalid argument.
	return descriptorShares{
		connectionCount: limit.Cur - limit.Cur/8,
		segmentCount:    min(max(limit.Cur/16, 1), segment.DefaultMaxDescriptorCount),
	}
}
