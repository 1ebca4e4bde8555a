package coordinator

import (
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/wire"
)

// estimateRecoveryTime returns how long after the loss of its region the group would be promoted.
// It reports false if that promotion might wait for a node, or fetch data that status omits.
func (c *Coordinator) estimateRecoveryTime(g *group, status *wire.GroupStatus) (time.Duration, bool) {
	protection := c.getReportedProtection(g, status)
	isKnown := protection == wire.Protection_PROTECTION_PROTECTED ||
		protection == wire.Protection_PROTECTION_DEGRADED && !c.hasUnmeasuredSource(g.record, status)
	if !isKnown {
		return 0, false
	}
	return c.options.Cluster.Timeouts.RegionTimeout + time.Duration(status.GetFetchNanoseconds()), true
}

// estimateMaxRecoveryTime returns the longest estimate of the groups that have one.
func (c *Coordinator) estimateMaxRecoveryTime() (longest time.Duration) {
	now := c.getTime()
	for _, g := range c.groups {
		estimate, _ := c.estimateRecoveryTime(g, c.getStatus(g, now))
		longest = max(longest, estimate)
	}
	return longest
}

// hasUnmeasuredSource reports whether a failover may need an unreachable or uncounted follower.
// status.FetchNanoseconds covers only the transfer from the counted witness to the standby.
func (c *Coordinator) hasUnmeasuredSource(record *wire.GroupRecord, status *wire.GroupStatus) bool {
	return slices.ContainsFunc(record.Followers, func(follower *wire.Follower) bool {
		if isRemote(follower) {
			return !c.findStore(follower.Member).isReachable(c.getTime())
		}
		isInterimStandby := follower.AwaitedNode != ""
		if follower.Role == wire.Role_ROLE_MIRROR || isInterimStandby || c.hasCompleteWitness(record, status) {
			return false
		}
		return !status.GetIsStandbyComplete() || !status.GetIsStandbyCurrent()
	})
}
