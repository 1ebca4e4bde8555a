package capacity

import "math"

// The space between GrowthLimit and the limit of a class is its growth reserve. A writer that
// caused some share of the node's recent growth must leave that share of the reserve to the others.
// "Recent" is measured in bytes and not in time, so waiting and retrying gains a writer nothing.

const (
	// growthWindow is the growth of a node over which earlier growth loses weight by a factor of e.
	// It exceeds every reserve, so a refused writer's share falls more slowly than the free space.
	growthWindow Percent = 10
	// minGrowthReserve applies to a class whose limit is not above GrowthLimit.
	minGrowthReserve Percent = 1
	// RefusalLimit is the lowest fill at which a write can be refused.
	RefusalLimit = GrowthLimit - minGrowthReserve
	// groupWeight is the part of the reserve in which a tenant's groups are told apart.
	groupWeight = 1.0 / 8
)

// GetGrowthWeights returns the factor by which addedBytes of growth reduce all earlier shares,
// and the share that each of those bytes receives. The shares of a node sum to at most 1.
func GetGrowthWeights(addedBytes, usableBytes uint64) (decayFactor, sharePerByte float64) {
	if addedBytes == 0 {
		return 1, 0
	}
	growthBytes := float64(addedBytes)
	addedShare := -math.Expm1(-growthBytes / float64(growthWindow.GetBytes(usableBytes)))
	return 1 - addedShare, addedShare / growthBytes
}

// CombineGrowthShares returns the share that applies to a group. That of its tenant dominates, so
// that a tenant gains little by writing to many volumes.
func CombineGrowthShares(tenantShare, groupShare float64) float64 {
	return (1-groupWeight)*tenantShare + groupWeight*groupShare
}

// IsInGrowthReserve reports whether any class can have reached its growth reserve at liveBytes.
func IsInGrowthReserve(liveBytes, usableBytes uint64) bool {
	return liveBytes > RefusalLimit.GetBytes(usableBytes)
}

// GetGrowthLimitBytes returns the live bytes up to which a writer with share may add new blocks.
func GetGrowthLimitBytes(share float64, classLimitBytes, usableBytes uint64) uint64 {
	reserveBytes := classLimitBytes - min(classLimitBytes, GrowthLimit.GetBytes(usableBytes))
	reserveBytes = max(reserveBytes, minGrowthReserve.GetBytes(usableBytes))
	return classLimitBytes - min(classLimitBytes, uint64(share*float64(reserveBytes)))
}
